package io.evenkeel.index.base;

import static io.evenkeel.index.segment.ImpactOrder.LONGEST;

import com.carrotsearch.hppc.LongArrayList;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes {@link BaseImpacts}. */
final class ImpactsWriter {
  /** Fewer texts than this are quick to score one by one. */
  private static final int FEWEST_TEXTS = 256;

  private final byte[] norms;
  private final FieldKeys keys;
  private final int[] distinctTerms;

  /** Each a key above a slot. */
  private final LongArrayList repeats = new LongArrayList();

  private ImpactsWriter(byte[] norms, FieldKeys keys) {
    this.norms = norms;
    this.keys = keys;
    distinctTerms = new int[norms.length];
  }

  /** Null unless a text field has many texts, and they are short on average. */
  static @Nullable ImpactsWriter ifShort(byte[] norms, FieldKeys keys, int texts, long tokens) {
    boolean many = texts >= Math.max(FEWEST_TEXTS, norms.length / 16);
    return many && tokens < (long) LONGEST * texts ? new ImpactsWriter(norms, keys) : null;
  }

  /** Takes a key's postings, each with its frequency above a hint. */
  void add(int key, int[] slots, int[] frequenciesAndHints, int count) {
    for (int i = 0; i < count; i++) {
      distinctTerms[slots[i]] += key < keys.terms() ? 1 : 0;
      if (frequenciesAndHints[i] >>> Detail.HINT_BITS > 1) {
        repeats.add((long) key << 32 | slots[i]);
      }
    }
  }

  BaseImpacts.Sections write(FileWriter out) throws IOException {
    int words = BaseImpacts.bitmapWords(norms.length);
    long[] lengths = new long[(LONGEST + 1) * words];
    boolean stacked = false;
    for (int slot = 0; slot < norms.length; slot++) {
      int length = Math.min(LONGEST, norms[slot] & 0xFF); // So small a norm is the length itself.
      lengths[length * words + (slot >>> 6)] |= 1L << slot;
      stacked |= length < Math.min(LONGEST, distinctTerms[slot]);
    }
    Arrays.sort(repeats.buffer, 0, repeats.size());
    int[] starts = new int[keys.size() + 1];
    int[] slots = new int[repeats.size()];
    for (int i = 0; i < slots.length; i++) {
      starts[(int) (repeats.get(i) >>> 32) + 1]++;
      slots[i] = (int) repeats.get(i);
    }
    for (int key = 0; key < keys.size(); key++) {
      starts[key + 1] += starts[key];
    }
    return new BaseImpacts.Sections(
        stacked,
        keys.size(),
        out.section(MemorySegment.ofArray(lengths)),
        out.section(MemorySegment.ofArray(starts)),
        out.section(MemorySegment.ofArray(slots)));
  }
}
