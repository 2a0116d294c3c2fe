package io.evenkeel.index.kernel;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * One thread's working arrays, which stay in the processor's cache from search to search. An array
 * is at least as long as asked, holds anything, and is the caller's until the next {@link #reset}.
 */
final class Scratch {
  private static final ThreadLocal<Scratch> OF_THREAD = ThreadLocal.withInitial(Scratch::new);
  private static final int SMALL_KEPT = 48;
  private static final int LARGE_KEPT = 3;
  private static final int LARGE = 10_000;

  private final Pool<long[]> longs = new Pool<>(long[]::new, SMALL_KEPT);
  private final Pool<int[]> ints = new Pool<>(int[]::new, SMALL_KEPT);
  private final Pool<int[]> largeInts = new Pool<>(int[]::new, LARGE_KEPT);
  private final Pool<float[]> floats = new Pool<>(float[]::new, SMALL_KEPT);
  private final Pool<double[]> doubles = new Pool<>(double[]::new, SMALL_KEPT);

  /** This thread's arrays, all free again. */
  static Scratch reset() {
    Scratch scratch = OF_THREAD.get();
    scratch.longs.taken = 0;
    scratch.ints.taken = 0;
    scratch.largeInts.taken = 0;
    scratch.floats.taken = 0;
    scratch.doubles.taken = 0;
    return scratch;
  }

  long[] longs(int length) {
    return longs.take(length);
  }

  int[] ints(int length) {
    return (length < LARGE ? ints : largeInts).take(length);
  }

  float[] floats(int length) {
    return floats.take(length);
  }

  double[] doubles(int length) {
    return doubles.take(length);
  }

  private static final class Pool<T> {
    private final IntFunction<T> create;
    private final List<T> arrays = new ArrayList<>();
    private final int[] lengths;
    private int taken;

    Pool(IntFunction<T> create, int kept) {
      this.create = create;
      this.lengths = new int[kept];
      while (arrays.size() < kept) {
        arrays.add(create.apply(0));
      }
    }

    T take(int length) {
      if (taken == lengths.length) {
        return create.apply(length);
      }
      if (lengths[taken] < length) {
        lengths[taken] = length + length / 8;
        arrays.set(taken, create.apply(lengths[taken]));
      }
      return arrays.get(taken++);
    }
  }
}
