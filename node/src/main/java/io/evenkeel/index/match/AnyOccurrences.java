package io.evenkeel.index.match;

import io.evenkeel.index.segment.Postings;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Any of some terms or phrases, whose frequency is the sum of theirs. */
record AnyOccurrences(AnyOf any, List<Counted> choices, Scratch scratch) implements Occurrences {
  /** Null if there are no choices. */
  static @Nullable Counted of(List<Counted> choices, boolean scored, Scratch scratch) {
    if (choices.size() <= 1) {
      return choices.isEmpty() ? null : choices.getFirst();
    }
    var matchers = new Clause[choices.size()];
    for (int i = 0; i < matchers.length; i++) {
      matchers[i] = choices.get(i).matcher();
    }
    AnyOf any = AnyOf.of(matchers, 1, scored, scratch);
    return new Counted(any, new AnyOccurrences(any, choices, scratch));
  }

  @Override
  public void presences(int[] slots, int count, int[] out) {
    int mark = scratch.ints.mark();
    int[] picked = scratch.ints.take();
    int[] indexes = scratch.ints.take();
    int[] presences = scratch.ints.take();
    Arrays.fill(out, 0, count, 0);
    for (int choice = 0; choice < choices.size(); choice++) {
      int length = any.pick(choice, slots, count, picked, indexes);
      choices.get(choice).occurrences().presences(picked, length, presences);
      for (int i = 0; i < length; i++) {
        out[indexes[i]] = Postings.presence(Postings.frequency(out[indexes[i]]), 0) + presences[i];
      }
    }
    scratch.ints.release(mark);
  }

  @Override
  public float peak() {
    return 1;
  }
}
