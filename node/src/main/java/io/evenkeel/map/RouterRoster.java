package io.evenkeel.map;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The running routers, as one of them knows them, and a clock that they share. Each router reports
 * to every coordinator once a second, and hears who else has. Coordinators keep that only in
 * memory, and while none answers the roster stays as it is. A wrong roster or clock costs only
 * time. Thread-safe.
 */
public final class RouterRoster {
  private static final Logger LOG = LoggerFactory.getLogger(RouterRoster.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** Every running router reports within this time. */
  private static final Duration LISTED = PERIOD.multipliedBy(2);

  /** So a coordinator that has just come back, and has heard from few, makes nobody forgotten. */
  private static final int REMEMBERED_ROUNDS = 3;

  private static final long WARM_SECONDS = 30;

  // A router is slow if it lags by this many times the median, and this much more.
  private static final double SLOW_TIMES = 1.4;
  private static final long SLOW_MARGIN_NANOS = Duration.ofMillis(1).toNanos();

  /** While the median router lags more, the trouble is not with any one machine. */
  private static final long TROUBLED_NANOS = Duration.ofMillis(15).toNanos();

  /** Moving a duty disturbs searches, so it is long before a slow router is tried again. */
  private static final long SLOW_FOR_NANOS = Duration.ofMinutes(10).toNanos();

  private static final int ROUTERS_PER_SLOW = 4;

  /**
   * Routers in no particular order.
   *
   * @param cold those that started well after the rest, and whose code may not be compiled yet
   * @param slow those that have done much worse at relaying than the rest, up to a quarter of all
   */
  public record Routers(Set<Address> all, Set<Address> cold, Set<Address> slow) {
    public Routers(Set<Address> all, Set<Address> cold) {
      this(all, cold, Set.of());
    }
  }

  /** A router that has been found slow says by how many times, and any other says 0. */
  record Report(Address router, long upSeconds, long lagNanos, float slowness)
      implements NodeRequest<Reports> {}

  record Reports(List<Report> all, long nowNanos) {}

  private record Heard(Report report, long at) {}

  private final Loop loop;
  private final Calls calls;
  private final List<Address> coordinators;
  private final long startNanos;
  private final Map<Address, Heard> heardInRound = new HashMap<>();
  private long answeredRounds;
  private long slowUntilNanos;
  private float slowness;
  private volatile LongSupplier lagNanos = () -> 0;
  private long bestRoundTripNanos = PERIOD.toNanos();
  private volatile long clockOffsetNanos;
  private volatile Routers routers;

  private RouterRoster(List<Address> coordinators, Loop loop, Calls calls) {
    this.coordinators = coordinators;
    this.loop = loop;
    this.calls = calls;
    startNanos = loop.nowNanos();
    slowUntilNanos = startNanos;
    routers = new Routers(Set.of(calls.self()), Set.of());
  }

  /**
   * Makes this node, a coordinator, take routers' reports. Returns a view of who has reported, for
   * use on the loop.
   */
  public static Set<Address> keep(Loop loop, Calls calls) {
    Map<Address, Heard> heardAtNanos = new LinkedHashMap<>();
    calls.serve(
        Report.class,
        loop,
        report -> {
          long now = loop.nowNanos();
          heardAtNanos.put(report.router, new Heard(report, now));
          heardAtNanos.values().removeIf(each -> now - each.at > LISTED.toNanos());
          return completedFuture(
              new Reports(heardAtNanos.values().stream().map(Heard::report).toList(), now));
        });
    return Collections.unmodifiableSet(heardAtNanos.keySet());
  }

  /** Puts this node, a router, on the roster. */
  public static RouterRoster join(List<Address> coordinators, Loop loop, Calls calls) {
    var roster = new RouterRoster(coordinators, loop, calls);
    loop.execute(roster::report);
    loop.every(PERIOD, roster::report);
    return roster;
  }

  /**
   * Reports from now on what this router adds to a frame that it relays, or 0 if that is unknown.
   */
  public void reportLag(LongSupplier nanos) {
    lagNanos = nanos;
  }

  /** The same object for as long as nothing changes. */
  public Routers routers() {
    return routers;
  }

  /** The time at the first coordinator that answers, within about a millisecond. */
  public long sharedNanos() {
    return loop.nowNanos() + clockOffsetNanos;
  }

  private record Timed(Reports reports, long sentNanos, long roundTripNanos) {}

  private void report() {
    var report =
        new Report(
            calls.self(),
            Duration.ofNanos(loop.nowNanos() - startNanos).toSeconds(),
            lagNanos.getAsLong(),
            slowUntilNanos - loop.nowNanos() > 0 ? slowness : 0);
    var _ =
        Futures.all(coordinators.stream().map(each -> tell(each, report)).toList())
            .thenAcceptAsync(all -> take(all.stream().flatMap(List::stream).toList()), loop);
  }

  private CompletableFuture<List<Timed>> tell(Address coordinator, Report report) {
    long sentNanos = loop.nowNanos();
    return calls
        .call(coordinator, report, PERIOD)
        .thenApply(reports -> List.of(new Timed(reports, sentNanos, loop.nowNanos() - sentNanos)))
        .exceptionally(_ -> List.of());
  }

  private void take(List<Timed> replies) {
    if (replies.isEmpty()) {
      return;
    }
    setClock(replies.getFirst());
    answeredRounds++;
    for (Timed reply : replies) {
      reply.reports.all.forEach(
          each -> heardInRound.put(each.router, new Heard(each, answeredRounds)));
    }
    heardInRound.values().removeIf(each -> answeredRounds - each.at >= REMEMBERED_ROUNDS);

    List<Report> youngestFirst =
        heardInRound.values().stream()
            .map(Heard::report)
            .sorted(comparingLong(Report::upSeconds))
            .toList();
    long warm = Math.min(WARM_SECONDS, youngestFirst.get(youngestFirst.size() / 2).upSeconds / 2);
    judgeSelf(youngestFirst);
    var newest =
        new Routers(
            Set.copyOf(heardInRound.keySet()),
            youngestFirst.stream()
                .filter(each -> each.upSeconds < warm)
                .map(Report::router)
                .collect(toSet()),
            youngestFirst.stream()
                .filter(each -> each.slowness > 0)
                .sorted(comparingDouble(each -> -each.slowness))
                .limit(youngestFirst.size() / ROUTERS_PER_SLOW)
                .map(Report::router)
                .collect(toSet()));
    if (!newest.equals(routers)) {
      routers = newest;
    }
  }

  /** Each router judges only itself, so all agree on who is slow. */
  private void judgeSelf(List<Report> all) {
    long[] lags =
        all.stream().mapToLong(Report::lagNanos).filter(lag -> lag > 0).sorted().toArray();
    Heard own = heardInRound.get(calls.self());
    long median = lags.length == 0 ? TROUBLED_NANOS : lags[lags.length / 2];
    if (own == null
        || median >= TROUBLED_NANOS
        || own.report.lagNanos <= SLOW_TIMES * median + SLOW_MARGIN_NANOS) {
      return;
    } else if (own.report.slowness == 0) {
      LOG.info(
          "This router adds {} ms to a frame, and the median one {}, so others get its duties",
          own.report.lagNanos / 1_000_000,
          median / 1_000_000);
    }
    slowness = Math.max(own.report.slowness, (float) own.report.lagNanos / (float) median);
    slowUntilNanos = loop.nowNanos() + SLOW_FOR_NANOS;
  }

  /**
   * Only a quick round trip tells the time well. The standard eases, in case the way has changed.
   */
  private void setClock(Timed reply) {
    bestRoundTripNanos += bestRoundTripNanos / 4 + 1;
    if (reply.roundTripNanos <= bestRoundTripNanos) {
      bestRoundTripNanos = reply.roundTripNanos;
      clockOffsetNanos = reply.reports.nowNanos - reply.sentNanos - reply.roundTripNanos / 2;
    }
  }
}
