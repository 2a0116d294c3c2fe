package io.evenkeel.fanout;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.RouterRoster.Routers;
import io.evenkeel.runtime.Address;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RendezvousTest {
  private final Random random = new Random(1);

  /** Routers of two releases must agree, and so must those that have seen different rosters. */
  @Test
  void itChoosesAsSortingAfreshDoesWhateverRostersCameBefore() {
    var rendezvous = new Rendezvous();
    for (int i = 0; i < 500; i++) {
      Set<Address> all = some(IntStream.range(0, 1 + random.nextInt(40)), 0.8);
      all.add(new Address("router", 0));
      var routers =
          new Routers(
              all,
              some(IntStream.range(0, 40), random.nextDouble()),
              some(IntStream.range(0, 40), random.nextDouble()));
      int roots = random.nextInt(5);
      int ranges = 1 + random.nextInt(all.size());

      assertThat(rendezvous.duties(routers, roots, ranges))
          .isEqualTo(bySorting(routers, roots, ranges));
      assertThat(Rendezvous.inOrder(routers)).isEqualTo(byHash(routers, 0));
    }
  }

  private Set<Address> some(IntStream ports, double part) {
    return new HashSet<>(
        ports
            .filter(_ -> random.nextDouble() < part)
            .mapToObj(port -> new Address("router", port))
            .collect(toSet()));
  }

  private static List<Duty> bySorting(Routers routers, int roots, int ranges) {
    Set<Address> busy = new HashSet<>();
    Comparator<Address> fittest =
        Comparator.<Address, Boolean>comparing(routers.cold()::contains)
            .thenComparing(busy::contains)
            .thenComparing(routers.slow()::contains);
    List<List<Address>> choices = new ArrayList<>();
    for (int duty = -roots; duty < ranges; duty++) {
      List<Address> choice = byHash(routers, duty);
      choice.sort(fittest);
      busy.add(choice.getFirst());
      choices.add(choice);
    }
    List<Duty> duties = new ArrayList<>();
    for (List<Address> choice : choices) {
      choice.subList(1, choice.size()).sort(fittest);
      int number = Math.max(Duty.ROOT, duties.size() - roots);
      duties.add(new Duty(number, choice.stream().limit(3).toList()));
    }
    return duties;
  }

  private static List<Address> byHash(Routers routers, int duty) {
    List<Address> all = new ArrayList<>(routers.all());
    all.sort(Comparator.comparingLong(router -> Hashes.of(duty + " " + router)));
    return all;
  }
}
