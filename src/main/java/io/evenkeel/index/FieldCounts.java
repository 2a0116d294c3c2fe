package io.evenkeel.index;

import io.evenkeel.index.lucene.ListingFields;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;

/**
 * One text or keyword field's term counts. As everywhere in Lucene, they include deleted listings
 * that no merge has removed yet.
 *
 * @param docCount the listings with at least one term
 * @param sumTotalTermFreq the field's length, summed over them
 * @param docFreqs the listings with each term, in the order of the terms' UTF-8 bytes
 */
public record FieldCounts(
    String field, long docCount, long sumTotalTermFreq, Map<String, Integer> docFreqs) {

  static List<FieldCounts> of(IndexReader reader, int minDocFreq) throws IOException {
    List<FieldCounts> fields = new ArrayList<>();
    for (String field : FieldInfos.getIndexedFields(reader).stream().sorted().toList()) {
      Terms terms = MultiTerms.getTerms(reader, field);
      if (terms != null && !field.equals(ListingFields.ID) && !field.equals(ListingFields.ROLE)) {
        fields.add(
            new FieldCounts(
                field,
                terms.getDocCount(),
                terms.getSumTotalTermFreq(),
                docFreqs(terms.iterator(), minDocFreq)));
      }
    }
    return fields;
  }

  private static Map<String, Integer> docFreqs(TermsEnum terms, int minDocFreq) throws IOException {
    Map<String, Integer> docFreqs = new LinkedHashMap<>();
    for (BytesRef term = terms.next(); term != null; term = terms.next()) {
      int docFreq = terms.docFreq();
      if (docFreq >= minDocFreq) {
        docFreqs.put(term.utf8ToString(), docFreq);
      }
    }
    return docFreqs;
  }
}
