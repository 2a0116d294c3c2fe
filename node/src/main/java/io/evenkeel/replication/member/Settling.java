package io.evenkeel.replication.member;

import io.evenkeel.map.Group;
import io.evenkeel.replication.Timing;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Remembers when this server first saw each of a group's owners and generations. A change has
 * settled once no search should still name a map from before it.
 */
public final class Settling {
  /** A generation or an owner, and the first map here that had it. */
  public record Seen(long value, long mapVersion, long nanos) {}

  private final Host host;
  private final Map<Integer, Seen> owners = new HashMap<>();
  private final ArrayDeque<Seen> generations = new ArrayDeque<>();
  private Seen settled = new Seen(0, 0, 0);
  private boolean first = true;

  Settling(Host host) {
    this.host = host;
  }

  void inherit(Settling whole) {
    owners.putAll(whole.owners);
    generations.addAll(whole.generations);
    settled = whole.settled;
    first = whole.first;
  }

  void observe(Group group) {
    host.loop.requireInLoop();
    long version = host.map.version();
    // The owners in a run's first map count as settled, or a new cluster could place nothing.
    long nanos = host.now() - (first ? Timing.SETTLING : 0);
    first = false;
    owners.keySet().retainAll(group.owners());
    group.owners().forEach(owner -> owners.putIfAbsent(owner, new Seen(owner, version, nanos)));
    Seen newest = generations.isEmpty() ? generation() : generations.getLast();
    if (group.generation() > newest.value) {
      generations.add(new Seen(group.generation(), version, host.now()));
    }
    generation();
  }

  public boolean ownerSettled(int server) {
    Seen seen = owners.get(server);
    return seen != null && isOld(seen);
  }

  /** A map version from which on the server is an owner. */
  public long ownerSince(int server) {
    Seen seen = owners.get(server);
    return seen != null ? seen.mapVersion : host.map.version();
  }

  /** The newest generation that has settled. */
  public Seen generation() {
    host.loop.requireInLoop();
    while (!generations.isEmpty() && isOld(generations.getFirst())) {
      settled = generations.removeFirst();
    }
    return settled;
  }

  private boolean isOld(Seen seen) {
    return host.now() - seen.nanos >= Timing.SETTLING;
  }
}
