package io.evenkeel.rest.document;

import io.evenkeel.runtime.ApiException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * Keeps one request's writes to an id in order when a client sends the failed ones again. If "index
 * X" got a 429 and a later "delete X" were applied, resending the 429s would bring X back. So once
 * a write has failed through no fault of its own, the later ones to its id and index are refused
 * with it.
 */
final class Setbacks {
  /**
   * By id, the status of the first such failure under each name, in the slices that are finished.
   */
  private final Map<String, Map<String, Integer>> earlier = new HashMap<>();

  private final BiPredicate<String, String> meanOneIndex;

  Setbacks(BiPredicate<String, String> meanOneIndex) {
    this.meanOneIndex = meanOneIndex;
  }

  /** Fails the open jobs that follow a setback of their id. */
  void holdBack(List<PendingAction> slice) {
    holdBack(slice, new HashMap<>());
  }

  /** Notes the setbacks of a slice whose jobs have all ended. */
  void remember(List<PendingAction> slice) {
    holdBack(slice, earlier);
  }

  private void holdBack(List<PendingAction> slice, Map<String, Map<String, Integer>> found) {
    for (PendingAction job : slice) {
      if (job.passingFailure() != 0) {
        found
            .computeIfAbsent(job.action().id(), _ -> new LinkedHashMap<>(2))
            .putIfAbsent(job.action().index(), job.passingFailure());
      } else {
        failIfBehind(job, earlier);
        failIfBehind(job, found);
      }
    }
  }

  private void failIfBehind(PendingAction job, Map<String, Map<String, Integer>> setbacks) {
    Action action = job.action();
    setbacks
        .getOrDefault(action.id(), Map.of())
        .forEach(
            (name, status) -> {
              if (job.isOpen() && meanOneIndex.test(name, action.index())) {
                job.fail(heldBack(action.id(), status));
              }
            });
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
