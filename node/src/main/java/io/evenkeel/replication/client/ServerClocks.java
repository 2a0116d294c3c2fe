package io.evenkeel.replication.client;

import io.evenkeel.map.Replica;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a router knows of the servers' clocks. A reading is at least as old as its arrival, so an
 * expiry worked out from it passes on the server no later than it does here.
 */
final class ServerClocks {

  private record Reading(long boot, long serverNanos, long receivedNanos) {}

  private final Clock clock;
  private final Map<Integer, Reading> readings = new HashMap<>();

  ServerClocks(Clock clock) {
    this.clock = clock;
  }

  void heard(Replica from, long serverNanos) {
    readings.put(from.server(), new Reading(from.bootId(), serverNanos, clock.nowNanos()));
  }

  /**
   * Drops the reading of a server that has been silent for that long, and says whether it has been.
   */
  boolean forgetIfOlder(int server, long ageNanos) {
    return readings.computeIfPresent(
            server, (_, old) -> clock.nowNanos() - old.receivedNanos > ageNanos ? null : old)
        == null;
  }

  boolean heardWithin(int server, long ageNanos) {
    Reading reading = readings.get(server);
    return reading != null && clock.nowNanos() - reading.receivedNanos <= ageNanos;
  }

  void forget(IntPredicate server) {
    readings.keySet().removeIf(server::test);
  }

  /** A time that the run's clock will have passed when this one reads that, if one is known. */
  @Nullable Long before(Replica replica, long localNanos) {
    Reading reading = readings.get(replica.server());
    if (reading == null
        || reading.boot != replica.bootId()
        || clock.nowNanos() - reading.receivedNanos > Timing.CLOCK_READING_LIFE) {
      return null;
    }
    long elapsed = localNanos - reading.receivedNanos;
    return reading.serverNanos + elapsed - Clock.drift(elapsed);
  }
}
