package io.evenkeel.map;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.procedures.IntIntProcedure;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Counts the groups that each two servers share, and says how well a server fits into a group.
 *
 * <p>A <em>trio</em> is the members that several groups have in common. A neighbour covers all the
 * shares that it has of one owner for little more than the price of one, so a server should be in
 * few trios. With fewer than three, its words could spread to too few others. So two servers fit
 * the better the more groups they share, up to a third of a server's. See journal/trios.md.
 */
public final class Trios {
  /** In a cluster up to this size a server's groups can reach all others, and they should. */
  static final int MOST_SERVERS_WITHOUT = 24;

  private static final int PER_SERVER = 3;

  /**
   * The property that turns trios on. They make a cover cost a third, which saves 10 to 17% of the
   * servers' CPU. It is off because a word that was written only to the listings of a tenth to a
   * third of the servers then stays above 1.3x until groups are copied. Turn it on, for all
   * coordinators and servers, if no client chooses listings by their server. See journal/trios.md.
   */
  public static final String SWITCH = "evenkeel.trios";

  /** For each server, the other members of each of its groups. */
  private final IntArrayList[] partners;

  /** How many groups a trio should have, or 0 if there are to be no trios. */
  private final int size;

  /** How many members a group has besides any one. */
  private final int others;

  /** For that many groups of that size, of which it has counted none yet. */
  Trios(ClusterMap map, int groups, int groupSize) {
    others = groupSize - 1;
    partners = new IntArrayList[map.servers().size()];
    Arrays.setAll(partners, _ -> new IntArrayList());
    long staying =
        map.servers().stream()
            .map(ServerInfo::state)
            .filter(state -> state == ServerInfo.State.UP || state == ServerInfo.State.DOWN)
            .count();
    size =
        !Boolean.getBoolean(SWITCH) || staying <= MOST_SERVERS_WITHOUT
            ? 0
            : (int) Math.round((double) groups * groupSize / staying / PER_SERVER);
  }

  /** Those of the map's groups. */
  public static Trios of(ClusterMap map) {
    var trios =
        new Trios(
            map,
            map.groups().size(),
            map.groups().stream().mapToInt(group -> group.members().size()).max().orElse(0));
    map.groups().forEach(group -> trios.count(List.of(), group.members()));
    return trios;
  }

  int size() {
    return size;
  }

  public boolean areWanted() {
    return size > 1;
  }

  void count(List<Integer> before, List<Integer> after) {
    forEachPair(before, (one, other) -> partners[one].removeFirst(other));
    forEachPair(after, (one, other) -> partners[one].add(other));
  }

  private static void forEachPair(List<Integer> members, IntIntProcedure action) {
    for (int one : members) {
      for (int other : members) {
        if (one != other) {
          action.apply(one, other);
        }
      }
    }
  }

  /** The servers that share a group with this one. */
  public IntStream neighbours(int server) {
    return Arrays.stream(partners[server].buffer, 0, partners[server].size()).distinct();
  }

  /** Whether the server has fewer neighbours than its trios should give it. */
  public boolean isNarrow(int server) {
    return neighbours(server).count() < (long) others * PER_SERVER;
  }

  /** Whether the server has more neighbours than one trio too many would give it. */
  public boolean isScattered(int server) {
    return areWanted() && neighbours(server).count() > (long) others * (PER_SERVER + 1);
  }

  /** What is gained if the server joins those that stay in a group. A stranger gains 0. */
  public int fit(int joiner, List<Integer> staying) {
    return fit(joiner, staying, 0);
  }

  /** What is lost if the server leaves those that stay. */
  public int loss(int leaver, List<Integer> staying) {
    return fit(leaver, staying, 1);
  }

  private int fit(int server, List<Integer> staying, int counted) {
    int sum = 0;
    for (int i = 0; areWanted() && i < staying.size(); i++) {
      int common = shared(server, staying.get(i)) - counted;
      sum += common < size ? common : size * (size - common - 1);
    }
    return sum;
  }

  private int shared(int one, int other) {
    int count = 0;
    for (int i = 0; i < partners[one].size(); i++) {
      count += partners[one].get(i) == other ? 1 : 0;
    }
    return count;
  }
}
