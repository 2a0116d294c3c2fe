package io.evenkeel.statistics;

import com.carrotsearch.hppc.LongArrayList;
import io.evenkeel.index.segment.Children;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.MergedTerms;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.wire.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  /** The counts of the live slots, so they are the same however the segments are folded. */
  static TermCounts of(List<LiveSegment> listings) {
    List<LiveSegment> segments = Children.withAllWithin(listings);
    Map<String, FieldCounts> fields = new TreeMap<>();
    for (LiveSegment live : segments) {
      for (String field : live.segment().termFields().keySet()) {
        if (!field.equals(LuceneLayout.ID)) {
          fields.computeIfAbsent(field, _ -> count(segments, field));
        }
      }
    }
    fields.values().removeIf(field -> field.docCount() == 0);
    return new TermCounts(fields, 0).commonest(TERMS_PASSED_UP);
  }

  private static FieldCounts count(List<LiveSegment> segments, String field) {
    var out = new ByteWriter();
    MergedTerms.Sums sums =
        MergedTerms.visit(
            segments,
            field,
            (term, listings) -> {
              if (term.length <= MAX_TERM_BYTES) {
                FieldCounts.pack(out, BytesRef.deepCopyOf(term).bytes, listings);
              }
            });
    return new FieldCounts(sums.listings(), sums.tokens(), out.toByteArray());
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
