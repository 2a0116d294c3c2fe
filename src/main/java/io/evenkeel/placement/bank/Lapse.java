package io.evenkeel.placement.bank;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Health;
import java.util.List;

/**
 * A time in which the bank cannot vouch for the promise, though the map shows nothing wrong. It
 * lasts from when a server is late until all are counted again and every word is within its bounds.
 *
 * @param laggards some of the servers that are late, or were last
 */
public record Lapse(List<Integer> laggards) {
  /** What health says of it. */
  public String problem(ClusterMap map) {
    List<String> names =
        laggards.stream()
            .filter(id -> id < map.servers().size())
            .map(id -> map.server(id).name())
            .toList();
    return "Word counts have been late from %s. Words may be uneven until all servers are counted again and moves have levelled them."
        .formatted(Health.names(names));
  }
}
