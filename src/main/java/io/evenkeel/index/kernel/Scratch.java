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
  private static final int ARRAYS_KEPT = 32;

  private final Pool<long[]> longs = new Pool<>(long[]::new);
  private final Pool<int[]> ints = new Pool<>(int[]::new);
  private final Pool<float[]> floats = new Pool<>(float[]::new);
  private final Pool<double[]> doubles = new Pool<>(double[]::new);

  /** This thread's arrays, all free again. */
  static Scratch reset() {
    Scratch scratch = OF_THREAD.get();
    scratch.longs.taken = 0;
    scratch.ints.taken = 0;
    scratch.floats.taken = 0;
    scratch.doubles.taken = 0;
    return scratch;
  }

  long[] longs(int length) {
    return longs.take(length);
  }

  int[] ints(int length) {
    return ints.take(length);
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
    private final int[] lengths = new int[ARRAYS_KEPT];
    private int taken;

    Pool(IntFunction<T> create) {
      this.create = create;
      while (arrays.size() < ARRAYS_KEPT) {
        arrays.add(create.apply(0));
      }
    }

    T take(int length) {
      if (taken == ARRAYS_KEPT) {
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
