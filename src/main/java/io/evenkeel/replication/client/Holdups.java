package io.evenkeel.replication.client;

import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Lateness;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;

/**
 * Tells writes that only race from those that are <b>held up</b>: since their request came, this
 * router or a leader on their way has stopped, or a part there has waited very long. Their clients
 * may have given up unseen, so they give way to every later request. See journal/held-up-writes.md.
 * Confined to the loop.
 */
final class Holdups {
  private static final Duration TICK = Duration.ofMillis(100);
  private static final long STOPPED_NANOS = 3 * TICK.toNanos();

  /** On a cold and starved cluster, parts take half of this with no fault. */
  private static final long LONG_WAIT_NANOS = 5 * Timing.SECOND;

  private static final int ALL_GROUPS = -1;

  /** The parts of one way wait for each other. A bulk waits for all its groups. */
  private record Way(long indexId, int group) {
    Way(Part part) {
      this(part.indexId(), part.bulk() ? ALL_GROUPS : part.group());
    }
  }

  private final Loop loop;
  private final Lateness lateness;

  /** When each way was last seen to be blocked, oldest first. */
  private final LinkedHashMap<Way, Long> blockedNanos = new LinkedHashMap<>();

  private long awakeNanos;
  private long resumedNanos;

  Holdups(Loop loop, Lateness lateness) {
    this.loop = loop;
    this.lateness = lateness;
    awakeNanos = loop.nowNanos();
    resumedNanos = awakeNanos;
    loop.every(TICK, this::tick);
  }

  /** Call on every sweep. Only a ping tells a leader that has stopped from a busy one. */
  void watch(PendingPart pending, Address leader) {
    long now = loop.nowNanos();
    Part part = pending.part;
    if (pending.leaderlessFor(now) > (part.bulk() ? Timing.RESEND : Timing.TICK.toNanos())) {
      lateness.suspect(leader);
    }
    if (lateness.isGone(leader) || pending.underWayFor(now) > LONG_WAIT_NANOS) {
      blockedNanos.putLast(new Way(part), now);
    }
  }

  /** As {@link #watch}, for a slow read, since an update reads first. Any thread may call this. */
  void watchRead(long indexId, int group, Address leader) {
    lateness.suspect(leader);
    if (lateness.isGone(leader)) {
      loop.execute(
          () -> {
            blockedNanos.putLast(new Way(indexId, group), loop.nowNanos());
            blockedNanos.putLast(new Way(indexId, ALL_GROUPS), loop.nowNanos());
          });
    }
  }

  /** The part with the time of the last stall on its way. */
  Part marked(Part part) {
    noteAwake();
    long blocked = blockedNanos.getOrDefault(new Way(part), resumedNanos);
    return part.stalledAt(blocked - resumedNanos > 0 ? blocked : resumedNanos);
  }

  private void noteAwake() {
    long now = loop.nowNanos();
    if (now - awakeNanos > STOPPED_NANOS) {
      resumedNanos = now;
    }
    awakeNanos = now;
  }

  private void tick() {
    noteAwake();
    while (!blockedNanos.isEmpty()
        && awakeNanos - blockedNanos.firstEntry().getValue() > Timing.LONGEST_REQUEST) {
      blockedNanos.pollFirstEntry();
    }
  }
}
