package io.evenkeel.map;

import static java.util.Objects.requireNonNull;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a server's or router's copy of the map current, and passes it on. New versions are pushed
 * by its {@link Upstreams}, and pulled from any node that turns out to be ahead.
 */
public final class MapFollower extends MapHistory {
  private static final long PULL_GAP_NANOS = Duration.ofMillis(100).toNanos();
  private static final Duration REFERRAL_PAUSE = Duration.ofMillis(20);
  private static final Duration FIRST_MAP_RETRY = Duration.ofMillis(250);

  /** Up to this many servers may start at the same moment. Each further one adds a gap. */
  private static final int STARTING_TOGETHER = 64;

  /** About what a new connection costs a coordinator. */
  private static final Duration STARTING_GAP = Duration.ofNanos(2_500_000);

  private final CompletableFuture<Void> started = new CompletableFuture<>();
  private final Loop loop;
  private final Network network;
  private final MapFeed feed;
  private final Upstreams upstreams;
  private final AtomicLong newestHeard = new AtomicLong();
  private volatile long nextPullNanos;
  private boolean referred;

  /** Only a server has one. A router holds nothing that a map could erase. */
  private final @Nullable MapGuard guard;

  /** Only a router has one. */
  private final @Nullable Rejoining rejoining;

  private MapFollower(
      ClusterConfig cluster,
      List<Address> seeds,
      @Nullable String server,
      ClusterMap kept,
      Loop loop,
      Network network) {
    super(loop);
    guard =
        server == null
            ? null
            : new MapGuard(server, kept, this::current, cluster.coordinators(), loop, network);
    rejoining = server == null ? new Rejoining(cluster.coordinators(), loop, network) : null;
    this.loop = loop;
    this.network = network;
    feed = new MapFeed(loop, network);
    upstreams = new Upstreams(cluster.coordinators(), seeds, loop, network.self(), this::current);
    nextPullNanos = loop.nowNanos();
    network.listen(MapMessage.class, loop, this::receive);
    network.onUnreachable(loop, upstreams::unreachable);
  }

  /** Starts to follow the map, from the coordinators at first. */
  public static MapFollower start(ClusterConfig cluster, Loop loop, Network network) {
    return start(cluster, List.of(), loop, network);
  }

  /**
   * Starts a server's follower. In a large cluster it first waits for a random time, up to 5 s at
   * 2,000 servers, so that servers which start together do not all dial the coordinators together.
   *
   * @param kept what the server's disk knows of the map. No map is taken that lacks any of that
   */
  public static MapFollower forServer(
      ClusterConfig cluster, String name, ClusterMap kept, Loop loop, Network network) {
    long spreadNanos = STARTING_GAP.toNanos() * (cluster.initialServers() - STARTING_TOGETHER);
    var follower = new MapFollower(cluster, List.of(), name, kept.withDatedPins(), loop, network);
    Runnable begin =
        () -> {
          follower.watch();
          requireNonNull(follower.guard).startOffers();
        };
    loop.execute(
        spreadNanos <= 0
            ? begin
            : () -> loop.schedule(Duration.ofNanos(loop.random().nextLong(spreadNanos)), begin));
    return follower;
  }

  /** Starts a router's follower, which keeps a {@link SeedFile} in the folder. */
  public static MapFollower forRouter(
      ClusterConfig cluster, Path folder, Loop loop, Network network) {
    var seeds = new SeedFile(folder);
    MapFollower follower = start(cluster, seeds.read(), loop, network);
    follower.subscribe(loop, seeds::update);
    return follower;
  }

  /**
   * Starts to follow the map, with servers to get the first map from if the coordinators are down.
   */
  public static MapFollower start(
      ClusterConfig cluster, List<Address> seeds, Loop loop, Network network) {
    var follower = new MapFollower(cluster, seeds, null, ClusterMap.EMPTY, loop, network);

    loop.execute(follower::watch);
    return follower;
  }

  @Override
  public long newestHeard() {
    return Math.max(newestHeard.get(), current().version());
  }

  @Override
  public void heard(Address from, long version) {
    if (version > newestHeard.get()) {
      newestHeard.accumulateAndGet(version, Math::max);
    }
    long have = current().version();
    if (version > have && loop.nowNanos() - nextPullNanos >= 0) {
      nextPullNanos = loop.nowNanos() + PULL_GAP_NANOS;
      network.send(from, new MapMessage.Pull(have, false));
    }
  }

  /** The current map, or until there is one, what a server's disk has kept. */
  ClusterMap known() {
    return guard == null ? current() : guard.known();
  }

  /** Chooses upstreams afresh, because the map now says where this node belongs. */
  void findPlace() {
    loop.requireInLoop();
    upstreams.forget();
    renew();
  }

  /** Completes on the loop, once this node may dial the coordinators. */
  CompletableFuture<Void> started() {
    return started;
  }

  private void watch() {
    renew();
    started.complete(null);
    boolean eager = current().version() == 0 && !refuses();
    loop.schedule(eager ? FIRST_MAP_RETRY : MapFeed.WATCH_PERIOD, this::watch);
  }

  private boolean refuses() {
    return guard != null && guard.refuses();
  }

  private void renew() {
    long have = current().version();
    // A node with no map does not know its place in the tree, and so it only polls.
    upstreams.renew(upstream -> network.send(upstream, new MapMessage.Pull(have, have > 0)));
  }

  private void receive(Address from, MapMessage message) {
    switch (message) {
      case MapMessage.Pull pull -> {
        if (current().version() > 0 && (rejoining == null || !rejoining.isUnconfirmed(current()))) {
          feed.answer(from, pull);
        }
      }
      case MapMessage.Deltas(long version, List<MapDelta> deltas) -> {
        upstreams.heard(from);
        if (rejoining != null && rejoining.isUnconfirmedAfterWord(current(), version)) {
          rejoin(rejoining, from, version, deltas);
          return;
        }
        if (current().version() < known().version()) {
          takeWhole(fromTheStart(deltas));
        } else {
          deltas.forEach(delta -> apply(from, delta));
        }
        if (!refuses()) {
          heard(from, version);
        }
      }
      case MapMessage.Whole(ClusterMap map) -> {
        upstreams.heard(from);
        if (rejoining != null && rejoining.isUnconfirmedAfterWord(current(), map.version())) {
          rejoining.compare(current(), map);
        }
        takeWhole(map);
      }
      case MapMessage.AskThere(Address other) -> {
        upstreams.busy(from);
        followReferral(other);
      }
    }
  }

  private void rejoin(Rejoining rejoining, Address from, long version, List<MapDelta> deltas) {
    newestHeard.accumulateAndGet(version, Math::max);
    ClusterMap whole = fromTheStart(deltas);
    if (whole.version() == version) {
      rejoining.compare(current(), whole);
      takeWhole(whole);
    } else if (version >= current().version()) {
      rejoining.askForWhole(from);
    } else {
      rejoining.claim(current().version());
    }
  }

  /** After a pause, because two busy nodes can name each other. */
  private void followReferral(Address other) {
    if (!referred) {
      referred = true;
      loop.schedule(
          REFERRAL_PAUSE,
          () -> {
            referred = false;
            network.send(other, new MapMessage.Pull(current().version(), false));
          });
    }
  }

  /** The map of a young cluster comes as steps, of which only the last can cover a kept one. */
  private static ClusterMap fromTheStart(List<MapDelta> deltas) {
    ClusterMap map = ClusterMap.EMPTY;
    for (MapDelta delta : deltas) {
      map = delta.version() == map.version() + 1 ? delta.applyTo(map) : map;
    }
    return map;
  }

  private void takeWhole(ClusterMap map) {
    if (map.version() > current().version() && (guard == null || guard.admits(map))) {
      feed.replace(map);
      take(map);
    }
  }

  private void apply(Address from, MapDelta delta) {
    if (delta.version() != current().version() + 1) {
      return;
    }
    if (rejoining != null && !delta.mayFollow(current())) {
      rejoining.askForWhole(from);
    } else if (guard == null || guard.admits(delta)) {
      ClusterMap next = delta.applyTo(current());
      feed.publish(next, delta);
      take(next);
    }
  }

  private void take(ClusterMap next) {
    boolean placeChanges = current().version() == 0 || current().laidOut() != next.laidOut();
    network.level().raise(next.featureLevel()); // Whatever the map allows, a frame can carry.
    advance(next);
    if (placeChanges) {
      findPlace();
    }
    nextPullNanos = loop.nowNanos(); // The last pull, if any, is answered or overtaken.
  }
}
