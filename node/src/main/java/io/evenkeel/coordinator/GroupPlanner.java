package io.evenkeel.coordinator;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.EvenLayout;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.map.ServerInfo.State;
import io.evenkeel.runtime.DiskSpace.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/** Decides who should hold which group. A new leader starts its grace periods afresh. */
final class GroupPlanner {
  private final ClusterConfig cluster;
  private final Duration grace;
  private final RandomGenerator random;
  private final Map<Integer, Long> downSinceNanos = new HashMap<>();
  private final BitSet stuck = new BitSet();
  private final Laggards laggards;
  private final DiskLevels disks;
  private long idleAtVersion = -1;

  GroupPlanner(ClusterConfig cluster, Duration grace, RandomGenerator random) {
    this.cluster = cluster;
    this.grace = grace;
    this.random = random;
    laggards = new Laggards(grace, cluster.groupSize());
    disks = new DiskLevels(grace);
  }

  void noteDisk(int server, Level level, long nowNanos) {
    if (disks.note(server, level, nowNanos)) {
      idleAtVersion = -1;
    }
  }

  void noteProgress(int server, long progress, long nowNanos) {
    laggards.noteProgress(server, progress, nowNanos);
  }

  /** A server whose disk or index has stopped is planned for as if it were down. */
  void noteStuck(int server, boolean isStuck) {
    if (stuck.get(server) != isStuck) {
      stuck.set(server, isStuck);
      idleAtVersion = -1;
    }
  }

  /**
   * The next changes. Their outcome must be in the map before this is called again.
   *
   * @param surelyStopped the servers that refuse connections. One that is only silent may just be
   *     overloaded, and copying its groups at once would add to the load
   */
  List<Command> plan(
      Census census, IntPredicate surelyStopped, Set<CutLinks.Link> cut, long nowNanos) {
    ClusterMap map = census.map();
    if (!map.laidOut()) {
      return layOut(map);
    }
    if (map.version() == idleAtVersion
        && downSinceNanos.isEmpty()
        && laggards.isIdle()
        && cut.isEmpty()) {
      return List.of();
    }
    var commands = new ArrayList<Command>();
    for (ServerInfo server : map.servers()) {
      if ((server.state() == State.DOWN || stuck.get(server.id()))
          && census.isInvolved(server.id())) {
        downSinceNanos.putIfAbsent(server.id(), nowNanos);
      } else {
        downSinceNanos.remove(server.id());
      }
      if (server.state() == State.DRAINING && !census.isInvolved(server.id())) {
        commands.add(new Command.DeclareLost(server.id()));
      }
    }
    if (SplitPlan.shouldDouble(map, cluster, id -> disks.of(id, nowNanos))) {
      commands.add(new Command.WantGroups(2 * map.groups().size()));
      return commands;
    }
    disks.observe(census, nowNanos);
    laggards.observe(census, disks::isFull, downFor(grace, nowNanos), nowNanos);
    var plan =
        new MemberPlan(
            setAside(map), cut, id -> disks.of(id, nowNanos), cluster.groupSize(), random);
    IntPredicate pastShortGrace = surelyStopped.or(downFor(shortGrace(), nowNanos));
    commands.addAll(
        plan.make(
            pastShortGrace,
            downFor(grace, nowNanos).or(laggards::contains),
            id -> disks.isOverdue(id, nowNanos)));
    idleAtVersion =
        commands.isEmpty() && cut.isEmpty() && disks.isIdle(nowNanos) && plan.sawEverything()
            ? map.version()
            : -1;
    return commands;
  }

  /** That of a member whose group has one copy left. */
  Duration shortGrace() {
    return grace.dividedBy(6);
  }

  /** The map as the plan is to see it, with the laggards and the stuck servers down. */
  private ClusterMap setAside(ClusterMap map) {
    List<ServerInfo> servers =
        map.servers().stream()
            .map(
                each ->
                    each.live() && (laggards.contains(each.id()) || stuck.get(each.id()))
                        ? each.withState(State.DOWN)
                        : each)
            .toList();
    return map.withServers(servers);
  }

  private IntPredicate downFor(Duration time, long nowNanos) {
    return id -> nowNanos - downSinceNanos.getOrDefault(id, nowNanos) >= time.toNanos();
  }

  private List<Command> layOut(ClusterMap map) {
    List<Integer> up =
        map.servers().stream().filter(s -> s.state() == State.UP).map(ServerInfo::id).toList();
    if (up.size() < cluster.initialServers() || map.machinesOf(up) < 2) {
      return List.of();
    }
    return List.of(
        map.lineage().founding() == 0
            ? new Command.Found(random.nextLong() | 1)
            : EvenLayout.of(
                map, FirstAssignment.initial(map, cluster.groups(), cluster.groupSize(), random)));
  }
}
