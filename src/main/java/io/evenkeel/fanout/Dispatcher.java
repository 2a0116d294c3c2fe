package io.evenkeel.fanout;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Sends a frame to its sources, and watches every frame that is out. */
final class Dispatcher {
  private static final Duration TICK = Duration.ofMillis(5);
  private static final int REVIEW_MILLIS = 10;

  private final Loop loop;
  private final Peers peers;
  private final Sources cutter;
  private final HedgeBudget budget;
  private final List<Gather> out = new ArrayList<>();
  private List<Source> lastSources = List.of();
  private boolean ticking;

  Dispatcher(Loop loop, Peers peers, Sources cutter, Tuning tuning) {
    this.loop = loop;
    this.peers = peers;
    this.cutter = cutter;
    budget = new HedgeBudget(tuning.hedgeFraction());
  }

  void send(
      ClusterMap asOf, Scope scope, boolean costly, List<Job> jobs, Gather.Progress progress) {
    List<Source> sources = cutter.of(asOf, scope);
    sources.forEach(source -> budget.earn(source.owners().size()));
    var gather =
        new Gather(
            peers, Frame.of(peers.self(), asOf.version(), costly, jobs), jobs, sources, progress);
    lastSources = sources;
    out.add(gather);
    gather.start();
    if (!ticking) {
      ticking = true;
      loop.schedule(TICK, this::tick);
    }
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
