package io.evenkeel.replication.log;

import io.evenkeel.map.Group;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.Pledge;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.member.Evictions;
import io.evenkeel.replication.member.FullDisks;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.store.GroupLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A leader's changes to a healthy in-sync set. A joiner catches up, is pledged at every member, and
 * only then is proposed. One joins at a time.
 */
final class Joins {
  private static final long LONGEST_PAUSE = 30 * Timing.SECOND;

  /** A server that has just joined runs slowly until Java has compiled it. */
  private static final long WARM_UP = 8 * Timing.SECOND;

  /** After that it takes its leads back one at a time, this far apart. */
  private static final long LEAD_GAP = Timing.SECOND;

  private record Goal(long position, long setNanos) {}

  private record Try(long nanos, long pauseNanos) {}

  private final Member member;
  private final Host host;
  private final Map<Replica, Goal> goals = new HashMap<>();
  private final Map<Replica, Try> tries = new HashMap<>();
  private long pledgedNanos;
  private long mustHold;
  private long mustSearch;

  Joins(Member member) {
    this.member = member;
    host = member.host;
  }

  void beginEpoch() {
    host.loop.requireInLoop();
    goals.clear();
    tries.values().removeIf(each -> host.now() - each.nanos > 4 * LONGEST_PAUSE);
  }

  /** The members outside the set that can be reached. One already linked stays until silent. */
  List<Replica> candidates(Set<Replica> linked) {
    host.loop.requireInLoop();
    Group group = member.group();
    var found = new ArrayList<Replica>();
    for (int server : group.members()) {
      Replica replica = host.map.server(server).replica();
      if (group.replicaOn(server) == null
          && !host.ended(replica)
          && !FullDisks.leavesOut(member, replica)
          && host.neighbours.space(replica) != DiskSpace.Level.EXHAUSTED
          && (linked.contains(replica)
              ? host.neighbours.silenceNanos(replica, /* paired= */ false) < Timing.STALL
              : host.neighbours.inTouch(replica))) {
        found.add(replica);
      }
    }
    return found;
  }

  void tick(Collection<FollowerLink> links, List<FollowerLink> needed) {
    host.loop.requireInLoop();
    Pledge pledge = member.pledge();
    if (pledge != null) {
      finish(pledge.joiner(), needed);
      return;
    }
    if (member.fence.holds()) {
      return;
    }
    for (FollowerLink link : links) {
      if (!needed.contains(link) && caughtUp(link) && mayTry(link.replica)) {
        pledge(link.replica);
        links.forEach(FollowerLink::probe);
        return;
      }
    }
  }

  /** A joiner is caught up when it is no further behind than any member may be. */
  private boolean caughtUp(FollowerLink link) {
    if (link.durable < 0) {
      return false;
    }
    var fresh = new Goal(member.log().committed(), host.now());
    Goal goal = goals.computeIfAbsent(link.replica, _ -> fresh);
    if (link.durable < goal.position || link.searchable < goal.position) {
      return false;
    }
    goals.put(link.replica, fresh);
    return host.now() - goal.setNanos < Timing.VISIBILITY;
  }

  /** A run that keeps dropping out waits twice as long each time, since each drop stalls writes. */
  private boolean mayTry(Replica joiner) {
    Try last = tries.get(joiner);
    return host.neighbours.inTouch(joiner)
        && (last == null || host.now() - last.nanos > last.pauseNanos);
  }

  private void pledge(Replica joiner) {
    GroupLog log = member.log();
    pledgedNanos = host.now();
    mustHold = log.last().position();
    mustSearch = log.committed();
    Try last = tries.get(joiner);
    long pause = last == null ? 2 * Timing.SECOND : Math.min(2 * last.pauseNanos, LONGEST_PAUSE);
    tries.put(joiner, new Try(pledgedNanos, pause));
    member.take(new Pledge(joiner, Math.max(mustSearch, member.releases().debt().due())));
  }

  private void finish(Replica joiner, List<FollowerLink> needed) {
    Group group = member.group();
    String name = host.name(joiner.server());
    if (needed.stream().allMatch(link -> link.pledged && ready(link, joiner))
        && group.members().contains(joiner.server())) {
      var inSync = new ArrayList<>(group.inSync());
      inSync.add(joiner);
      member.proposer.change(group, group.leader(), inSync, name + " has caught up");
    } else if (host.now() - pledgedNanos > Timing.PLEDGE_LIFE) {
      // Only a new epoch ends a pledge, because a proposal may still be on its way.
      member.proposer.change(group, group.leader(), group.inSync(), name + " cannot join");
    }
  }

  private boolean ready(FollowerLink link, Replica joiner) {
    return !link.replica.equals(joiner)
        || (link.durable >= mustHold && link.searchable >= mustSearch);
  }

  /** Lets a former member go, or hands the lead to the member that should have it. */
  void stepAside(double addedPerSecond) {
    host.loop.requireInLoop();
    Group group = member.group();
    List<Replica> staying =
        group.inSync().stream().filter(replica -> !group.mayRetire(replica.server())).toList();
    if (staying.size() < group.inSync().size()) {
      int leader = Evictions.leaderOf(group, staying);
      member.proposer.change(group, leader, staying, "retiring a former member");
      return;
    }
    // Leading where they are the first member spreads the servers' load.
    Replica first = group.replicaOn(group.members().getFirst());
    Replica next = first != null && canTakeOver(first) ? first : host.self;
    if (LeadChoice.isLoad(addedPerSecond, /* standingIn= */ !next.equals(host.self))) {
      List<Replica> able = staying.stream().filter(this::canTakeOver).toList();
      next = LeadChoice.inLoad(host.self, able, next, host.neighbours::idlePercent);
    }
    if (!next.equals(host.self)) {
      String why = "handing the lead to " + host.name(next.server());
      member.proposer.change(group, next.server(), staying, why);
    }
  }

  private boolean canTakeOver(Replica replica) {
    return !replica.equals(host.self)
        && member.group().members().contains(replica.server())
        && host.neighbours.inTouch(replica)
        && isWarm(replica);
  }

  private boolean isWarm(Replica replica) {
    Try joined = tries.get(replica);
    if (joined == null) {
      return true;
    }
    long earlierLeads =
        host.map.groupsOf(replica.server()).stream()
            .filter(each -> each.id() < member.id && each.members().getFirst() == replica.server())
            .count();
    return host.now() - joined.nanos > WARM_UP + earlierLeads * LEAD_GAP;
  }
}
