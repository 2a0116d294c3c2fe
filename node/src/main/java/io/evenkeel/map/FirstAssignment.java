package io.evenkeel.map;

import static java.util.Objects.requireNonNull;

import io.evenkeel.runtime.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The first assignment of servers to groups. */
public final class FirstAssignment {
  private FirstAssignment() {}

  /**
   * Lays the groups out over the servers that are up. With fewer machines than {@code groupSize},
   * groups start smaller, and grow when machines are added.
   */
  public static Command.LayOut initial(
      ClusterMap map, int groups, int groupSize, RandomGenerator random) {
    var chooser = new MemberChooser(map, new Trios(map, groups, groupSize), random);
    var layout = new ArrayList<List<Integer>>();
    while (layout.size() < groups) {
      var members = new ArrayList<Integer>();
      while (members.size() < Math.min(groupSize, chooser.machines())) {
        members.add(requireNonNull(chooser.choose(members, _ -> true)).id());
      }
      int copies = Math.clamp(chooser.trios().size(), 1, groups - layout.size());
      for (int i = 0; i < copies; i++) {
        chooser.count(List.of(), members);
        layout.add(members);
      }
    }
    if (chooser.trios().areWanted()) {
      layout.replaceAll(members -> evened(members, chooser));
    }
    return led(map, layout);
  }

  /** Whole trios leave some servers with several groups more than others. */
  private static List<Integer> evened(List<Integer> drawn, MemberChooser chooser) {
    List<Integer> members = drawn;
    for (int leaver : drawn) {
      var next = new ArrayList<>(members);
      next.remove(Integer.valueOf(leaver));
      if (chooser.groupsOf(leaver) < chooser.fewestBeside(next) + 2) {
        continue;
      }
      int joiner = requireNonNull(chooser.choose(next, _ -> true)).id();
      next.add(joiner);
      if (chooser.groupsOf(joiner) <= chooser.groupsOf(leaver) - 2) {
        chooser.count(members, next);
        members = next;
      }
    }
    return members;
  }

  /** Puts first in each group the member that leads the fewest so far. */
  static Command.LayOut led(ClusterMap map, List<List<Integer>> groups) {
    int[] led = new int[map.servers().size()];
    var layout = new ArrayList<List<Integer>>();
    for (List<Integer> group : groups) {
      var members = new ArrayList<>(group);
      Integer leader = Collections.min(members, Comparator.comparingInt(member -> led[member]));
      Collections.swap(members, 0, members.indexOf(leader));
      led[leader]++;
      layout.add(members);
    }
    return new Command.LayOut(layout);
  }

  /**
   * A healthy map of made-up servers, for simulations. Server i is {@code server-i} at that host
   * name and port 1, alone on its machine, in zone i mod 3, with boot id 1.
   */
  public static ClusterMap example(int servers, int groups, int groupSize, long seed) {
    var state = new MapState(groupSize);
    state.apply(
        IntStream.range(0, servers).<Command>mapToObj(FirstAssignment::exampleServer).toList());
    state.apply(List.of(initial(state.map(), groups, groupSize, new SplittableRandom(seed))));
    return state.map();
  }

  /** The registration of server i of an {@linkplain #example example}. */
  public static Command.RegisterServer exampleServer(int i) {
    String name = "server-" + i;
    return new Command.RegisterServer(name, new Address(name, 1), name, "zone-" + i % 3, 1);
  }
}
