package io.evenkeel.coordinator;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.MemberChooser;
import io.evenkeel.map.Seats;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.map.ServerInfo.State;
import io.evenkeel.map.Trios;
import io.evenkeel.runtime.DiskSpace.Level;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One round of changes to groups' members, most urgent first: groups with one copy left, other lost
 * members, full members, groups that are too small, drains, and then zones and evenness.
 *
 * <p>Changing {@code members} takes no copy away. The old member stays in sync and an owner until
 * its group has moved its share and brought the new one in.
 *
 * <p>A full server is given no group. One that is low on room is given those that lack a copy, but
 * none to relieve another, or two nearly full servers would pass groups back and forth.
 */
final class MemberPlan {
  private static final int NOBODY = -1;

  // The most copies that one server sends and receives at once, by how urgent the next one is.
  private static final int LAST_COPY_LIMIT = 8;
  private static final int REPAIR_LIMIT = 4;
  private static final int ELECTIVE_LIMIT = 2;

  private static final int HANDOVERS_PER_SERVER = 4;

  /** Each search for a better member reads every server, so a round makes only so many. */
  private static final int IMPROVEMENT_SEARCHES = 256;

  private final ClusterMap map;
  private final Set<CutLinks.Link> cut;
  private final IntFunction<Level> disk;

  /** The fullest that a server may be to get a group for the sake of zones or evenness. */
  private final Level levelToImprove;

  /** How many of the round's splits can be made before it has to wait. */
  private final int possibleSplits;

  private final int groupSize;
  private final RandomGenerator random;
  private final MemberChooser chooser;
  private final Transfers traffic;
  private final Map<Integer, Command> planned = new LinkedHashMap<>();
  private int searchesLeft = IMPROVEMENT_SEARCHES;

  MemberPlan(
      ClusterMap map,
      Set<CutLinks.Link> cut,
      IntFunction<Level> disk,
      int groupSize,
      RandomGenerator random) {
    this.map = map;
    this.cut = cut;
    this.disk = disk;
    levelToImprove =
        map.servers().stream()
                .anyMatch(each -> each.state() == State.UP && disk.apply(each.id()) == Level.AMPLE)
            ? Level.AMPLE
            : Level.LOW;
    possibleSplits = SplitPlan.possibleSplits(map, disk);
    this.groupSize = groupSize;
    this.random = random;
    chooser = new MemberChooser(map, random);
    traffic = new Transfers(map, this::isFull);
  }

  /**
   * Plans the round. The predicates tell which of the servers that are down have had their grace,
   * for a group with one copy left and for any other, and which of the full ones have had theirs.
   */
  List<Command> make(
      IntPredicate pastShortGrace, IntPredicate pastGrace, IntPredicate fullPastGrace) {
    map.groups().forEach(this::reinstate);
    List<Group> hurt = map.groups().stream().filter(this::hasAbsentMember).toList();
    hurt.stream()
        .filter(group -> copies(group) == 1)
        .forEach(group -> repair(group, pastShortGrace, LAST_COPY_LIMIT));
    map.groups().forEach(this::replaceUnableToJoin);
    hurt.forEach(group -> repair(group, pastGrace, REPAIR_LIMIT));
    map.groups().forEach(group -> relieve(group, fullPastGrace));
    map.groups().forEach(this::grow);
    map.groups().forEach(this::drain);
    Map<String, Double> fairShares = fairShares();
    int fewest = chooser.fewestGroups(atMost(levelToImprove));
    int start = random.nextInt(map.groups().size());
    if (chooser.trios().areWanted()) {
      joinNeighbours(fairShares);
      boolean even =
          map.servers().stream().noneMatch(server -> hasTooMany(server.id(), fewest, fairShares));
      for (int i = 0; i < map.groups().size() && searchesLeft > IMPROVEMENT_SEARCHES / 2; i++) {
        giveUpLooseSeat(map.group((start + i) % map.groups().size()), fairShares, fewest, even);
      }
    }
    for (int i = 0; i < map.groups().size() && searchesLeft > 0; i++) {
      improve(map.group((start + i) % map.groups().size()), fairShares, fewest);
    }
    return List.copyOf(planned.values());
  }

  /** Whether the round looked at every group. */
  boolean sawEverything() {
    return searchesLeft > 0;
  }

  private boolean hasAbsentMember(Group group) {
    return group.members().stream().anyMatch(member -> !map.server(member).live());
  }

  private boolean isFull(int server) {
    return disk.apply(server).isFull();
  }

  private IntPredicate atMost(Level level) {
    return server -> disk.apply(server).compareTo(level) <= 0;
  }

  private int copies(Group group) {
    return map.machinesOf(map.serving(group));
  }

  /**
   * A member that returns before it has been emptied is cheaper to keep, if its replacement has no
   * copy yet or would hand a group back afterwards. The newest member has the least to hand back.
   */
  private void reinstate(Group group) {
    for (int former : group.leavingOwners()) {
      if (map.server(former).state() == State.UP
          && !isFull(former)
          && group.replicaOn(former) == null
          && !isCut(group.leader(), former)) {
        Stream.concat(
                group.members().stream().filter(member -> !group.owners().contains(member)),
                group.members().reversed().stream().filter(id -> isBetter(group, id, former)))
            .filter(_ -> !planned.containsKey(group.id()))
            .map(newcomer -> swap(group, newcomer, former))
            .filter(members -> map.machinesOf(members) == members.size())
            .filter(members -> keepsZones(group, members))
            .findFirst()
            .ifPresent(members -> set(group, members));
      }
    }
  }

  /** Whether zones or evenness call for the joiner in the leaver's place. */
  private boolean isBetter(Group group, int leaver, int joiner) {
    return !hasAbsentMember(group)
        && copies(group) > 0
        && atMost(levelToImprove).test(joiner)
        && reachesAll(joiner, without(group, leaver))
        && (chooser.zonesOf(swap(group, leaver, joiner)) > chooser.zonesOf(group.members())
            || chooser.groupsOf(joiner) <= chooser.groupsOf(leaver) - 2);
  }

  private boolean isCut(int one, int other) {
    return cut.contains(new CutLinks.Link(one, other))
        || cut.contains(new CutLinks.Link(other, one));
  }

  /** A last copy does not wait for a member that it cannot reach, or that has no room for it. */
  private void replaceUnableToJoin(Group group) {
    for (int member : group.members()) {
      boolean unable =
          isCut(group.leader(), member)
              || (isFull(member) && map.catchingUp(group).contains(member));
      if (unable && copies(group) == 1 && !planned.containsKey(group.id())) {
        replace(group, member, LAST_COPY_LIMIT, Level.LOW);
      }
    }
  }

  private void repair(Group group, IntPredicate overdue, int limit) {
    for (int member : group.members()) {
      State state = map.server(member).state();
      // A member that its peers keep in sync is running, whatever we can see. And with no copy to
      // make a new one from, a group waits for its own members.
      boolean lost =
          state == State.GONE
              || (state == State.DOWN
                  && overdue.test(member)
                  && group.replicaOn(member) == null
                  && copies(group) > 0);
      if (lost && !planned.containsKey(group.id()) && !replace(group, member, limit, Level.LOW)) {
        List<Integer> staying = without(group, member);
        if (state == State.GONE
            && !staying.isEmpty()
            && chooser.choose(staying, atMost(Level.LOW), _ -> true) == null) {
          set(group, staying);
        }
      }
    }
  }

  /**
   * Replaces full members one at a time, first those that are out of sync. One of those that nobody
   * can replace is dropped in the end: it hears of no deletes, so only deleting its copy frees
   * room.
   */
  private void relieve(Group group, IntPredicate overdue) {
    Integer full =
        group.members().stream()
            .filter(this::isFull)
            .max(
                Comparator.comparing((Integer id) -> group.replicaOn(id) == null)
                    .thenComparingInt(chooser::groupsOf))
            .orElse(null);
    if (full == null
        || planned.containsKey(group.id())
        || copies(group) == 0
        || !traffic.catchingUp(group).isEmpty()) {
      return;
    }
    List<Integer> staying = without(group, full);
    boolean replaced =
        levelToImprove == Level.AMPLE && replace(group, full, ELECTIVE_LIMIT, Level.AMPLE);
    if (!replaced
        && overdue.test(full)
        && group.replicaOn(full) == null
        && staying.stream().filter(id -> map.serves(id, group)).count() >= 2) {
      set(group, staying);
    }
  }

  /**
   * It waits for no other change: a group of one cannot commit the moves that would end those. Nor
   * does it wait for a copy, since the new members of a group that is down pool a damaged one.
   */
  private void grow(Group group) {
    if (group.members().size() < groupSize && !planned.containsKey(group.id())) {
      replace(group, NOBODY, REPAIR_LIMIT, Level.LOW);
    }
  }

  private void drain(Group group) {
    for (int member : group.members()) {
      if (map.server(member).state() == State.DRAINING && mayChange(group, member)) {
        replace(group, member, ELECTIVE_LIMIT, Level.LOW);
      }
    }
  }

  private void improve(Group group, Map<String, Double> fairShares, int fewest) {
    List<Integer> members = group.members();
    int zones = chooser.zonesOf(members);
    for (int member : busiestFirst(members)) {
      if (zones < Math.min(members.size(), chooser.zones())
          && chooser.zonesOf(without(group, member)) == zones) {
        attempt(group, member, joiner -> chooser.zonesOf(swap(group, member, joiner)) > zones);
      }
      if (hasTooMany(member, fewest, fairShares)) {
        evenOut(group, member);
      }
    }
  }

  /**
   * Seats that keep no trio together are given up first. So are those of two servers that share so
   * many groups, as after a split, that one has too few neighbours. That waits until seats are
   * even, since a newcomer has few neighbours only for lack of groups.
   */
  private void giveUpLooseSeat(
      Group group, Map<String, Double> fairShares, int fewest, boolean even) {
    Trios trios = chooser.trios();
    for (int member : group.members()) {
      List<Integer> staying = without(group, member);
      int loss = trios.loss(member, staying);
      int load = chooser.groupsOf(member);
      if (loss <= 0 && hasTooMany(member, fewest, fairShares)) {
        evenOut(group, member);
      } else if (even
          && loss < 0
          && load > fewest
          && group.members().stream().anyMatch(trios::isNarrow)) {
        attempt(
            group,
            member,
            joiner -> chooser.groupsOf(joiner) < load && trios.fit(joiner, staying) >= 0);
      }
    }
  }

  private void evenOut(Group group, int leaver) {
    int load = chooser.groupsOf(leaver);
    attempt(group, leaver, joiner -> chooser.groupsOf(joiner) <= load - 2);
  }

  /** A server that is short of groups first takes seats beside the neighbours that it has. */
  private void joinNeighbours(Map<String, Double> fairShares) {
    List<Integer> lacking =
        map.servers().stream()
            .filter(each -> each.state() == State.UP)
            .filter(each -> mayTakeMore(each.id(), fairShares))
            .map(ServerInfo::id)
            .toList();
    if (lacking.isEmpty()) {
      return;
    }
    var seats = new Seats(map, chooser.trios(), this::mayImprove);
    for (int id : lacking) {
      for (int i = 0; i < ELECTIVE_LIMIT && mayChangeMore() && mayTakeMore(id, fairShares); i++) {
        seats
            .near(id)
            .filter(seat -> chooser.trios().fit(id, without(seat.group(), seat.leaver())) > 0)
            .filter(seat -> hasTooMany(seat.leaver(), chooser.groupsOf(id), fairShares))
            .filter(seat -> traffic.copies(seat.group().leader()) < ELECTIVE_LIMIT)
            .filter(seat -> reachesAll(id, without(seat.group(), seat.leaver())))
            .max(Comparator.comparingInt(Seats.Seat::gain))
            .ifPresent(seat -> seat(seat.group(), seat.leaver(), id));
      }
    }
  }

  private boolean mayTakeMore(int server, Map<String, Double> fairShares) {
    return chooser.groupsOf(server) + 1 <= fairShares.getOrDefault(map.server(server).zone(), 0.0)
        && traffic.copies(server) < ELECTIVE_LIMIT
        && atMost(levelToImprove).test(server);
  }

  private boolean reachesAll(int server, List<Integer> others) {
    return others.stream().noneMatch(other -> isCut(server, other));
  }

  private void seat(Group group, int leaver, int joiner) {
    traffic.count(group, joiner, leaver);
    set(group, swap(group, leaver, joiner));
  }

  private boolean hasTooMany(int server, int fewest, Map<String, Double> fairShares) {
    int load = chooser.groupsOf(server);
    return load >= fewest + 2 && load > fairShares.getOrDefault(map.server(server).zone(), 0.0);
  }

  private boolean mayImprove(Group group, int leaver) {
    // Its halves can then go to different servers, which gives each server more partners.
    boolean splitsFirst = map.splitsBefore(group.id()) < possibleSplits;
    return mayChange(group, leaver) && !hasAbsentMember(group) && !splitsFirst;
  }

  private void attempt(Group group, int leaver, IntPredicate worthwhile) {
    if (mayImprove(group, leaver)) {
      searchesLeft--;
      IntPredicate harmless = joiner -> keepsZones(group, swap(group, leaver, joiner));
      replace(group, leaver, ELECTIVE_LIMIT, levelToImprove, worthwhile.and(harmless));
    }
  }

  private boolean keepsZones(Group group, List<Integer> members) {
    return chooser.zonesOf(members) >= chooser.zonesOf(group.members());
  }

  /** At most 24 groups change, or an eighth. */
  private boolean mayChangeMore() {
    return traffic.changingGroups() < Math.max(24, map.groups().size() / 8);
  }

  /** Whether a change that can wait may start now. */
  private boolean mayChange(Group group, int leaver) {
    return mayChangeMore()
        && traffic.handovers(leaver) < HANDOVERS_PER_SERVER
        && !planned.containsKey(group.id())
        && !traffic.isChanging(group)
        && copies(group) > 0;
  }

  private boolean replace(Group group, int leaver, int limit, Level fullest) {
    return replace(group, leaver, limit, fullest, _ -> true);
  }

  private boolean replace(
      Group group, int leaver, int limit, Level fullest, IntPredicate worthwhile) {
    if (map.serves(group.leader(), group) && traffic.copies(group.leader()) >= limit) {
      return false;
    }
    ServerInfo joiner = joinerFor(group, leaver, limit, fullest);
    if (joiner == null || !worthwhile.test(joiner.id())) {
      return false;
    }
    seat(group, leaver, joiner.id());
    return true;
  }

  private @Nullable ServerInfo joinerFor(Group group, int leaver, int limit, Level fullest) {
    List<Integer> staying = without(group, leaver);
    return chooser.choose(
        staying,
        atMost(fullest),
        id -> id != leaver && traffic.copies(id) < limit && reachesAll(id, staying));
  }

  private void set(Group group, List<Integer> members) {
    chooser.count(group.members(), members);
    planned.put(group.id(), new Command.SetMembers(group.id(), group.members(), members));
  }

  /** By zone, the number of groups above which a server gives one up: the lower of two means. */
  private Map<String, Double> fairShares() {
    List<ServerInfo> up = map.servers().stream().filter(s -> s.state() == State.UP).toList();
    double overall = up.stream().mapToInt(s -> chooser.groupsOf(s.id())).average().orElse(0);
    Map<String, Double> shares =
        up.stream()
            .collect(
                Collectors.groupingBy(
                    ServerInfo::zone,
                    LinkedHashMap::new,
                    Collectors.averagingInt(server -> chooser.groupsOf(server.id()))));
    shares.replaceAll((_, share) -> Math.min(share, overall));
    return shares;
  }

  private List<Integer> busiestFirst(List<Integer> members) {
    var sorted = new ArrayList<>(members);
    sorted.sort(Comparator.comparingInt(chooser::groupsOf).reversed());
    return sorted;
  }

  private static List<Integer> without(Group group, int leaver) {
    return group.members().stream().filter(member -> member != leaver).toList();
  }

  private static List<Integer> swap(Group group, int leaver, int joiner) {
    return Stream.concat(without(group, leaver).stream(), Stream.of(joiner)).toList();
  }
}
