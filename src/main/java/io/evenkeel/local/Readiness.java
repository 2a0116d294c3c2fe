package io.evenkeel.local;

import io.evenkeel.client.ClusterClient;
import io.evenkeel.client.CommandException;
import io.evenkeel.client.Request;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Waits for a cluster to be fit for use, within one time limit.
 *
 * <p>Health alone is not enough: just after a restart, the stored map still says green. So this
 * first waits for a map that knows of each restarted server.
 */
final class Readiness {
  private final Duration limit;
  private final long deadlineNanos;
  private long mapVersion;

  Readiness(Duration limit) {
    this.limit = limit;
    this.deadlineNanos = System.nanoTime() + limit.toNanos();
  }

  void awaitJoin(NodeLog server) {
    await(() -> !server.isJoining());
    Optional<Long> version = server.joinedAtVersion();
    if (version.isEmpty()) {
      throw new CommandException(server.explain("has not joined"));
    }
    mapVersion = Math.max(mapVersion, version.get());
  }

  void awaitHealth(ClusterClient router, String status) {
    var summary = Request.get("/_evenkeel/status?filter_path=map_version");
    var health = Request.get("/_cluster/health?timeout=2s&wait_for_status=" + status);
    BooleanSupplier mapIsNew =
        () ->
            mapVersion == 0
                || router.send(summary).json().path("map_version").asLong() >= mapVersion;
    if (!await(mapIsNew) || !await(() -> router.send(health).ok())) {
      String problem = router.send(health).json().path("problems").path(0).asText("see 'status'.");
      throw new CommandException(
          "The cluster is running but not %s after %d s: %s"
              .formatted(status, limit.toSeconds(), problem));
    }
  }

  private boolean await(BooleanSupplier condition) {
    return Wait.until(Duration.ofNanos(deadlineNanos - System.nanoTime()), condition);
  }
}
