package io.evenkeel.placement;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.placement.Gate.Patience;
import java.util.List;

/** The state of a server's groups' members, which decides whether waiting for moves is any use. */
enum Neighbourhood {
  /** Nothing can move to or from a member that is away, and its counts are stale. */
  OUT_OF_SYNC,

  /** Moves can make room, but are busy. Only bulks wait, as they are what could outrun them. */
  FILLING,

  HEALTHY;

  static Neighbourhood of(ClusterMap map, List<Group> groups) {
    // A group that is being handed over keeps all its copies, and moves go on between them.
    if (groups.stream().anyMatch(group -> map.serving(group).size() < group.members().size())) {
      return OUT_OF_SYNC;
    }
    boolean filling =
        !groups.stream().allMatch(map::allMembersServe)
            || groups.stream()
                .flatMap(group -> group.members().stream())
                .anyMatch(id -> map.server(id).filling());
    return filling ? FILLING : HEALTHY;
  }

  Patience patience(boolean bulk) {
    return switch (this) {
      case OUT_OF_SYNC -> Patience.NONE;
      case FILLING -> bulk ? Patience.BULK : Patience.NONE;
      case HEALTHY -> bulk ? Patience.BULK : Patience.SOME;
    };
  }
}
