package io.evenkeel.vitals;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Network;
import io.evenkeel.runtime.NodeRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A keeper's record of what all routers have reported. On any other server it stays empty. */
public final class Logbook {
  private static final int KEEPERS = 2;
  private static final Duration STEP = Duration.ofSeconds(5);
  private static final long KEPT_NANOS = Duration.ofMinutes(10).toNanos();
  private static final int SLOW_PER_STEP = 5;
  private static final int SLOW_IN_ALL = 20;

  record Report(
      String router,
      long periodNanos,
      Tally searches,
      Tally writes,
      Map<Integer, Delay> delays,
      List<SlowSearch> slow)
      implements Message {}

  record Read() implements NodeRequest<Contents> {}

  /** The history is oldest first, and the slow searches slowest first. */
  record Contents(List<Sample> history, Map<Integer, Delay> delays, List<SlowSearch> slow) {
    static final Contents EMPTY = new Contents(List.of(), Map.of(), List.of());
  }

  private record Step(
      long nanos, int routers, Sample.Load searches, Sample.Load writes, List<SlowSearch> slow) {}

  private final Loop loop;
  private final ArrayDeque<Step> steps = new ArrayDeque<>();
  private Slot open = new Slot();
  private List<SlowSearch> openSlow = List.of();
  private Map<Integer, Delay> delays = Map.of();

  private Logbook(Loop loop) {
    this.loop = loop;
  }

  public static void start(Loop loop, Network network, Calls calls) {
    var logbook = new Logbook(loop);
    network.listen(Report.class, loop, (_, report) -> logbook.add(report));
    calls.serve(Read.class, loop, _ -> completedFuture(logbook.contents()));
    loop.every(STEP, logbook::step);
  }

  /** There are two, so that the history outlives the failure that someone wants to look into. */
  static List<Address> keepers(ClusterMap map) {
    return map.servers().stream()
        .filter(ServerInfo::live)
        .limit(KEEPERS)
        .map(ServerInfo::address)
        .toList();
  }

  private void add(Report report) {
    open.add(report);
    openSlow =
        slowest(Stream.concat(openSlow.stream(), report.slow().stream()).toList(), SLOW_PER_STEP);
  }

  private void step() {
    long now = loop.nowNanos();
    if (open.routers() > 0) {
      steps.add(
          new Step(
              now,
              open.routers(),
              open.load(Report::searches),
              open.load(Report::writes),
              openSlow));
    }
    steps.removeIf(step -> now - step.nanos() > KEPT_NANOS);
    delays = open.delays();
    open = new Slot();
    openSlow = List.of();
  }

  private Contents contents() {
    long now = loop.nowNanos();
    List<Sample> history =
        steps.stream()
            .map(at -> new Sample((now - at.nanos) / 1e9, at.routers, at.searches, at.writes))
            .toList();
    Stream<SlowSearch> earlier = steps.stream().flatMap(step -> step.slow.stream());
    return new Contents(
        history, delays, slowest(Stream.concat(earlier, openSlow.stream()).toList(), SLOW_IN_ALL));
  }

  /** That many of the costly ones, and as many of the others. */
  private static List<SlowSearch> slowest(List<SlowSearch> all, int count) {
    Comparator<SlowSearch> order = Comparator.comparingLong(SlowSearch::tookMillis).reversed();
    return Stream.of(true, false)
        .flatMap(
            costly ->
                all.stream().filter(each -> each.costly() == costly).sorted(order).limit(count))
        .sorted(order)
        .toList();
  }
}
