package io.evenkeel.rest.search;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.rest.Coordination;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.Glob;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A search's {@code preference}. OpenSearch clients use it to keep scores steady between copies.
 * Here no score depends on the copy, so only {@code _only_nodes} changes anything.
 */
final class Preference {
  private static final String ONLY_NODES = "_only_nodes:";
  private static final Set<String> HINTS = Set.of("_local", "_primary_first", "_replica_first");

  private Preference() {}

  /** The ids of the servers whose listings are wanted, or null for all. */
  static @Nullable Set<Integer> servers(String preference, ClusterMap map) {
    if (!preference.startsWith("_") || HINTS.contains(preference)) {
      return null;
    }
    if (!preference.startsWith(ONLY_NODES)) {
      throw ApiException.badRequest("preference [" + preference + "] is not supported");
    }
    var ids = new TreeSet<Integer>();
    List<ServerInfo> members = Coordination.members(map);
    for (String pattern : preference.substring(ONLY_NODES.length()).split(",", -1)) {
      List<Integer> matching =
          members.stream()
              .filter(server -> new Glob(pattern).matches(server.name()))
              .map(ServerInfo::id)
              .toList();
      if (matching.isEmpty()) {
        throw ApiException.badRequest("no data nodes with criteria [" + pattern + "] found");
      }
      ids.addAll(matching);
    }
    return ids;
  }
}
