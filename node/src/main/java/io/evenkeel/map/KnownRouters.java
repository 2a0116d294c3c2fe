package io.evenkeel.map;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * The routers whose {@link RouterBeacon} a coordinator has heard, and which it asks before a group
 * restarts. It keeps silent ones too, since a router that is heard only through the servers falls
 * silent when they stop. Confined to the loop.
 */
public final class KnownRouters {
  private static final Duration KEPT = Duration.ofDays(1);
  private static final int MOST_SILENT = 64;

  private final Loop loop;
  private final SequencedMap<Address, Long> heardNanos = new LinkedHashMap<>();
  private final CompletableFuture<Boolean> heardDirectly = new CompletableFuture<>();
  private final CompletableFuture<Boolean> heardThroughServers = new CompletableFuture<>();

  public KnownRouters(Loop loop, Calls calls) {
    this.loop = loop;
    calls.serve(
        RouterBeacon.Running.class,
        loop,
        running -> {
          heardNanos.putLast(running.router(), loop.nowNanos());
          return completedFuture(true);
        });
    loop.schedule(RouterBeacon.PERIOD.multipliedBy(2), () -> heardDirectly.complete(true));
    loop.every(Duration.ofMinutes(1), this::forgetSome);
  }

  /** Notes that there is a server through which routers can be heard. */
  public void serverRuns() {
    loop.requireInLoop();
    if (!heardThroughServers.isDone()) {
      loop.schedule(RouterBeacon.PERIOD, () -> heardThroughServers.complete(true));
    }
  }

  /** Completes on the loop, once every running router has had time to be heard. */
  public CompletableFuture<List<Address>> all() {
    serverRuns();
    return heardDirectly.thenCombine(
        heardThroughServers, (_, _) -> List.copyOf(heardNanos.keySet()));
  }

  private void forgetSome() {
    long now = loop.nowNanos();
    heardNanos.values().removeIf(at -> now - at > KEPT.toNanos());
    long silent =
        heardNanos.values().stream()
            .filter(at -> now - at > 2 * RouterBeacon.PERIOD.toNanos())
            .count();
    for (; silent > MOST_SILENT; silent--) {
      heardNanos.pollFirstEntry();
    }
  }
}
