package io.evenkeel.fanout;

import io.evenkeel.map.RouterRoster;
import io.evenkeel.runtime.Address;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives duties to routers by rendezvous hashing, so a router that comes or goes moves few. Frames
 * wait for it whenever the roster changes, so it keeps its hashes and sorts nothing. For one thread
 * at a time. See journal/choosing-duties-quickly.md.
 */
final class Rendezvous {
  private static final int SPARES = 2;
  private static final int NO_DUTY = Integer.MAX_VALUE;

  // What counts against a router, the weightiest first.
  private static final int COLD = 8;
  private static final int BUSY = 4;
  private static final int SLOW = 2;
  private static final int BUSY_EARLIER = 1;

  private static final class Candidate {
    final Address router;

    /** For each duty, from the first root's on. */
    long[] hashes = {};

    int unfitness;
    int firstDuty;

    Candidate(Address router) {
      this.router = router;
    }

    int rank(int duty) {
      return unfitness | (firstDuty == NO_DUTY ? 0 : BUSY) | (firstDuty < duty ? BUSY_EARLIER : 0);
    }
  }

  private final Map<Address, Candidate> known = new HashMap<>();
  private int knownRoots;

  /**
   * The roots' duties and then the ranges'. Each goes to the fittest router: one that is not cold,
   * has no duty yet, and is not slow. The lowest hash breaks a tie. Spares are then chosen alike.
   */
  List<Duty> duties(RouterRoster.Routers routers, int roots, int ranges) {
    Candidate[] all = candidates(routers, roots, roots + ranges);
    List<List<Candidate>> chosen = new ArrayList<>();
    for (int duty = 0; duty < roots + ranges; duty++) {
      Candidate first = fittest(all, duty, List.of());
      first.firstDuty = Math.min(first.firstDuty, duty);
      chosen.add(new ArrayList<>(List.of(first)));
    }
    List<Duty> duties = new ArrayList<>();
    for (List<Candidate> own : chosen) {
      while (own.size() < Math.min(1 + SPARES, all.length)) {
        own.add(fittest(all, duties.size(), own));
      }
      int number = Math.max(Duty.ROOT, duties.size() - roots);
      duties.add(new Duty(number, own.stream().map(each -> each.router).toList()));
    }
    return duties;
  }

  /** An order of the routers on which all agree. */
  static List<Address> inOrder(RouterRoster.Routers routers) {
    record Hashed(long hash, Address router) {}
    return routers.all().stream()
        .map(router -> new Hashed(hash(0, router), router))
        .sorted(Comparator.comparingLong(Hashed::hash))
        .map(Hashed::router)
        .toList();
  }

  private Candidate[] candidates(RouterRoster.Routers routers, int roots, int duties) {
    known.keySet().retainAll(routers.all());
    List<Candidate> all = new ArrayList<>();
    for (Address router : routers.all()) {
      Candidate each = known.computeIfAbsent(router, Candidate::new);
      each.unfitness =
          (routers.cold().contains(router) ? COLD : 0)
              | (routers.slow().contains(router) ? SLOW : 0);
      each.firstDuty = NO_DUTY;
      long[] before = each.hashes;
      if (before.length != duties || roots != knownRoots) {
        each.hashes = new long[duties];
        Arrays.setAll(
            each.hashes,
            duty -> {
              int was = duty - roots + knownRoots;
              return was >= 0 && was < before.length ? before[was] : hash(duty - roots, router);
            });
      }
      all.add(each);
    }
    knownRoots = roots;
    return all.toArray(Candidate[]::new);
  }

  private static long hash(int duty, Address router) {
    return Hashes.of(duty + " " + router);
  }

  private static Candidate fittest(Candidate[] all, int duty, List<Candidate> except) {
    int best = 0;
    int bestRank = Integer.MAX_VALUE;
    for (int i = 0; i < all.length; i++) {
      int rank = all[i].rank(duty);
      if ((rank < bestRank || (rank == bestRank && all[i].hashes[duty] < all[best].hashes[duty]))
          && !except.contains(all[i])) {
        best = i;
        bestRank = rank;
      }
    }
    return all[best];
  }
}
