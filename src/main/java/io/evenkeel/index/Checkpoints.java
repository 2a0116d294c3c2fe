package io.evenkeel.index;

import io.evenkeel.runtime.Clock;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one follower's {@link Checkpoint} of use. Confined to the indexer's thread. */
final class Checkpoints {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);

  /** Half of the least that a group's log keeps, so that it reaches back to the last checkpoint. */
  private static final long MOST_UNSAVED_BYTES = 64 << 10;

  /** While writes pour in, checkpoints take about one part in this many of the time. */
  private static final int REST_FACTOR = 200;

  private static final long LONGEST_REST_NANOS = Duration.ofSeconds(1).toNanos();

  private final CheckpointFile file;
  private final StoreFollower follower;
  private final Clock clock;
  private long savedBaseChanges;
  private long restedAtNanos;

  /** Has a new follower go on from the file's checkpoint, if there is one. */
  Checkpoints(CheckpointFile file, StoreFollower follower, Clock clock) {
    this.file = file;
    this.follower = follower;
    this.clock = clock;
    restedAtNanos = clock.nowNanos();
    Checkpoint last = file.read();
    if (last != null) {
      follower.restore(last);
    }
    savedBaseChanges = follower.index().baseChanges();
  }

  /** Returns how long the next call can wait, unless the follower does more work. */
  long saveIfDue() {
    // A fold deletes files that the last checkpoint needs, so the next does not wait, unless writes
    // pour in and the log would soon not reach it.
    boolean folded = follower.index().baseChanges() != savedBaseChanges;
    long unsaved = follower.mostUnsavedBytes();
    long rest = restedAtNanos - clock.nowNanos();
    if (!folded && unsaved < MOST_UNSAVED_BYTES) {
      return Long.MAX_VALUE;
    } else if (rest > 0 && unsaved >= MOST_UNSAVED_BYTES) {
      return rest;
    }
    long started = clock.nowNanos();
    save();
    savedBaseChanges = follower.index().baseChanges();
    long now = clock.nowNanos();
    restedAtNanos = now + Math.min(REST_FACTOR * (now - started), LONGEST_REST_NANOS);
    return Long.MAX_VALUE;
  }

  /** A checkpoint only speeds up a start, so searches go on if the disk has no room for it. */
  void save() {
    try {
      file.write(follower.checkpoint());
    } catch (IOException e) {
      LOG.warn("the search index has no new checkpoint, so the next start may be slow", e);
      discard();
    }
  }

  /** Makes the next start compare every listing, for when the index may be wrong. */
  void discard() {
    file.delete();
  }
}
