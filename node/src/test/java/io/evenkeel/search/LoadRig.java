package io.evenkeel.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import io.evenkeel.fanout.Relay;
import io.evenkeel.fanout.ShareIndex;
import io.evenkeel.fanout.ShareServer;
import io.evenkeel.fanout.Topology;
import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.RouterRoster;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.replication.client.RemoteDocuments;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.schema.Schema;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The real admission and fan-out, on some routers over twelve simulated servers of one core each. A
 * search costs a server 200 µs, half of it in proportion to the shares that it answers.
 */
final class LoadRig {
  /** Searches a second, with a twentieth of each core left for the frames themselves. */
  static final int PEAK = 4_750;

  private static final int SERVERS = 12;
  private static final int SHARES_EACH = 12;
  private static final Duration FRAME_COST = Duration.ofNanos(200_000);
  private static final int HALF_SEARCH_NANOS = 100_000;
  private static final IndexInfo INDEX = new IndexInfo(1, "jobs", Schema.define(new byte[0]), 1, 0);

  /** What became of the searches that began in one spell. */
  static final class Outcomes {
    final Histogram answeredMillis = new Histogram(2);
    int offered;
    int refused;

    long answered() {
      return answeredMillis.getTotalCount();
    }

    long p99Millis() {
      return answeredMillis.getValueAtPercentile(99);
    }

    @Override
    public String toString() {
      return "%d offered, %d answered, %d refused; p99 %d ms, slowest %d ms"
          .formatted(offered, answered(), refused, p99Millis(), answeredMillis.getMaxValue());
    }
  }

  final SimWorld world = new SimWorld(1);
  final List<SimNode> servers = new ArrayList<>();
  final double[] slowness = new double[SERVERS];
  final List<SimNode> routerNodes = new ArrayList<>();
  private final List<SearchService> routers = new ArrayList<>();
  private final SearchParser parser =
      new SearchParser("jobs", Schema.parse(INDEX.definition()), new NoStatistics(), 0);

  /** How many searches have been answered in full, whenever they began. */
  int answered;

  /** How long each frame waits for a core, once it is its turn. */
  Duration frameWait = Duration.ZERO;

  private int searches;

  LoadRig() {
    this(2);
  }

  LoadRig(int routerCount) {
    Arrays.fill(slowness, 1);
    world.encodeMessages(false);
    ClusterMap laidOut = FirstAssignment.example(SERVERS, SERVERS * SHARES_EACH / 3, 3, 1);
    var map =
        new ClusterMap(
            laidOut.version(), laidOut.servers(), laidOut.groups(), List.of(INDEX), List.of());
    var maps = new LocalCoordinator(map, world::nowNanos);
    for (ServerInfo server : map.servers()) {
      SimNode node = world.boot(server.address());
      servers.add(node);
      Executor searching = oneAtATime(node);
      ShareServer.serve(
          server.id(),
          node,
          node.calls(),
          maps,
          (_, _, shares, _) -> open(server.id(), shares),
          (_, _, _) -> true,
          new ShareServer.Threads(searching, _ -> {}));
    }
    IntStream.range(0, routerCount)
        .forEach(i -> routerNodes.add(world.boot(new Address("router", i))));
    var roster =
        new RouterRoster.Routers(
            routerNodes.stream().map(SimNode::self).collect(toSet()), Set.of());
    var topology = new Topology(() -> roster, world::nowNanos, Topology.DIRECT_OWNERS);
    for (SimNode node : routerNodes) {
      Relay.serve(node, node, node.calls(), maps, topology);
      var documents =
          new RemoteDocuments(
              RemoteDocuments.Loops.of(node),
              node.network(),
              node.calls(),
              maps,
              MemoryBudget.ofHeap());

      routers.add(new SearchService(node, node, node.calls(), maps, topology, documents, node));
    }
  }

  /** Frames queue for a thread of their own, so that a ping waits for one at most. */
  private Executor oneAtATime(SimNode node) {
    return new Executor() {
      private CompletableFuture<Void> last = CompletableFuture.completedFuture(null);

      @Override
      public void execute(Runnable frame) {
        last = last.thenCompose(_ -> node.after(frameWait)).thenRunAsync(frame, node);
      }
    };
  }

  /** That router, which is the relay if there is one, gets no more searches. */
  SimNode takeBusiestRouterOutOfService() {
    int place =
        routerNodes.indexOf(
            Collections.max(routerNodes, Comparator.comparingLong(SimNode::messagesSent)));
    routers.remove(place);
    return routerNodes.remove(place);
  }

  /** Sends searches at random moments. The last few may end only in the next spell. */
  Outcomes offer(double timesPeak, int seconds, @Nullable Duration timeout) {
    var outcomes = new Outcomes();
    long endNanos = world.nowNanos() + Duration.ofSeconds(seconds).toNanos();
    while (world.nowNanos() < endNanos) {
      search(timeout, outcomes);
      double gapSeconds = world.random().nextExponential() / (timesPeak * PEAK);
      world.runFor(Duration.ofNanos((long) (gapSeconds * 1e9)));
    }
    return outcomes;
  }

  /** Sends costly searches, which these servers never finish, and returns how many were refused. */
  int floodWithCostly(int count) {
    int refused = 0;
    for (int i = 0; i < count; i++) {
      byte[] body = ("{\"size\":" + (1000 + i % 9000) + "}").getBytes(UTF_8);
      var result =
          routers
              .getFirst()
              .search(INDEX, _ -> parser.search(body, Map.of()), null, null, Runnable::run, null);
      refused += result.isCompletedExceptionally() ? 1 : 0;
    }
    return refused;
  }

  /** Sends a search that equals no other. */
  CompletableFuture<SearchResult> search(@Nullable Duration timeout) {
    int router = searches++ % routers.size();
    byte[] body =
        ("{\"size\":0,\"query\":{\"ids\":{\"values\":[" + searches + "]}}}").getBytes(UTF_8);
    Map<String, String> options =
        timeout == null ? Map.of() : Map.of("timeout", timeout.toMillis() + "ms");
    return routers
        .get(router)
        .search(
            INDEX, _ -> parser.search(body, options), null, null, routerNodes.get(router), null);
  }

  private void search(@Nullable Duration timeout, Outcomes outcomes) {
    long startNanos = world.nowNanos();
    outcomes.offered++;
    search(timeout)
        .whenComplete(
            (result, failure) -> {
              if (failure != null) {
                outcomes.refused++;
              } else if (result.merged().total() == SERVERS * SHARES_EACH) {
                answered++;
                outcomes.answeredMillis.recordValue((world.nowNanos() - startNanos) / 1_000_000);
              }
            });
  }

  private ShareIndex.Snapshot open(int server, List<Share> shares) {
    servers.get(server).work(FRAME_COST);
    double halves = 1 + (double) shares.size() / SHARES_EACH;
    var cost = Duration.ofNanos((long) (HALF_SEARCH_NANOS * halves * slowness[server]));
    return new ShareIndex.Snapshot() {
      @Override
      public List<Integer> refused() {
        return List.of();
      }

      @Override
      public void search(Plan plan, AnswerWriter answer) {
        servers.get(server).work(cost);
        answer.total(shares.size());
      }

      @Override
      public void close() {}
    };
  }
}
