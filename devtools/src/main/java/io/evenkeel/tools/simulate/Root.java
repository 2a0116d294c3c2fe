package io.evenkeel.tools.simulate;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.MapHistory;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.placement.bank.BankMessage;
import io.evenkeel.placement.bank.Ledger;
import io.evenkeel.placement.bank.Office;
import io.evenkeel.placement.bank.Teller;
import io.evenkeel.placement.steward.Steward;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Clock;
import io.evenkeel.tree.Question;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Runs the product's bank and steward, with all their nodes on one loop. */
final class Root {
  /** It starts this long before the scenario, so that the first list of words is ready by then. */
  private static final Duration HEAD_START = Duration.ofSeconds(1);

  /** What a message takes from one node of the bank to the next. */
  private static final Duration HOP = Duration.ofMillis(1);

  final LoneNode node;
  private final Tree tree;
  private final Steward steward;
  private final List<Teller> tellers = new ArrayList<>();
  private final Map<Integer, Office> offices = new HashMap<>();

  Root(RandomGenerator random) {
    ClusterMap map = FirstAssignment.example(1, 1, 1, 0);
    node = new LoneNode(map.server(0).address(), random, -HEAD_START.toNanos());
    var maps = new FixedMap(node, map);
    var calls = new Calls(node, node);
    tree = new Tree(node.self(), maps, calls);
    var absent = List.of(new Address("no-coordinator", 1));
    var cluster = new ClusterConfig("", absent, 2, 1, 2, ClusterConfig.Placement.TWO_CHOICE);
    var coordinators = new RemoteCoordinators(cluster, maps, node, calls);
    steward =
        new Steward(
            node,
            tree,
            maps::current,
            coordinators,
            officeOf(0),
            _ -> CompletableFuture.completedFuture(Set.of()),
            /* steers= */ true);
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

  /** Gives the next server its teller. */
  Teller add(Ledger ledger, Teller.Host host) {
    tellers.add(new Teller(node, this::send, ledger, host));
    return tellers.getLast();
  }

  /** Opens a term for these servers. */
  void lead(int[] servers) {
    steward.lead(servers, /* urgent= */ true);
  }

  private Office officeOf(int server) {
    return offices.computeIfAbsent(server, _ -> new Office(server, node, this::send));
  }

  @SuppressWarnings("UnusedVariable") // No link fails here.
  private void send(int server, BankMessage message, boolean suspected) {
    Consumer<BankMessage> receiver =
        message.level() == 0 ? tellers.get(server)::receive : officeOf(server)::receive;
    node.schedule(HOP, () -> receiver.accept(message));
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
