package io.evenkeel.local;

import io.evenkeel.client.ClusterClient;
import io.evenkeel.client.CommandException;
import io.evenkeel.client.Request;
import java.time.Duration;

/** Waits for a cluster to be fit for use, as one router sees it. */
final class Readiness {
  private Readiness() {}

  static void await(ClusterClient router, String status, Duration limit) {
    var health = Request.get("/_cluster/health?timeout=2s&wait_for_status=" + status);
    if (!Wait.until(limit, () -> router.send(health).ok())) {
      throw new CommandException(
          "The cluster is not %s after %d s; 'evenkeel status' says why."
              .formatted(status, limit.toSeconds()));
    }
  }
}
