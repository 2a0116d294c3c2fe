package io.evenkeel.fanout;

import io.evenkeel.fanout.FrameTimes.Cause;
import io.evenkeel.runtime.Loop;
import io.prometheus.metrics.core.metrics.Counter;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Adds up what held up a server's slow frames, for its metrics and its log. Thread-safe. */
final class SlowFrames {
  private static final Duration SLOW = Duration.ofMillis(40);
  private static final Duration PERIOD = Duration.ofSeconds(10);

  private static final Counter SECONDS =
      Counter.builder()
          .name("evenkeel_slow_frame_seconds")
          .help("Time of the frames of cheap searches that took this server 40 ms or more")
          .labelNames("cause")
          .withoutExemplars()
          .register();

  private final Loop loop;
  private final Consumer<String> log;

  // Guarded by this. They are of the frames that the log has yet to hear of.
  private final Map<Cause, Long> nanos = new EnumMap<>(Cause.class);
  private int frames;
  private long longestNanos;

  SlowFrames(Loop loop, Consumer<String> log) {
    this.loop = loop;
    this.log = log;
  }

  void ended(FrameTimes frame) {
    if (frame.totalNanos() >= SLOW.toNanos()) {
      add(frame);
    }
  }

  private synchronized void add(FrameTimes frame) {
    for (Cause cause : Cause.values()) {
      nanos.merge(cause, frame.nanos(cause), Long::sum);
      SECONDS.labelValues(label(cause)).inc(frame.nanos(cause) / 1e9);
    }
    longestNanos = Math.max(longestNanos, frame.totalNanos());
    if (frames++ == 0) {
      loop.schedule(PERIOD, () -> log.accept(takeSummary()));
    }
  }

  private synchronized String takeSummary() {
    String summary =
        "Slow frames: %d, of up to %d ms. Their mean ms: %s"
            .formatted(
                frames,
                longestNanos / 1_000_000,
                nanos.entrySet().stream()
                    .map(each -> label(each.getKey()) + " " + each.getValue() / frames / 1_000_000)
                    .collect(Collectors.joining(", ")));
    nanos.clear();
    frames = 0;
    longestNanos = 0;
    return summary;
  }

  private static String label(Cause cause) {
    return cause.name().toLowerCase(Locale.ROOT);
  }
}
