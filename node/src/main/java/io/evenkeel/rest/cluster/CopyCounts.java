package io.evenkeel.rest.cluster;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;

/** The groups' members: in sync, catching up, or not running; and the shares being emptied. */
record CopyCounts(int active, int initializing, int unassigned, int relocating) {
  static CopyCounts of(ClusterMap map) {
    int members = 0;
    int live = 0;
    int active = 0;
    int relocating = 0;
    for (Group group : map.groups()) {
      relocating += group.leavingOwners().size();
      for (int server : group.members()) {
        members++;
        live += map.server(server).live() ? 1 : 0;
        active += map.serves(server, group) ? 1 : 0;
      }
    }
    return new CopyCounts(active, live - active, members - live, relocating);
  }

  double activePercent() {
    return active == 0 ? 0 : 100.0 * active / (active + initializing + unassigned);
  }

  /** The shares whose owners are not in sync, and so are missing from the servers' counts. */
  static long uncountedShares(ClusterMap map) {
    return map.groups().stream()
        .flatMap(group -> group.owners().stream().filter(owner -> !map.serves(owner, group)))
        .count();
  }
}
