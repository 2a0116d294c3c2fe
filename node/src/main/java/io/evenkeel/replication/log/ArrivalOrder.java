package io.evenkeel.replication.log;

import io.evenkeel.replication.Asked;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.Fields;
import io.evenkeel.replication.Versions;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteOp.Arrival;
import io.evenkeel.replication.log.Dates.Verdict;
import io.evenkeel.replication.log.Footprint.Step;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Receipt;
import io.evenkeel.store.Stamps;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes one attempt's writes take effect in the order in which requests reached their routers. A
 * write is <b>late</b> if a later request has dealt with what it would change. It is then
 * <b>superseded</b> if later writes would have replaced all of it, and otherwise refused. This is
 * Thomas's write rule: see journal/order-of-arrival.md.
 */
record ArrivalOrder(Dates dates, LaterDeletes deletes) {
  Verdict judge(WriteOp op, Footprint footprint) {
    Arrival request = op.arrival();
    if (request == null || !request.givesWay()) {
      return Verdict.IN_TIME;
    }
    Verdict verdict = judge(request, op.fields(), footprint).and(deletes.judge(op, request));
    if (verdict != Verdict.LATE || !Footprint.isPlain(op)) {
      return verdict;
    }
    if (isReplaced(request, op.fields(), footprint)) {
      return Verdict.SUPERSEDED;
    }
    return request.start() == null && dates.canImprove() ? Verdict.VAGUE : Verdict.LATE;
  }

  /**
   * Whether a late copy is superseded by what is stored alone. A reindex outlasts footprints, and
   * should go on beside a feed that writes and deletes in both its indexes.
   */
  static boolean isNeedlessCopy(WriteOp op, @Nullable Listing stored) {
    Stamps start = op.start();
    return start != null
        && stored != null
        && op.condition() instanceof Condition.None
        && (stored.deleted()
            ? Versions.isAskedSince(start, stored)
            : stored.hasSource(op.source()));
  }

  /** Whether no later request has dealt with the id. */
  boolean isLast(@Nullable Arrival request, Footprint footprint) {
    return request == null || judge(request, null, footprint) == Verdict.IN_TIME;
  }

  private Verdict judge(Arrival request, @Nullable Fields fields, Footprint footprint) {
    // Each attempt has its own dates, and must not judge otherwise than its request's last did.
    if (footprint.steps().isEmpty() || dates.isOwn(request, Asked.of(footprint.stamps()))) {
      return Verdict.IN_TIME;
    }
    Stamps start = request.start();
    if (start != null) {
      // An earlier task may still be writing.
      Stamps stamps = footprint.stamps();
      return Versions.isTouchedSince(start, stamps) && !Versions.isAskedBefore(start, stamps)
          ? Verdict.LATE
          : Verdict.IN_TIME;
    }
    Verdict verdict = Verdict.IN_TIME;
    for (Step step : footprint.steps()) {
      Verdict byDate = dates.judge(request, step.asked());
      if (byDate != Verdict.IN_TIME && step.isInTheWayOf(fields)) {
        verdict = verdict.and(byDate);
      }
    }
    return verdict;
  }

  /** For a late write. Its router can send the rest of an update that is partly superseded. */
  Receipt.Item refusalOf(WriteOp op, Footprint footprint) {
    Arrival request = op.arrival();
    Fields fields = op.fields();
    if (request == null || fields == null || !Footprint.isPlain(op)) {
      return Receipt.Item.LATE;
    }
    return Versions.partlySuperseded(fields, fieldsOf(laterPlainSteps(request, footprint)));
  }

  private boolean isReplaced(Arrival request, @Nullable Fields fields, Footprint footprint) {
    List<Step> later = laterPlainSteps(request, footprint);
    return later.stream().anyMatch(step -> step.fields() == null)
        || (fields != null && !later.isEmpty() && fieldsOf(later).includes(fields));
  }

  private List<Step> laterPlainSteps(Arrival request, Footprint footprint) {
    return footprint.steps().stream()
        .filter(
            step ->
                step.mayFollow(request.fields())
                    && dates.mayGoBefore(request, step.asked(), step.commit().at))
        .toList();
  }

  private static Fields fieldsOf(List<Step> steps) {
    return Fields.union(steps.stream().map(Step::fields).filter(Objects::nonNull).toList());
  }
}
