package io.evenkeel.index;

import io.evenkeel.query.plan.TermStatistics;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;

/** The statistics of one index's title and description, as if it were the whole cluster. */
final class ReaderStatistics implements TermStatistics {
  private static final int RARE = 20;
  private static final Field UNKNOWN = new Field(0, 0, Map.of());

  record Field(long docCount, long length, Map<String, Integer> docFreqs) {}

  private final Map<String, Field> fields;

  private ReaderStatistics(Map<String, Field> fields) {
    this.fields = fields;
  }

  static ReaderStatistics of(IndexReader reader) throws IOException {
    Map<String, Field> fields = new HashMap<>();
    for (String name : List.of("title", "description")) {
      Terms terms = MultiTerms.getTerms(reader, name);
      Map<String, Integer> docFreqs = new HashMap<>();
      for (TermsEnum each = terms.iterator(); each.next() != null; ) {
        if (each.docFreq() > RARE) {
          docFreqs.put(each.term().utf8ToString(), each.docFreq());
        }
      }
      fields.put(name, new Field(terms.getDocCount(), terms.getSumTotalTermFreq(), docFreqs));
    }
    return new ReaderStatistics(fields);
  }

  @Override
  public long docCount(String field) {
    return fields.getOrDefault(field, UNKNOWN).docCount();
  }

  @Override
  public long sumTotalTermFreq(String field) {
    return fields.getOrDefault(field, UNKNOWN).length();
  }

  @Override
  public long docFreq(String field, String term) {
    return fields.getOrDefault(field, UNKNOWN).docFreqs().getOrDefault(term, RARE);
  }

  @Override
  public Collection<String> terms(String field) {
    return fields.getOrDefault(field, UNKNOWN).docFreqs().keySet();
  }
}
