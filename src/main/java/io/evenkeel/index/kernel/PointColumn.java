package io.evenkeel.index.kernel;

import java.io.IOException;
import java.util.Arrays;

/**
 * A geo_point field. Each full word has a <em>ball</em> around its points, and so has each full run
 * of 64 words. As slots are in order of place, a radius takes or leaves most words whole.
 */
final class PointColumn {
  private static final int BALL = 4;

  record Of(String field) implements Source<PointColumn> {
    @Override
    public PointColumn create(Edition edition) throws IOException {
      return extend(new PointColumn(edition.table()), Extent.NOTHING, edition);
    }

    @Override
    public PointColumn extend(PointColumn column, Extent covered, Edition edition)
        throws IOException {
      column.points.extend(field, covered, edition);
      column.locate(covered.size(), edition.extent().size());
      return column;
    }

    @Override
    public long bytes(PointColumn column) {
      return column.points.bytes() + 4L * (column.coordinates.length + column.wordBalls.length);
    }
  }

  private final SlotValues points;
  private final float[] coordinates;
  private final float[] wordBalls;
  private final float[] runBalls;
  private volatile int fullWords;

  private PointColumn(Table table) {
    points = new SlotValues(table);
    coordinates = new float[3 * table.capacity()];
    wordBalls = new float[BALL * table.words()];
    runBalls = new float[BALL * Words.toHold(table.words())];
  }

  private void locate(int firstSlot, int endSlot) {
    for (int slot = firstSlot; slot < endSlot; slot++) {
      if (Words.get(points.present(), slot)) {
        Circle.locate(points.first(slot), coordinates, 3 * slot);
      }
    }
    for (int word = firstSlot >>> 6; word < endSlot >>> 6; word++) {
      float[] balls = pointsAsBalls(word);
      enclose(balls, 0, balls.length, wordBalls, BALL * word);
      if (word % Long.SIZE == Long.SIZE - 1) {
        int end = BALL * (word + 1);
        enclose(wordBalls, end - BALL * Long.SIZE, end, runBalls, BALL * (word >>> 6));
      }
    }
    fullWords = endSlot >>> 6;
  }

  private float[] pointsAsBalls(int word) {
    float[] balls = new float[BALL * Long.bitCount(points.present()[word])];
    int at = 0;
    for (long rest = points.present()[word]; rest != 0; rest &= rest - 1) {
      System.arraycopy(coordinates, 3 * Words.lowest(word, rest), balls, at, 3);
      at += BALL;
    }
    for (long rest = points.hasSeveral()[word]; rest != 0; rest &= rest - 1) {
      long[] all = points.all(Words.lowest(word, rest));
      balls = Arrays.copyOf(balls, at + BALL * all.length);
      for (long point : all) {
        Circle.locate(point, balls, at);
        at += BALL;
      }
    }
    return balls;
  }

  /** Writes a ball around some others. With none, it is the Earth's centre. */
  private static void enclose(float[] balls, int from, int to, float[] out, int at) {
    for (int ball = from; ball < to; ball += BALL) {
      for (int axis = 0; axis < 3; axis++) {
        out[at + axis] += balls[ball + axis] * BALL / (to - from);
      }
    }
    for (int ball = from; ball < to; ball += BALL) {
      float away = (float) Math.sqrt(Circle.squaredDistance(out, at, balls, ball));
      out[at + 3] = Math.max(out[at + 3], away + balls[ball + 3]);
    }
  }

  SlotValues points() {
    return points;
  }

  /** The part of a window that may have a point in the circle. */
  Window narrow(Window window, Circle circle, Scratch scratch) {
    int full = fullWords;
    long[] summary = scratch.longs(window.summarySize());
    for (int run = 0; run < window.summarySize(); run++) {
      boolean missed = run < full >>> 6 && !circle.touches(runBalls, BALL * run);
      long kept = 0;
      for (long rest = missed ? 0 : window.summary()[run]; rest != 0; rest &= rest - 1) {
        int word = Words.lowest(run, rest);
        kept |= word >= full || circle.touches(wordBalls, BALL * word) ? rest & -rest : 0;
      }
      summary[run] = kept;
    }
    return Window.of(summary, window.summarySize(), scratch.ints(window.size()));
  }

  /** Writes which of the positions have a point in the circle. */
  void match(Circle circle, Window window, long[] positions, long[] out) {
    for (int i = 0; i < window.size(); i++) {
      out[i] = positions[i] == 0 ? 0 : within(circle, window.words()[i], positions[i]);
    }
  }

  /** Those of a word's slots that have a point in the circle. */
  long within(Circle circle, int word, long candidates) {
    boolean hasBall = word < fullWords;
    if (hasBall && !circle.touches(wordBalls, BALL * word)) {
      return 0;
    }
    long slots = candidates & points.present()[word];
    if (hasBall && circle.surrounds(wordBalls, BALL * word)) {
      return slots;
    }
    long found = circle.within(word, slots, coordinates, points);
    return found | points.severalWithAny(word, slots & ~found, circle::contains);
  }
}
