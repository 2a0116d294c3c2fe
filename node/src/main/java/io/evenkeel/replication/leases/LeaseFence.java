package io.evenkeel.replication.leases;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.leases.Neighbour.LeaseEnd;
import io.evenkeel.runtime.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a group's commits while a removed member may still answer under a lease from here.
 *
 * <p>A member answers while it has fresh leases from a majority of its set and extended ones from
 * the rest. If the new set shares a replica with every such majority, that replica's short wait is
 * enough, since commits need it too. Otherwise the extended leases must be waited out.
 */
public final class LeaseFence {
  private record Removed(Replica replica, long mapVersion, LeaseEnd promised) {}

  private final Replica self;
  private final Clock clock;
  private final Neighbours neighbours;
  private final Supplier<ClusterMap> map;
  private final List<Removed> removed = new ArrayList<>();

  /**
   * The sets that a removed member may believe in: those since the last that is known to commit.
   */
  private final List<List<Replica>> earlierSets = new ArrayList<>();

  /** When the map first showed that a removed run had ended. */
  private final Map<Replica, Long> endedNanos = new HashMap<>();

  private boolean missedASet;
  private long forgottenEndNanos;
  private List<Replica> currentSet = List.of();

  /** The map is the one that this server acts on. */
  public LeaseFence(Replica self, Clock clock, Neighbours neighbours, Supplier<ClusterMap> map) {
    this.self = self;
    this.clock = clock;
    this.neighbours = neighbours;
    this.map = map;
    forgottenEndNanos = clock.nowNanos();
  }

  /**
   * Notes a new epoch in the map just adopted. Later grants do not extend the wait, because their
   * holder can use them only with a map that shows its removal.
   *
   * @param pledged the previous epoch's joiner, if this member was bound to one
   */
  public void moved(Group previous, @Nullable Replica pledged, Group next) {
    boolean skipped = next.epoch() != previous.epoch() + 1;
    var before = new ArrayList<>(previous.inSync());
    // A joiner that was dropped without ever being in sync has held no lease that counts.
    if (pledged != null && skipped) {
      before.add(pledged);
    }
    before.removeAll(next.inSync());
    before.remove(self);
    for (Replica replica : before) {
      removed.add(new Removed(replica, map.get().version(), neighbours.promised(replica)));
    }
    earlierSets.add(previous.inSync());
    missedASet |= skipped;
    currentSet = next.inSync();
  }

  /** Takes on what the group that this one was split from had promised. */
  public void inherit(LeaseFence whole) {
    removed.addAll(whole.removed);
    earlierSets.addAll(whole.earlierSets);
    endedNanos.putAll(whole.endedNanos);
    missedASet = whole.missedASet;
    forgottenEndNanos = whole.forgottenEndNanos;
    currentSet = whole.currentSet;
  }

  /** Holds until every lease that was granted by that time is over, whoever granted it. */
  public void outwaitLeasesFrom(long nanos) {
    forgottenEndNanos = nanos + Timing.promise(Timing.LEASE + Timing.EXTENSION);
  }

  /** In a set of two a lease can be as long as an extended one, so only a kept grantor counts. */
  private boolean missesAMajority(List<Replica> set) {
    return 2
            * set.stream()
                .filter(
                    each -> currentSet.contains(each) || (set.size() > 2 && grantsNothing(each)))
                .count()
        < set.size();
  }

  /** A run that ended more than a lease ago is in nobody's majority either. */
  private boolean grantsNothing(Replica replica) {
    return restarted(replica)
        && clock.nowNanos() - endedNanos.computeIfAbsent(replica, _ -> clock.nowNanos())
            > Timing.promise(Timing.LEASE);
  }

  /** A run that was declared lost, or replaced elsewhere, may be alive behind a partition. */
  private boolean restarted(Replica replica) {
    return replica.gaveWayTo(map.get().server(replica.server()).replica());
  }

  /** Notes that the current epoch has committed, so every earlier removal has taken effect. */
  public void established() {
    removed.clear();
    earlierSets.clear();
    endedNanos.clear();
    missedASet = false;
  }

  /** Whether the last set that is known to commit was a pair, and one of the two is removed. */
  public boolean followsAPair() {
    return removed.size() == 1 && !missedASet && earlierSets.getFirst().size() == 2;
  }

  public boolean holds() {
    if (clock.nowNanos() - forgottenEndNanos < 0) {
      return true;
    }
    if (removed.isEmpty()) {
      return false;
    }
    boolean extended = earlierSets.stream().anyMatch(this::missesAMajority) || missedASet;
    for (Removed each : removed) {
      if (clock.nowNanos() - endsNanos(each, extended) < 0
          && !neighbours.knows(each.replica, each.mapVersion)) {
        return true;
      }
    }
    return false;
  }

  private long endsNanos(Removed each, boolean extended) {
    if (restarted(each.replica)) {
      return each.promised.nanos();
    }
    if (extended) {
      return each.promised.nanos() + Timing.promise(Timing.EXTENSION);
    }
    boolean paired =
        earlierSets.stream().anyMatch(set -> set.size() == 2 && set.contains(each.replica));
    return paired ? each.promised.pairNanos() : each.promised.nanos();
  }
}
