package io.evenkeel.replication.log;

import static java.util.Objects.requireNonNull;

import io.evenkeel.replication.Asked;
import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.ClientMessage.Verdict;
import io.evenkeel.store.Receipt;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/** When a leader last logged a part for each index, on the group's clock. Confined to the loop. */
final class LastWrites {
  private final Map<Long, Long> byIndex = new HashMap<>();

  /** That of the last entry of earlier leaders, which may be of any index. */
  private final long inherited;

  LastWrites(long lastLoggedAt) {
    inherited = lastLoggedAt;
  }

  void note(long indexId, long now) {
    byIndex.put(indexId, now);
  }

  /**
   * Answers a part that has a seal, once this server's map has that too. It need not ask the
   * followers. This log has every entry that an earlier leader can commit, and a later one comes
   * with a later map.
   */
  Verdict answer(Part question, Dates dates) {
    long last =
        requireNonNull(question.seal()).indexIds().stream()
            .mapToLong(id -> byIndex.getOrDefault(id, inherited))
            .max()
            .orElseThrow();
    boolean inTime = dates.asked(question.settler()).isInTimeFor(Asked.by(last, 0, 0));
    if (!inTime && dates.canImprove()) {
      return new Verdict.Declined(question.request(), Obstacle.VAGUE);
    }
    List<Receipt.Item> refusal = inTime ? List.of() : List.of(Receipt.Item.LATE);
    return new Verdict.Done(new Receipt(question.request(), refusal), 0, null, null);
  }

  void keepOnly(LongPredicate exists) {
    byIndex.keySet().removeIf(id -> !exists.test(id));
  }
}
