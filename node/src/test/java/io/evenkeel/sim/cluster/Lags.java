package io.evenkeel.sim.cluster;

import io.evenkeel.replication.SimIndex;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimThreads;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * What makes members differ for a moment, and mostly evicts nobody. The links from routers stay
 * quick, since a slow reader would see nothing of it.
 */
final class Lags {
  enum Kind {
    INDEX_LAGS,
    INDEX_STALLS,
    INDEX_CRAWLS,
    SYNCS_SLOW,
    SERVER_PAUSED,
    LINK_SLOW,
    LINKS_SLOW,
    LINK_LOSSY,
    LINK_CUT,
    MUTE_OR_DEAF,
    CUT_FROM_PEERS,
    ROUTER_CUT
  }

  /** They differ by just the 2% that is allowed. The checks of the 2 s allow for no slower one. */
  private static final List<Double> DRIFTS = List.of(-0.007, 0.01285);

  private static final Duration USUAL_SYNC = Duration.ofMillis(3);

  private final SimCluster cluster;
  private final SimWorld world;
  private final Consumer<String> trace;
  private final List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));
  private final List<SimNode> drifting = new ArrayList<>();

  /** It chooses which kinds there will be. */
  Lags(SimCluster cluster, Consumer<String> trace) {
    this.cluster = cluster;
    this.trace = trace;
    world = cluster.world;
    Kind certain = cluster.any(kinds);
    kinds.removeIf(kind -> kind != certain && cluster.random().nextInt(3) == 0);
  }

  /** Makes each new process's clock as fast or as slow as may be. */
  void driftClocks() {
    cluster.servers.forEach(server -> drift(server.node));
    cluster.routers.forEach(router -> drift(router.node));
  }

  private void drift(SimNode node) {
    if (!drifting.contains(node)) {
      drifting.add(node);
      node.driftClock(cluster.any(DRIFTS));
    }
  }

  void inject() {
    Kind kind = cluster.any(kinds);
    ServerProcess server = cluster.any(cluster.servers);
    List<Address> peers =
        cluster.servers.stream().filter(s -> !s.equals(server)).map(s -> s.address).toList();
    Address peer = cluster.any(peers);
    Duration lag = cluster.upTo(Duration.ofMillis(cluster.any(List.of(20, 100, 400))));
    Duration length = cluster.upTo(Duration.ofMillis(cluster.any(List.of(300, 1_200, 4_000))));
    trace.accept(
        "%s %s (%s, %d ms) for %d ms"
            .formatted(kind, server, peer.host(), lag.toMillis(), length.toMillis()));
    switch (kind) {
      case INDEX_LAGS, INDEX_STALLS, INDEX_CRAWLS -> slowIndex(kind, server, lag, length);
      case SYNCS_SLOW -> vary(length, server.disk::syncTime, lag, USUAL_SYNC);
      case SERVER_PAUSED -> pause(server.node, lag);
      case LINK_SLOW -> slow(server.address, peer, lag, 0, length);
      case LINKS_SLOW -> {
        boolean outwards = cluster.random().nextBoolean();
        for (Address each : peers) {
          slow(outwards ? server.address : each, outwards ? each : server.address, lag, 0, length);
        }
      }
      case LINK_LOSSY -> slow(server.address, peer, lag.dividedBy(20), 0.35, length);
      case LINK_CUT -> cut(server.address, peer, length);
      case MUTE_OR_DEAF -> {
        boolean mute = cluster.random().nextBoolean();
        for (Address each : peers) {
          cut(mute ? server.address : each, mute ? each : server.address, length);
        }
      }
      case CUT_FROM_PEERS -> {
        for (Address each : peers) {
          cut(server.address, each, length);
          cut(each, server.address, length);
        }
      }
      case ROUTER_CUT -> cut(cluster.any(cluster.routers).address, server.address, length);
    }
  }

  /** A stand-in cannot crawl. Instead it leaves no edit out, as a real one may at any time. */
  private void slowIndex(Kind kind, ServerProcess server, Duration lag, Duration length) {
    if (cluster.whole != null) {
      SimThreads threads = server.node.threads();
      switch (kind) {
        case INDEX_LAGS -> vary(length, threads::lag, lag, Duration.ZERO);
        case INDEX_STALLS -> vary(length, threads::stall, true, false);
        default -> vary(length, threads::indexingTakes, lag.dividedBy(8), Duration.ZERO);
      }
    } else if (server.run() != null) {
      SimIndex index = server.run().index();
      switch (kind) {
        case INDEX_LAGS -> index.hesitate(lag);
        case INDEX_STALLS -> index.hesitate(length);
        default -> vary(length.multipliedBy(4), index::beForgetful, true, false);
      }
    }
  }

  private <T> void vary(Duration length, Consumer<T> setting, T meanwhile, T usual) {
    setting.accept(meanwhile);
    world.after(length, () -> setting.accept(usual));
  }

  private void pause(SimNode node, Duration length) {
    if (!node.isPaused()) {
      node.pause();
      world.after(length, node::resume);
    }
  }

  /** The delay is either steady, which hides it from clocks' readings, or reorders the messages. */
  private void slow(Address from, Address to, Duration delay, double lossRate, Duration length) {
    boolean steady = cluster.random().nextBoolean();
    Duration spread = steady ? Duration.ofNanos(50_000) : delay;
    var weather = new SimWorld.Weather(spread, 0, Duration.ZERO, lossRate, lossRate / 2);
    world.weather(from, to, steady ? delay : Duration.ZERO, weather);
    world.after(length, () -> world.commonWeather(from, to));
  }

  private void cut(Address from, Address to, Duration length) {
    world.cut(from, to);
    world.after(length, () -> world.mend(from, to));
  }
}
