package io.evenkeel.tools.simulate;

import io.evenkeel.coordinator.Tuning;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.MemberChooser;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.map.ServerInfo.State;
import io.evenkeel.placement.steward.Fills;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Stands in for the coordinators and for copying: replaces lost and draining members, and gives new
 * servers their groups. Members are picked by the coordinators' own chooser.
 */
final class ModelMembership {
  private static final int GRACE_TICKS = (int) Tuning.DEFAULT.grace().toSeconds();
  private static final int COPIED_PER_TICK = 5_000;

  final List<ModelGroup> rosters;
  private final ClusterMap first;
  private final List<ServerInfo> servers;
  private final List<ModelListings> shelves;
  private final SplittableRandom random;
  private final Fills fills = new Fills();
  private int lostAt;
  private boolean changing;

  ModelMembership(ClusterMap map, List<ModelListings> shelves, SplittableRandom random) {
    this.first = map;
    this.shelves = shelves;
    this.random = random;
    servers = new ArrayList<>(map.servers());
    rosters = map.groups().stream().map(group -> new ModelGroup(group.members())).toList();
  }

  int servers() {
    return servers.size();
  }

  /** The servers that balance is measured over. */
  int[] up() {
    return servers.stream().filter(s -> s.state() == State.UP).mapToInt(ServerInfo::id).toArray();
  }

  /** Whether no copy, evacuation or filling is under way or still to come. */
  boolean isSettled() {
    return !changing && !anyFilling();
  }

  boolean anyFilling() {
    return servers.stream().anyMatch(ServerInfo::fillsNow);
  }

  void endFillings(IntUnaryOperator listingsOn, double mean, double worstRatio, long nowNanos) {
    Map<Integer, Integer> listings =
        servers.stream()
            .filter(ServerInfo::fillsNow)
            .collect(Collectors.toMap(ServerInfo::id, s -> listingsOn.applyAsInt(s.id())));
    fills
        .finished(listings, mean, worstRatio, changing, nowNanos)
        .forEach(id -> servers.set(id, servers.get(id).withFilling(false)));
  }

  void lose(List<Integer> lost, int tick) {
    setState(lost, State.DOWN);
    rosters.forEach(roster -> roster.candidates.removeAll(lost));
    lostAt = tick;
  }

  void drain(List<Integer> drained) {
    setState(drained, State.DRAINING);
  }

  void add(int count) {
    for (int i = 0; i < count; i++) {
      Command.RegisterServer like = FirstAssignment.exampleServer(servers.size());
      servers.add(
          new ServerInfo(
              servers.size(),
              like.name(),
              like.address(),
              like.machine(),
              like.zone(),
              1,
              State.UP,
              true));
    }
    changing = true;
  }

  private void setState(List<Integer> ids, State state) {
    ids.forEach(id -> servers.set(id, servers.get(id).withState(state)));
    changing = true;
  }

  /** Takes the groups that have moves under way, which keep their leaving servers for now. */
  void step(int tick, IntPredicate moving) {
    if (!changing) {
      return;
    }
    var chooser = new MemberChooser(map(), random);
    boolean[] copying = new boolean[servers.size()];
    var order = new ArrayList<>(IntStream.range(0, rosters.size()).boxed().toList());
    Collections.shuffle(order, random);
    order.forEach(group -> finishChange(group, moving.test(group), copying, tick));
    changing = false;
    for (int group : order) {
      ModelGroup roster = rosters.get(group);
      if (!roster.candidates.isEmpty()) { // A group with no copy left waits for its servers.
        startChange(group, chooser, copying, tick);
        changing |= !roster.isSettled() || !roster.members.stream().allMatch(this::isUp);
      }
    }
  }

  private void finishChange(int group, boolean moving, boolean[] copying, int tick) {
    ModelGroup roster = rosters.get(group);
    roster.leaving.removeIf(server -> !moving && !shelves.get(group).hasListingOn(server));
    for (int member : roster.members) {
      if (isUp(member) && !roster.candidates.contains(member)) {
        copying[member] |= tick < roster.copiedAt;
        if (tick >= roster.copiedAt) {
          roster.candidates.add(member);
        }
      }
    }
  }

  /** Replaces the member that most needs it. A server takes one copy at a time. */
  private void startChange(int group, MemberChooser chooser, boolean[] copying, int tick) {
    ModelGroup roster = rosters.get(group);
    int old =
        Collections.max(
            roster.members,
            Comparator.<Integer, Boolean>comparing(member -> !isUp(member))
                .thenComparingInt(chooser::groupsOf));
    boolean lost = servers.get(old).state() == State.DOWN;
    boolean due =
        lost
            ? tick >= lostAt + GRACE_TICKS || roster.candidates.size() == 1
            : roster.isSettled()
                && (!isUp(old) || chooser.groupsOf(old) > chooser.fewestGroups() + 1);
    if (!due) {
      return;
    }
    List<Integer> staying = roster.members.stream().filter(member -> member != old).toList();
    int most = isUp(old) ? chooser.groupsOf(old) - 2 : Integer.MAX_VALUE;
    ServerInfo next = chooser.choose(staying, id -> !copying[id] && chooser.groupsOf(id) <= most);
    if (next != null) {
      List<Integer> before = List.copyOf(roster.members);
      copying[next.id()] = true;
      roster.members.set(roster.members.indexOf(old), next.id());
      chooser.count(before, roster.members);
      roster.candidates.removeIf(candidate -> candidate == old);
      roster.leaving.add(old);

      roster.copiedAt = tick + 1 + shelves.get(group).size() / COPIED_PER_TICK;
    }
  }

  /** False while a member is lost. A group that is being handed over keeps all its copies. */
  boolean hasAllCopies(ModelGroup roster) {
    return roster.servers().noneMatch(id -> servers.get(id).state() == State.DOWN);
  }

  boolean isUp(int server) {
    return servers.get(server).state() == State.UP;
  }

  private ClusterMap map() {
    var groups =
        first.groups().stream().map(g -> g.withMembers(rosters.get(g.id()).members)).toList();
    return new ClusterMap(first.version(), servers, groups, List.of(), List.of());
  }
}
