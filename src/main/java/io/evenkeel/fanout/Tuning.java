package io.evenkeel.fanout;

import io.evenkeel.forward.ForwardingNetwork;

/**
 * The choices in a fan-out that change its speed and never its answers.
 *
 * @param directOwners up to this many owners are asked directly, and more through relays
 * @param hedgeFraction the share of requests that may be repeated elsewhere for being late
 * @param spacing how many times further apart frames leave than they take
 */
public record Tuning(int directOwners, double hedgeFraction, int spacing) {
  public Tuning(int directOwners, double hedgeFraction) {
    this(directOwners, hedgeFraction, 2);
  }

  /** The defaults, unless the system properties below say otherwise. */
  public static Tuning fromSystemProperties() {
    return new Tuning(
        Integer.getInteger("evenkeel.directOwners", ForwardingNetwork.DIRECT_SERVERS),
        Integer.getInteger("evenkeel.hedgePercent", 5) / 100.0);
  }

  /**
   * A relay asks its whole range directly, so there is never a second level. Its servers get the
   * other relays' frames too, so it sends fewer.
   */
  public Tuning forRelay() {
    return new Tuning(Integer.MAX_VALUE, hedgeFraction, 2 * spacing);
  }
}
