package io.evenkeel.index.segment;

import static io.evenkeel.index.segment.Slots.WORDS;
import static java.nio.ByteOrder.nativeOrder;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * The passes over {@link Slots}, under the rules of {@link Vectors}. One that writes a set does so
 * for some runs, and returns those of them that are left with a slot.
 */
final class SlotVectors {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final int LANES = LONGS.length();
  private static final Class<? extends LongVector> LONG_VECTOR = LongVector.zero(LONGS).getClass();
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private static final long[] WORD_BITS =
      IntStream.range(0, WORDS).mapToLong(i -> 1L << i).toArray();

  /** Where a vector holds only two longs, Java imitates masks and bit counts, very slowly. */
  private static final boolean WIDE = LANES > 2;

  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final int[] INDEXES = IntStream.range(0, Long.SIZE).toArray();

  /** Only the widest vectors are compressed by one instruction. */
  static final boolean COMPRESSES = INTS.length() == 16;

  /** Whether a vector has an int for each bit of a byte. */
  static final boolean LISTS_BYTES = INTS.length() == Byte.SIZE;

  /** For each byte, the places of its bits, in a row of eight. */
  private static final int[] PLACES = new int[256 * Byte.SIZE];

  static {
    for (int bits = 0; bits < 256; bits++) {
      for (int left = bits, at = bits * Byte.SIZE; left != 0; left &= left - 1) {
        PLACES[at++] = Integer.numberOfTrailingZeros(left);
      }
    }
  }

  private SlotVectors() {}

  /**
   * As {@link #list}, in the same time for any word and with no branch. See {@link #LISTS_BYTES}.
   */
  static int listByBytes(long[] words, int first, long wanted, int[] out, int from) {
    int end = from;
    for (long rest = wanted; rest != 0; rest &= rest - 1) {
      int word = first + Slots.lowest(rest);
      long slots = words[word];
      for (int at = 0; at < Long.SIZE; at += Byte.SIZE) {
        int bits = (int) (slots >>> at) & 0xFF;
        IntVector.fromArray(INTS, PLACES, Byte.SIZE * bits)
            .add((word << 6) + at)
            .intoArray(out, end);
        end += Integer.bitCount(bits);
      }
    }
    return end;
  }

  /** As {@link Slots#list}, for the words from {@code first} that have a bit in {@code wanted}. */
  static int list(long[] words, int first, long wanted, int[] out, int from) {

    int end = from;
    for (long rest = wanted; rest != 0; rest &= rest - 1) {
      int word = first + Slots.lowest(rest);
      long slots = words[word];
      if (Long.bitCount(slots) <= 4) {
        Slots.listFour(word << 6, slots, out, end);
        end += Long.bitCount(slots);
        continue;
      }
      var low = IntVector.fromArray(INTS, INDEXES, 0).add(word << 6);
      low.compress(VectorMask.fromLong(INTS, slots)).intoArray(out, end);
      low.add(16)
          .compress(VectorMask.fromLong(INTS, slots >>> 16))
          .intoArray(out, end + Long.bitCount(slots << 48));
      low.add(32)
          .compress(VectorMask.fromLong(INTS, slots >>> 32))
          .intoArray(out, end + Long.bitCount(slots << 32));
      low.add(48)
          .compress(VectorMask.fromLong(INTS, slots >>> 48))
          .intoArray(out, end + Long.bitCount(slots << 16));
      end += Long.bitCount(slots);
    }
    return end;
  }

  /** The summary of the 64 words from {@code at}. */
  static long summary(long[] words, int at) {
    long summary = 0;
    for (int i = 0; i < WORDS; i += WIDE ? LANES : 1) {
      summary |=
          WIDE
              ? LongVector.fromArray(LONGS, words, at + i).compare(NE, 0).toLong() << i
              : Slots.bit(words[at + i], i);
    }
    return summary;
  }

  static int count(long[] words, long runs) {
    var counts = LongVector.zero(LONGS);
    int count = 0;
    for (long left = runs; left != 0; left &= left - 1) {
      int at = Slots.lowest(left) << 6;
      for (int i = 0; i < WORDS; i += WIDE ? LANES : 1) {
        if (WIDE) {
          counts =
              LONG_VECTOR
                  .cast(counts)
                  .add(LongVector.fromArray(LONGS, words, at + i).lanewise(BIT_COUNT));
        } else {
          count += Long.bitCount(words[at + i]);
        }
      }
    }
    return WIDE ? (int) LONG_VECTOR.cast(counts).reduceLanes(ADD) : count;
  }

  static void zero(long[] words, long runs) {
    for (long left = runs; left != 0; left &= left - 1) {
      int at = Slots.lowest(left) << 6;
      for (int i = 0; i < WORDS; i += LANES) {
        LongVector.zero(LONGS).intoArray(words, at + i);
      }
    }
  }

  /** Of 64 words, copies those that have a bit in {@code wanted}, and zeroes the others. */
  static void copy(long[] from, int at, long wanted, long[] out) {
    var bits = LongVector.broadcast(LONGS, wanted);
    for (int i = 0; i < WORDS; i += LANES) {
      bits.and(LongVector.fromArray(LONGS, WORD_BITS, i))
          .neg()
          .lanewise(ASHR, 63)
          .and(LongVector.fromArray(LONGS, from, at + i))
          .intoArray(out, at + i);
    }
  }

  /** Both sets must use each of the runs. */
  static void or(Slots a, Slots b, long runs, Slots out) {
    long[] first = a.words;
    long[] second = b.words;
    long[] words = out.words;
    for (long left = runs; left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      for (int i = 0; i < WORDS; i += LANES) {
        int at = (run << 6) + i;
        LongVector.fromArray(LONGS, first, at)
            .or(LongVector.fromArray(LONGS, second, at))
            .intoArray(words, at);
      }
      out.summaries[run] = a.summaries[run] | b.summaries[run];
    }
  }

  /** Writes {@code from & (other ^ flip)}. */
  static long and(long[] from, long[] other, long flip, long runs, Slots out) {
    long[] words = out.words;
    long used = 0;
    for (long left = runs; left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      long summary = 0;
      for (int i = 0; i < WORDS; i += LANES) {
        int at = (run << 6) + i;
        var both =
            LongVector.fromArray(LONGS, other, at)
                .lanewise(XOR, flip)
                .and(LongVector.fromArray(LONGS, from, at));
        both.intoArray(words, at);
        summary |= WIDE ? both.compare(NE, 0).toLong() << i : 0;
      }
      summary = WIDE ? summary : summary(words, run << 6);
      out.summaries[run] = summary;
      used |= Slots.bit(summary, run);
    }
    return used;
  }

  /**
   * The same with a bitmap at an address. For words of {@code in} that are 0, it reads the bitmap's
   * start again, which costs neither a cache miss nor a branch.
   */
  static long andMapped(Slots in, long bitmap, long flip, Slots out) {
    long[] from = in.words;
    long[] words = out.words;
    long used = 0;
    for (long left = in.runs; left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      long wanted = in.summaries[run];
      long summary = 0;
      for (int i = 0; i < WORDS; i += LANES) {
        int at = (run << 6) + i;
        long isWanted = -((wanted >>> i) & ((1L << LANES) - 1)) >> 63;
        var both =
            LongVector.fromMemorySegment(
                    LONGS,
                    MEMORY,
                    Memory.checked(bitmap + (8L * at & isWanted), 8 * LANES),
                    nativeOrder())
                .lanewise(XOR, flip)
                .and(LongVector.fromArray(LONGS, from, at));
        both.intoArray(words, at);
        summary |= WIDE ? both.compare(NE, 0).toLong() << i : 0;
      }
      summary = WIDE ? summary : summary(words, run << 6);
      out.summaries[run] = summary;
      used |= Slots.bit(summary, run);
    }
    return used;
  }

  /** The same with two bitmaps. Memory brings two streams of lines almost as quickly as one. */
  static long andBoth(Slots in, long first, long second, Slots out) {
    long[] from = in.words;
    long[] words = out.words;
    long used = 0;
    for (long left = in.runs; left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      long wanted = in.summaries[run];
      long summary = 0;
      for (int i = 0; i < WORDS; i += LANES) {
        int at = (run << 6) + i;
        long place = 8L * at & -((wanted >>> i) & ((1L << LANES) - 1)) >> 63;
        var all =
            LongVector.fromMemorySegment(
                    LONGS, MEMORY, Memory.checked(first + place, 8 * LANES), nativeOrder())
                .and(
                    LongVector.fromMemorySegment(
                        LONGS, MEMORY, Memory.checked(second + place, 8 * LANES), nativeOrder()))
                .and(LongVector.fromArray(LONGS, from, at));
        all.intoArray(words, at);
        summary |= WIDE ? all.compare(NE, 0).toLong() << i : 0;
      }
      summary = WIDE ? summary : summary(words, run << 6);
      out.summaries[run] = summary;
      used |= Slots.bit(summary, run);
    }
    return used;
  }

  /** Adds a bitmap to the words that are in use in a set. Others of its runs may get rubbish. */
  static void orMapped(Slots in, long bitmap, long[] words) {
    for (long left = in.runs; left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      long wanted = in.summaries[run];
      for (int i = 0; i < WORDS; i += LANES) {
        int at = (run << 6) + i;
        long isWanted = -((wanted >>> i) & ((1L << LANES) - 1)) >> 63;
        LongVector.fromMemorySegment(
                LONGS,
                MEMORY,
                Memory.checked(bitmap + (8L * at & isWanted), 8 * LANES),
                nativeOrder())
            .or(LongVector.fromArray(LONGS, words, at))
            .intoArray(words, at);
      }
    }
  }
}
