package io.evenkeel.map;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Finds where a server would fit the {@link Trios}: always in a group of one of its neighbours. */
public final class Seats {
  /** A member's place in a group, and what is gained if the server takes it. */
  public record Seat(Group group, int leaver, int gain) {}

  private final ClusterMap map;
  private final Trios trios;
  private final BiPredicate<Group, Integer> mayLeave;
  private final List<List<Group>> groupsOf = new ArrayList<>();

  /** {@code mayLeave} tells whether a member may give up its seat in a group now. */
  public Seats(ClusterMap map, Trios trios, BiPredicate<Group, Integer> mayLeave) {
    this.map = map;
    this.trios = trios;
    this.mayLeave = mayLeave;
    map.servers().forEach(_ -> groupsOf.add(new ArrayList<>()));
    for (Group group : map.groups()) {
      group.members().forEach(member -> groupsOf.get(member).add(group));
    }
  }

  /** The seats that the server could take without costing a group a machine or a zone. */
  public Stream<Seat> near(int server) {
    return trios
        .neighbours(server)
        .flatMap(neighbour -> groupsOf.get(neighbour).stream().mapToInt(Group::id))
        .distinct()
        .mapToObj(map::group)
        .flatMap(
            group ->
                group.members().stream()
                    .filter(leaver -> mayReplace(group, leaver, server))
                    .map(leaver -> new Seat(group, leaver, gain(group, leaver, server))));
  }

  private boolean mayReplace(Group group, int leaver, int joiner) {
    return mayLeave.test(group, leaver)
        && MemberSwap.mayReplace(map, group.members(), leaver, joiner);
  }

  private int gain(Group group, int leaver, int joiner) {
    List<Integer> staying = group.members().stream().filter(member -> member != leaver).toList();
    return trios.fit(joiner, staying) - trios.loss(leaver, staying);
  }
}
