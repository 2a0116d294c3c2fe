package io.evenkeel.vitals;

/** All routers' traffic over a few seconds. */
public record Sample(double secondsAgo, int routers, Load searches, Load writes) {
  /** A partial answer or a refusal counts as failed. */
  public record Load(
      double perSecond, double failedPerSecond, double p50Millis, double p99Millis) {}
}
