package io.evenkeel.router;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.fanout.PeerFigures;
import io.evenkeel.fanout.Relay;
import io.evenkeel.fanout.Topology;
import io.evenkeel.map.MapFollower;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.map.RouterBeacon;
import io.evenkeel.map.RouterRoster;
import io.evenkeel.replication.client.RemoteDocuments;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.DetourNetwork;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Threads;
import io.evenkeel.search.SearchService;
import io.evenkeel.tree.Tree;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The parts of a router that talk to other nodes. Its threads and network are handed in, so a real
 * router and a simulated one are wired by the same code.
 */
public record RouterWiring(
    RemoteCoordinators coordinators,
    Tree tree,
    RemoteDocuments documents,
    SearchService searches,
    Relay relay,
    Supplier<Set<Address>> routers) {
  /** If false, this router asks every server itself, and no other asks it. */
  private static final boolean RELAYS =
      Boolean.parseBoolean(System.getProperty("evenkeel.relays", "true"));

  /**
   * Cheap searches, costly searches, relayed frames and reads by id each get a thread.
   *
   * @param loop that of the map and of writes
   */
  public static RouterWiring start(
      ClusterConfig cluster,
      Threads threads,
      Loop loop,
      DetourNetwork network,
      Calls calls,
      MapFollower maps,
      MemoryBudget memory) {
    Loop search = threads.loop("search");
    var coordinators = new RemoteCoordinators(cluster, maps, loop, calls);
    new RouterBeacon(cluster.coordinators(), maps, loop, network, coordinators.bypass()).start();
    var tree = new Tree(network.self(), maps, calls);
    var loops = new RemoteDocuments.Loops(loop, threads.loop("reads"), search);
    var documents = new RemoteDocuments(loops, network, calls, maps, memory);
    Loop costly = threads.loop("costly-search");
    RouterRoster roster = RELAYS ? RouterRoster.join(cluster.coordinators(), loop, calls) : null;
    Topology topology =
        roster == null
            ? Topology.DIRECT
            : new Topology(roster::routers, roster::sharedNanos, Topology.DIRECT_OWNERS);
    var relay = Relay.serve(threads.loop("relay"), costly, calls, maps, topology);
    if (roster != null) {
      roster.reportLag(relay::lagNanos);
    }
    var searches =
        new SearchService(
            search,
            costly,
            calls,
            maps,
            topology,
            documents,
            threads.pool("statistics", threads.cores()));
    return new RouterWiring(
        coordinators,
        tree,
        documents,
        searches,
        relay,
        () -> roster == null ? Set.of(calls.self()) : roster.routers().all());
  }

  /** In a wide cluster, one thread cannot carry a root's or a relay's traffic. */
  public static int networkThreads(ClusterConfig cluster, int cores) {
    return Integer.getInteger(
        "evenkeel.networkThreads", Math.max(1, Math.min(cores / 2, cluster.initialServers() / 24)));
  }

  /** How the servers have done that this router asks, for itself or as a relay. */
  List<PeerFigures> peers() {
    return Stream.concat(searches.peers().stream(), relay.figures().stream()).toList();
  }
}
