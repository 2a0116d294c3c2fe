package io.evenkeel.fanout;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.joining;

import io.evenkeel.fanout.FanOutTimes.Stage;
import io.evenkeel.runtime.Address;
import io.prometheus.metrics.core.metrics.Counter;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs where a fan-out's time went and what limits its credit, while its frames are slow. */
final class FanOutLog {
  private static final Logger LOG = LoggerFactory.getLogger(FanOutLog.class);
  private static final long PERIOD_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int SLOW_MILLIS = 25;
  private static final int NAMED = 3;

  private static final Counter PATH_SECONDS =
      Counter.builder()
          .name("evenkeel_frame_path_seconds")
          .help("Where the time of cheap frames' last answers went, by how long they took in all")
          .labelNames("role", "took", "part")
          .withoutExemplars()
          .register();
  private static final Counter PATHS =
      Counter.builder()
          .name("evenkeel_path_frames")
          .help("The frames that evenkeel_frame_path_seconds is of")
          .labelNames("role", "took")
          .withoutExemplars()
          .register();

  /** The slow frames in which one peer answered last, and the sum of their paths. */
  private static final class Culprit {
    int frames;
    final long[] micros = new long[CriticalPath.PARTS.size()];

    long totalMicros() {
      return Arrays.stream(micros).sum();
    }

    @Override
    public String toString() {
      return IntStream.range(0, micros.length)
          .mapToObj(i -> CriticalPath.PARTS.get(i) + " " + micros[i] / 1000 / frames)
          .collect(joining(", ", frames + " frames (mean ms: ", ")"));
    }
  }

  final SearchTimes searches;

  private final String role;
  private final Peers peers;
  private final FanOutTimes logged = new FanOutTimes();
  private final Map<Address, Culprit> culprits = new LinkedHashMap<>();
  private long loggedAtNanos;

  FanOutLog(String role, Peers peers) {
    this.role = role;
    this.peers = peers;
    searches = new SearchTimes(peers.loop, id -> peers.map().server(id).name(), LOG::info);
    loggedAtNanos = peers.loop.nowNanos();
  }

  void ended(Gather frame) {
    peers.loop.requireInLoop();
    if (frame.frame.costly() || frame.lastPeer == null) {
      return;
    }
    export(frame.wholePath());
    blame(frame.lastPeer, frame.wholePath().parts());
    long nanos = peers.loop.nowNanos() - loggedAtNanos;
    if (nanos >= PERIOD_NANOS) {
      FanOutTimes times = peers.times.since(logged);
      if (times.millis(Stage.LAST, 99) >= SLOW_MILLIS && LOG.isInfoEnabled()) {
        LOG.info(
            "As a {}: {}. Last in the slowest frames: {}. {}",
            role,
            describe(times, nanos),
            worstCulprits(),
            credit());
      }
      loggedAtNanos += nanos;
      culprits.clear();
    }
  }

  private void blame(Address last, long[] micros) {
    if (Arrays.stream(micros).sum() >= SLOW_MILLIS * 1000 + 2 * peers.usualNanos / 1000) {
      Culprit culprit = culprits.computeIfAbsent(last, _ -> new Culprit());
      culprit.frames++;
      Arrays.setAll(culprit.micros, i -> culprit.micros[i] + micros[i]);
    }
  }

  private void export(CriticalPath path) {
    long[] micros = path.parts();
    long millis = Arrays.stream(micros).sum() / 1000;
    String took = millis < 40 ? "under_40ms" : millis < 80 ? "under_80ms" : "longer";
    PATHS.labelValues(role, took).inc();
    for (int i = 0; i < micros.length; i++) {
      PATH_SECONDS
          .labelValues(role, took, CriticalPath.PARTS.get(i))
          .inc(Math.max(0, micros[i]) / 1e6);
    }
  }

  private static String describe(FanOutTimes times, long nanos) {
    return times.figures(nanos / 1e9).entrySet().stream()
        .map(each -> String.format(Locale.ROOT, "%s %.1f", each.getKey(), each.getValue()))
        .collect(joining(", "));
  }

  private List<Map.Entry<Address, Culprit>> worstCulprits() {
    return culprits.entrySet().stream()
        .sorted(comparingLong(each -> -each.getValue().totalMicros()))
        .limit(NAMED)
        .toList();
  }

  private String credit() {
    Load load = peers.credit.load();
    Demand all = load.others().plus(peers.credit.demand(peers.loop.nowNanos()));
    return "Slack %d%%, stride %d. Searches a second: demand %d, capacity %d%s"
        .formatted(
            Math.round(100 * load.slack()),
            peers.stride(),
            all.perSecond(),
            (int) load.capacity(),
            load.range().isEmpty()
                ? ""
                : ", by server " + load.range().stream().map(Float::intValue).toList());
  }
}
