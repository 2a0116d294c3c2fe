package io.evenkeel.map;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Request;
import io.evenkeel.wire.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Calls that get round a cut link, by way of a coordinator that reaches both ends. Thread-safe.
 *
 * <p>A call goes directly, unless that has failed. Then it first knocks by every way at once, and
 * takes the first that answers. So a request is still sent only once, and its reply is still the
 * receiver's own. The coordinator between them can only lose or delay it, as any network may.
 */
public final class Bypass {
  /** A request that a coordinator passes on. */
  public sealed interface Passable<R> extends Request<R>
      permits Knock,
          Probe,
          Probe.Reach,
          Probe.Hearing,
          Probe.Compare,
          Probe.Fetch,
          CoordinatorCalls.Submit,
          CoordinatorCalls.AskTicket {}

  record Knock() implements Passable<Boolean> {}

  /** Asks a coordinator to make a call. */
  record Errand(Address to, Message request, long timeoutNanos) implements Request<Result> {
    @Override
    public boolean bulky() {
      return request.bulky();
    }
  }

  record Result(Object reply) {}

  private final List<Address> coordinators;
  private final Calls calls;
  private final Set<Address> missed = ConcurrentHashMap.newKeySet();

  /** From now on this node also answers knocks. */
  public Bypass(List<Address> coordinators, Calls calls) {
    this.coordinators = coordinators;
    this.calls = calls;
    calls.serve(Knock.class, Runnable::run, _ -> completedFuture(true));
  }

  /** Makes this node, a coordinator, pass others' calls on. */
  public void runErrands() {
    Codec.accept(Passable.class);
    calls.serve(
        Errand.class,
        Runnable::run,
        errand ->
            calls
                .call(
                    errand.to, (Passable<?>) errand.request, Duration.ofNanos(errand.timeoutNanos))
                .thenApply(Result::new));
  }

  /** As {@link Calls#call}. The knock and the request each have the whole timeout. */
  public <R> CompletableFuture<R> call(Address to, Passable<R> request, Duration timeout) {
    return missed.contains(to)
        ? callByAnyWay(to, request, timeout)
        : callBy(to, to, request, timeout);
  }

  /** The same, for a caller that already doubts the direct way. */
  public <R> CompletableFuture<R> callByAnyWay(Address to, Passable<R> request, Duration timeout) {
    return findWay(to, timeout).thenCompose(hop -> callBy(hop, to, request, timeout));
  }

  /** The first hop of the quickest way. If there is none, it fails as the direct way did. */
  private CompletableFuture<Address> findWay(Address to, Duration timeout) {
    var way = new CompletableFuture<Address>();
    var knocks = new ArrayList<CompletableFuture<Boolean>>();
    CompletableFuture<Boolean> direct = calls.call(to, new Knock(), timeout);
    knocks.add(
        direct.thenApply(
            _ -> {
              missed.remove(to);
              return way.complete(to);
            }));
    for (Address hop : coordinators) {
      if (!hop.equals(to) && !hop.equals(calls.self())) {
        knocks.add(callBy(hop, to, new Knock(), timeout).thenApply(_ -> way.complete(hop)));
      }
    }
    var _ =
        Futures.all(knocks).whenComplete((_, _) -> Futures.relay(direct.thenApply(_ -> to), way));
    return way;
  }

  @SuppressWarnings("unchecked") // The coordinator got the reply to this very request.
  private <R> CompletableFuture<R> callBy(
      Address hop, Address to, Passable<R> request, Duration timeout) {
    if (hop.equals(to)) {
      return calls
          .call(to, request, timeout)
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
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
