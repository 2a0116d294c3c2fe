package io.evenkeel.map;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a server from taking a map that does not {@linkplain MapMerger#covers cover} the one that
 * it knows, and meanwhile offers that one to the coordinators.
 */
final class MapGuard {
  private static final Logger LOG = LoggerFactory.getLogger(MapGuard.class);
  private static final Duration OFFER_PERIOD = Duration.ofMillis(500);

  private final ClusterMap kept;
  private final Supplier<ClusterMap> current;
  private boolean offering;
  private String lastRefusal = "";

  /** The kept map is the one that the server's disk has from an earlier run. */
  MapGuard(ClusterMap kept, Supplier<ClusterMap> current) {
    this.kept = kept;
    this.current = current;
    offering = kept.laidOut();
  }

  ClusterMap known() {
    ClusterMap map = current.get();
    return map.version() > 0 ? map : kept;
  }

  void startOffers(List<Address> coordinators, Loop loop, Network network) {
    loop.every(
        OFFER_PERIOD,
        () -> {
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
    if ((kept.version() == 0 && !known.laidOut()) || MapMerger.covers(map, known)) {
      offering = false;
      lastRefusal = "";
      return true;
    }
    String conflict = MapMerger.conflict(map, known);
    offering = conflict == null && known.laidOut();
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
