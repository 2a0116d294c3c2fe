package io.evenkeel.index.base;

import com.carrotsearch.hppc.FloatArrayList;
import io.evenkeel.index.segment.Balls;
import io.evenkeel.index.segment.Slots;

/** Works out a field's {@link Balls} from its points, which come in order of slot. */
final class BallMaker {
  private final int slots;
  private final Balls balls;
  private final FloatArrayList ofWord = new FloatArrayList();
  private final FloatArrayList ofRun = new FloatArrayList();
  private int word;

  BallMaker(int slots) {
    this.slots = slots;
    int runs = Slots.runsOf(slots);
    balls = new Balls(new float[runs * Balls.BLOCK], new float[Balls.BLOCK], new long[runs]);
  }

  void add(int slot, float[] coordinates, int at) {
    if (slot >>> 6 != word) {
      endWord(slot >>> Slots.RUN_SHIFT != word / Slots.WORDS);
      word = slot >>> 6;
    }
    ofWord.add(coordinates, at, 3);
    ofRun.add(coordinates, at, 3);
  }

  Balls finish(long[] present) {
    endWord(true);
    for (int at = 0; at < present.length; at++) {
      boolean complete = Long.bitCount(present[at]) == Math.min(Long.SIZE, slots - (at << 6));
      balls.complete()[at / Slots.WORDS] |= complete ? 1L << at : 0;
    }
    return balls;
  }

  private void endWord(boolean andRun) {
    int run = word / Slots.WORDS;
    enclose(ofWord, balls.words(), run * Balls.BLOCK + word % Slots.WORDS);
    if (andRun) {
      enclose(ofRun, balls.runs(), run);
    }
  }

  /**
   * Writes a ball about the middle of the points' box, and forgets them. A ball with no points
   * stays at the Earth's centre.
   */
  private static void enclose(FloatArrayList points, float[] out, int at) {
    float[] xyz = points.buffer;
    for (int axis = 0; axis < 3 && !points.isEmpty(); axis++) {
      float least = xyz[axis];
      float most = least;
      for (int i = axis; i < points.size(); i += 3) {
        least = Math.min(least, xyz[i]);
        most = Math.max(most, xyz[i]);
      }
      out[at + axis * Slots.WORDS] = (least + most) / 2;
    }
    float farthest = 0;
    for (int i = 0; i < points.size(); i += 3) {
      float x = xyz[i] - out[at];
      float y = xyz[i + 1] - out[at + Slots.WORDS];
      float z = xyz[i + 2] - out[at + 2 * Slots.WORDS];
      farthest = Math.max(farthest, Balls.squared(x, y, z));
    }
    out[at + 3 * Slots.WORDS] = (float) Math.sqrt(farthest);
    points.elementsCount = 0;
  }
}
