package io.evenkeel.replication.client;

import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Permit;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Limits the bytes that a router has under way to each group, and queues or refuses the rest. Each
 * group has its own window, so one that is stalled holds up no other.
 */
final class Windows {
  private static final long WINDOW_BYTES = 512 << 10;

  /** A queue that has stood this long, with its group at work, is no mere burst. */
  private static final long STANDING = 2 * Timing.SECOND;

  // Such a queue takes no new request while this many wait in all. Clients that wait for their
  // replies seldom have more under way, and a small cluster stores them in seconds.
  private static final long MOST_QUEUED_BULK_WRITES = 20_000;
  private static final long MOST_QUEUED_SMALL_PARTS = 2_000;

  /**
   * Small requests have a window of their own, so that bulks that have to wait do not hold them.
   */
  private record Lane(int group, boolean bulk) {}

  private static final class Window {
    final ArrayDeque<PendingPart> waiting = new ArrayDeque<>();
    long bytes;

    /** When a part was last refused because the leader stayed busy. */
    OptionalLong shedNanos = OptionalLong.empty();

    OptionalLong acknowledgedNanos = OptionalLong.empty();

    /**
     * Since when acknowledgements have come without a stall, such as a failover or a wait for room.
     */
    long flowingSinceNanos;

    void acknowledged(boolean whole, long nowNanos) {
      flowingSinceNanos = whole && flows(nowNanos) ? flowingSinceNanos : nowNanos;
      acknowledgedNanos = OptionalLong.of(nowNanos);
    }

    /** Whether parts wait long although the group has been at work all the while. */
    boolean hasStandingQueue(long nowNanos) {
      return !waiting.isEmpty()
          && flows(nowNanos)
          && nowNanos - flowingSinceNanos > STANDING
          && nowNanos - waiting.getFirst().createdNanos > STANDING;
    }

    private boolean flows(long nowNanos) {
      return acknowledgedNanos.isPresent()
          && nowNanos - acknowledgedNanos.getAsLong() < Timing.LEASE;
    }
  }

  private final Clock clock;
  private final Consumer<PendingPart> onStart;
  private final Map<Lane, Window> windows = new HashMap<>();
  private long queuedBulkWrites;
  private long queuedSmallParts;

  /** {@code onStart} gets each part once its window has room for it. */
  Windows(Clock clock, Consumer<PendingPart> onStart) {
    this.clock = clock;
    this.onStart = onStart;
  }

  /** Whether the first part of a request should be refused, and not queued. */
  boolean isCrowdedFor(PendingPart pending) {
    Window window = of(pending);
    boolean crowded =
        pending.part.bulk()
            ? queuedBulkWrites >= MOST_QUEUED_BULK_WRITES
            : queuedSmallParts >= MOST_QUEUED_SMALL_PARTS;
    return crowded && window.hasStandingQueue(clock.nowNanos());
  }

  /** Starts the part in its turn, unless it fails first. */
  void add(PendingPart pending) {
    Window window = of(pending);
    window.waiting.add(pending);
    countQueued(pending.part, 1);
    fill(window);
  }

  /** Starts a part ahead of those that wait. */
  void start(PendingPart pending) {
    pending.windowBytes = pending.bytes;
    of(pending).bytes += pending.bytes;
    pending.start(clock.nowNanos());
    onStart.accept(pending);
  }

  /** Gives the part's room to the next. It may be called again. */
  void leave(PendingPart pending) {
    Window window = of(pending);
    window.bytes -= pending.windowBytes;
    pending.windowBytes = 0;
    fill(window);
  }

  /** Notes that the part's leader has logged it, {@code whole} or in part. */
  void acknowledged(PendingPart pending, boolean whole) {
    of(pending).acknowledged(whole, clock.nowNanos());
  }

  /** Notes that the part's leader is busy, and says whether the part is to be given up. */
  boolean sheds(PendingPart pending) {
    long now = clock.nowNanos();
    Window window = of(pending);
    pending.crowdedOut(
        window.shedNanos.isPresent() && now - window.shedNanos.getAsLong() < PendingPart.BURST,
        now);
    if (pending.isShed()) {
      window.shedNanos = OptionalLong.of(now);
    }
    return pending.isShed();
  }

  /** Whether the room for bulks is nearly full, and not for a few slow ones of so many groups. */
  boolean areSwamped(int groups) {
    if (queuedBulkWrites < MOST_QUEUED_BULK_WRITES * 3 / 4) {
      return false;
    }
    long now = clock.nowNanos();
    long queuing =
        windows.entrySet().stream()
            .filter(each -> each.getKey().bulk && each.getValue().hasStandingQueue(now))
            .count();
    return 2 * queuing > groups;
  }

  private void fill(Window window) {
    while (window.bytes < WINDOW_BYTES && !window.waiting.isEmpty()) {
      PendingPart pending = window.waiting.remove();
      countQueued(pending.part, -1);
      long patience = window.flows(clock.nowNanos()) ? Timing.LONGEST_WRITE : Timing.WRITE_DEADLINE;
      if (pending.permit.state() == Permit.State.ENDED) {
        pending.fail(WriteErrors.unwanted());
      } else if (clock.nowNanos() - pending.createdNanos > patience) {
        pending.fail(WriteErrors.refused(pending.part.group(), Obstacle.OVERLOADED));
      } else {
        start(pending);
      }
    }
  }

  private void countQueued(Part part, long step) {
    if (part.bulk()) {
      queuedBulkWrites += step * part.ops().size();
    } else {
      queuedSmallParts += step;
    }
  }

  private Window of(PendingPart pending) {
    return windows.computeIfAbsent(
        new Lane(pending.part.group(), pending.part.bulk()), _ -> new Window());
  }
}
