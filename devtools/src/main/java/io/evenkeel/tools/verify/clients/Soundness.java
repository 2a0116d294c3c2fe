package io.evenkeel.tools.verify.clients;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides when the promise of balance is due: all nodes are up and in sync, no new server is
 * filling, and none leaves all its shares to its neighbours. It goes by those facts, as a cluster
 * could excuse itself by turning yellow. For the same reason a returning server excuses it only for
 * a time.
 */
final class Soundness {
  private static final long LONGEST_RETURN_MICROS = 15_000_000;

  /** Servers that have been seen full. One that says it is filling again is no new server. */
  private final Set<String> established = new HashSet<>();

  /** The last look at which a node was out of sync, or none was returning. */
  private long returnBeganMicros;

  /** Takes the replies of {@code GET /_evenkeel/status}, in order. */
  boolean isHealthy(JsonNode status, long nowMicros) {
    List<JsonNode> servers = status.path("servers").valueStream().toList();
    if (!servers.isEmpty()) {
      // Once a server is drained or lost, its name may come back on a new one. One that has lost
      // all its groups starts with as little.
      established.retainAll(
          servers.stream().filter(Soundness::stays).map(Soundness::name).toList());
    }
    int groups = status.at("/groups/total").asInt();
    boolean inSync =
        groups > 0
            && status.at("/groups/whole").asInt() == groups
            && servers.stream().noneMatch(Soundness::isMissed)
            && allVote(status);
    boolean returning = servers.stream().anyMatch(each -> each.path("covered").asBoolean());
    if (!inSync || !returning) {
      returnBeganMicros = nowMicros;
    }
    if (!inSync) {
      return false;
    }
    boolean newcomerFills = false;
    for (JsonNode server : servers) {
      String name = name(server);
      if (server.path("filling").asBoolean()) {
        newcomerFills |= !established.contains(name);
      } else if (stays(server) && server.path("listings").asLong() > 0) {
        established.add(name);
      }
    }
    return !newcomerFills && (!returning || nowMicros - returnBeganMicros > LONGEST_RETURN_MICROS);
  }

  private static boolean isMissed(JsonNode server) {
    return server.path("state").asText().equals("down") && !server.path("retired").asBoolean();
  }

  static boolean anyFills(JsonNode status) {
    return status.path("servers").valueStream().anyMatch(each -> each.path("filling").asBoolean());
  }

  private static String name(JsonNode server) {
    return server.path("name").asText();
  }

  private static boolean stays(JsonNode server) {
    return !server.path("state").asText().equals("draining") && server.path("groups").asInt(1) > 0;
  }

  static boolean allVote(JsonNode status) {
    JsonNode coordinators = status.path("coordinators");
    return !coordinators.isEmpty()
        && coordinators.valueStream().allMatch(each -> each.path("working").asBoolean());
  }
}
