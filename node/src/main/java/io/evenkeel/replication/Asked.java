package io.evenkeel.replication;

import static io.evenkeel.replication.Timing.WIDEST_WINDOW;
import static io.evenkeel.replication.Timing.WINDOW;

import io.evenkeel.store.Stamps;
import io.evenkeel.wire.Since;
import io.evenkeel.wire.Tag;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Between which times a request reached its router, on a group's clock, and what those bounds prove
 * of its order. Two requests through one router are compared on that router's clock.
 *
 * @param router that router's run, or 0
 * @param routerNanos {@code latest} on that router's clock
 * @param routerWidth how long before that it came at the earliest
 * @param leeway how much of the doubt is due to a slow link or to drift, which widen the window
 * @param connection see {@link io.evenkeel.runtime.Arrived}. Null if only {@code latest} is sure
 */
public record Asked(
    @Tag("likely") long earliest,
    @Tag("by") long latest,
    long router,
    long routerNanos,
    @Tag("heldNanos") long routerWidth,
    @Since(Asked.LEVEL) Long leeway,
    @Since(Asked.LEVEL) @Nullable Long connection) {
  /** From this feature level on, every router gives bounds. */
  public static final int LEVEL = 18;

  public Asked {
    leeway = Objects.requireNonNullElse(leeway, 0L);
  }

  /** That of a request of which only the latest time is known. */
  public static Asked by(long latest, long router, long routerNanos) {
    return new Asked(latest, latest, router, routerNanos, 0, 0L, null);
  }

  /** That of all the requests that left these stamps. */
  public static Asked of(Stamps stamps) {
    return by(stamps.askedAt(), stamps.router(), stamps.routerNanos());
  }

  public boolean isBounded() {
    return connection != null;
  }

  /** The same, if the group's clock may have lost that much time since. */
  public Asked earlierBy(long nanos) {
    return new Asked(
        earliest - nanos, latest, router, routerNanos, routerWidth, leeway, connection);
  }

  /** Whether the other came no more than the window later. */
  public boolean isInTimeFor(Asked other) {
    long atMost = other.latest - earliest;
    return sharesRouter(other)
        ? Math.min(atMost, other.routerNanos - routerEarliest()) <= WINDOW
        : atMost <= window(other);
  }

  /** Whether it may take effect after the other, which has. */
  public boolean mayFollow(Asked other) {
    return isInTimeFor(other) || continues(other);
  }

  /**
   * Whether the other, which is already logged, is this very request or one ahead of it in line.
   */
  public boolean continues(Asked other) {
    return sharesRouter(other)
        && (routerNanos == other.routerNanos
            || (connection != null && connection != 0 && connection.equals(other.connection)));
  }

  /**
   * Whether it may be put before the other: it came first, or else within the window and before the
   * other was logged, so that its client cannot have seen the other's outcome.
   */
  public boolean mayPrecede(Asked other, long loggedAt) {
    long atMost =
        sharesRouter(other) ? routerNanos - other.routerEarliest() : latest - other.earliest;
    return isBounded()
        && other.isBounded()
        && (atMost < 0 || (atMost <= window(other) && latest < loggedAt));
  }

  /** Whether one router took both, and neither of this one's bounds is before the other's. */
  public boolean isNoEarlierThan(Asked other) {
    return sharesRouter(other)
        && routerNanos - other.routerNanos >= 0
        && routerEarliest() - other.routerEarliest() >= 0;
  }

  /** The other's latest time on this one's router's clock. */
  public long onOwnClock(Asked other) {
    return sharesRouter(other)
        ? other.routerNanos
        : routerEarliest() + other.latest - earliest - leeway;
  }

  private long window(Asked other) {
    return sharesRouter(other) ? WINDOW : Math.min(WIDEST_WINDOW, WINDOW + leeway + other.leeway);
  }

  private boolean sharesRouter(Asked other) {
    return router != 0 && router == other.router;
  }

  private long routerEarliest() {
    return routerNanos - routerWidth;
  }
}
