package io.evenkeel.forward;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Ranges;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Lateness;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Chooses the forwarder for each message: the first of the range's few that is not {@linkplain
 * Lateness#isSilent silent}.
 *
 * <p>A server that stays silent is tried through the next, since the fault may be on the link
 * beyond the forwarder. Only if all of the few are lost do messages go directly, or a router that
 * is only overloaded would dial every server.
 */
final class Routes {
  /** Shorter than the pause before a write is sent again. */
  private static final long DETOUR_AFTER_NANOS = Duration.ofMillis(750).toNanos();

  private static final long DETOUR_LIFE_NANOS = Duration.ofMinutes(1).toNanos();

  /** The next forwarder's connection is kept open, so that a failure does not wait for a dial. */
  private static final int KEPT_WARM = 2;

  private static final Duration WARM_PERIOD = Duration.ofSeconds(10);

  private static final class Destination {
    final int id;
    boolean owesReply;
    long askedNanos;
    int skipped;
    int lastPlace;
    long detouredNanos;

    Destination(int id) {
      this.id = id;
    }

    /** Notes a message to it, and gives the place of the first forwarder to try. */
    int ask(long nowNanos) {
      if (!owesReply) {
        owesReply = true;
        askedNanos = nowNanos;
      } else if (nowNanos - askedNanos > DETOUR_AFTER_NANOS) {
        askedNanos = nowNanos;
        detouredNanos = nowNanos;
        skipped = lastPlace + 1;
      }
      if (nowNanos - detouredNanos > DETOUR_LIFE_NANOS) {
        skipped = 0;
      }
      return skipped;
    }
  }

  private final Loop loop;
  private final Network network;
  private final Lateness lateness;
  private final Supplier<ClusterMap> maps;
  private final int directServers;
  private final Map<Address, Destination> destinations = new HashMap<>();
  private final List<List<Address>> forwardersByRange = new ArrayList<>();
  private final Set<Address> warm = new LinkedHashSet<>();
  private ClusterMap map = ClusterMap.EMPTY;
  private Ranges ranges = Ranges.of(ClusterMap.EMPTY);

  private Routes(
      Loop loop, Network network, Lateness lateness, Supplier<ClusterMap> maps, int directServers) {
    this.loop = loop;
    this.network = network;
    this.lateness = lateness;
    this.maps = maps;
    this.directServers = directServers;
  }

  static Routes start(
      Loop loop, Network network, Lateness lateness, Supplier<ClusterMap> maps, int directServers) {
    var routes = new Routes(loop, network, lateness, maps, directServers);
    network.onUnreachable(Runnable::run, routes::unreachable);
    loop.every(WARM_PERIOD, routes::keepWarm);
    return routes;
  }

  /** Where to send a message that is for that node: a forwarder, or the node itself. */
  Address firstHopTo(Address node) {
    return maps.get().servers().size() <= directServers ? node : choose(node);
  }

  private synchronized Address choose(Address node) {
    adopt(maps.get());
    Destination destination = destinations.get(node);
    if (destination == null || warm.contains(node)) {
      return node;
    }
    long now = loop.nowNanos();
    List<Address> few = forwardersByRange.get(ranges.containing(destination.id));
    int skip = destination.ask(now);
    for (boolean silentWillDo : new boolean[] {false, true}) {
      for (int i = 0; i < few.size(); i++) {
        int place = (skip + i) % few.size();
        Address forwarder = few.get(place);
        if (!forwarder.equals(node) && isUsable(forwarder, silentWillDo)) {
          destination.lastPlace = place;
          return forwarder;
        }
      }
    }
    return node;
  }

  /** A forwarder that is in use is pinged, since what it loses shows only at the server beyond. */
  private boolean isUsable(Address forwarder, boolean silentWillDo) {
    lateness.doubt(forwarder, false);
    return silentWillDo ? !lateness.isLost(forwarder) : !lateness.isSilent(forwarder);
  }

  /** Notes that something came from the sender, through a forwarder. */
  synchronized void heard(Address sender) {
    Destination destination = destinations.get(sender);
    if (destination != null) {
      destination.owesReply = false;
    }
  }

  private synchronized void unreachable(Address node) {
    if (forwardersByRange.stream().anyMatch(few -> few.contains(node))) {
      lateness.unreachable(node, false);
    }
  }

  private synchronized void keepWarm() {
    if (maps.get().servers().size() > directServers) {
      adopt(maps.get());
      warm.forEach(forwarder -> lateness.doubt(forwarder, false));
    }
  }

  private void adopt(ClusterMap next) {
    if (next.version() == map.version()) {
      return;
    }
    List<ServerInfo> changed = next.serversChangedSince(map);
    map = next;
    for (ServerInfo server : changed) {
      destinations.put(server.address(), new Destination(server.id()));
    }
    if (!changed.isEmpty()) {
      ranges = Ranges.of(map);
      forwardersByRange.clear();
      for (int range = 0; range <= ranges.containing(map.servers().size() - 1); range++) {
        forwardersByRange.add(
            ranges.relays(map, range, network.self()).stream()
                .limit(Ranges.RELAYS)
                .map(id -> map.server(id).address())
                .toList());
      }
      warm.clear();
      forwardersByRange.forEach(few -> few.stream().limit(KEPT_WARM).forEach(warm::add));
    }
  }
}
