package io.evenkeel.simulate;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Layout;
import io.evenkeel.map.MapHistory;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.placement.census.CensusTaker;
import io.evenkeel.placement.census.Questions.HurryCensus;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Clock;
import io.evenkeel.tree.Question;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Runs the product's census on a tree of one node, which answers for all the servers at once. */
final class Root {
  /** It starts this long before the scenario, so that the first list of words is ready by then. */
  private static final Duration HEAD_START = Duration.ofSeconds(1);

  private final LoneNode node;
  private final Tree tree;

  Root(RandomGenerator random) {
    ClusterMap map = Layout.example(1, 1, 1, 0);
    node = new LoneNode(map.server(0).address(), random, -HEAD_START.toNanos());
    var maps = new FixedMap(node, map);
    var calls = new Calls(node, node);
    tree = new Tree(node.self(), maps, calls);
    var absent = List.of(new Address("no-coordinator", 1));
    var cluster = new ClusterConfig("", absent, 2, 1, 2, ClusterConfig.Placement.TWO_CHOICE);
    var coordinators = new RemoteCoordinators(cluster, maps, node, calls);
    new CensusTaker(node, tree, maps, coordinators, node, /* steers= */ true).start();
  }

  /** What the answer throws ends the simulation. The tree would take it for a missing server. */
  <A, Q extends Question<A>> void answer(Class<Q> question, Function<Q, A> answer) {
    Function<Q, CompletableFuture<A>> later =
        asked -> {
          var reply = new CompletableFuture<A>();
          node.execute(() -> reply.complete(answer.apply(asked)));
          return reply;
        };
    tree.register(question, node, later, (only, _) -> only);
  }

  /** Takes the polls and censuses that are due by then. */
  void runUntil(long nanos, boolean writesWait) {
    if (writesWait) {
      node.send(node.self(), new HurryCensus());
    }
    node.runUntil(nanos);
  }

  private static final class FixedMap extends MapHistory {
    FixedMap(Clock clock, ClusterMap map) {
      super(clock);
      advance(map);
    }

    @Override
    public void heard(Address from, long version) {}
  }
}
