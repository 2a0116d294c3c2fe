package io.evenkeel.fanout;

/**
 * The choices in a fan-out that change its speed and never its answers.
 *
 * @param directOwners up to this many owners are asked directly, and more through relays
 * @param hedgeFraction the share of requests that may be repeated elsewhere for being late
 */
public record Tuning(int directOwners, double hedgeFraction) {
  /** The defaults, unless the system properties below say otherwise. */
  public static Tuning fromSystemProperties() {
    return new Tuning(
        Integer.getInteger("evenkeel.directOwners", 64),
        Integer.getInteger("evenkeel.hedgePercent", 5) / 100.0);
  }

  /** A relay asks its whole range directly, so there is never a second level. */
  public Tuning forRelay() {
    return new Tuning(Integer.MAX_VALUE, hedgeFraction);
  }
}
