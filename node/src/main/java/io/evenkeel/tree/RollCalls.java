package io.evenkeel.tree;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes and answers {@link RollCall}s. In a small cluster one goes straight to each server, so a
 * broken link to any one of them shows. In a larger cluster the root takes one for all routers,
 * through the tree. A late head hides its subtree, so whoever is missing is then asked again,
 * directly, by a <em>deputy</em> that did answer.
 */
public final class RollCalls {
  private static final int MOST_ASKED_DIRECTLY = 256;
  private static final Duration DIRECT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration TREE_TIMEOUT = Duration.ofMillis(1_500);
  private static final Duration RECALL_TIMEOUT = Duration.ofSeconds(1);

  /** What a caller allows beyond the time that its callee may take. */
  private static final Duration HOP = Duration.ofMillis(250);

  private record Ping() implements Question<Boolean> {}

  private record Ask() implements Question<Roll> {}

  /** Has a deputy ask these servers. */
  private record Recall(List<ServerInfo> servers) implements Question<Roll> {}

  /** {@code present} has a bit for each server, and {@code holder} has that version of the map. */
  private record Roll(
      long[] present, long version, @Nullable Address holder, List<Object> troubles) {
    static final Roll EMPTY = new Roll(new long[0], 0, null, List.of());

    static Roll in(Gathered<Roll> gathered) {
      return requireNonNullElse(gathered.answer(), EMPTY);
    }

    BitSet ids() {
      return BitSet.valueOf(present);
    }

    Roll plus(Roll other) {
      BitSet both = ids();
      both.or(other.ids());
      Roll newer = other.version > version ? other : this;
      return new Roll(
          both.toLongArray(),
          newer.version,
          newer.holder,
          Stream.concat(troubles.stream(), other.troubles.stream()).toList());
    }
  }

  private final Tree tree;
  private final SharedWork shared;
  private final MapSource maps;

  public RollCalls(Tree tree, SharedWork shared, MapSource maps) {
    this.tree = tree;
    this.shared = shared;
    this.maps = maps;
  }

  /**
   * Makes this server answer. Every node must {@linkplain io.evenkeel.wire.Codec#accept accept} the
   * kinds of its troubles.
   */
  public void serve(ServerInfo self, Supplier<CompletableFuture<List<Object>>> troubles) {
    var own = new BitSet();
    own.set(self.id());
    long[] present = own.toLongArray();
    tree.register(Ping.class, Runnable::run, _ -> completedFuture(true), Boolean::logicalAnd);
    tree.register(
        Ask.class,
        Runnable::run,
        _ ->
            troubles
                .get()
                .thenApply(all -> new Roll(present, maps.current().version(), self.address(), all)),
        Roll::plus);
    tree.register(
        Recall.class, Runnable::run, recall -> askEach(recall.servers, RECALL_TIMEOUT), Roll::plus);
    shared.serve(new Ask(), () -> takeFrom(self.id()));
  }

  /** Asks the running servers, after this call, and starts to fetch the newest map. */
  public CompletableFuture<RollCall> take() {
    return shared.spaced(RollCall.class, this::takeNow);
  }

  /** Whether that server answers. */
  public CompletableFuture<Boolean> answers(ServerInfo server) {
    return tree.askOne(server, new Ping(), DIRECT_TIMEOUT)
        .thenApply(reply -> reply.answer() != null);
  }

  private CompletableFuture<RollCall> takeNow() {
    List<ServerInfo> live = maps.current().servers().stream().filter(ServerInfo::live).toList();
    return live.size() <= MOST_ASKED_DIRECTLY
        ? askEach(live, DIRECT_TIMEOUT).thenApply(roll -> read(roll, List.of()))
        : shared
            .askAsOf(0, new Ask(), TREE_TIMEOUT.plus(RECALL_TIMEOUT).plus(HOP.multipliedBy(2)))
            .thenCompose(
                root -> checked(Roll.in(root), live).thenApply(roll -> read(roll, root.missing())));
  }

  /** If most servers seem absent, the fault is more likely the root's, so this node asks them. */
  private CompletableFuture<Roll> checked(Roll roll, List<ServerInfo> live) {
    BitSet present = roll.ids();
    List<ServerInfo> absent = live.stream().filter(each -> !present.get(each.id())).toList();
    return 2 * absent.size() > live.size()
        ? askEach(absent, DIRECT_TIMEOUT).thenApply(roll::plus)
        : completedFuture(roll);
  }

  /** A server that left this node unanswered is absent, whoever else has heard from it. */
  private RollCall read(Roll roll, List<Integer> unanswering) {
    if (roll.holder != null) {
      maps.heard(roll.holder, roll.version);
    }
    BitSet present = roll.ids();
    unanswering.forEach(present::clear);
    return new RollCall(present.stream().boxed().collect(toSet()), roll.version, roll.troubles);
  }

  private CompletableFuture<Roll> takeFrom(int self) {
    return tree.gatherFrom(self, new Ask(), TREE_TIMEOUT)
        .thenApply(Roll::in)
        .thenCompose(first -> recall(self, first.ids()).thenApply(first::plus));
  }

  /**
   * A head that woke up late can be present, and have given its subtree up. That begins at the next
   * id, so no server is a deputy if the next is absent.
   */
  private CompletableFuture<Roll> recall(int self, BitSet present) {
    ClusterMap map = maps.current();
    int[] deputies =
        IntStream.range(0, map.servers().size())
            .filter(id -> id == self || (present.get(id) && present.get(id + 1)))
            .toArray();
    List<CompletableFuture<Gathered<Roll>>> asked = new ArrayList<>();
    map.servers().stream()
        .filter(server -> server.live() && !present.get(server.id()))
        .gather(Gatherers.windowFixed(Tree.FAN_IN))
        .forEach(
            absent -> {
              ServerInfo deputy = map.server(deputies[asked.size() % deputies.length]);
              asked.add(tree.askOne(deputy, new Recall(absent), RECALL_TIMEOUT.plus(HOP)));
            });
    return sum(asked);
  }

  private CompletableFuture<Roll> askEach(List<ServerInfo> servers, Duration timeout) {
    return sum(servers.stream().map(server -> tree.askOne(server, new Ask(), timeout)).toList());
  }

  private static CompletableFuture<Roll> sum(List<CompletableFuture<Gathered<Roll>>> asked) {
    return Futures.all(asked)
        .thenApply(all -> all.stream().map(Roll::in).reduce(Roll.EMPTY, Roll::plus));
  }
}
