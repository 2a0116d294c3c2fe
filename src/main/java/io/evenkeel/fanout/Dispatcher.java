package io.evenkeel.fanout;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Ranges;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Cuts a frame's owners into sources, sends it, and watches every frame that is out. */
final class Dispatcher {
  private static final Duration TICK = Duration.ofMillis(5);
  private static final int REVIEW_MILLIS = 10;

  private final Loop loop;
  private final Peers peers;
  private final int directOwners;
  private final HedgeBudget budget;
  private final Ownership ownership;
  private final List<Gather> out = new ArrayList<>();
  private final Address self;
  private List<Source> lastSources = List.of();
  private boolean ticking;

  Dispatcher(Address self, Loop loop, Peers peers, Ownership ownership, Tuning tuning) {
    this.loop = loop;
    this.peers = peers;
    this.ownership = ownership;
    directOwners = tuning.directOwners();
    budget = new HedgeBudget(tuning.hedgeFraction());
    this.self = self;
  }

  void send(
      ClusterMap asOf, Scope scope, boolean costly, List<Job> jobs, Gather.Progress progress) {
    List<Source> sources = sources(asOf, scope);
    sources.forEach(source -> budget.earn(source.owners().size()));
    var gather = new Gather(peers, Frame.of(asOf.version(), costly, jobs), jobs, sources, progress);
    lastSources = sources;
    out.add(gather);
    gather.start();
    if (!ticking) {
      ticking = true;
      loop.schedule(TICK, this::tick);
    }
  }

  private List<Source> sources(ClusterMap asOf, Scope scope) {
    var owners = ownership.in(asOf).subMap(scope.first(), true, scope.last(), true);
    List<Source> sources = new ArrayList<>();
    if (owners.size() <= directOwners) {
      owners.forEach((owner, groups) -> sources.add(new Source.Owner(owner, groups)));
      return sources;
    }
    Map<Integer, List<Integer>> byRange = new TreeMap<>();
    Ranges ranges = Ranges.of(asOf);
    for (int owner : owners.keySet()) {
      byRange.computeIfAbsent(ranges.containing(owner), _ -> new ArrayList<>()).add(owner);
    }
    byRange.forEach(
        (range, ids) ->
            sources.add(new Source.Range(ids, soundestFirst(ranges.relays(asOf, range, self)))));
    return sources;
  }

  /**
   * A relay that has lagged loses its duty to one that shares it, for as long as that one copes.
   */
  private List<Integer> soundestFirst(List<Integer> relays) {
    var sorted = new ArrayList<>(relays);
    sorted
        .subList(0, Math.min(Ranges.RELAYS, sorted.size()))
        .sort(peers.laggards().soundestFirst());
    return sorted;
  }

  private void tick() {
    peers.advance(TICK.toMillis());
    if (peers.watchedMillis() % REVIEW_MILLIS == 0 && !lastSources.isEmpty()) {
      peers
          .laggards()
          .review(lastSources.size(), lastSources.getFirst().lagMillis(), peers.watchedMillis());
    }
    out.removeIf(Gather::isDone);
    List.copyOf(out).forEach(gather -> gather.check(budget));
    ticking = !out.isEmpty();
    if (ticking) {
      loop.schedule(TICK, this::tick);
    }
  }
}
