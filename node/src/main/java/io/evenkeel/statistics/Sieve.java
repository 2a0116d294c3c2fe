package io.evenkeel.statistics;

import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.MergedTerms;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Hashes;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.util.BytesRef;

/**
 * Finds the commonest terms of some segments. The result is that of packing all and then calling
 * {@link TermCounts#commonest}, but it never holds more than twice what that may keep.
 */
final class Sieve {
  /** Hears of every term, kept or not. The term is valid only during the call. */
  interface Witness {
    Witness NONE = (_, _, _) -> {};

    void term(long fieldHash, BytesRef term, int listings);
  }

  private static final int MAX_TERM_BYTES = 256;

  private final List<LiveSegment> segments;
  private final Limit limit;
  private Map<String, FieldCounts> fields = new TreeMap<>();
  private long floor;

  /** The terms so far of the field that is being counted. */
  private ByteWriter open = new ByteWriter();

  private long termsSinceSifting;
  private long bytesSinceSifting;

  Sieve(List<LiveSegment> segments, Limit limit) {
    this.segments = segments;
    this.limit = limit;
  }

  void count(String field, Witness witness) {
    long fieldHash = Hashes.of(field);
    MergedTerms.Sums sums =
        MergedTerms.visit(
            segments,
            field,
            (term, listings) -> {
              witness.term(fieldHash, term, listings);
              add(field, term, listings);
            });
    if (sums.listings() > 0) {
      fields.put(field, new FieldCounts(sums.listings(), sums.tokens(), open.toByteArray()));
    }
    open = new ByteWriter();
  }

  private void add(String field, BytesRef term, int listings) {
    if (listings > floor && term.length <= MAX_TERM_BYTES) {
      FieldCounts.pack(open, BytesRef.deepCopyOf(term).bytes, listings);
      bytesSinceSifting += term.length;
      if (!limit.allows(++termsSinceSifting, bytesSinceSifting)) {
        sift(field);
      }
    }
  }

  private void sift(String openField) {
    fields.put(openField, new FieldCounts(0, 0, open.toByteArray()));
    TermCounts kept = result();
    floor = kept.floor();
    fields = new TreeMap<>(kept.fields());
    open = new ByteWriter();
    fields.remove(openField).forEach((term, docFreq) -> FieldCounts.pack(open, term, docFreq));
    termsSinceSifting = 0;
    bytesSinceSifting = 0;
  }

  TermCounts result() {
    return new TermCounts(fields, floor).commonest(limit);
  }
}
