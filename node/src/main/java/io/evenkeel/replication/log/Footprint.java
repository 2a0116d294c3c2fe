package io.evenkeel.replication.log;

import io.evenkeel.replication.Asked;
import io.evenkeel.replication.Fields;
import io.evenkeel.store.Stamps;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the latest requests did to one id, and when each came.
 *
 * @param stamps those that the last of them left, or null if there were none
 * @param steps in the order of the log, without any that a later one stands for
 */
record Footprint(@Nullable Stamps stamps, List<Step> steps) {
  private static final int MOST_STEPS = 128;

  /**
   * One request's write, or its outcome if that changed nothing.
   *
   * @param fields null unless it is an update
   * @param plain whether it replaced or deleted the listing, whatever it found
   * @param last whether it was in time for all the steps before it
   */
  record Step(@Nullable Fields fields, boolean plain, boolean last, Asked asked, long loggedAt) {
    /** That of requests of which no more is known. */
    static Step unknown(Asked asked) {
      return new Step(null, false, true, asked, 0);
    }

    boolean commutesWith(@Nullable Fields others) {
      return fields != null && others != null && fields.commutesWith(others);
    }

    private boolean standsFor(Step earlier) {
      return (plain || !earlier.plain)
          && asked.isNoEarlierThan(earlier.asked)
          && (fields == null || (earlier.fields != null && fields.standsFor(earlier.fields)));
    }
  }

  /** That of an id of which only the stamps are known, or that has none. */
  static Footprint of(@Nullable Stamps stamps) {
    return new Footprint(
        stamps, stamps == null ? List.of() : List.of(Step.unknown(Asked.of(stamps))));
  }

  Footprint after(Step step, Stamps left) {
    var kept = new ArrayList<Step>(steps.size() + 1);
    for (Step each : steps) {
      if (!step.standsFor(each)) {
        kept.add(each);
      }
    }
    kept.add(step);
    if (kept.size() > MOST_STEPS) {
      List<Step> oldest = kept.subList(0, MOST_STEPS / 4);
      long latest = oldest.stream().mapToLong(each -> each.asked.latest()).max().orElseThrow();
      oldest.clear();
      kept.addFirst(Step.unknown(Asked.by(latest, 0, 0)));
    }
    return new Footprint(left, List.copyOf(kept));
  }

  /** About what it takes in memory. */
  long bytes() {
    long bytes = 128;
    for (Step step : steps) {
      bytes += 128 + (step.fields == null ? 0 : step.fields.bytes());
    }
    return bytes;
  }
}
