package io.evenkeel.coordinator;

import io.evenkeel.map.ChangeDate;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;

/**
 * The time by which servers date writes, as a coordinator knows it. Its own wall clock is never
 * read, since nobody would outvote that. Every coordinator asks, so that a new leader knows at
 * once. Confined to the loop.
 */
final class ServersTime {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final long GAP_NANOS = Duration.ofMillis(400).toNanos();
  private static final long LIFE_NANOS = Duration.ofSeconds(10).toNanos();

  /** A server that has just started has yet to find out whether its clock is wrong. */
  private static final int READINGS = 3;

  private record Reading(long millis, long askedNanos) {
    /** The answer was rounded down. */
    long latestAt(long nowNanos) {
      long nanos = nowNanos - askedNanos;
      return millis + 1 + Math.ceilDiv(nanos + Clock.drift(nanos), 1_000_000);
    }
  }

  private final Loop loop;
  private final Calls calls;
  private final Deque<Reading> readings = new ArrayDeque<>();
  private long dueNanos;
  private int turn;

  ServersTime(Loop loop, Calls calls) {
    this.loop = loop;
    this.calls = calls;
    dueNanos = loop.nowNanos();
  }

  /** Asks the next server if that is due, while changes of that map are to be dated. */
  void refresh(ClusterMap map) {
    long askedNanos = loop.nowNanos();
    if (askedNanos - dueNanos < 0 || !ChangeDate.isWantedIn(map)) {
      return;
    }
    List<ServerInfo> live = map.servers().stream().filter(ServerInfo::live).toList();
    if (live.isEmpty()) {
      return;
    }
    dueNanos = askedNanos + GAP_NANOS;
    turn = (turn + 1) % live.size();
    Replies.onLoop(
        calls.call(live.get(turn).address(), new ChangeDate.AskTime(), TIMEOUT),
        loop,
        time -> {
          if (time != null) {
            readings.add(new Reading(time.millis(), askedNanos));
            if (readings.size() > READINGS) {
              readings.removeFirst();
            }
          }
        });
  }

  /** A date for a change of that map now, which is never too early, if one is wanted and known. */
  OptionalLong dateFor(ClusterMap map) {
    long nowNanos = loop.nowNanos();
    readings.removeIf(reading -> nowNanos - reading.askedNanos > LIFE_NANOS);
    return ChangeDate.isWantedIn(map)
        ? readings.stream()
            .mapToLong(reading -> reading.latestAt(nowNanos))
            .sorted()
            .skip(readings.size() / 2)
            .findFirst()
        : OptionalLong.empty();
  }
}
