package io.evenkeel.vitals;

import io.evenkeel.fanout.PeerFigures;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Sends a router's reports to the keepers. One that is lost is a gap in a chart, and no more. */
public final class Reporter {
  private static final Duration PERIOD = Duration.ofSeconds(2);

  /** Each tally is of the time since the last was taken. */
  public record Sources(
      String router,
      Supplier<Tally> searches,
      Supplier<Tally> writes,
      Supplier<List<PeerFigures>> peers,
      SlowLog slowLog) {}

  private final Loop loop;
  private final Sources sources;
  private final RateWindow<Map<Integer, PeerFigures>> peers;
  private long reportedNanos;

  private Reporter(Loop loop, Sources sources) {
    this.loop = loop;
    this.sources = sources;
    peers = new RateWindow<>(loop, Map.of());
    reportedNanos = loop.nowNanos();
  }

  public static void start(Loop loop, Network network, MapSource maps, Sources sources) {
    var reporter = new Reporter(loop, sources);
    loop.every(
        PERIOD,
        () -> {
          Logbook.Report report = reporter.next();
          Logbook.keepers(maps.current()).forEach(keeper -> network.send(keeper, report));
        });
  }

  private Logbook.Report next() {
    long periodNanos = loop.nowNanos() - reportedNanos;
    reportedNanos += periodNanos;
    peers.add(Delay.byServer(sources.peers().get()));
    return new Logbook.Report(
        sources.router(),
        periodNanos,
        sources.searches().get(),
        sources.writes().get(),
        Delay.in(peers),
        sources.slowLog().closePeriod());
  }
}
