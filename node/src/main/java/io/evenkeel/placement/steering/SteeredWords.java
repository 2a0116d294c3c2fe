package io.evenkeel.placement.steering;

import com.dynatrace.hash4j.hashing.Hashing;
import io.evenkeel.schema.WordKeys;
import java.util.Arrays;
import java.util.stream.LongStream;

/** The steered list: word hashes and their slots. Immutable. */
public final class SteeredWords {
  /** The pseudo-word that every listing holds, so that totals are levelled like any word. */
  public static final long EVERY_LISTING = Long.MIN_VALUE;

  /** The slot of {@link #EVERY_LISTING}, which sorts before every other hash. */
  public static final int TOTAL = 0;

  public static final SteeredWords NONE = new SteeredWords(new long[] {EVERY_LISTING});

  private final long[] hashes;
  private final SlotTable slots;
  private final long id;

  /** Takes ascending hashes that start with {@link #EVERY_LISTING}. */
  public SteeredWords(long[] hashes) {
    if (hashes.length == 0 || hashes[TOTAL] != EVERY_LISTING) {
      throw new IllegalArgumentException("the steered list must start with the total");
    }
    this.hashes = hashes;
    this.slots = SlotTable.of(hashes);
    this.id = Hashing.komihash5_0().hashStream().putLongArray(hashes).getAsLong();
  }

  /** The same for equal lists, so that two servers can tell that their slots agree. */
  public long id() {
    return id;
  }

  public int size() {
    return hashes.length;
  }

  /** The hashes by slot. The array must not be changed. */
  public long[] hashes() {
    return hashes;
  }

  /**
   * The slot after the last whose word is of the same index as this one's. The keys are ascending.
   */
  public static int endOfSpace(long[] keys, int slot) {
    long last = WordKeys.of(WordKeys.spaceOf(keys[slot]), -1);
    int found = Arrays.binarySearch(keys, slot, keys.length, last);
    return found >= 0 ? found + 1 : -found - 1;
  }

  /** The word's slot, or -1 if it is not steered. */
  public int slotOf(long word) {
    return slots.slotOf(word);
  }

  /** The same for each word. */
  public int[] slotsOf(long[] words) {
    int[] found = new int[words.length];
    for (int i = 0; i < words.length; i++) {
      found[i] = slotOf(words[i]);
    }
    return found;
  }

  /** For each slot here, the word's slot in the other list, or -1. */
  public int[] slotsIn(SteeredWords other) {
    int[] found = new int[hashes.length];
    int there = 0;
    for (int slot = 0; slot < hashes.length; slot++) {
      while (there < other.hashes.length - 1 && other.hashes[there] < hashes[slot]) {
        there++;
      }
      found[slot] = other.hashes[there] == hashes[slot] ? there : -1;
    }
    return found;
  }

  /**
   * This list with some words added, which it must lack, and some taken out, which are ascending.
   */
  public SteeredWords revised(long[] joining, long[] leaving) {
    if (joining.length + leaving.length == 0) {
      return this;
    }
    LongStream staying = Arrays.stream(hashes).filter(w -> Arrays.binarySearch(leaving, w) < 0);
    return new SteeredWords(LongStream.concat(staying, Arrays.stream(joining)).sorted().toArray());
  }

  /** The words here that the other list lacks, ascending. */
  public long[] notIn(SteeredWords other) {
    return id == other.id
        ? new long[0]
        : Arrays.stream(hashes).filter(word -> other.slotOf(word) < 0).toArray();
  }
}
