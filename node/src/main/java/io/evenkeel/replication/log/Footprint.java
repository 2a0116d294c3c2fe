package io.evenkeel.replication.log;

import io.evenkeel.replication.Asked;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.Fields;
import io.evenkeel.replication.Fields.Upsert;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.store.Stamps;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the latest requests did to one id, and when each came.
 *
 * @param stamps those that the last of them stored
 * @param steps in the order of the log, without any that a later one has made needless
 */
record Footprint(Stamps stamps, List<Step> steps) {
  private static final int MOST_STEPS = 128;

  /** When an entry was committed. No client can have known of its writes before. */
  static final class Commit {
    private static final Commit PAST = new Commit(0, Long.MIN_VALUE);

    final long position;
    long at;

    Commit(long position, long at) {
      this.position = position;
      this.at = at;
    }
  }

  /**
   * One request's write or noop.
   *
   * @param fields null if it concerned the whole listing
   * @param plain whether what it left there owes nothing to what it found
   * @param creates whether it is an update that found no listing
   */
  record Step(@Nullable Fields fields, boolean plain, boolean creates, Asked asked, Commit commit) {
    static Step of(WriteOp op, Asked asked, Commit commit) {
      // One that does not yield, such as a reindex's copy, has no place in the order of arrival.
      return new Step(
          op.fields(),
          op.arrival() != null && op.arrival().yields() && isPlain(op),
          op.kind() == WriteOp.Kind.CREATE,
          asked,
          commit);
    }

    boolean isInTheWayOf(@Nullable Fields others) {
      return fields == null
          || others == null
          || fields.overlap(others)
          || (creates && others.upsert() == Upsert.NOTHING);
    }

    /** Whether the write of those fields, had it come just before, would have set only them. */
    boolean mayFollow(@Nullable Fields others) {
      return plain && (!creates || others == null || others.upsert() == Upsert.THE_SAME);
    }

    private boolean outdates(Step earlier) {
      return (plain || !earlier.plain)
          && asked.follows(earlier.asked)
          && (fields == null
              || (earlier.fields != null && !earlier.creates && fields.includes(earlier.fields)));
    }
  }

  /** Whether the write depends on nothing that is stored. An update's condition is its router's. */
  static boolean isPlain(WriteOp op) {
    Fields fields = op.fields();
    return fields != null
        ? fields.plain()
            && !op.onlyAsks()
            && (op.kind() != WriteOp.Kind.CREATE || fields.upsert() == Upsert.THE_SAME)
        : op.kind() != WriteOp.Kind.CREATE && op.condition() instanceof Condition.None;
  }

  /** That of an id of which only the stamps are known, or that has none. */
  static Footprint of(@Nullable Stamps stamps) {
    return stamps == null
        ? new Footprint(Stamps.NONE, List.of())
        : new Footprint(
            stamps, List.of(new Step(null, false, false, Asked.of(stamps), Commit.PAST)));
  }

  Footprint after(Step step, Stamps stored) {
    var kept = new ArrayList<Step>(steps.size() + 1);
    for (Step each : steps) {
      if (!step.outdates(each)) {
        kept.add(each);
      }
    }
    kept.add(step);
    if (kept.size() > MOST_STEPS) {
      List<Step> oldest = kept.subList(0, MOST_STEPS / 4);
      long by = oldest.stream().mapToLong(each -> each.asked.by()).max().orElseThrow();
      oldest.clear();
      kept.addFirst(new Step(null, false, false, new Asked(by, 0, 0), Commit.PAST));
    }
    return new Footprint(stored, List.copyOf(kept));
  }

  /** About what it takes in memory. */
  long bytes() {
    long bytes = 128;
    for (Step step : steps) {
      bytes += 96 + (step.fields == null ? 0 : step.fields.bytes());
    }
    return bytes;
  }
}
