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
  /** The counts of the live slots, so they are the same however the segments are folded. */
  static TermCounts of(List<LiveSegment> listings, Limit limit) {
    List<LiveSegment> segments = Children.withAllWithin(listings);
    var sieve = new Sieve(segments, limit);
    segments.stream()
        .flatMap(live -> live.segment().termFields().keySet().stream())
        .distinct()
        .filter(field -> !field.equals(LuceneLayout.ID))
        .forEach(sieve::count);
    return sieve.result();
  }

  TermCounts plus(TermCounts other, Limit limit) {
    Map<String, FieldCounts> sum = new TreeMap<>(fields);
    other.fields.forEach((field, counts) -> sum.merge(field, counts, FieldCounts::plus));
    return new TermCounts(sum, Math.max(floor, other.floor)).commonest(limit);
  }

  /** Keeps the commonest terms that are within the limit. Terms that tie at the cut all go. */
  TermCounts commonest(Limit limit) {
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
      if (!limit.allows(terms, bytes)) {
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
