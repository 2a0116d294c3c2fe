package io.evenkeel.tree;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Who heads the cluster or a subtree, and who would next. To be live, a server need only answer the
 * coordinators, so a few may be cut off from the rest. Those that are in sync together reach each
 * other, and the largest set that such ties connect is the <em>mainland</em>. Immutable.
 */
public final class Succession {
  private final BitSet mainland;

  private Succession(BitSet mainland) {
    this.mainland = mainland;
  }

  /** It reads every group. Of two equal sets it takes the one with the first server. */
  public static Succession of(ClusterMap map) {
    int[] ties = IntStream.range(0, map.servers().size()).toArray();
    boolean[] live = new boolean[ties.length];
    long[] boots = new long[ties.length];
    for (ServerInfo server : map.servers()) {
      live[server.id()] = server.live();
      boots[server.id()] = server.bootId();
    }
    for (Group group : map.groups()) {
      int first = -1;
      for (Replica run : group.inSync()) {
        int server = run.server();
        if (live[server] && boots[server] == run.bootId()) {
          first = first < 0 ? server : first;
          if (ties[first] != ties[server]) {
            tie(ties, first, server);
          }
        }
      }
    }
    int[] sizes = new int[ties.length];
    map.servers().stream()
        .filter(ServerInfo::live)
        .forEach(each -> sizes[firstOf(ties, each.id())]++);
    int largest = IntStream.range(0, sizes.length).reduce(0, (a, b) -> sizes[b] > sizes[a] ? b : a);
    var mainland = new BitSet();
    IntStream.range(0, ties.length)
        .filter(id -> firstOf(ties, id) == largest)
        .forEach(mainland::set);
    return new Succession(mainland);
  }

  private static void tie(int[] ties, int one, int other) {
    int a = firstOf(ties, one);
    int b = firstOf(ties, other);
    ties[Math.max(a, b)] = Math.min(a, b);
  }

  /** The lowest id that is known to be connected to it. */
  private static int firstOf(int[] ties, int server) {
    int at = server;
    while (ties[at] != at) {
      ties[at] = ties[ties[at]];
      at = ties[at];
    }
    return at;
  }

  /** The live ones of these servers, with those of the mainland first. */
  public Stream<ServerInfo> order(List<ServerInfo> servers) {
    return Stream.concat(
            servers.stream().filter(each -> mainland.get(each.id())),
            servers.stream().filter(each -> !mainland.get(each.id())))
        .filter(ServerInfo::live);
  }

  /** Whether most of the mainland is left without these servers. */
  public boolean isMostlyHeard(List<Integer> missing) {
    return 2 * missing.stream().filter(mainland::get).count() < mainland.cardinality();
  }
}
