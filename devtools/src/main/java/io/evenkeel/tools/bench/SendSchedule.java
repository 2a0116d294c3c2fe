package io.evenkeel.tools.bench;

/** When a step's searches are sent, and for how long. */
public sealed interface SendSchedule {
  double seconds();

  /**
   * At random moments with this mean rate over all parts, however slow the answers.
   *
   * @param givesUp whether to stop once the step can no longer hold
   */
  record Open(double perSecond, double seconds, boolean givesUp) implements SendSchedule {}

  /** As fast as answers come. This warms up, and shows what the cluster can do at any latency. */
  record Flat(double seconds) implements SendSchedule {}
}
