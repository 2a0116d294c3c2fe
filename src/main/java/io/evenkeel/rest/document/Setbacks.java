package io.evenkeel.rest.document;

import io.evenkeel.runtime.ApiException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps one request's writes to an id in order when a client sends the failed ones again. If "index
 * X" got a 429 and a later "delete X" were applied, resending the 429s would bring X back. So once
 * a write has failed through no fault of its own, the later ones to its id are refused with it.
 */
final class Setbacks {
  /** The status of the first such failure of each id, in the slices that are finished. */
  private final Map<String, Integer> earlier = new HashMap<>();

  /** Fails the open jobs that follow a setback of their id. */
  void holdBack(List<PendingAction> slice) {
    holdBack(slice, new HashMap<>());
  }

  /** Notes the setbacks of a slice whose jobs have all ended. */
  void remember(List<PendingAction> slice) {
    holdBack(slice, earlier);
  }

  private void holdBack(List<PendingAction> slice, Map<String, Integer> found) {
    for (PendingAction job : slice) {
      String id = job.action().id();
      if (job.passingFailure() != 0) {
        found.putIfAbsent(id, job.passingFailure());
      } else if (job.isOpen() && !(earlier.isEmpty() && found.isEmpty())) {
        Integer status = earlier.getOrDefault(id, found.get(id));
        if (status != null) {
          job.fail(heldBack(id, status));
        }
      }
    }
  }

  /** Bulk helpers resend the 429s alone, so a write that follows one must be a 429 too. */
  private static ApiException heldBack(String id, int earlierStatus) {
    String reason =
        "an earlier write to [" + id + "] in this request failed; the write was not applied";
    return earlierStatus == 429
        ? ApiException.overloaded(reason)
        : new ApiException(503, "unavailable_shards_exception", reason);
  }
}
