package io.evenkeel.statistics;

import com.carrotsearch.hppc.LongLongHashMap;
import com.carrotsearch.hppc.procedures.LongLongProcedure;
import io.evenkeel.index.segment.Children;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.wire.Hashes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/**
 * The term counts of some servers.
 *
 * @param floor terms in this many listings or fewer may have been left out
 */
record TermCounts(Map<String, FieldCounts> fields, long floor) {
  /** The counts of the live slots, so they are the same however the segments are folded. */
  static TermCounts of(List<LiveSegment> listings, Limit limit) {
    return of(listings, limit, Sieve.Witness.NONE);
  }

  static TermCounts of(List<LiveSegment> listings, Limit limit, Sieve.Witness witness) {
    List<LiveSegment> segments = Children.withAllWithin(listings);
    var sieve = new Sieve(segments, limit);
    segments.stream()
        .flatMap(live -> live.segment().termFields().keySet().stream())
        .distinct()
        .filter(field -> !field.equals(LuceneLayout.ID))
        .forEach(field -> sieve.count(field, witness));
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

  /** Gives each term's {@linkplain KeyedCounts#key key} and count. */
  void forEachKey(LongLongProcedure action) {
    fields.forEach(
        (field, counts) -> counts.forEach((term, count) -> action.apply(key(field, term), count)));
  }

  /** The same terms, each with the count that is given for its key. */
  TermCounts withCounts(LongUnaryOperator byKey) {
    Map<String, FieldCounts> changed = new TreeMap<>();
    fields.forEach(
        (field, counts) ->
            changed.put(field, counts.withCounts(term -> byKey.applyAsLong(key(field, term)))));
    return new TermCounts(changed, floor);
  }

  private static long key(String field, byte[] term) {
    return KeyedCounts.key(Hashes.of(field), Hashes.of(term, 0, term.length));
  }

  private TermCounts above(long cut) {
    Map<String, FieldCounts> kept = new TreeMap<>();
    fields.forEach((field, counts) -> kept.put(field, counts.above(cut)));
    return new TermCounts(kept, Math.max(floor, cut));
  }
}
