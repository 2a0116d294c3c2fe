package io.evenkeel.placement.steering;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Tells whether moves could level a word. A listing can go only to a member of its own group, so a
 * word that is in few groups may have too few servers to spread over.
 *
 * <p>This is a maximum flow from groups to servers. Each group's listings are put on members with
 * room, and room is made by passing other groups' listings on, along the shortest chain.
 */
public final class Spread {
  /** The listings with the word that one group has, and the servers that could serve them. */
  public record Holding(int listings, List<Integer> members) {}

  /** A way to reach a server: by giving it listings of that group which another server has. */
  private record Step(int group, int from) {}

  private static final int NOBODY = -1;

  private final List<Holding> groups;
  private final int most;
  private final Map<Integer, Integer> totals = new HashMap<>();
  private final Map<Integer, Map<Integer, Integer>> byServerAndGroup = new HashMap<>();
  private final Set<Integer> bottleneck = new HashSet<>();
  private long leftOver;

  private Spread(List<Holding> groups, int most) {
    this.groups = groups;
    this.most = most;
  }

  /** Whether the listings can be spread so that no server has more than {@code most}. */
  public static boolean fits(List<Holding> groups, int most) {
    var spread = new Spread(groups, most);
    return IntStream.range(0, groups.size()).allMatch(spread::place);
  }

  /** Spreads as many of the listings as fit. */
  public static Spread upTo(List<Holding> groups, int most) {
    var spread = new Spread(groups, most);
    IntStream.range(0, groups.size()).forEach(spread::place);
    return spread;
  }

  /** How many listings found no room. */
  public long leftOver() {
    return leftOver;
  }

  /** Whether more room on that server would let some of those in. */
  public boolean isBottleneck(int server) {
    return bottleneck.contains(server);
  }

  public int listingsOn(int server) {
    return totals.getOrDefault(server, 0);
  }

  /** Returns whether all of the group's listings found room. */
  private boolean place(int group) {
    for (int left = groups.get(group).listings(); left > 0; ) {
      int placed = placeSome(group, left);
      if (placed == 0) {
        leftOver += left;
        return false;
      }
      left -= placed;
    }
    return true;
  }

  /** The least that the busiest server can be left with. */
  public static int best(List<Holding> groups) {
    int tooFew = -1;
    int enough = groups.stream().mapToInt(Holding::listings).sum();
    while (enough - tooFew > 1) {
      int most = (tooFew + enough) / 2;
      if (fits(groups, most)) {
        enough = most;
      } else {
        tooFew = most;
      }
    }
    return enough;
  }

  private int placeSome(int group, int wanted) {
    var reached = new HashMap<Integer, Step>();
    var queue = new ArrayDeque<Integer>();
    reach(new Step(group, NOBODY), reached, queue);
    while (!queue.isEmpty()) {
      int server = queue.remove();
      int room = most - totals.getOrDefault(server, 0);
      if (room > 0) {
        return shift(server, Math.min(room, wanted), reached);
      }
      held(server).keySet().forEach(other -> reach(new Step(other, server), reached, queue));
    }
    bottleneck.addAll(reached.keySet());
    return 0;
  }

  private void reach(Step step, Map<Integer, Step> reached, ArrayDeque<Integer> queue) {
    for (int member : groups.get(step.group()).members()) {
      if (!bottleneck.contains(member) && reached.putIfAbsent(member, step) == null) {
        queue.add(member);
      }
    }
  }

  /** Passes as many listings as it can along the chain that ends at the server. */
  private int shift(int last, int wanted, Map<Integer, Step> reached) {
    var chain = new ArrayList<Step>();
    int amount = wanted;
    for (Step step = reached.get(last); step != null; step = reached.get(step.from())) {
      chain.add(step);
      amount = Math.min(amount, held(step.from()).getOrDefault(step.group(), amount));
    }
    totals.merge(last, amount, Integer::sum);
    int to = last;
    for (Step step : chain) {
      held(to).merge(step.group(), amount, Integer::sum);
      if (step.from() != NOBODY) {
        held(step.from()).merge(step.group(), -amount, Integer::sum);
        held(step.from()).remove(step.group(), 0);
      }
      to = step.from();
    }
    return amount;
  }

  private Map<Integer, Integer> held(int server) {
    return byServerAndGroup.computeIfAbsent(server, _ -> new HashMap<>());
  }
}
