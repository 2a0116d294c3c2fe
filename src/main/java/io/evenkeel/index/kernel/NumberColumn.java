package io.evenkeel.index.kernel;

import java.io.IOException;
import java.util.Arrays;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A numeric or date field. Its slots of one value are cut into <em>bins</em> of about equal size,
 * so that a range or a sort has to read the values of only a bin or two.
 */
final class NumberColumn {
  private static final int SAMPLES = 4096;

  /** The share of values below each bin. Bins are finer at both ends, where sorts begin. */
  private static final double[] CUTS =
      DoubleStream.concat(
              IntStream.range(1, 32).mapToDouble(bin -> bin / 32d),
              DoubleStream.of(64, 128, 256, 1024).flatMap(n -> DoubleStream.of(1 / n, 1 - 1 / n)))
          .sorted()
          .toArray();

  record Of(String field) implements Source<NumberColumn> {
    @Override
    public NumberColumn create(Edition edition) throws IOException {
      var values = new SlotValues(edition.table());
      values.extend(field, Extent.NOTHING, edition);
      var column = new NumberColumn(values, edition.extent().size());
      column.bin(0, edition.extent().size());
      return column;
    }

    @Override
    public NumberColumn extend(NumberColumn column, Extent covered, Edition edition)
        throws IOException {
      column.values.extend(field, covered, edition);
      column.bin(covered.size(), edition.extent().size());
      return column;
    }

    @Override
    public long bytes(NumberColumn column) {
      return column.values.bytes() + 8L * column.fromBin.length * column.fromBin[0].length;
    }
  }

  private final SlotValues values;
  private final long[] lowest;
  private final float[] shares;

  /** For each bin, the slots in it or in a later one. One more at the end is empty. */
  private final long[][] fromBin;

  private NumberColumn(SlotValues values, int size) {
    this.values = values;
    long[] sample =
        IntStream.iterate(0, slot -> slot < size, slot -> slot + 1 + size / SAMPLES)
            .filter(slot -> Words.get(values.present(), slot))
            .mapToLong(values::first)
            .sorted()
            .toArray();
    LongStream cuts =
        sample.length == 0
            ? LongStream.empty()
            : Arrays.stream(CUTS).mapToLong(cut -> sample[(int) (cut * sample.length)]);
    lowest = LongStream.concat(LongStream.of(Long.MIN_VALUE), cuts).distinct().toArray();
    shares = new float[lowest.length];
    for (long value : sample) {
      shares[binOf(value)] += 1f / sample.length;
    }
    fromBin = new long[lowest.length + 1][values.present().length];
  }

  private void bin(int firstSlot, int endSlot) {
    long[] inBin = new long[lowest.length];
    for (int word = firstSlot >>> 6; word < Words.toHold(endSlot); word++) {
      Arrays.fill(inBin, 0);
      long single = values.present()[word] & ~values.hasSeveral()[word];
      for (long rest = single; rest != 0; rest &= rest - 1) {
        inBin[binOf(values.first(Words.lowest(word, rest)))] |= Long.lowestOneBit(rest);
      }
      long later = 0;
      for (int bin = inBin.length - 1; bin >= 0; bin--) {
        later |= inBin[bin];
        fromBin[bin][word] = later;
      }
    }
  }

  SlotValues values() {
    return values;
  }

  boolean hasBin(int bin) {
    return bin >= 0 && bin < lowest.length;
  }

  /** About what share of the values the bin had when the column was made. */
  float share(int bin) {
    return shares[bin];
  }

  int binOf(long value) {
    int found = Arrays.binarySearch(lowest, value);
    return found >= 0 ? found : -2 - found;
  }

  long lowest(int bin) {
    return lowest[bin];
  }

  long highest(int bin) {
    return bin + 1 < lowest.length ? lowest[bin + 1] - 1 : Long.MAX_VALUE;
  }

  /** The matches that have one value, in a bin from {@code first} to {@code last}. */
  Matches inBins(Matches matches, int first, int last) {
    Matches fromFirst = matches.among(fromBin[first]);
    return hasBin(last + 1) ? fromFirst.notAmong(fromBin[last + 1]) : fromFirst;
  }

  /** The candidates that have a value from {@code min} to {@code max}. */
  Matches inRange(Matches candidates, long min, long max) {
    int low = binOf(min);
    int high = binOf(max);
    Matches found = inBins(candidates, low, high);
    if (min != lowest(low)) {
      dropOutside(inBins(found, low, low), min, max, found.positions());
    }
    if (max != highest(high)) {
      dropOutside(inBins(found, high, high), min, max, found.positions());
    }
    Window window = candidates.window();
    for (int i = 0; values.anyHasSeveral() && i < window.size(); i++) {
      found.positions()[i] |=
          values.severalWithAny(
              window.words()[i], candidates.positions()[i], value -> value >= min && value <= max);
    }
    return found;
  }

  private void dropOutside(Matches unsure, long min, long max, long[] positions) {
    Occupied words = unsure.occupied();
    for (int i = 0; i < words.size(); i++) {
      int index = words.indexes()[i];
      int word = words.window().words()[index];
      for (long rest = words.positions()[index]; rest != 0; rest &= rest - 1) {
        long value = values.first(Words.lowest(word, rest));
        positions[index] &= value >= min && value <= max ? -1 : ~(rest & -rest);
      }
    }
  }
}
