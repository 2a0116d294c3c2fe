package io.evenkeel.index.match;

import io.evenkeel.index.segment.Slots;

/** The slots that match at least some number of choices. */
final class AnyOf extends Clause {
  final Clause[] choices;

  /** What each choice matched, if that is remembered. */
  final Slots[] matched;

  private final int minimum;
  private final Scratch scratch;

  private AnyOf(Clause[] choices, int minimum, boolean remembers, float cost, Scratch scratch) {
    super(cost, 0);
    this.choices = choices;
    this.minimum = minimum;
    this.scratch = scratch;
    matched = take(remembers ? choices.length : 0);
  }

  /**
   * With a minimum of 0 it matches everything, and serves to score.
   *
   * @param remembers whether to keep what each choice matched, which scoring needs
   */
  static AnyOf of(Clause[] choices, int minimum, boolean remembers, Scratch scratch) {
    float part = 0;
    float dearest = minimum == 0 ? LAST : 0;
    for (Clause choice : choices) {
      part += choice.cost;
      dearest = Math.max(dearest, choice.cost);
    }
    float cost = Math.max(dearest, Math.min(part, READS_SOME_VALUES));
    return new AnyOf(choices, minimum, remembers, cost, scratch);
  }

  private Slots[] take(int count) {
    var sets = new Slots[count];
    for (int i = 0; i < count; i++) {
      sets[i] = scratch.sets.take();
      sets[i].clear();
    }
    return sets;
  }

  @Override
  public void match(Slots in, Slots out) {
    if (minimum <= 1 && matched.length > 0) {
      matchRemembered(in, out);
      return;
    }
    if (minimum == 1) {
      matchAny(in, out);
      return;
    }
    int mark = scratch.sets.mark();
    // Entry n has the slots that more than n choices matched.
    Slots[] tallies = take(minimum);
    Slots spare = scratch.sets.take();
    Slots carried = scratch.sets.take();
    for (int i = 0; i < choices.length; i++) {
      Slots found = matched.length > 0 ? matched[i] : spare;
      choices[i].matcher.match(in, found);
      scratch.budget.spend(minimum + Long.bitCount(in.runs));
      for (int level = Math.min(i, minimum - 1); level > 0; level--) {
        carried.setAnd(found, tallies[level - 1]);
        tallies[level].or(carried);
      }
      if (minimum > 0) {
        tallies[0].or(found);
      }
    }
    out.set(minimum == 0 ? in : tallies[minimum - 1]);
    scratch.sets.release(mark);
  }

  private void matchAny(Slots in, Slots out) {
    int mark = scratch.sets.mark();
    Slots union = scratch.sets.take();
    Slots found = scratch.sets.take();
    choices[0].matcher.match(in, choices.length == 1 ? out : union);
    for (int i = 1; i < choices.length; i++) {
      choices[i].matcher.match(in, found);
      scratch.budget.spend(1 + Long.bitCount(in.runs));
      (i == choices.length - 1 ? out : union).setOr(union, found);
    }
    scratch.sets.release(mark);
  }

  private void matchRemembered(Slots in, Slots out) {
    for (int i = 0; i < choices.length; i++) {
      choices[i].matcher.match(in, matched[i]);
      scratch.budget.spend(Long.bitCount(in.runs));
    }
    if (minimum == 0) {
      out.set(in);
      return;
    }
    out.setOr(matched[0], matched[choices.length - 1]);
    for (int i = 1; i < choices.length - 1; i++) {
      out.or(matched[i]);
    }
  }

  /** Lists those of some slots that a choice matched, with the index of each, and counts them. */
  int pick(int choice, int[] slots, int count, int[] picked, int[] indexes) {
    Slots set = matched[choice];
    int length = 0;
    for (int i = 0, end = set.isEmpty() ? 0 : count; i < end; i++) {
      picked[length] = slots[i];
      indexes[length] = i;
      length += set.has(slots[i]);
    }
    return length;
  }
}
