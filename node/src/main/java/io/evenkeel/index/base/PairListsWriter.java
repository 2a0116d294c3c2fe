package io.evenkeel.index.base;

import static io.evenkeel.index.base.PairLists.BYTES_EACH;
import static io.evenkeel.index.base.PairLists.TAG_BITS;
import static io.evenkeel.index.base.Sightings.KEYS_IN_PILE;

import io.evenkeel.index.segment.Memory;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Writes the {@link PairLists} of one text field, from each slot's {@link TokenUnits} in turn. */
final class PairListsWriter implements AutoCloseable {
  /** A term is common if so many of one owner's listings have it. See journal/phrases.md. */
  private static final int COMMON_LISTINGS = 2_500;

  private final int paired;
  private final int common;
  private final int bits;
  private final Cancellation cancellation;
  private final @Nullable Sightings sightings;
  private final int[] pairs = new int[1024];

  PairListsWriter(
      BaseVocabulary vocabulary, Layout layout, FileWriter out, Cancellation cancellation) {
    this.cancellation = cancellation;
    int count = 0;
    for (int number = 0; number < Math.min(layout.mostCommon(), vocabulary.size()); number++) {
      count += vocabulary.searchedListings(number) >= COMMON_LISTINGS ? 1 : 0;
    }
    paired = vocabulary.keys().paired();
    common = count;
    bits = PairLists.bits(common);
    Path spill = Path.of(out.spillPath() + ".pairs");
    sightings =
        vocabulary.isText() && common > paired
            ? new Sightings(1 << (bits - TAG_BITS), vocabulary.sums().tokens(), spill)
            : null;
  }

  void add(int slot, char[] units, int from, int to) throws IOException {
    if (sightings == null) {
      return;
    }
    for (int start = from + 1; start < to; start += pairs.length) {
      for (int i = 0, count = list(units, start, Math.min(to, start + pairs.length));
          i < count;
          i++) {
        int bucket = pairs[i] >>> TAG_BITS;
        int key = sightings.key(bucket / KEYS_IN_PILE, bucket % KEYS_IN_PILE);
        sightings.add(key, slot, Sightings.hint(pairs[i]));
      }
    }
    sightings.spillIfFull(cancellation);
  }

  /** Lists the pairs that end at some units. A common term is one unit, which is its number. */
  private int list(char[] units, int from, int to) {
    int count = 0;
    for (int at = from; at < to; at++) {
      int rarer = Math.max(units[at - 1], units[at]);
      pairs[count] = PairLists.shuffled(units[at - 1], units[at], common, bits);
      count += ((rarer - common) & ~(rarer - paired)) >>> 31;
    }
    return count;
  }

  @SuppressWarnings("restricted")
  PairLists.Sections write(FileWriter out) throws IOException {
    if (sightings == null) {
      return PairLists.Sections.NONE;
    }
    long lists = out.section();
    long[] starts = new long[sightings.piles() * KEYS_IN_PILE + 1];
    int[] inPile = new int[KEYS_IN_PILE + 1];
    for (int pile = 0; pile < sightings.piles(); pile++) {
      long sorted = sightings.sort(pile, inPile, cancellation);
      int first = pile * KEYS_IN_PILE;
      for (int place = 1; place <= KEYS_IN_PILE; place++) {
        starts[first + place] = starts[first] + (long) BYTES_EACH * inPile[place];
      }
      int count = inPile[KEYS_IN_PILE];
      pack(sorted, count);
      out.append(MemorySegment.ofAddress(sorted).reinterpret((long) BYTES_EACH * count));
    }
    return new PairLists.Sections(common, lists, out.section(MemorySegment.ofArray(starts)));
  }

  /** Keeps the low three bytes of each sighting. */
  private static void pack(long sightings, int count) {
    for (int i = 0; i < count; i++) {
      int sighting = Memory.i32(sightings + 4L * i);
      Memory.put32(
          sightings + (long) BYTES_EACH * i,
          Memory.LITTLE_ENDIAN ? sighting : sighting << Byte.SIZE);
    }
  }

  @Override
  public void close() throws IOException {
    if (sightings != null) {
      sightings.close();
    }
  }
}
