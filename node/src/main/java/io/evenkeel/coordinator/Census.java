package io.evenkeel.coordinator;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Replica;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** What each server is involved in, from one pass over a map's groups. */
final class Census {
  private final ClusterMap map;
  private final BitSet involved = new BitSet();
  private final BitSet inSync = new BitSet();
  private final BitSet behind = new BitSet();
  private final BitSet missed = new BitSet();
  private final BitSet offeredACopy = new BitSet();
  private final List<Group> withOneCopy = new ArrayList<>();

  /**
   * Of the groups that a server is a member of, those that have it in sync less those that miss it.
   */
  private final int[] margins;

  Census(ClusterMap map) {
    this.map = map;
    margins = new int[map.servers().size()];
    for (Group group : map.groups()) {
      if (group.inSync().size() == 1 && map.serves(group.leader(), group)) {
        withOneCopy.add(group);
      }
      group.holders().forEach(involved::set);
      group.owners().forEach(involved::set);
      for (Replica replica : group.inSync()) {
        involved.set(replica.server());
        if (map.server(replica.server()).bootId() == replica.bootId()) {
          inSync.set(replica.server());
        }
      }
      for (int member : group.members()) {
        involved.set(member);
        boolean kept = group.inSync().contains(map.server(member).replica());
        // A group that is being handed over to it still has all its copies.
        boolean misses = !kept && group.inSync().size() < group.members().size();
        margins[member] += kept ? 1 : misses ? -1 : 0;
        if (misses) {
          missed.set(member);
        }
        if (!kept) {
          behind.set(member);
          if (map.serves(group.leader(), group)) {
            offeredACopy.set(member);
          }
        }
      }
    }
  }

  ClusterMap map() {
    return map;
  }

  /** The groups that run on their leader alone. */
  List<Group> withOneCopy() {
    return withOneCopy;
  }

  boolean isInvolved(int server) {
    return involved.get(server);
  }

  boolean isInSyncAnywhere(int server) {
    return inSync.get(server);
  }

  /** Whether it is in sync nowhere, although a running leader is waiting for it. */
  boolean isShutOut(int server) {
    return offeredACopy.get(server) && !inSync.get(server);
  }

  /** Whether it is a member of some group in which its latest run is not in sync. */
  boolean isBehind(int server) {
    return behind.get(server);
  }

  /** Whether some groups miss its latest run, and no more have that in sync. */
  boolean isMostlyEvicted(int server) {
    return missed.get(server) && margins[server] <= 0;
  }
}
