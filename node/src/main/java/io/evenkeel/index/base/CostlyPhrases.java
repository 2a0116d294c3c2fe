package io.evenkeel.index.base;

import java.lang.ref.SoftReference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Postings for the few long phrases of a field that are both common and often asked for, such as
 * "paid time off". A phrase gets them once it has had as many texts read as half the field has, and
 * they fill up as its texts are read again, so no search waits for them to be built. Threads race
 * without harm: what one overwrites is only read again. The collector may take them back.
 */
final class CostlyPhrases {
  /** A phrase's frequency in each slot, in four bits. */
  record Frequencies(char[] units, byte[] bySlot) {
    private static final int MASK = 15;

    /** It is -1 until the text has been read, and for ever if it is too high to fit. */
    int get(int slot) {
      return ((bySlot[slot >>> 1] >>> (4 * (slot & 1))) & MASK) - 1;
    }

    void set(int slot, int frequency) {
      if (frequency < MASK) {
        bySlot[slot >>> 1] |= (byte) ((frequency + 1) << (4 * (slot & 1)));
      }
    }
  }

  /** Fewer reads than these at a time are not worth noting. */
  private static final int FEWEST_READS = 256;

  private static final int CANDIDATES = 512;
  private static final int KEPT = 128;

  /** Each table is by a phrase's hash. The costliest of those that share a place holds it. */
  private record Tables(int[] hashes, int[] reads, @Nullable SoftReference<?>[] kept) {}

  private volatile @Nullable Tables tables;

  @Nullable Frequencies find(char[] units) {
    Tables known = tables;
    SoftReference<?> kept = known == null ? null : known.kept[hash(units) % KEPT];
    return kept != null && kept.get() instanceof Frequencies it && Arrays.equals(it.units, units)
        ? it
        : null;
  }

  /** Notes that some texts were read for a phrase that has no postings, in a field of that size. */
  void noteReads(char[] units, int reads, int slots) {
    if (reads < FEWEST_READS) {
      return;
    }
    Tables known = tables;
    if (known == null) {
      known = new Tables(new int[CANDIDATES], new int[CANDIDATES], new SoftReference<?>[KEPT]);
      tables = known;
    }
    int hash = hash(units);
    int at = hash % CANDIDATES;
    int lead = reads + (known.hashes[at] == hash ? known.reads[at] : -known.reads[at]);
    known.hashes[at] = lead > 0 ? hash : known.hashes[at];
    known.reads[at] = Math.abs(lead);
    if (lead > slots / 2) {
      known.reads[at] = 0;
      known.kept[hash % KEPT] =
          new SoftReference<>(new Frequencies(units, new byte[slots / 2 + 1]));
    }
  }

  private static int hash(char[] units) {
    return (Arrays.hashCode(units) * 0x9E37_79B1) >>> Byte.SIZE;
  }
}
