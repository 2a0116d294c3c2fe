package io.evenkeel.replication.log;

import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.log.Dates.Verdict;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/** For each index, the latest request whose writes a leader has logged. Confined to the loop. */
final class LastWrites {
  private final Map<Long, Asked> byIndex = new HashMap<>();

  /** Stands for what earlier leaders have logged, in any index. */
  private final Asked inherited;

  /** It takes the time of the log's last entry, on the group's clock. */
  LastWrites(long lastLoggedAt) {
    inherited = new Asked(lastLoggedAt, 0, 0);
  }

  void note(Part part, Dates dates) {
    if (part.settler() != null) {
      note(part.indexId(), dates.asked(part.settler()));
    }
    for (WriteOp op : part.ops()) {
      if (!op.onlyAsks()) {
        note(part.indexId(), dates.asked(op.arrival()));
      }
    }
  }

  private void note(long indexId, Asked asked) {
    byIndex.merge(indexId, asked, (old, next) -> next.likely() > old.likely() ? next : old);
  }

  /** Whether a request that came after this one may have written to the index. */
  Verdict judge(long indexId, WriteOp.Arrival request, Dates dates) {
    return dates
        .judge(request, inherited)
        .and(dates.judge(request, byIndex.getOrDefault(indexId, inherited)));
  }

  void keepOnly(LongPredicate exists) {
    byIndex.keySet().removeIf(id -> !exists.test(id));
  }
}
