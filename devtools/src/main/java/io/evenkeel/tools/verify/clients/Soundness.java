package io.evenkeel.tools.verify.clients;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides when the promise of balance is due: all nodes are up and in sync, and no new server is
 * filling. It goes by those facts, as a cluster could excuse itself by turning yellow.
 */
final class Soundness {
  /** Servers that have been seen full. One that says it is filling again is no new server. */
  private final Set<String> established = new HashSet<>();

  /** Takes the replies of {@code GET /_evenkeel/status}, in order. */
  boolean isHealthy(JsonNode status) {
    List<JsonNode> servers = status.path("servers").valueStream().toList();
    if (!servers.isEmpty()) {
      // Once a server is drained or lost, its name may come back on a new one.
      established.retainAll(
          servers.stream().filter(Soundness::stays).map(Soundness::name).toList());
    }
    int groups = status.at("/groups/total").asInt();
    boolean inSync =
        groups > 0
            && status.at("/groups/whole").asInt() == groups
            && servers.stream().noneMatch(Soundness::isMissed)
            && allVote(status);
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
    return !newcomerFills;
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
    return !server.path("state").asText().equals("draining");
  }

  static boolean allVote(JsonNode status) {
    JsonNode coordinators = status.path("coordinators");
    return !coordinators.isEmpty()
        && coordinators.valueStream().allMatch(each -> each.path("working").asBoolean());
  }
}
