package io.evenkeel.forward;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Ranges;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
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
 * Chooses the forwarder for each message: the first of the range's few that is answering.
 *
 * <p>A server that stays silent is tried through the next, since the fault may be on the link
 * beyond the forwarder. If none of the few has answered for a while, messages go directly.
 */
final class Routes {
  private static final long LATE_NANOS = Duration.ofMillis(100).toNanos();

  /** Long, or a router that is only overloaded would answer that by dialling every server. */
  private static final long LOST_NANOS = Duration.ofSeconds(2).toNanos();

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
  private final Supplier<ClusterMap> maps;
  private final int directServers;
  private final Map<Address, Destination> destinations = new HashMap<>();
  private final Map<Address, Pulse> pulses = new HashMap<>();
  private final List<List<Address>> forwardersByRange = new ArrayList<>();
  private final Set<Address> warm = new LinkedHashSet<>();
  private ClusterMap map = ClusterMap.EMPTY;
  private Ranges ranges = Ranges.of(ClusterMap.EMPTY);

  private Routes(Loop loop, Network network, Supplier<ClusterMap> maps, int directServers) {
    this.loop = loop;
    this.network = network;
    this.maps = maps;
    this.directServers = directServers;
  }

  static Routes start(Loop loop, Network network, Supplier<ClusterMap> maps, int directServers) {
    var routes = new Routes(loop, network, maps, directServers);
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
    for (long patience : new long[] {LATE_NANOS, LOST_NANOS}) {
      for (int i = 0; i < few.size(); i++) {
        int place = (skip + i) % few.size();
        Address forwarder = few.get(place);
        if (!forwarder.equals(node) && check(forwarder, now) < patience) {
          destination.lastPlace = place;
          return forwarder;
        }
      }
    }
    return node;
  }

  /** Pings the forwarder if that is due, and gives how long it has been silent. */
  private long check(Address forwarder, long nowNanos) {
    Pulse pulse = pulses.computeIfAbsent(forwarder, _ -> new Pulse(nowNanos));
    if (pulse.takePing(nowNanos)) {
      network.send(forwarder, new Parcel.Ping());
    }
    return pulse.silentNanos(nowNanos);
  }

  /** Notes that something came from the sender, through the forwarder. */
  synchronized void heard(Address forwarder, Address sender) {
    Pulse pulse = pulses.get(forwarder);
    if (pulse != null) {
      pulse.heard(loop.nowNanos());
    }
    Destination destination = destinations.get(sender);
    if (destination != null) {
      destination.owesReply = false;
    }
  }

  private synchronized void unreachable(Address node) {
    Pulse pulse = pulses.get(node);
    if (pulse != null) {
      pulse.owesSince(loop.nowNanos() - LOST_NANOS);
    }
  }

  private synchronized void keepWarm() {
    if (maps.get().servers().size() > directServers) {
      adopt(maps.get());
      warm.forEach(forwarder -> check(forwarder, loop.nowNanos()));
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
