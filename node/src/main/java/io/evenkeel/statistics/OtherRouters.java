package io.evenkeel.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.index.Edition;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.wire.Since;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What a router asks of the others about statistics. Thread-safe. */
final class OtherRouters {
  static final int LEVEL = 16;

  static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Asks for a reply once the router has these versions, or newer ones. */
  @Since(LEVEL)
  record CatchUp(Map<Edition, Integer> versions) implements NodeRequest<Boolean> {}

  private final Calls calls;
  private final Supplier<Set<Address>> routers;
  private CatchUp last = new CatchUp(Map.of());
  private CompletableFuture<?> answered = completedFuture(null);

  OtherRouters(Calls calls, Supplier<Set<Address>> routers) {
    this.calls = calls;
    this.routers = routers;
  }

  /** Those that are believed to run. */
  List<Address> running() {
    return routers.get().stream()
        .filter(each -> !each.equals(calls.self()) && !calls.detector().isDown(each))
        .sorted(Comparator.comparing(Address::toString))
        .toList();
  }

  /**
   * Has them fetch the versions that a refresh brought to this one, since the next search may go to
   * any of them. One that does not answer gets them from the {@link Announcements}. Never fails.
   */
  synchronized CompletableFuture<?> tell(Map<Edition, Integer> versions) {
    if (!versions.equals(last.versions)) {
      last = new CatchUp(versions);
      answered = Futures.all(running().stream().map(this::ask).toList());
    }
    return answered;
  }

  private CompletableFuture<Boolean> ask(Address router) {
    return calls
        .call(router, last, TIMEOUT)
        .exceptionally(
            _ -> {
              calls.detector().unreachable(router);
              return false;
            });
  }
}
