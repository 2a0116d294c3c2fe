package io.evenkeel.index.kernel;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;

/** What one kernel has found worth keeping, as a list of work for another. For one thread. */
public final class Habits {
  public static final Habits NONE = new Habits(List.of());

  private final Deque<Source<?>> sources;

  private Habits(Collection<Source<?>> sources) {
    this.sources = new ArrayDeque<>(sources);
  }

  /**
   * The costly values that the model uses most, as many as fill 60% of the follower's cache. The
   * follower also starts on a lexicon that only the model has, as covers will need those terms.
   */
  public static Habits of(Edition model, Edition follower) {
    for (String field : model.lexicons().fields()) {
      follower.lexicons().expect(field, follower);
    }
    double scale = (double) follower.table().capacity() / model.table().capacity();
    long bytes = (long) (0.6 * follower.derivations().maxBytes() / scale);
    return new Habits(model.derivations().mostUsed(bytes));
  }

  /** What a kernel's own searches use most, as much as fills a third of its cache. */
  static Habits of(Derivations derivations) {
    return new Habits(derivations.mostUsed(derivations.maxBytes() / 3));
  }

  public boolean done() {
    return sources.isEmpty();
  }

  /** Brings the next value up to date for the edition. */
  public void deriveNext(Edition edition) throws IOException {
    try {
      edition.deriveForOther(sources.remove());
    } catch (Declined _) {
      // A search would be left to Lucene as well.
    }
  }
}
