package io.evenkeel.replication.member;

import io.evenkeel.map.Probe;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.Timing;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of two servers that have lost each other should keep the groups that they alone hold:
 * the one that hears more of its neighbours. Their next member must be able to copy from it.
 */
final class Rivals {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** An answer holds until the next has had its time. */
  private static final long ANSWER_LIFE = Timing.HEARTBEAT + TIMEOUT.toNanos();

  private final Host host;
  private final Set<Replica> asking = new HashSet<>();
  private final Map<Replica, Long> outdoneNanos = new HashMap<>();

  Rivals(Host host) {
    this.host = host;
  }

  /**
   * Whether the silent peer has just said, by way of a coordinator, that it hears more servers than
   * this one. It asks again, but waits for nothing: a peer that is dead never answers.
   */
  boolean isOutdoneBy(Replica peer) {
    host.loop.requireInLoop();
    if (asking.add(peer)) {
      var _ =
          host.parts
              .bypass()
              .callByAnyWay(host.map.server(peer.server()).address(), new Probe.Hearing(), TIMEOUT)
              .whenCompleteAsync((heard, _) -> answered(peer, heard), host.loop);
    }
    outdoneNanos.values().removeIf(nanos -> host.now() - nanos > ANSWER_LIFE);
    return outdoneNanos.containsKey(peer);
  }

  private void answered(Replica peer, @Nullable Integer heard) {
    if (heard != null && heard > host.neighbours.heard()) {
      outdoneNanos.put(peer, host.now());
    } else {
      outdoneNanos.remove(peer);
    }
    host.loop.schedule(Duration.ofNanos(Timing.HEARTBEAT), () -> asking.remove(peer));
  }
}
