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
    return refuse(MapMerger.conflict(map, known));
  }

  /** A step that lowers an epoch was made from an older map that has reached the same version. */
  boolean admits(MapDelta step) {
    List<Group> groups = known().groups();
    return step.groups().stream()
            .noneMatch(
                each -> each.id() < groups.size() && each.epoch() < groups.get(each.id()).epoch())
        || refuse(null);
  }

  /** Returns false. */
  private boolean refuse(@Nullable String conflict) {
    offering = conflict == null && known().laidOut();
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
