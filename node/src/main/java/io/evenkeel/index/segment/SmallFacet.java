package io.evenkeel.index.segment;

import static io.evenkeel.index.segment.ColumnVectors.WORDS_AT_ONCE;

import io.evenkeel.query.plan.AggPlan;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.util.BitUtil;

/**
 * A facet that gives each slot of one segment a <em>code</em> below 256. It is 0 for a slot with no
 * value. Otherwise it is one more than the number of the slot's keyword, or than how many of the
 * facet's range ends its number has reached. The codes are also kept as <em>bit planes</em>, a
 * bitmap for each of their bits, which count a whole vector of slots at a time.
 */
public final class SmallFacet {
  public static final int MOST_CODES = 256;

  /** Gathers the lowest bits of a long's bytes in its top byte. */
  private static final long GATHER = 0x0102_0408_1020_4080L;

  private static final long LOWEST_BITS = 0x0101_0101_0101_0101L;

  /** A keyword field, or a number field and some ranges. */
  public record Key(String field, List<AggPlan.Range> ranges) {}

  final Key key;
  private final int codes;
  private final int planeCount;
  private final long[] planes;

  /** For each range, its first code and the one after its last. */
  private final int[] rangeCodes;

  /** Reads the field, of which a slot has one value at most, and writes each slot's code. */
  SmallFacet(Key key, Segment segment, byte[] bySlot) {
    this.key = key;
    rangeCodes = new int[2 * key.ranges.size()];
    codes = key.ranges.isEmpty() ? readKeywords(segment, bySlot) : readNumbers(segment, bySlot);
    planeCount = Math.max(3, bits());
    planes = new long[planeCount * (bySlot.length / Long.SIZE)];
    for (int slot = 0; slot < bySlot.length; slot += Long.BYTES) {
      long eight = (long) BitUtil.VH_LE_LONG.get(bySlot, slot);
      int word = slot >>> 6;
      int at = (word & -WORDS_AT_ONCE) * planeCount + word % WORDS_AT_ONCE;
      for (int bit = 0; bit < planeCount; bit++) {
        planes[at + bit * WORDS_AT_ONCE] |=
            ((((eight >>> bit) & LOWEST_BITS) * GATHER) >>> 56) << slot;
      }
    }
  }

  private int readKeywords(Segment segment, byte[] bySlot) {
    TermField field = Objects.requireNonNull(segment.terms(key.field));
    var buffer = new TokenBuffer();
    for (int from = 0; from < segment.size(); from += Slots.RUN) {
      int[] slots = IntStream.range(from, Math.min(segment.size(), from + Slots.RUN)).toArray();
      int[] keywords = field.keywords(slots, 0, slots.length, buffer).ints;
      for (int i = 0; i < slots.length; i++) {
        bySlot[from + i] = (byte) keywords[i];
      }
    }
    return field.size() + 1;
  }

  private int readNumbers(Segment segment, byte[] bySlot) {
    NumberField field = Objects.requireNonNull(segment.numbers(key.field));
    // The last number of each code. Below the least number, it wraps round to the greatest.
    long[] highs =
        key.ranges.stream()
            .flatMapToLong(range -> LongStream.of(range.min() - 1, range.max(), Long.MAX_VALUE))
            .sorted()
            .distinct()
            .toArray();
    for (int i = 0; i < key.ranges.size(); i++) {
      rangeCodes[2 * i] = 1 + Cuts.firstReaching(highs, key.ranges.get(i).min());
      rangeCodes[2 * i + 1] = 2 + Cuts.firstReaching(highs, key.ranges.get(i).max());
    }
    for (int slot = 0; slot < segment.size(); slot++) {
      if (field.start(slot) < field.end(slot)) {
        bySlot[slot] = (byte) (1 + Cuts.firstReaching(highs, field.value(field.start(slot))));
      }
    }
    return highs.length + 1;
  }

  /** Whether the segment has a field of that name that could be one. */
  public static boolean suits(Segment segment, String field, int ranges) {
    if (ranges > 0) {
      NumberField numbers = segment.numbers(field);
      return numbers != null && numbers.bins() != null && 2 * ranges + 2 <= MOST_CODES;
    }
    TermField keywords = segment.terms(field);
    return keywords != null && keywords.isColumn() && keywords.size() < MOST_CODES;
  }

  /** Every code is below this. */
  public int codes() {
    return codes;
  }

  public int bits() {
    return Integer.SIZE - Integer.numberOfLeadingZeros(codes - 1);
  }

  /** Writes how many slots of a set have each code, given where its vectors in use start. */
  public void countByPlanes(Slots set, int[] starts, int vectors, int[] byCode) {
    for (int first = 0; first < codes; first += 8) {
      ColumnVectors.countEight(set.words, starts, vectors, planes, planeCount, first, byCode);
    }
  }

  /** Adds counts by code to counts by range. */
  public void addToRanges(int[] byCode, int[] byRange) {
    for (int range = 0; range < byRange.length; range++) {
      for (int code = rangeCodes[2 * range]; code < rangeCodes[2 * range + 1]; code++) {
        byRange[range] += byCode[code];
      }
    }
  }
}
