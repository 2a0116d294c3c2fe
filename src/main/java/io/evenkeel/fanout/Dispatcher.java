package io.evenkeel.fanout;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;

/** Cuts a frame's owners into sources, sends it, and watches every frame that is out. */
final class Dispatcher {
  private static final Duration TICK = Duration.ofMillis(5);

  private final Loop loop;
  private final Peers peers;
  private final int directOwners;
  private final HedgeBudget budget;
  private final Ownership ownership = new Ownership();
  private final List<Gather> out = new ArrayList<>();
  private final int asker;
  private boolean ticking;

  Dispatcher(Loop loop, Peers peers, Tuning tuning) {
    this.loop = loop;
    this.peers = peers;
    directOwners = tuning.directOwners();
    budget = new HedgeBudget(tuning.hedgeFraction());
    asker = loop.random().nextInt(1 << 16);
  }

  void send(
      ClusterMap asOf,
      Scope scope,
      boolean costly,
      List<Job> jobs,
      Consumer<List<Answer>> whenDone) {
    var owners = ownership.in(asOf).subMap(scope.first(), true, scope.last(), true);
    List<Source> sources = sources(owners);
    sources.forEach(source -> budget.earn(source.owners().size()));
    var gather = new Gather(peers, Frame.of(asOf.version(), costly, jobs), jobs, sources, whenDone);
    out.add(gather);
    gather.start();
    if (!ticking) {
      ticking = true;
      loop.schedule(TICK, this::tick);
    }
  }

  /** With relays, as many ranges as owners in each, which makes both fan-outs the smallest. */
  private List<Source> sources(NavigableMap<Integer, List<Integer>> owners) {
    List<Source> sources = new ArrayList<>();
    List<Integer> ids = List.copyOf(owners.keySet());
    if (ids.size() <= directOwners) {
      owners.forEach((owner, groups) -> sources.add(new Source.Owner(owner, groups)));
      return sources;
    }
    int ranges = (int) Math.sqrt(ids.size());
    for (int i = 0; i < ranges; i++) {
      sources.add(
          new Source.Range(
              ids.subList(i * ids.size() / ranges, (i + 1) * ids.size() / ranges), asker));
    }
    return sources;
  }

  private void tick() {
    peers.advance(TICK.toMillis());
    out.removeIf(Gather::isDone);
    List.copyOf(out).forEach(gather -> gather.check(budget));
    ticking = !out.isEmpty();
    if (ticking) {
      loop.schedule(TICK, this::tick);
    }
  }
}
