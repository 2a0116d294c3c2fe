package io.evenkeel.pinned;

import java.time.Duration;

/** The times of pinned views. */
final class ViewTiming {
  /** Servers age their views and tell their peers of them. A longer pause counts as one tick. */
  static final Duration TICK = Duration.ofSeconds(2);

  /**
   * A view outlives its keep-alive by this, so that an outage which holds up its client is none.
   */
  static final Duration GRACE = Duration.ofMinutes(5);

  /** For any one request to a server. */
  static final Duration CALL = Duration.ofSeconds(3);

  /** How long a router waits for the other servers, once it has heard from enough. */
  static final Duration STRAGGLERS = Duration.ofMillis(200);

  /** How long a router tries to open a view, or to search one that a server has yet to fetch. */
  static final Duration PATIENCE = Duration.ofSeconds(20);

  static final Duration RETRY = Duration.ofMillis(20);

  /** A server that has found no member with a view says so for this long, and then asks again. */
  static final Duration LOST = Duration.ofSeconds(10);

  /** The places of a search that has had no page for this long make room for those of others. */
  static final Duration IDLE_PLACES = Duration.ofSeconds(10);

  /** For at least this long, a page that is asked for again finds its places as they were. */
  static final Duration RETRIES = Duration.ofSeconds(10);

  /** Between the starts of two rounds of sweeps. */
  static final Duration SWEEPS = Duration.ofMinutes(1);

  private ViewTiming() {}
}
