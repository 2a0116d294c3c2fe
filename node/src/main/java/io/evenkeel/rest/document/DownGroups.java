package io.evenkeel.rest.document;

import io.evenkeel.map.Group;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.rest.index.Indexes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The groups that one request has waited for in vain. Its later actions there are refused at once
 * until the group has a new epoch, or each slice and each index would wait as long again.
 */
final class DownGroups {
  private final Indexes indexes;
  private final Map<Integer, Long> epochs = new HashMap<>();

  DownGroups(Indexes indexes) {
    this.indexes = indexes;
  }

  /** Notes that the job's group could not be read or written. */
  void note(PendingAction job) {
    Group group = indexes.groupHolding(job.action().id());
    epochs.put(group.id(), group.epoch());
  }

  void refuse(List<PendingAction> jobs) {
    for (PendingAction job : epochs.isEmpty() ? List.<PendingAction>of() : jobs) {
      Group group = indexes.groupHolding(job.action().id());
      if (job.isOpen() && epochs.getOrDefault(group.id(), -1L) == group.epoch()) {
        job.fail(
            WriteErrors.unavailable(
                    "group "
                        + group.id()
                        + " has just failed this request; the write was not applied")
                .toException());
      }
    }
  }
}
