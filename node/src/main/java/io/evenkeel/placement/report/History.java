package io.evenkeel.placement.report;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The worst ratio over the last ten minutes. Each sample is the peak of a few seconds. */
public final class History {
  /** The worst tracked word's ratio (0 if none was tracked), and the listings moved until then. */
  public record Sample(int secondsAgo, float ratio, long moved) {}

  private static final long SPAN_NANOS = Duration.ofMinutes(10).toNanos();
  private static final long STEP_NANOS = Duration.ofSeconds(4).toNanos();

  private record Peak(long nanos, float ratio, long moved) {}

  private final Deque<Peak> peaks = new ArrayDeque<>();

  void add(float ratio, long moved, long nowNanos) {
    Peak last = peaks.peekLast();
    if (last != null && nowNanos - last.nanos() < STEP_NANOS) {
      peaks.removeLast();
      peaks.add(new Peak(last.nanos(), Math.max(ratio, last.ratio()), moved));
    } else {
      peaks.add(new Peak(nowNanos, ratio, moved));
    }
    peaks.removeIf(peak -> nowNanos - peak.nanos() > SPAN_NANOS);
  }

  List<Sample> samples(long nowNanos) {
    return peaks.stream()
        .map(
            peak ->
                new Sample(
                    (int) Duration.ofNanos(nowNanos - peak.nanos()).toSeconds(),
                    peak.ratio(),
                    peak.moved()))
        .toList();
  }
}
