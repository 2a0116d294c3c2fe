package io.evenkeel.replication.log;

import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Placer;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The parts that the placer has told to wait. They stay at the leader, and cost nothing until the
 * placer wakes one or its attempt runs out.
 */
final class Parked {
  /** One attempt at one part. */
  interface Attempt {
    Part part();

    /** Returns null if it is admitted, and {@link Obstacle#UNEVEN} if it is to wait. */
    @Nullable Obstacle admit(Placer.Waiter waiter);

    void decline(Obstacle obstacle);
  }

  private final Loop loop;

  /** Oldest first. */
  private final SequencedSet<Entry> entries = new LinkedHashSet<>();

  Parked(Loop loop) {
    this.loop = loop;
  }

  /** Admits, declines or parks it. */
  void offer(Attempt attempt, Placer.Rank rank) {
    loop.requireInLoop();
    new Entry(attempt, rank).tryNow();
  }

  /**
   * Declines those that have waited too long for their routers to be sure that clients still do.
   */
  void expire() {
    loop.requireInLoop();
    while (!entries.isEmpty()
        && loop.nowNanos() - entries.getFirst().sinceNanos >= Timing.LONGEST_PARKING) {
      entries.getFirst().end(Obstacle.UNEVEN);
    }
  }

  private final class Entry {
    final long sinceNanos = loop.nowNanos();
    private final Attempt attempt;
    private final Placer.Rank rank;
    private volatile @Nullable Try current;

    Entry(Attempt attempt, Placer.Rank rank) {
      this.attempt = attempt;
      this.rank = rank;
    }

    void tryNow() {
      var next = new Try();
      current = next;
      Obstacle obstacle = attempt.admit(next);
      if (obstacle == Obstacle.UNEVEN) {
        entries.add(this);
      } else {
        end(obstacle);
      }
    }

    void end(@Nullable Obstacle obstacle) {
      current = null;
      entries.remove(this);
      if (obstacle != null) {
        attempt.decline(obstacle);
      }
    }

    private final class Try implements Placer.Waiter {
      @Override
      public Object part() {
        return attempt.part().request();
      }

      @Override
      public Placer.Rank rank() {
        return rank;
      }

      @Override
      public boolean isOver() {
        return !equals(current);
      }

      @Override
      public CompletableFuture<Void> wake() {
        var tried = new CompletableFuture<Void>();
        loop.execute(
            () -> {
              if (!isOver()) {
                tryNow();
              }
              tried.complete(null);
            });
        return tried;
      }
    }
  }
}
