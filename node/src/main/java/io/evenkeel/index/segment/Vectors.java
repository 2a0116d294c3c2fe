package io.evenkeel.index.segment;

import static java.nio.ByteOrder.nativeOrder;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Loops that use the processor's vectors. Only classes whose names end in "Vectors" name the Vector
 * API, and two rules hold in all of them. Java is very slow at imitating an operation that the
 * processor lacks, so they use masks of longs only where a vector holds more than two. And each
 * loop is compiled by itself (conf/jvm/server.options), so no vector is passed from method to
 * method.
 *
 * <p>A vector that a loop carries round is cast to its own class before each use. Otherwise the
 * compiler must learn that class from a profile, and if it comes too early for one, it makes an
 * object of every vector for the rest of the process's life. With {@code -XX:-UseTypeProfile},
 * {@code IndexBenchmark} must allocate no more than without.
 */
public final class Vectors {
  private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED;
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  /** How many bytes {@link #places} looks at. */
  public static final int BYTES = SHORTS.vectorByteSize();

  private Vectors() {}

  /** The summary of 64 words. */
  public static long summary(long[] words, int at) {
    return SlotVectors.summary(words, at);
  }

  /** A bit for each 16-bit unit of the {@link #BYTES} at an address that is the wanted one. */
  public static long places(long address, char wanted) {
    return ShortVector.fromMemorySegment(
            SHORTS, MEMORY, Memory.checked(address, BYTES), nativeOrder())
        .eq((short) wanted)
        .toLong();
  }
}
