package io.evenkeel.index.kernel;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * One thread's working arrays, which stay in the processor's cache from search to search. An array
 * is at least as long as asked, holds anything, and is the caller's until the next {@link #reset}.
 */
final class Scratch {

  private static final int SMALL_KEPT = 48;
  private static final int LARGE_KEPT = 4;
  private static final int LARGE = 10_000;
  private static final ThreadLocal<Scratch> OF_THREAD =
      ThreadLocal.withInitial(() -> new Scratch(SMALL_KEPT, LARGE_KEPT));

  /** Keeps nothing, so any thread may use it at any time. */
  static final Scratch NONE = new Scratch(0, 0);

  private final Pool<long[]> longs;
  private final Pool<int[]> ints;
  private final Pool<int[]> largeInts;
  private final Pool<float[]> floats;
  private final Pool<double[]> doubles;

  private Scratch(int smallKept, int largeKept) {
    longs = new Pool<>(long[]::new, smallKept);
    ints = new Pool<>(int[]::new, smallKept);
    largeInts = new Pool<>(int[]::new, largeKept);
    floats = new Pool<>(float[]::new, smallKept);
    doubles = new Pool<>(double[]::new, smallKept);
  }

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
