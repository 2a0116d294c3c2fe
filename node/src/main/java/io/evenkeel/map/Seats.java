package io.evenkeel.map;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Finds where a server would fit the {@link Trios}: always in a group of one of its neighbours. */
public final class Seats {
  /** A member's place in a group, and what is gained if the server takes it. */
  public record Seat(Group group, int leaver, int gain) {}

  private static final int LEAST_GAIN = 2;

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

  /** The best exchange of one of the server's seats for one nearby, if any is worth two copies. */
  public Optional<MemberSwap> bestSwap(int server) {
    MemberSwap best = null;
    int most = LEAST_GAIN - 1;
    for (Seat to : near(server).toList()) {
      for (Group from : groupsOf.get(server)) {
        int gain = gain(server, from, to);
        if (gain > most && mayReplace(from, server, to.leaver)) {
          best = new MemberSwap(from.id(), server, to.group.id(), to.leaver);
          most = gain;
        }
      }
    }
    return Optional.ofNullable(best);
  }

  /** A member of both groups keeps both partners. */
  private static List<Integer> apart(Group group, int leaver, Group other) {
    return group.members().stream()
        .filter(member -> member != leaver && !other.members().contains(member))
        .toList();
  }

  private boolean mayReplace(Group group, int leaver, int joiner) {
    return mayLeave.test(group, leaver)
        && MemberSwap.mayReplace(map, group.members(), leaver, joiner);
  }

  private int gain(int server, Group from, Seat to) {
    List<Integer> stayingHere = apart(from, server, to.group);
    List<Integer> stayingThere = apart(to.group, to.leaver, from);
    return trios.fit(server, stayingThere)
        - trios.loss(to.leaver, stayingThere)
        + trios.fit(to.leaver, stayingHere)
        - trios.loss(server, stayingHere);
  }

  private int gain(Group group, int leaver, int joiner) {
    List<Integer> staying = group.members().stream().filter(member -> member != leaver).toList();
    return trios.fit(joiner, staying) - trios.loss(leaver, staying);
  }
}
