package io.evenkeel.map;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Network;
import java.time.Duration;
import java.util.List;

/**
 * Keeps a router that has been out of touch from building on its map, or passing it on, until it
 * has seen a whole one. The coordinators may have gone on from a backup meanwhile, and used its
 * versions for other changes. They compare their map with every server's, but know of no routers.
 */
final class Rejoining {
  private static final long ASK_GAP_NANOS = Duration.ofMillis(100).toNanos();

  private final List<Address> coordinators;
  private final Clock clock;
  private final Network network;
  private long heardNanos;
  private long askedNanos;
  private long claimedNanos;
  private boolean unconfirmed;

  Rejoining(List<Address> coordinators, Clock clock, Network network) {
    this.coordinators = coordinators;
    this.clock = clock;
    this.network = network;
    heardNanos = clock.nowNanos();
    askedNanos = heardNanos - ASK_GAP_NANOS;
    claimedNanos = askedNanos;
  }

  boolean isUnconfirmed(ClusterMap own) {
    return unconfirmed
        || (own.version() > 0 && clock.nowNanos() - heardNanos > Upstreams.SILENCE_NANOS);
  }

  /**
   * Notes word of the map from another node, and says whether the router's own is unconfirmed. A
   * node that is behind does not keep the router in touch, since it may have been put back.
   */
  boolean isUnconfirmedAfterWord(ClusterMap own, long version) {
    unconfirmed = isUnconfirmed(own);
    if (version >= own.version()) {
      heardNanos = clock.nowNanos();
    }
    return unconfirmed;
  }

  void askForWhole(Address node) {
    if (clock.nowNanos() - askedNanos >= ASK_GAP_NANOS) {
      askedNanos = clock.nowNanos();
      network.send(node, new MapMessage.Pull(0, false));
    }
  }

  /** A version cannot be replaced. If it has two meanings, the router claims the next one. */
  void compare(ClusterMap own, ClusterMap whole) {
    if (whole.version() > own.version() || whole.equals(own)) {
      unconfirmed = false;
    } else {
      claim(whole.version() == own.version() ? own.version() + 1 : own.version());
    }
  }

  /** Makes the leader skip ahead if it lacks that version. */
  void claim(long version) {
    if (clock.nowNanos() - claimedNanos >= ASK_GAP_NANOS) {
      claimedNanos = clock.nowNanos();
      var claim = new MapMessage.Pull(version, false);
      coordinators.forEach(coordinator -> network.send(coordinator, claim));
    }
  }
}
