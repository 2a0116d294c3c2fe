package io.evenkeel.placement.bank;

import io.evenkeel.placement.steering.Aim;
import java.time.Duration;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** While any server refuses claims, it times new caps and logs what holds writes back. */
final class Pressure {
  private static final Logger LOG = LoggerFactory.getLogger(Pressure.class);

  private static final long LOGGED_EVERY_NANOS = Duration.ofSeconds(5).toNanos();

  /** A trip is that of the slowest server, which must not stop the others. */
  private static final int LONGEST_TOLD_MILLIS = 1_500;

  private final ChildTotals children;
  private long loggedAtNanos;
  private boolean pressed;

  // One version of the terms at a time is timed, until all servers have acknowledged it.
  private int timedVersion;
  private long timedAtNanos;
  private long tripNanos;
  private long longestTripNanos;

  Pressure(ChildTotals children, long nowNanos) {
    this.children = children;
    loggedAtNanos = nowNanos;
    timedAtNanos = nowNanos;
  }

  /** Takes the outcome of a round. */
  void see(Summary summary, boolean refusing, int listings, long nowNanos) {
    pressed |= refusing;
    boolean acknowledged = summary.acknowledged() >= timedVersion;
    tripNanos = refusing ? Math.max(nowNanos - timedAtNanos, acknowledged ? 0 : tripNanos) : 0;
    longestTripNanos = Math.max(longestTripNanos, tripNanos);
    if (acknowledged || !refusing) {
      timedVersion = children.outlook.version();
      timedAtNanos = nowNanos;
    }
    if (pressed && nowNanos - loggedAtNanos >= LOGGED_EVERY_NANOS) {
      log(summary, listings);
      loggedAtNanos = nowNanos;
      pressed = false;
      longestTripNanos = 0;
    }
  }

  /** What the last trip took, or the present one if that is longer. */
  int tripMillis() {
    return Math.clamp(Duration.ofNanos(tripNanos).toMillis(), 0, LONGEST_TOLD_MILLIS);
  }

  private void log(Summary summary, int listings) {
    Orders orders = children.orders();
    LOG.info(
        "Servers are refusing claims. Of {} steered words, {} are at a cap, {} lack credit, {} are stuck and {} are excused; the worst ratio is {}. "
            + "{} servers have {} listings and have moved {}. {} are late, and new caps took up to {} ms to be acknowledged",
        children.book.size() - 1,
        shortOf(Figures.CAPPED),
        shortOf(Figures.STARVED),
        orders.aims().size(),
        orders.aims().values().stream().filter(Aim::excused).count(),
        Math.round(1_000 * orders.worstRatio()) / 1e3,
        summary.servers(),
        listings,
        summary.moved(),
        summary.late(),
        Duration.ofNanos(longestTripNanos).toMillis());
  }

  private long shortOf(int what) {
    return IntStream.range(0, children.book.size())
        .filter(row -> (children.totals.get(row, Figures.SHORT) & what) != 0)
        .count();
  }
}
