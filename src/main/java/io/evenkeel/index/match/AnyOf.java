package io.evenkeel.index.match;

import io.evenkeel.index.segment.Slots;
import java.util.List;

/** The slots that match at least some number of choices. It remembers which matched each. */
final class AnyOf extends Clause {
  final Clause[] choices;
  final Slots[] matched;
  private final int minimum;

  /** Entry {@code n} has the slots that more than {@code n} choices matched. */
  private final Slots[] tallies;

  private final Slots carried;

  private AnyOf(Clause[] choices, int minimum, long runs, float cost, Scratch scratch) {
    super(runs, cost, 0);
    this.choices = choices;
    this.minimum = minimum;
    matched = take(choices.length, scratch);
    tallies = take(minimum, scratch);
    carried = scratch.sets.take();
  }

  /** With a minimum of 0 it matches everything, and serves to score. */
  static AnyOf of(List<Clause> choices, int minimum, Scratch scratch) {
    long runs = minimum == 0 ? -1 : 0;
    float part = 0;
    float dearest = minimum == 0 ? LAST : 0;
    for (int i = 0; i < choices.size(); i++) {
      Clause choice = choices.get(i);
      runs |= choice.runs;
      part += choice.cost;
      dearest = Math.max(dearest, choice.cost);
    }
    float cost = Math.max(dearest, Math.min(part, READS_SOME_VALUES));
    return new AnyOf(choices.toArray(new Clause[0]), minimum, runs, cost, scratch);
  }

  private static Slots[] take(int count, Scratch scratch) {
    var sets = new Slots[count];
    for (int i = 0; i < count; i++) {
      sets[i] = scratch.sets.take();
    }
    return sets;
  }

  @Override
  public void match(int run, Slots in, Slots out) {
    for (Slots tally : tallies) {
      tally.summary = 0;
    }
    for (int i = 0; i < choices.length; i++) {
      matched[i].summary = 0;
      if ((choices[i].runs >>> run & 1) != 0) {
        choices[i].match(run, in, matched[i]);
        tally(matched[i]);
      }
    }
    out.set(minimum == 0 ? in : tallies[minimum - 1]);
  }

  private void tally(Slots slots) {
    for (int level = minimum - 1; level > 0; level--) {
      carried.setAnd(slots, tallies[level - 1]);
      tallies[level].or(carried);
    }
    if (minimum > 0) {
      if (tallies[0].isEmpty()) {
        tallies[0].set(slots);
      } else {
        tallies[0].or(slots);
      }
    }
  }

  /** Lists those of some slots that a choice matched, with the index of each, and counts them. */
  int pick(int choice, int[] slots, int count, int[] picked, int[] indexes) {
    Slots set = matched[choice];
    int length = 0;
    for (int i = 0; i < count && !set.isEmpty(); i++) {
      picked[length] = slots[i];
      indexes[length] = i;
      length += set.has(slots[i]);
    }
    return length;
  }
}
