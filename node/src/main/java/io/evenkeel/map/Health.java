package io.evenkeel.map;

import io.evenkeel.map.ServerInfo.State;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a map says of the cluster's state. It trails a failure by the time that takes to notice.
 *
 * @param problems one sentence each: what is wrong or under way, and what happens next
 * @param wholeGroups groups with every member in sync
 * @param unwritableGroups groups in sync on fewer than two machines
 * @param unreadableGroups groups with no running replica in sync
 */
public record Health(
    Status status,
    List<String> problems,
    int groups,
    int wholeGroups,
    int unwritableGroups,
    int unreadableGroups) {
  private static final int NAMES_SHOWN = 10;

  /** From worst to best. */
  public enum Status {
    /** Some share cannot be answered, or some group refuses writes. */
    RED,
    /**
     * Everything can be read and written, but some group lacks a copy or some server is filling.
     */
    YELLOW,
    /** Every group has as many copies in sync as it has members, in as many zones. */
    GREEN;

    public boolean atLeast(Status other) {
      return compareTo(other) >= 0;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Reads every group, so keep the result for as long as the map's version is the same. */
  public static Health of(ClusterMap map, int initialServers) {
    return of(map, initialServers, Set.of());
  }

  /** The same, knowing that the servers of those names are running though they are marked down. */
  public static Health of(ClusterMap map, int initialServers, Set<String> running) {
    if (!map.laidOut()) {
      return new Health(Status.RED, List.of(notLaidOut(map, initialServers)), 0, 0, 0, 0);
    }
    List<Group> unreadable = groups(map, group -> map.serving(group).isEmpty());
    List<Group> unwritable = groups(map, group -> map.machinesOf(map.serving(group)) < 2);
    List<Group> whole =
        groups(map, g -> g.members().size() > 1 && map.serving(g).containsAll(g.members()));
    var problems = new ArrayList<String>();
    describeUnreadable(map, unreadable, running, problems);
    if (unwritable.size() > unreadable.size()) {
      problems.add(
          count(unwritable.size() - unreadable.size())
              + " in sync on one machine only, and writes there are refused until a second machine"
              + " has a copy.");
    }
    if (map.groups().stream().anyMatch(group -> group.members().size() < 2)) {
      problems.add("Too few machines are left for two copies. Start a server on another machine.");
    }
    describeServers(map, problems);
    describeWork(map, problems);
    boolean allCopies = map.groups().stream().allMatch(group -> hasAllCopies(map, group));
    return new Health(
        !unwritable.isEmpty() ? Status.RED : allCopies ? Status.GREEN : Status.YELLOW,
        problems,
        map.groups().size(),
        whole.size(),
        unwritable.size(),
        unreadable.size());
  }

  /**
   * A former member's copy counts while it stays in sync for its successor. Handovers come a few at
   * a time, so otherwise green would come and go between them.
   */
  private static boolean hasAllCopies(ClusterMap map, Group group) {
    List<Integer> serving = map.serving(group);
    return map.machinesOf(serving) >= group.members().size()
        && group.members().size() > 1
        && zonesOf(map, serving) >= zonesOf(map, group.members());
  }

  /** This health, but no better than yellow while a server of the map is filling or returning. */
  public Health withFilling(ClusterMap map) {
    return naming(
            map,
            ServerInfo::fillsNow,
            "Filling: %s. Words may be uneven until listings have moved there.")
        .naming(
            map,
            ServerInfo::isReturning,
            "Returning: %s. Neighbours answer in their place until the words are level.");
  }

  private Health naming(ClusterMap map, Predicate<ServerInfo> which, String problem) {
    List<String> names = map.servers().stream().filter(which).map(ServerInfo::name).toList();
    return names.isEmpty() ? this : with(Status.YELLOW, problem.formatted(names(names)));
  }

  /** Whether the map shows no fault that suspends the promise of balance. */
  public static boolean promisesBalance(ClusterMap map) {
    return of(map, 0).withFilling(map).status() == Status.GREEN;
  }

  /** The servers that are down, and that no group needs any more. See {@link Retirement}. */
  public static List<Integer> retired(ClusterMap map) {
    return servers(map, State.DOWN).stream().filter(id -> map.groupsOf(id).isEmpty()).toList();
  }

  private static List<Integer> missed(ClusterMap map) {
    List<Integer> retired = retired(map);
    return servers(map, State.DOWN).stream().filter(id -> !retired.contains(id)).toList();
  }

  /**
   * This health, but no better than yellow while a server is down. A retired one is only named
   * while it may be there to stay, since an upgrade waits for green after each machine.
   */
  public Health withDownServers(ClusterMap map) {
    Health health =
        status == Status.GREEN && !missed(map).isEmpty()
            ? new Health(
                Status.YELLOW, problems, groups, wholeGroups, unwritableGroups, unreadableGroups)
            : this;
    List<Integer> retired = retired(map);
    if (retired.isEmpty()) {
      return health;
    }
    boolean ends = map.featureLevel() >= Retirement.SURE_LEVEL;
    return health.with(
        ends ? Status.YELLOW : Status.GREEN,
        "Retired: %s. Each is declared lost when every group has been whole for %d s or a little more%s. Until then the feature level cannot rise, and coordinators that restart can change no index."
            .formatted(
                names(map, retired),
                Retirement.LENGTH.toSeconds(),
                ends ? "" : ", under an upgraded coordinator"));
  }

  /** This health, but no better than yellow while groups split. */
  public Health withSplits(ClusterMap map) {
    return map.isSplitting()
        ? with(
            Status.YELLOW,
            "Splitting groups for the new servers: there are %d of %d, and group %d is next."
                .formatted(groups, map.growth().wanted(), map.ranges().nextToSplit()))
        : this;
  }

  /** This health, but no better than yellow while listings are in no server's word counts. */
  public Health withLostShares(ClusterMap map) {
    List<Integer> lost =
        map.groups().stream()
            .flatMap(group -> group.leavingOwners().stream().filter(id -> !map.serves(id, group)))
            .distinct()
            .sorted()
            .toList();
    return lost.isEmpty()
        ? this
        : with(
            Status.YELLOW,
            "Neighbours answer for listings of %s, which are in no count of words until they have moved."
                .formatted(names(map, lost)));
  }

  /** This health as a router finds it, which these servers did not answer. */
  public Health withSilent(ClusterMap map, List<ServerInfo> silent) {
    return without(
        map,
        silent.stream().map(ServerInfo::id).toList(),
        "No answer to this router just now from %s.");
  }

  /** This health, when no write gets past these servers. */
  public Health withStuck(ClusterMap map, List<Integer> stuck) {
    return without(
        map,
        stuck.stream().filter(id -> id < map.servers().size()).toList(),
        "The disk or search index has stopped on %s. Other servers take over where a working copy is left. Check the disk.");
  }

  /**
   * This health, but no better than yellow while these servers are too slow to cover for others.
   */
  public Health withCold(ClusterMap map, List<Integer> cold) {
    List<Integer> known = cold.stream().filter(id -> id < map.servers().size()).sorted().toList();
    return known.isEmpty()
        ? this
        : with(
            Status.YELLOW,
            "Warming up after a restart: %s. Searches would be slow if another server stopped now."
                .formatted(names(map, known)));
  }

  private Health without(ClusterMap map, List<Integer> servers, String problem) {
    if (servers.isEmpty()) {
      return this;
    }
    var ids = new TreeSet<>(servers);
    boolean writable =
        map.groups().stream()
            .map(group -> map.serving(group).stream().filter(id -> !ids.contains(id)).toList())
            .allMatch(answering -> map.machinesOf(answering) >= 2);
    return with(writable ? Status.YELLOW : Status.RED, problem.formatted(names(map, ids)));
  }

  /**
   * This health, but no better than yellow while groups have fewer members than the cluster has had
   * machines for. They shrink when too few machines are left.
   */
  public Health withShrunkGroups(ClusterMap map, int groupSize) {
    long machines = map.servers().stream().map(ServerInfo::machine).distinct().count();
    long wanted = Math.min(groupSize, machines);
    int small = groups(map, g -> g.members().size() > 1 && g.members().size() < wanted).size();
    return small == 0
        ? this
        : with(
            Status.YELLOW,
            "%s down to fewer than %d copies, so stopping a server may refuse writes. Start a server on another machine."
                .formatted(count(small), wanted));
  }

  /** This health, but red if servers are in sync and yet cannot search some indexes whole. */
  public Health withPartialIndexes(List<String> names) {
    return names.isEmpty()
        ? this
        : with(
            Status.RED,
            "Searches of %s are partial until the servers have indexed their listings. If this lasts, the servers' logs say why."
                .formatted(names));
  }

  /**
   * This health, but no better than yellow while groups could span more zones than they do. A zone
   * that is down is expected back.
   */
  public Health withZones(ClusterMap map) {
    long zones =
        zonesOf(
            map,
            Stream.of(State.UP, State.DOWN)
                .flatMap(state -> servers(map, state).stream())
                .toList());
    int narrow =
        groups(map, g -> zonesOf(map, g.members()) < Math.min(g.members().size(), zones)).size();
    return narrow == 0
        ? this
        : with(
            Status.YELLOW,
            count(narrow) + " waiting for a copy in another zone. Do not stop a zone meanwhile.");
  }

  private static long zonesOf(ClusterMap map, List<Integer> servers) {
    return servers.stream().map(id -> map.server(id).zone()).distinct().count();
  }

  /** This health with one more problem, and no better than that status. */
  public Health with(Status best, String problem) {
    var all = new ArrayList<>(problems);
    all.add(problem);
    Status capped = status.atLeast(best) ? best : status;
    return new Health(capped, all, groups, wholeGroups, unwritableGroups, unreadableGroups);
  }

  private static String notLaidOut(ClusterMap map, int initialServers) {
    if (map.version() == 0) {
      return "No map has come from the coordinators yet: they must all be running at their first"
          + " start, and a server must register.";
    }
    long up = map.servers().stream().filter(server -> server.state() == State.UP).count();
    return "%d of the first %d servers are up; the groups are laid out when all are, on two machines"
            .formatted(up, initialServers)
        + " or more. Servers of one name count once, so if machines share a host name, give each its"
        + " own --machine.";
  }

  private static void describeUnreadable(
      ClusterMap map, List<Group> groups, Set<String> running, List<String> out) {
    if (groups.isEmpty()) {
      return;
    }
    var awaited = new TreeSet<Integer>();
    groups.forEach(group -> awaited.addAll(map.awaitedBy(group)));
    awaited.removeIf(id -> map.server(id).state() != State.DOWN);
    List<Integer> stopped =
        awaited.stream().filter(id -> !running.contains(map.server(id).name())).toList();
    out.add(
        count(groups.size())
            + " without a running copy, so searches are partial. "
            + (awaited.isEmpty()
                ? "The servers are comparing their logs. If this lasts, the disks that had the last writes came back empty or damaged, and the servers' logs name them."
                : stopped.isEmpty()
                    ? "They wait for the disks of " + names(map, awaited) + "."
                    : "Start "
                        + names(map, stopped)
                        + ", or use declare-lost if the disk is gone."));
  }

  private static void describeServers(ClusterMap map, List<String> out) {
    List<Integer> down = missed(map);
    if (!down.isEmpty()) {
      out.add(
          "Down: %s. Neighbours answer in their place, and after a grace period their groups are"
                  .formatted(names(map, down))
              + " copied to other servers that have room.");
    }
    List<Integer> draining = servers(map, State.DRAINING);
    if (!draining.isEmpty()) {
      long left = groups(map, g -> draining.stream().anyMatch(g::involves)).size();
      out.add("Draining: %s, with %d groups to hand over.".formatted(names(map, draining), left));
    }
  }

  private static void describeWork(ClusterMap map, List<String> out) {
    var behind = new TreeSet<Integer>();
    int copies = 0;
    for (Group group : map.groups()) {
      List<Integer> late = map.catchingUp(group);
      copies += late.isEmpty() ? 0 : 1;
      behind.addAll(late);
    }
    if (copies > 0) {
      out.add(count(copies) + " being brought up to date on " + names(map, behind) + ".");
    }
    int unplaced =
        groups(map, g -> g.members().stream().anyMatch(id -> map.server(id).state() == State.GONE))
            .size();
    if (unplaced > 0) {
      out.add(count(unplaced) + " waiting for a new member in place of a lost one.");
    }
    int leaving = groups(map, group -> !group.leavingOwners().isEmpty()).size();
    if (leaving > 0) {
      out.add(count(leaving) + " moving listings away from a former member.");
    }
  }

  private static List<Group> groups(ClusterMap map, Predicate<Group> test) {
    return map.groups().stream().filter(test).toList();
  }

  private static List<Integer> servers(ClusterMap map, State state) {
    return map.servers().stream().filter(s -> s.state() == state).map(ServerInfo::id).toList();
  }

  private static String count(int groups) {
    return groups == 1 ? "1 group is" : groups + " groups are";
  }

  private static String names(ClusterMap map, Collection<Integer> ids) {
    return names(ids.stream().map(id -> map.server(id).name()).toList());
  }

  /** The first few, and how many more there are. */
  public static String names(List<String> all) {
    return all.stream().limit(NAMES_SHOWN).collect(Collectors.joining(", "))
        + (all.size() > NAMES_SHOWN ? " and " + (all.size() - NAMES_SHOWN) + " more" : "");
  }
}
