package io.evenkeel.fanout;

import java.time.Duration;

/**
 * The choices in a fan-out that change its speed and never its answers.
 *
 * @param directOwners up to this many owners are asked directly, and more through relays
 * @param hedgeFraction the share of requests that may be repeated elsewhere for being late
 * @param leastGap the least time between frames while searches overlap
 */
public record Tuning(int directOwners, double hedgeFraction, Duration leastGap) {
  public Tuning(int directOwners, double hedgeFraction) {
    this(directOwners, hedgeFraction, Duration.ofMillis(4));
  }

  /** The defaults, unless the system properties below say otherwise. */
  public static Tuning fromSystemProperties() {
    return new Tuning(
        Integer.getInteger("evenkeel.directOwners", 64),
        Integer.getInteger("evenkeel.hedgePercent", 5) / 100.0);
  }

  /**
   * A relay asks its whole range directly, so there is never a second level. Its servers get the
   * other relays' frames too, so it sends fewer.
   */
  public Tuning forRelay() {
    return new Tuning(Integer.MAX_VALUE, hedgeFraction, leastGap.multipliedBy(2));
  }
}
