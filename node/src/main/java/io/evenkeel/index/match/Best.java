package io.evenkeel.index.match;

import io.evenkeel.index.segment.Slots;
import java.util.Arrays;

/**
 * Scores a choice among clauses: the best score, plus some part of the others. That part is the tie
 * breaker of a {@code dis_max}, and 1 for the {@code should} clauses of a {@code bool}.
 */
final class Best extends Scoring {
  private static final int PAIR = 2;

  private final AnyOf any;
  private final float part;
  private final float allCeilings;
  private final Scratch scratch;

  private Best(AnyOf any, float part, float allCeilings, Scratch scratch) {
    super(any, ceiling(any, part, allCeilings));
    this.any = any;
    this.part = part;
    this.allCeilings = allCeilings;
    this.scratch = scratch;
  }

  /** Puts the choices in order, from the highest ceiling down. */
  static Clause of(Clause[] choices, int minimum, float part, Scratch scratch) {
    for (int next = 1; next < choices.length; next++) {
      Clause choice = choices[next];
      int at = next;
      for (; at > 0 && choices[at - 1].ceiling < choice.ceiling; at--) {
        choices[at] = choices[at - 1];
      }
      choices[at] = choice;
    }
    float allCeilings = 0;
    for (Clause choice : choices) {
      allCeilings += Slack.above(choice.ceiling);
    }
    return new Best(AnyOf.of(choices, minimum, true, scratch), part, allCeilings, scratch);
  }

  private static float ceiling(AnyOf any, float part, float allCeilings) {
    float highest = any.choices[0].ceiling;
    return part == 0 || Float.isInfinite(highest)
        ? highest
        : Slack.above(highest) * (1 - part) + part * allCeilings;
  }

  @Override
  public void score(int[] slots, int count, float[] out) {
    var mark = scratch.mark();
    int doublesMark = scratch.doubles.mark();
    int[] picked = scratch.ints.take();
    int[] indexes = scratch.ints.take();
    float[] scores = scratch.floats.take();
    double[] others = scratch.doubles.take();
    Arrays.fill(out, 0, count, 0);
    Arrays.fill(others, 0, part == 0 ? 0 : count, 0);
    for (int choice = 0; choice < any.choices.length; choice++) {
      int length = any.pick(choice, slots, count, picked, indexes);
      if (part == 0 && choice > 0) {
        length = keepBelow(any.choices[choice].ceiling, out, picked, indexes, length);
      }
      if (length > 0) {
        any.choices[choice].score(picked, length, scores);
        add(scores, indexes, length, out, others);
      }
    }
    for (int i = 0; i < count && part != 0; i++) {
      out[i] = (float) (out[i] + others[i] * part);
    }
    scratch.doubles.release(doublesMark);
    scratch.release(mark);
  }

  /** Leaves out the slots whose best score this choice cannot raise. */
  private static int keepBelow(
      float ceiling, float[] best, int[] picked, int[] indexes, int count) {
    int length = 0;
    for (int i = 0; i < count; i++) {
      int index = indexes[i];
      picked[length] = picked[i];
      indexes[length] = index;
      length += Float.floatToRawIntBits(best[index] - ceiling) >>> 31;
    }
    return length;
  }

  private void add(float[] scores, int[] indexes, int count, float[] best, double[] others) {
    for (int i = 0; i < count; i++) {
      float before = best[indexes[i]];
      best[indexes[i]] = Math.max(before, scores[i]);
      if (part != 0) {
        others[indexes[i]] += Math.min(before, scores[i]);
      }
    }
  }

  /** A slot can reach the target only if some choice is its best, and that one scores enough. */
  @Override
  public void keepReaching(float target, Slots slots) {
    super.keepReaching(target, slots);
    if (slots.isEmpty() || target <= 0 || Float.isInfinite(allCeilings)) {
      return;
    }
    int mark = scratch.sets.mark();
    Slots reaching = scratch.sets.take();
    Slots led = scratch.sets.take();
    reaching.clear();
    float lower = allCeilings;
    for (int i = 0; i < any.choices.length; i++) {
      Clause choice = any.choices[i];
      // Summed, a slot is judged by the first choice that it matches, and so only by later ones.
      float others = part == 1 ? lower - choice.ceiling : part * (allCeilings - choice.ceiling);
      lower -= choice.ceiling;
      if (choice.ceiling + others < target || any.matched[i].isEmpty()) {
        continue;
      }
      led.setAnd(slots, any.matched[i]);
      if (target > others) {
        choice.keepReaching(target - others, led);
      }
      requireLater(i, target - (choice.ceiling + others), led);
      reaching.or(led);
    }
    slots.set(reaching);
    scratch.sets.release(mark);
  }

  /** In a sum, keeps the slots that match each later choice that they cannot do without. */
  private void requireLater(int first, float shortfall, Slots led) {
    for (int i = first + 1; part == 1 && i < any.choices.length && !led.isEmpty(); i++) {
      if (shortfall + any.choices[i].ceiling > 0) {
        led.setAnd(led, any.matched[i]);
      }
    }
  }

  /** Each choice offers its own best, which settles the slots to which no other adds anything. */
  @Override
  void offerBestOfMany(Slots candidates, int count, Collector collector) {
    int mark = scratch.sets.mark();
    Slots led = scratch.sets.take();
    boolean twoFields =
        any.choices.length == PAIR
            && any.choices[0] instanceof TermScores
            && any.choices[1] instanceof TermScores;
    int leaders = part == 0 || twoFields || any.choices.length == 1 ? any.choices.length : 0;
    for (int i = 0; i < leaders && !(any.choices[i].ceiling < collector.bar()); i++) {
      led.setAnd(candidates, any.matched[i]);
      any.choices[i].offerBest(led, led.count(), collector);
    }
    // An optional choice leaves matches that score 0, which count until there is a bar.
    if (leaders < any.choices.length || collector.bar() <= 0) {
      collector.offerNarrowing(this, candidates);
    } else if (part != 0 && twoFields) {
      led.setAnd(candidates, any.matched[0]);
      led.setAnd(led, any.matched[1]);
      // In a sum either choice will do. Otherwise it must be the one that scores more.
      for (int i = 0; i < (part == 1 ? 1 : PAIR); i++) {
        any.choices[i].offerBest(
            led, led.count(), collector.helpedBy(part * any.choices[1 - i].ceiling));
      }
    }
    scratch.sets.release(mark);
  }
}
