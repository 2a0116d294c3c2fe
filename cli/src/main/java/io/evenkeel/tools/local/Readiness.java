package io.evenkeel.tools.local;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.placement.bank.Lapse;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import java.time.Duration;
import java.util.List;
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

  /**
   * Waits for the status.
   *
   * @param mayStillFill whether it is enough that, when the time is up, every server is up and some
   *     are filling. A large server takes longer to fill than anyone should wait
   */
  void awaitHealth(ClusterClient router, String status, boolean mayStillFill) {
    var summary = Request.get("/_evenkeel/status?filter_path=map_version");
    var health =
        Request.get("/_cluster/health?timeout=2s&ignore_disks=true&wait_for_status=" + status);
    BooleanSupplier mapIsNew =
        () ->
            mapVersion == 0
                || router.send(summary).json().path("map_version").asLong() >= mapVersion;
    boolean ready =
        await(mapIsNew)
            && (await(() -> isFit(router.send(health))) || (mayStillFill && isFilling(router)));
    if (!ready) {
      String problem = router.send(health).json().path("problems").path(0).asText("see 'status'.");
      throw new CommandException(
          "The cluster is running but not %s after %d s: %s"
              .formatted(status, limit.toSeconds(), problem));
    }
  }

  /** Waits for green, at a time when no server is down. */
  void awaitRecovery(ClusterClient router) {
    do {
      awaitHealth(router, "green", /* mayStillFill= */ false);
      if (downServers(router).isEmpty()) {
        return;
      }
    } while (await(() -> downServers(router).isEmpty()));
    throw new CommandException(
        "Still down after %d s: %s".formatted(limit.toSeconds(), downServers(router)));
  }

  private static List<String> downServers(ClusterClient router) {
    return router
        .send(Request.get("/_evenkeel/status"))
        .json()
        .path("servers")
        .valueStream()
        .filter(server -> server.path("state").asText().equals("down"))
        .map(server -> server.path("name").asText())
        .toList();
  }

  /** A word that nothing can level keeps health yellow for good. */
  private static boolean isFit(Response health) {
    JsonNode problems = health.json().path("problems");
    return health.ok()
        || (!problems.isEmpty()
            && problems.valueStream().map(JsonNode::asText).allMatch(Lapse::isOfExcusedWords));
  }

  private static boolean isFilling(ClusterClient router) {
    JsonNode status = router.send(Request.get("/_evenkeel/status")).json();
    JsonNode servers = status.path("servers");
    return status.path("health").asText().equals("yellow")
        && servers.valueStream().noneMatch(server -> server.path("state").asText().equals("down"))
        && servers
            .valueStream()
            .anyMatch(
                server ->
                    server.path("filling").asBoolean() || server.path("returning").asBoolean());
  }

  private boolean await(BooleanSupplier condition) {
    return Wait.until(Duration.ofNanos(deadlineNanos - System.nanoTime()), condition);
  }
}
