package io.evenkeel.map;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a server from taking a map that does not {@linkplain MapMerger#covers cover} the one that
 * it knows, and meanwhile offers that one to the coordinators. The one exception is a map that
 * {@linkplain MapMerger#disowns disowns} the server, which it may take before it has begun to
 * serve.
 */
final class MapGuard {
  private static final Logger LOG = LoggerFactory.getLogger(MapGuard.class);
  private static final Duration OFFER_PERIOD = Duration.ofMillis(500);

  /** How long a disowned server looks for coordinators that have its own history. */
  private static final long LAST_CALL_NANOS = Duration.ofSeconds(3).toNanos();

  private final String server;
  private final ClusterMap kept;
  private final Supplier<ClusterMap> current;
  private final List<Address> coordinators;
  private final Loop loop;
  private final Network network;
  private boolean offering;
  private long disownedNanos;
  private boolean disowned;
  private String lastRefusal = "";

  /** The kept map is the one that the server's disk has from an earlier run. */
  MapGuard(
      String server,
      ClusterMap kept,
      Supplier<ClusterMap> current,
      List<Address> coordinators,
      Loop loop,
      Network network) {
    this.coordinators = coordinators;
    this.loop = loop;
    this.network = network;
    this.server = server;
    this.kept = kept;
    this.current = current;
    offering = kept.laidOut();
  }

  ClusterMap known() {
    ClusterMap map = current.get();
    return map.version() > 0 ? map : kept;
  }

  void startOffers() {
    loop.every(
        OFFER_PERIOD,
        () -> {
          if (disowned && current.get().version() == 0) {
            coordinators.forEach(each -> network.send(each, new MapMessage.Pull(0, false)));
          }
          if (offering) {
            network.send(
                coordinators.get(loop.random().nextInt(coordinators.size())), new Probe.Offer());
          }
        });
  }

  /** Whether it has turned the last map down. */
  boolean refuses() {
    return !lastRefusal.isEmpty();
  }

  boolean admits(ClusterMap map) {
    ClusterMap known = known();
    boolean starting = current.get().version() == 0;
    if ((kept.version() == 0 && !known.laidOut())
        || MapMerger.covers(map, known)
        || (starting && MapMerger.disowns(map, known, server) && hasHeardNoCoveringMap())) {
      return admit();
    }
    // A fork is offered too, so that the leader can name this server.
    String conflict = MapMerger.conflict(map, known);
    return refuse(conflict, conflict == null || MapMerger.isFork(map, known, server));
  }

  /** The other side of a fork may still be running, and has then declared this one lost in vain. */
  private boolean hasHeardNoCoveringMap() {
    if (!disowned) {
      disowned = true;
      disownedNanos = loop.nowNanos();
    }
    return loop.nowNanos() - disownedNanos >= LAST_CALL_NANOS;
  }

  /**
   * A step that follows another history, or lowers an epoch, was made from another map that has
   * reached the same version.
   */
  boolean admits(MapDelta step) {
    ClusterMap known = known();
    List<Group> groups = known.groups();
    boolean follows =
        step.mayFollow(known)
            && step.groups().stream()
                .noneMatch(
                    each ->
                        each.id() < groups.size() && each.epoch() < groups.get(each.id()).epoch());
    return follows ? admit() : refuse(null, true);
  }

  /** Returns true. */
  private boolean admit() {
    offering = false;
    lastRefusal = "";
    return true;
  }

  /** Returns false. */
  private boolean refuse(@Nullable String conflict, boolean offer) {
    offering = offer && known().laidOut();
    String refusal =
        Objects.requireNonNullElse(conflict, "lacks changes that this server has seen");
    if (!refusal.equals(lastRefusal)) {
      lastRefusal = refusal;
      LOG.error(
          "This server leaves its data as it is and waits: the coordinators' map {}.", refusal);
    }
    return false;
  }
}
