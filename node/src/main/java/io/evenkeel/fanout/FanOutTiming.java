package io.evenkeel.fanout;

import io.evenkeel.runtime.HedgePolicy;
import io.evenkeel.runtime.Tunable;

/**
 * The times that a search's frame waits by.
 *
 * @param rootGapNanos the least time between the frames of a router that sends to a root at once.
 *     With 0 it keeps to the tick
 * @param rootLeadNanos how long before a tick a router sends to a root at the latest
 * @param relayLeadNanos the same for a node that sends to relays. A frame that comes after the tick
 *     waits for the next
 * @param quietNanos a relay replies on every tick, and is pinged once it is this much later
 * @param congestedNanos for how long a relay is passed over once its replies keep coming late
 * @param strideNanos frames are sent on every second tick once servers take twice this over one,
 *     and on every fourth from four times
 * @param coverQueueNanos a server that is busy for longer than this gets no cover by the forecast
 * @param retryNanos the pause before shares that nobody could answer are asked for again
 */
record FanOutTiming(
    HedgePolicy hedging,
    long rootGapNanos,
    long rootLeadNanos,
    long relayLeadNanos,
    long quietNanos,
    long congestedNanos,
    long strideNanos,
    long coverQueueNanos,
    long retryNanos) {
  /** The defaults, unless system properties change them. */
  static final FanOutTiming CONFIGURED =
      new FanOutTiming(
          HedgePolicy.CONFIGURED,
          // Off. At 2.5 it saves 2 ms at the median, but roots get up to four times the frames, and
          // under load p99 rose. It suits roots with CPU to spare: see journal/hedging.md.
          Tunable.nanos("rootGap", 0),
          Tunable.nanos("rootLead", 11.5),
          Tunable.nanos("relayLead", 7),
          Tunable.nanos("quiet", 2),
          Tunable.nanos("congested", 500),
          Tunable.nanos("stride", 10),
          Tunable.nanos("coverQueue", 25),
          Tunable.nanos("retry", 50));
}
