package io.evenkeel.replication.log;

import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Timing;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The parts that a group's leader has begun to work on and has yet to answer. It begins no more
 * than it can soon finish, whatever the number of routers. Otherwise attempts and claims would
 * expire in its queues, and all its time would go on work that is then thrown away.
 */
final class ActiveParts {
  /** While every part is younger than this, a lane takes several times its usual load. */
  private static final long QUICK = 250 * Timing.MILLI;

  /** A group that acknowledges nothing for this long is waiting for a member, not for the CPU. */
  private static final long STALLED = Timing.SECOND;

  /** A delete is small to send, but not to carry out. */
  private static final long LEAST_WRITE_BYTES = 2 << 10;

  private static final class Lane {
    final long usual;
    final long most;

    /** Oldest first. */
    final SequencedSet<Job> jobs = new LinkedHashSet<>();

    long load;

    Lane(long usual, long most) {
      this.usual = usual;
      this.most = most;
    }
  }

  /** One part's share of the load. */
  final class Job {
    private final Lane lane;
    private final long load;
    private final long sinceNanos;

    private Job(Lane lane, long load, long sinceNanos) {
      this.lane = lane;
      this.load = load;
      this.sinceNanos = sinceNanos;
    }

    void acknowledged(long nowNanos) {
      acknowledgedNanos = nowNanos;
      end();
    }

    void end() {
      lane.load -= lane.jobs.remove(this) ? load : 0;
    }
  }

  // Bulks are weighed in bytes, and small requests are counted.
  private final Lane bulks;
  private final Lane small = new Lane(16, 128);
  private long acknowledgedNanos;

  ActiveParts(long usualBulkBytes, long nowNanos) {
    bulks = new Lane(usualBulkBytes, 2 * usualBulkBytes);
    acknowledgedNanos = nowNanos - STALLED;
  }

  /** Returns null if the part may begin. */
  @Nullable Obstacle obstacle(Part part, long nowNanos) {
    Lane lane = laneOf(part);
    boolean quick = lane.jobs.isEmpty() || nowNanos - lane.jobs.getFirst().sinceNanos < QUICK;
    if (lane.load < (quick ? lane.most : lane.usual)) {
      return null;
    }
    return nowNanos - acknowledgedNanos < STALLED ? Obstacle.BUSY : Obstacle.OVERLOADED;
  }

  Job begin(Part part, long nowNanos) {
    long load =
        part.bulk()
            ? part.ops().stream().mapToLong(op -> Math.max(LEAST_WRITE_BYTES, op.bytes())).sum()
            : 1;
    var job = new Job(laneOf(part), load, nowNanos);
    job.lane.jobs.add(job);
    job.lane.load += load;
    return job;
  }

  private Lane laneOf(Part part) {
    return part.bulk() ? bulks : small;
  }
}
