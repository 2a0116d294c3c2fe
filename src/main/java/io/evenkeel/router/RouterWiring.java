package io.evenkeel.router;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.MapFollower;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.replication.client.RemoteDocuments;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Network;
import io.evenkeel.runtime.Threads;
import io.evenkeel.search.SearchService;
import io.evenkeel.tree.Tree;

/**
 * The parts of a router that talk to other nodes. Its threads and network are handed in, so a real
 * router and a simulated one are wired by the same code.
 */
public record RouterWiring(
    RemoteCoordinators coordinators, Tree tree, RemoteDocuments documents, SearchService searches) {
  /**
   * Cheap searches, costly searches and reads by id each get a thread.
   *
   * @param loop that of the map and of writes
   */
  public static RouterWiring start(
      ClusterConfig cluster,
      Threads threads,
      Loop loop,
      Network network,
      Calls calls,
      MapFollower maps,
      MemoryBudget memory) {
    Loop search = threads.loop("search");
    var coordinators = new RemoteCoordinators(cluster, maps, loop, calls);
    var tree = new Tree(network.self(), maps, calls);
    var loops = new RemoteDocuments.Loops(loop, threads.loop("reads"), search);
    var documents = new RemoteDocuments(loops, network, calls, maps, memory);
    var searches =
        new SearchService(
            search,
            threads.loop("costly-search"),
            calls,
            maps,
            documents,
            threads.pool("statistics", threads.cores()));
    return new RouterWiring(coordinators, tree, documents, searches);
  }
}
