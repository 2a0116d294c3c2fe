package io.evenkeel.statistics;

import com.carrotsearch.hppc.LongLongHashMap;
import io.evenkeel.index.segment.Children;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.schema.LuceneLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The term counts of some servers.
 *
 * @param floor terms in this many listings or fewer may have been left out
 */
record TermCounts(Map<String, FieldCounts> fields, long floor) {
  /** More than are published, so that words near the cut are still summed over most servers. */
  static final int TERMS_PASSED_UP = 250_000;

  /** A limit on terms allows this many bytes for each, which is four times a usual word. */
  private static final int MEAN_TERM_BYTES = 32;

  /** The counts of the live slots, so they are the same however the segments are folded. */
  static TermCounts of(List<LiveSegment> listings) {
    List<LiveSegment> segments = Children.withAllWithin(listings);
    var sieve = new Sieve(segments, TERMS_PASSED_UP);
    segments.stream()
        .flatMap(live -> live.segment().termFields().keySet().stream())
        .distinct()
        .filter(field -> !field.equals(LuceneLayout.ID))
        .forEach(sieve::count);
    return sieve.result();
  }

  TermCounts plus(TermCounts other) {
    Map<String, FieldCounts> sum = new TreeMap<>(fields);
    other.fields.forEach((field, counts) -> sum.merge(field, counts, FieldCounts::plus));
    return new TermCounts(sum, Math.max(floor, other.floor)).commonest(TERMS_PASSED_UP);
  }

  /** Whether so many terms, of so many bytes in all, are within a limit. */
  static boolean fits(long terms, long bytes, int limit) {
    return terms <= limit && bytes <= (long) MEAN_TERM_BYTES * limit;
  }

  /**
   * Keeps at most that many terms, and fewer if they are long. Terms that tie at the cut all go.
   */
  TermCounts commonest(int limit) {
    var termsOf = new LongLongHashMap();
    var bytesOf = new LongLongHashMap();
    for (FieldCounts field : fields.values()) {
      field.forEach(
          (term, docFreq) -> {
            termsOf.addTo(docFreq, 1);
            bytesOf.addTo(docFreq, term.length);
          });
    }
    long[] frequencies = termsOf.keys().toArray();
    Arrays.sort(frequencies);
    long terms = 0;
    long bytes = 0;
    for (int i = frequencies.length - 1; i >= 0; i--) {
      terms += termsOf.get(frequencies[i]);
      bytes += bytesOf.get(frequencies[i]);
      if (!fits(terms, bytes, limit)) {
        return above(frequencies[i]);
      }
    }
    return this;
  }

  private TermCounts above(long cut) {
    Map<String, FieldCounts> kept = new TreeMap<>();
    fields.forEach((field, counts) -> kept.put(field, counts.above(cut)));
    return new TermCounts(kept, Math.max(floor, cut));
  }
}
