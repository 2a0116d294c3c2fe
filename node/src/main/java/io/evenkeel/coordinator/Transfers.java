package io.evenkeel.coordinator;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** The copies and handovers under way in a map, and those planned on top of it. */
final class Transfers {
  private final ClusterMap map;
  private final IntPredicate full;
  private final int[] copies;
  private final int[] handovers;
  private int changingGroups;

  /** A full server takes no copy, so nothing waits for it. */
  Transfers(ClusterMap map, IntPredicate full) {
    this.full = full;
    this.map = map;
    copies = new int[map.servers().size()];
    handovers = new int[map.servers().size()];
    for (Group group : map.groups()) {
      if (isChanging(group)) {
        changingGroups++;
        // A group with no running copy is not being copied, and must hold up no other.
        if (map.serves(group.leader(), group)) {
          catchingUp(group).forEach(member -> countCopy(group, member));
        }
        leavers(group).forEach(leaver -> handovers[leaver]++);
      }
    }
  }

  /** Whether a running member is catching up, or a former one has yet to be let go. */
  boolean isChanging(Group group) {
    boolean still =
        group.members().size() == group.inSync().size()
            && group.members().size() == group.owners().size()
            && map.allMembersServe(group);
    return !still && (!catchingUp(group).isEmpty() || leavers(group).findAny().isPresent());
  }

  /** The members that are being given a copy. */
  List<Integer> catchingUp(Group group) {
    return map.catchingUp(group).stream().filter(member -> !full.test(member)).toList();
  }

  private Stream<Integer> leavers(Group group) {
    return Stream.concat(group.owners().stream(), group.inSyncServers().stream())
        .filter(server -> !group.members().contains(server))
        .distinct();
  }

  /** Counts a planned change. The leaver is -1 if the group only grows. */
  void count(Group group, int joiner, int leaver) {
    changingGroups++;
    countCopy(group, joiner);
    if (leaver >= 0) {
      handovers[leaver]++;
    }
  }

  private void countCopy(Group group, int joiner) {
    copies[joiner]++;
    copies[group.leader()]++;
  }

  /** How many copies the server is sending or receiving. */
  int copies(int server) {
    return copies[server];
  }

  /** How many groups the server is leaving. */
  int handovers(int server) {
    return handovers[server];
  }

  int changingGroups() {
    return changingGroups;
  }
}
