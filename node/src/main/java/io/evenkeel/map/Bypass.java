package io.evenkeel.map;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.wire.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Calls that get round a cut link, by way of a coordinator that reaches both ends. Thread-safe.
 *
 * <p>A call goes directly, unless that has failed. Then a question goes by every way at once.
 * Commands and bulky requests go only once, by the way that first answers a knock: the refusal of a
 * second copy could overtake the first's success. A reply is always the receiver's own. The
 * coordinator between can only lose or delay it, as any network may.
 */
public final class Bypass {
  /** A request that a coordinator passes on. */
  public sealed interface Passable<R> extends NodeRequest<R>
      permits Knock,
          RouterBeacon.Running,
          Probe.Remind,
          Probe,
          Probe.Reach,
          Probe.Hearing,
          Probe.AskSuccessor,
          Probe.AskCommits,
          Probe.AskCopies,
          Probe.Compare,
          Probe.Fetch,
          CoordinatorCalls.Submit,
          CoordinatorCalls.AskStore,
          CoordinatorCalls.AskTicket {}

  record Knock() implements Passable<Boolean> {}

  /** Asks a node to make a call. */
  record Errand(Address to, Message request, long timeoutNanos) implements NodeRequest<Result> {
    @Override
    public boolean bulky() {
      return request.bulky();
    }
  }

  record Result(Object reply) {}

  private record First<R>(Address hop, R reply) {}

  private final List<Address> coordinators;
  private final Calls calls;
  private final Set<Address> missed = ConcurrentHashMap.newKeySet();

  /** From now on this node also answers knocks, and passes others' calls on. */
  public Bypass(List<Address> coordinators, Calls calls) {
    this.coordinators = coordinators;
    this.calls = calls;
    Codec.accept(Passable.class); // So a router refuses a fetch, and the leader need not wait.
    calls.serve(Knock.class, Runnable::run, _ -> completedFuture(true));
    calls.serve(
        Errand.class,
        Runnable::run,
        errand ->
            calls
                .call(
                    errand.to, (Passable<?>) errand.request, Duration.ofNanos(errand.timeoutNanos))
                .thenApply(Result::new));
  }

  /** Whether the last direct call to that node failed. */
  public boolean misses(Address node) {
    return missed.contains(node);
  }

  /** As {@link Calls#call}. A knock has the whole timeout too. */
  public <R> CompletableFuture<R> call(Address to, Passable<R> request, Duration timeout) {
    return missed.contains(to)
        ? callByAnyWay(to, request, timeout)
        : callBy(to, to, request, timeout);
  }

  /** The same, for a caller that already suspects the direct way. */
  public <R> CompletableFuture<R> callByAnyWay(Address to, Passable<R> request, Duration timeout) {
    return request instanceof CoordinatorCalls.Submit || request.bulky()
        ? race(List.of(), to, new Knock(), timeout)
            .thenCompose(way -> callBy(way.hop, to, request, timeout))
        : askAlsoThrough(List.of(), to, request, timeout);
  }

  /** The first reply that comes directly, or by way of a coordinator or one of those nodes. */
  public <R> CompletableFuture<R> askAlsoThrough(
      List<Address> hops, Address to, Passable<R> question, Duration timeout) {
    return race(hops, to, question, timeout).thenApply(First::reply);
  }

  /** The replies that come by way of those nodes. The receiver itself stands for the direct way. */
  <R> CompletableFuture<List<R>> callThrough(
      Stream<Address> hops, Address to, Passable<R> request, Duration timeout) {
    List<CompletableFuture<Stream<R>>> replies =
        hops.distinct()
            .filter(hop -> !hop.equals(calls.self()))
            .map(
                hop ->
                    callBy(hop, to, request, timeout)
                        .handle((reply, _) -> Stream.ofNullable(reply)))
            .toList();
    return Futures.all(replies).thenApply(all -> all.stream().flatMap(each -> each).toList());
  }

  /** Asks by every way at once. If none answers, it fails as the direct way did. */
  private <R> CompletableFuture<First<R>> race(
      List<Address> hops, Address to, Passable<R> request, Duration timeout) {
    var first = new CompletableFuture<First<R>>();
    CompletableFuture<First<R>> direct =
        callBy(to, to, request, timeout).thenApply(reply -> new First<>(to, reply));
    var ways = new ArrayList<>(List.of(direct));
    for (Address hop : Stream.concat(coordinators.stream(), hops.stream()).toList()) {
      if (!hop.equals(to) && !hop.equals(calls.self())) {
        ways.add(callBy(hop, to, request, timeout).thenApply(reply -> new First<>(hop, reply)));
      }
    }
    var _ =
        Futures.all(ways.stream().map(way -> way.thenApply(first::complete)).toList())
            .whenComplete((_, _) -> Futures.relay(direct, first));
    return first;
  }

  @SuppressWarnings("unchecked") // The coordinator got the reply to this very request.
  private <R> CompletableFuture<R> callBy(
      Address hop, Address to, Passable<R> request, Duration timeout) {
    if (hop.equals(to)) {
      return calls
          .call(to, request, timeout)
          .whenComplete(
              (_, failure) -> {
                if (failure == null) {
                  missed.remove(to);
                } else {
                  missed.add(to);
                }
              });
    }
    Calls.expectRepliesTo(request.getClass());
    return calls
        .call(hop, new Errand(to, request, timeout.toNanos()), timeout)
        .thenApply(result -> (R) result.reply);
  }
}
