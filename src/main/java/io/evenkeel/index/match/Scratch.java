package io.evenkeel.index.match;

import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TokenBuffer;
import io.evenkeel.query.plan.Bm25;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/** One thread's working memory, reused from search to search. Its arrays hold a run each. */
public final class Scratch {
  private static final int LENGTH_TABLES = 8;

  /** How much of each pool was taken at some moment. */
  public record Mark(int sets, int buffers, int ints, int floats) {}

  public final Pool<Slots> sets = new Pool<>(Slots::new);
  public final Pool<int[]> ints = new Pool<>(() -> new int[Slots.RUN + Slots.LIST_SPARE]);
  public final Pool<float[]> floats = new Pool<>(() -> new float[Slots.RUN]);
  public final long[] longs = new long[Slots.RUN];
  public final TokenBuffer tokens = new TokenBuffer();
  public final BytesRefBuilder bytes = new BytesRefBuilder();
  public final Budget budget = new Budget();
  final float[] margins = new float[Slots.WORDS];
  final Pool<double[]> doubles = new Pool<>(() -> new double[Slots.RUN]);
  final Pool<Postings.Buffer> buffers = new Pool<>(Postings.Buffer::new);

  private final float[] averageLengths = new float[LENGTH_TABLES];
  private final float[][] lengthFactors = new float[LENGTH_TABLES][];

  private int nextTable;

  /** Gives everything back, for a new search. */
  public void clear() {
    sets.clear();
    ints.clear();
    floats.clear();
    doubles.clear();
    buffers.clear();
    budget.restart();
  }

  /** Names all that has been taken so far. */
  public Mark mark() {
    return new Mark(sets.mark(), buffers.mark(), ints.mark(), floats.mark());
  }

  /** Gives back all that was taken since the mark. */
  public void release(Mark mark) {
    sets.release(mark.sets);
    buffers.release(mark.buffers);
    ints.release(mark.ints);
    floats.release(mark.floats);
  }

  /** A text's bytes, valid until the next call. */
  BytesRef utf8(String text) {
    bytes.copyChars(text);
    return bytes.get();
  }

  /** {@link Bm25#lengthFactor} by norm. */
  float[] lengthFactors(float averageLength) {
    for (int table = 0; table < LENGTH_TABLES; table++) {
      if (averageLengths[table] == averageLength && lengthFactors[table] != null) {
        return lengthFactors[table];
      }
    }
    float[] byNorm = new float[256];
    for (int norm = 0; norm < byNorm.length; norm++) {
      byNorm[norm] = Bm25.lengthFactor((byte) norm, averageLength);
    }
    nextTable = (nextTable + 1) % LENGTH_TABLES;
    averageLengths[nextTable] = averageLength;
    lengthFactors[nextTable] = byNorm;
    return byNorm;
  }
}
