package io.evenkeel.replication.client;

import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.DetourNetwork;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The ways to leaders that answer this router only through a peer. Their peers still hear them, so
 * they keep the lead however long the link is cut.
 */
final class LeaderDetours {
  private final Map<Integer, Set<Address>> tried = new HashMap<>();
  private final Map<Integer, Address> inUse = new HashMap<>();

  /** An address at which to try the leader through that peer. */
  Address through(ServerInfo peer, ServerInfo leader) {
    Address detour = DetourNetwork.through(peer.address(), leader.address());
    tried.computeIfAbsent(leader.id(), _ -> new HashSet<>()).add(detour);
    return detour;
  }

  /** A reply that comes the usual way ends the server's detour. */
  void heard(int server, Address from) {
    if (tried.getOrDefault(server, Set.of()).contains(from)) {
      inUse.put(server, from);
    } else {
      tried.remove(server);
      inUse.remove(server);
    }
  }

  boolean inUse(ServerInfo server) {
    return inUse.containsKey(server.id());
  }

  Address addressOf(ServerInfo server) {
    return inUse.getOrDefault(server.id(), server.address());
  }
}
