package io.evenkeel.statistics;

import com.carrotsearch.hppc.LongArrayList;
import io.evenkeel.wire.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;

/**
 * The term counts of some servers.
 *
 * @param floor terms in this many listings or fewer may have been left out
 */
record TermCounts(Map<String, FieldCounts> fields, long floor) {
  /** More than are published, so that words near the cut are still summed over most servers. */
  static final int TERMS_PASSED_UP = 250_000;

  private static final int MAX_TERM_BYTES = 256;

  static TermCounts of(IndexReader reader) {
    Map<String, FieldCounts> fields = new TreeMap<>();
    try {
      for (String field : FieldInfos.getIndexedFields(reader)) {
        Terms terms = MultiTerms.getTerms(reader, field);
        if (terms != null && !field.equals("_id") && !field.startsWith("_ek")) {
          fields.put(field, count(terms));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new TermCounts(fields, 0).commonest(TERMS_PASSED_UP);
  }

  private static FieldCounts count(Terms terms) throws IOException {
    var out = new ByteWriter();
    TermsEnum each = terms.iterator();
    for (BytesRef term = each.next(); term != null; term = each.next()) {
      if (term.length <= MAX_TERM_BYTES) {
        FieldCounts.pack(
            out,
            Arrays.copyOfRange(term.bytes, term.offset, term.offset + term.length),
            each.docFreq());
      }
    }
    return new FieldCounts(terms.getDocCount(), terms.getSumTotalTermFreq(), out.toByteArray());
  }

  TermCounts plus(TermCounts other) {
    Map<String, FieldCounts> sum = new TreeMap<>(fields);
    other.fields.forEach((field, counts) -> sum.merge(field, counts, FieldCounts::plus));
    return new TermCounts(sum, Math.max(floor, other.floor)).commonest(TERMS_PASSED_UP);
  }

  /** Keeps at most that many terms. Terms that tie at the cut all go. */
  TermCounts commonest(int limit) {
    var frequencies = new LongArrayList();
    fields.values().forEach(field -> field.forEach((_, docFreq) -> frequencies.add(docFreq)));
    if (frequencies.size() <= limit) {
      return this;
    }
    Arrays.sort(frequencies.buffer, 0, frequencies.size());
    long cut = frequencies.get(frequencies.size() - limit - 1);
    Map<String, FieldCounts> kept = new TreeMap<>();
    fields.forEach((field, counts) -> kept.put(field, counts.above(cut)));
    return new TermCounts(kept, Math.max(floor, cut));
  }
}
