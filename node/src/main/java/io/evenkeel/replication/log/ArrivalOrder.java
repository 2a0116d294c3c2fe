package io.evenkeel.replication.log;

import io.evenkeel.replication.Asked;
import io.evenkeel.replication.Fields;
import io.evenkeel.replication.Versions;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteOp.Arrival;
import io.evenkeel.replication.log.Footprint.Step;
import io.evenkeel.store.Stamps;
import org.jspecify.annotations.Nullable;

/**
 * Makes one attempt's writes take effect in the order in which requests reached their routers. It
 * goes only by what the bounds on those times prove, so a vague date can cost a 429, and never a
 * write. See journal/order-of-arrival.md.
 */
record ArrivalOrder(Dates dates, LaterDeletes deletes) {
  enum Verdict {
    /** No request that is in its way came more than the window after it. */
    IN_TIME,
    /** It is plain, and so is a write that would have replaced it. */
    SUPERSEDED,
    /** Neither is proven. */
    LATE
  }

  Verdict judge(WriteOp op, Footprint footprint) {
    Arrival request = op.arrival();
    if (request == null || !request.givesWay()) {
      return Verdict.IN_TIME;
    }
    Asked asked = dates.asked(request);
    // A later delete is tested on what the write stores, which must then owe nothing to later ones.
    Fields fields = deletes.precede(asked) ? op.fields() : null;
    if (mayFollow(request, asked, fields, footprint) && deletes.spare(op, asked)) {
      return Verdict.IN_TIME;
    }
    // It cannot be put before a write that it is known to follow.
    boolean replaced =
        (op.isPlain() || op.isCopy())
            && footprint.steps().reversed().stream()
                .takeWhile(step -> !asked.continues(step.asked()))
                .anyMatch(step -> step.plain() && asked.mayPrecede(step.asked(), step.loggedAt()));
    return replaced ? Verdict.SUPERSEDED : Verdict.LATE;
  }

  /** Whether a late write is a task's, and a later request has surely dealt with its id. */
  boolean isSurelyLate(WriteOp op, Footprint footprint) {
    Arrival request = op.arrival();
    Stamps start = request == null ? null : request.start();
    if (request == null || start == null) {
      return false;
    }
    Stamps stamps = footprint.stamps();
    return deletes.surelyUndo(op, request, start)
        || (stamps != null
            && !mayFollow(request, dates.asked(request), null, footprint)
            && !Versions.mayPrecede(start, stamps));
  }

  /** What the write, or the outcome that it stands for, adds to that footprint. */
  Step stepOf(WriteOp op, boolean applied, Footprint footprint) {
    Arrival request = op.arrival();
    Asked asked = dates.asked(request);
    Fields fields = op.fields();
    return new Step(
        fields != null && op.kind() == WriteOp.Kind.CREATE ? fields.creating() : fields,
        // A reindex's copy may hold the very version that a client's write was to replace.
        applied && op.isPlain() && request != null && request.yields(),
        request == null || mayFollow(request, asked, null, footprint),
        asked,
        dates.now());
  }

  private static boolean mayFollow(
      Arrival request, Asked asked, @Nullable Fields fields, Footprint footprint) {
    Stamps start = request.start();
    if (start != null) {
      // An earlier task may still be writing.
      Stamps stamps = footprint.stamps();
      return stamps == null
          || MissedIds.isNote(stamps)
          || asked.continues(Asked.of(stamps))
          || !Versions.isTouchedSince(start, stamps)
          || Versions.isAskedBefore(start, stamps);
    }
    for (Step step : footprint.steps().reversed()) {
      if (asked.continues(step.asked()) && step.last()) {
        break; // Each attempt has its own dates, and must not judge these steps anew.
      }
      // A step of its own that was not the last may stand for others' steps.
      if (!asked.isInTimeFor(step.asked()) && !step.commutesWith(fields)) {
        return false;
      }
    }
    return true;
  }
}
