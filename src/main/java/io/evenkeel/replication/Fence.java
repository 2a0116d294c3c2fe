package io.evenkeel.replication;

import io.evenkeel.map.Replica;
import java.util.ArrayList;
import java.util.List;

/** Holds back a group's commits while a removed member may still answer under a lease from here. */
final class Fence {
  private record Removed(Replica replica, long mapVersion, long leaseEndsNanos) {}

  private final Host host;
  private final List<Removed> removed = new ArrayList<>();

  Fence(Host host) {
    this.host = host;
  }

  /**
   * Notes a removal in the map just adopted. Later grants do not extend the wait, because their
   * holder can use them only with a map that shows its removal.
   */
  void add(Replica replica) {
    removed.add(
        new Removed(replica, host.map.version(), host.neighbours.promiseEndsNanos(replica)));
  }

  boolean holds() {
    removed.removeIf(
        each ->
            host.now() - each.leaseEndsNanos >= 0
                || host.neighbours.knows(each.replica, each.mapVersion));
    return !removed.isEmpty();
  }
}
