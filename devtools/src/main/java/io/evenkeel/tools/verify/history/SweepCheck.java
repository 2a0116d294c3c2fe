package io.evenkeel.tools.verify.history;

import io.evenkeel.tools.verify.history.Event.Call;
import io.evenkeel.tools.verify.history.Event.Drop;
import io.evenkeel.tools.verify.history.Event.Receipt;
import io.evenkeel.tools.verify.history.Event.Sweep;
import io.evenkeel.tools.verify.history.Event.Write;
import io.evenkeel.tools.verify.history.WriteIntent.Condition;
import io.evenkeel.tools.verify.history.WriteIntent.Verb;
import java.util.Map;

/**
 * Turns a delete by query, or of the index, into a write to each listing that it must or may have
 * deleted. Later reads then catch it if it spared one that it must not, or deleted any other.
 */
final class SweepCheck {
  private SweepCheck() {}

  /** Call it once the block's earlier writes have been added. */
  static void check(Sweep sweep, ReadCheck reads, Findings findings) {
    Call call = sweep.call();
    boolean counted = sweep.deleted() != Sweep.NO_COUNT;
    if (call.refused()) {
      findings.check(Promise.SWEPT, sweep.deleted() <= 0, call.end(), () -> sweep + " was refused");
      return;
    }
    int must = 0;
    int may = 0;
    for (Map.Entry<String, Life> listing : reads.block(sweep.block()).entrySet()) {
      Life life = listing.getValue();
      if (life.storedDuring(call).anyMatch(state -> state.change().matches(sweep.shade()))) {
        boolean sure =
            call.status() == 200
                && reads.indexedDuring(life, call).stream()
                    .allMatch(state -> state.change().matches(sweep.shade()));
        life.add(delete(call, listing.getKey(), sweep.revision(), sure, sweep.refreshed()));
        must += sure ? 1 : 0;
        may++;
      }
    }
    if (counted || call.status() == 200) {
      String evidence = "%s should have deleted %d to %d".formatted(sweep, must, may);
      boolean held = must <= sweep.deleted() && sweep.deleted() <= may;
      findings.check(Promise.SWEPT, held, call.end(), () -> evidence);
    }
  }

  /** The same. A 404 says that the index is gone already. */
  static void add(Drop drop, ReadCheck reads) {
    boolean sure = drop.confirmed() || drop.call().status() == 404;
    if (!drop.call().refused()) {
      reads
          .block(drop.block())
          .forEach((id, life) -> life.add(delete(drop.call(), id, drop.revision(), sure, true)));
    }
  }

  private static Write delete(
      Call call, String id, long revision, boolean sure, boolean refreshed) {
    return new Write(
        new Call(call.router(), call.start(), call.end(), sure ? 200 : Event.UNKNOWN),
        new WriteIntent(id, revision, Verb.SWEEP, Condition.NONE, 0),
        new Receipt(0, 0, 0, 0, sure && refreshed));
  }
}
