package io.evenkeel.index.base;

import io.evenkeel.index.segment.Boxes;
import io.evenkeel.index.segment.Slots;
import java.util.IntSummaryStatistics;

/** Works out a field's {@link Boxes} from its points, which come in order of slot. */
final class BoxMaker {
  private final int slots;
  private final Boxes boxes;
  private Box ofWord = new Box();
  private Box ofRun = new Box();
  private int word;

  BoxMaker(int slots) {
    this.slots = slots;
    int runs = Slots.runsOf(slots);
    boxes = new Boxes(new int[runs * Boxes.BLOCK], new int[Boxes.BLOCK], new long[runs]);
  }

  void add(int slot, long point) {
    if (slot >>> 6 != word) {
      endWord(slot >>> Slots.RUN_SHIFT != word / Slots.WORDS);
      word = slot >>> 6;
    }
    ofWord.add(point);
    ofRun.add(point);
  }

  Boxes finish(long[] present) {
    endWord(true);
    for (int at = 0; at < present.length; at++) {
      boolean complete = Long.bitCount(present[at]) == Math.min(Long.SIZE, slots - (at << 6));
      boxes.complete()[at / Slots.WORDS] |= complete ? 1L << at : 0;
    }
    return boxes;
  }

  private void endWord(boolean andRun) {
    int run = word / Slots.WORDS;
    ofWord.write(boxes.words(), run * Boxes.BLOCK + word % Slots.WORDS);
    ofWord = new Box();
    if (andRun) {
      ofRun.write(boxes.runs(), run);
      ofRun = new Box();
    }
  }

  private static final class Box {
    private final IntSummaryStatistics norths = new IntSummaryStatistics();
    private final IntSummaryStatistics easts = new IntSummaryStatistics();

    void add(long point) {
      norths.accept(Boxes.north(point));
      easts.accept(Boxes.east(point));
    }

    /** A box with no points stays a speck where the equator meets the prime meridian. */
    void write(int[] out, int at) {
      if (norths.getCount() > 0) {
        out[at] = Boxes.span(norths.getMin(), norths.getMax());
        out[at + Slots.WORDS] = Boxes.span(easts.getMin(), easts.getMax());
      }
    }
  }
}
