package io.evenkeel.map;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Picks a group's next member: on a machine that the group lacks, in a zone that it lacks if there
 * is one, and among those the server in the fewest groups. Ties go to the one that best fits the
 * {@link Trios}, and are otherwise drawn at random.
 */
public final class MemberChooser {
  private final ClusterMap map;
  private final RandomGenerator random;
  private final List<ServerInfo> candidates = new ArrayList<>();
  private final int[] groupCounts;

  /** For each zone, how many of its candidates are in each number of groups. */
  private final Map<String, NavigableMap<Integer, Integer>> loads = new HashMap<>();

  private final int machines;
  private final Trios trios;

  /** Chooses among the map's servers that are up, counting the groups that they are members of. */
  public MemberChooser(ClusterMap map, RandomGenerator random) {
    this(map, Trios.of(map), random);
  }

  MemberChooser(ClusterMap map, Trios trios, RandomGenerator random) {
    this.map = map;
    this.trios = trios;
    this.random = random;
    map.servers().stream().filter(s -> s.state() == ServerInfo.State.UP).forEach(candidates::add);
    Collections.shuffle(candidates, random);
    machines = (int) candidates.stream().map(ServerInfo::machine).distinct().count();
    groupCounts = new int[map.servers().size()];
    map.groups().forEach(group -> group.members().forEach(member -> groupCounts[member]++));
    candidates.forEach(server -> tally(server, 1));
  }

  /** The best allowed server to stand beside those that stay, or null if none can. */
  public @Nullable ServerInfo choose(List<Integer> staying, IntPredicate allowed) {
    return choose(staying, _ -> true, allowed);
  }

  /** The same, as if only the eligible servers were up, so that no other is waited for. */
  public @Nullable ServerInfo choose(
      List<Integer> staying, IntPredicate eligible, IntPredicate free) {
    IntPredicate allowed = eligible.and(free);
    List<ServerInfo> partners = staying.stream().map(map::server).toList();
    boolean newZoneExists = zonesOf(staying) < zones();
    ServerInfo best = newZoneExists ? leastLoaded(partners, true, eligible) : null;
    if (best == null) {
      return leastLoaded(partners, false, allowed);
    }
    // A server that is only busy for now is worth waiting for: its zone cannot be had otherwise.
    return allowed.test(best.id()) ? best : leastLoaded(partners, true, allowed);
  }

  private @Nullable ServerInfo leastLoaded(
      List<ServerInfo> partners, boolean inNewZone, IntPredicate allowed) {
    List<Integer> staying = partners.stream().map(ServerInfo::id).toList();
    List<ServerInfo> near =
        staying.stream()
            .filter(_ -> trios.areWanted())
            .flatMapToInt(trios::neighbours)
            .mapToObj(map::server)
            .filter(server -> server.state() == ServerInfo.State.UP)
            .toList();
    ServerInfo best = null;
    int bestFit = 0;
    int start = random.nextInt(Math.max(1, candidates.size()));
    int fewest = fewestOutsideZonesOf(inNewZone ? partners : List.of());
    for (int i = -near.size(); i < candidates.size(); i++) {
      ServerInfo candidate =
          i < 0 ? near.get(i + near.size()) : candidates.get((start + i) % candidates.size());
      int more = best == null ? -1 : groupCounts[candidate.id()] - groupCounts[best.id()];
      // Only a neighbour can fit better than a stranger does.
      if ((more < 0 || (more == 0 && (i < 0 || bestFit < 0)))
          && fits(candidate, partners, inNewZone)
          && allowed.test(candidate.id())) {
        int fit = trios.fit(candidate.id(), staying);
        if (more < 0 || fit > bestFit) {
          best = candidate;
          bestFit = fit;
        }
      }
      // Reading on would hold up a large layout for longer than a coordinator's lead lasts.
      if (i >= 0 && best != null && groupCounts[best.id()] == fewest && bestFit >= 0) {
        break;
      }
    }
    return best;
  }

  /** The fewest groups that a server has which might be chosen to stand beside these. */
  int fewestBeside(List<Integer> staying) {
    int fewest = fewestOutsideZonesOf(staying.stream().map(map::server).toList());
    return fewest < Integer.MAX_VALUE ? fewest : fewestOutsideZonesOf(List.of());
  }

  private int fewestOutsideZonesOf(List<ServerInfo> servers) {
    List<String> taken = servers.stream().map(ServerInfo::zone).toList();
    int fewest = Integer.MAX_VALUE;
    for (var zone : loads.entrySet()) {
      if (!taken.contains(zone.getKey())) {
        fewest = Math.min(fewest, zone.getValue().firstKey());
      }
    }
    return fewest;
  }

  private static boolean fits(ServerInfo candidate, List<ServerInfo> partners, boolean inNewZone) {
    for (ServerInfo partner : partners) {
      if (partner.machine().equals(candidate.machine())
          || (inNewZone && partner.zone().equals(candidate.zone()))) {
        return false;
      }
    }
    return true;
  }

  /** Counts a change of one group's members into later choices. */
  public void count(List<Integer> before, List<Integer> after) {
    before.forEach(member -> addGroups(member, -1));
    after.forEach(member -> addGroups(member, 1));
    trios.count(before, after);
  }

  public Trios trios() {
    return trios;
  }

  private void addGroups(int server, int groups) {
    tally(map.server(server), -1);
    groupCounts[server] += groups;
    tally(map.server(server), 1);
  }

  private void tally(ServerInfo server, int change) {
    if (server.state() == ServerInfo.State.UP) {
      loads
          .computeIfAbsent(server.zone(), _ -> new TreeMap<>())
          .merge(groupCounts[server.id()], change, (a, b) -> a + b == 0 ? null : a + b);
    }
  }

  /** How many groups the server is a member of. */
  public int groupsOf(int server) {
    return groupCounts[server];
  }

  /** The fewest groups that any server that is up is a member of. */
  public int fewestGroups() {
    return fewestGroups(_ -> true);
  }

  public int fewestGroups(IntPredicate eligible) {
    return candidates.stream()
        .mapToInt(ServerInfo::id)
        .filter(eligible)
        .map(this::groupsOf)
        .min()
        .orElse(0);
  }

  public int zonesOf(List<Integer> servers) {
    return (int) servers.stream().map(id -> map.server(id).zone()).distinct().count();
  }

  /** How many zones have a server that is up. */
  public int zones() {
    return loads.size();
  }

  /** How many machines have a server that is up. */
  public int machines() {
    return machines;
  }
}
