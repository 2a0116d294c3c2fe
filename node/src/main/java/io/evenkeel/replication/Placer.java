package io.evenkeel.replication;

import io.evenkeel.map.Replica;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the server that will serve a new listing, and may make a write wait. Called by a leader,
 * on the replication loop.
 */
@FunctionalInterface
public interface Placer {
  /** Picks by the id's hash alone, and makes nothing wait. */
  Placer BY_HASH =
      write -> {
        Owner kept = write.step().kept();
        return kept != null ? kept.server() : byHash(write.step().idHash(), write.candidates());
      };

  /** What {@link #admit} returns for a write that is not to be logged yet. */
  int WAIT = -1;

  /** The same, but the request's later writes to other ids may be logged before it. */
  int PASS_OVER = -2;

  /**
   * As {@link #WAIT}, for a new listing that waits behind others of its index. That may take long,
   * so it holds up no other request.
   */
  int NO_TURN = -3;

  /**
   * A write that adds, changes or deletes a listing.
   *
   * @param before the stored listing or tombstone
   * @param kept the owner that it must keep, or null if the placer chooses one
   * @param leavesIn if some searches must still find it on its tombstone's server, the first
   *     generation in which they need not. Otherwise 0
   */
  record Step(
      WriteOp op, long idHash, @Nullable Listing before, @Nullable Owner kept, long leavesIn) {
    /** Its owner if the placer answers with that server. */
    public Owner ownerOn(int server) {
      if (kept != null) {
        return kept;
      }
      if (before == null || leavesIn == 0) {
        return Owner.of(server);
      }
      Owner old = before.owner();
      return server == old.server() ? old : old.movedTo(server, leavesIn);
    }
  }

  /**
   * A step that is logged unless it has to wait.
   *
   * @param position where in the group's log it would be
   * @param seqNo the number that it would get
   * @param candidates one or more servers, in rising order. The array must not be changed
   * @param following the writes that come after it in the same request
   * @param preview reads the steps that the first of those would be, as things stand
   * @param waiter its part, which the placer must wake if it logs none of its writes
   */
  record Write(
      int group,
      long position,
      long seqNo,
      int[] candidates,
      Step step,
      List<WriteOp> following,
      Supplier<List<Step>> preview,
      Waiter waiter) {}

  /**
   * A part's place among those that wait: small requests go first, and then whoever has gone
   * longest without room.
   */
  record Rank(boolean bulk, long sinceNanos) implements Comparable<Rank> {
    @Override
    public int compareTo(Rank other) {
      return bulk != other.bulk
          ? Boolean.compare(bulk, other.bulk)
          : Long.signum(sinceNanos - other.sinceNanos);
    }
  }

  /** One try at a part, for as long as the part waits after it. Thread-safe. */
  interface Waiter {
    /** The same for all tries at one part, also after its router has renewed it. */
    Object part();

    Rank rank();

    /** Whether the part has been tried again since, or waits no more. */
    boolean isOver();

    /** Tries the part again on the loop, unless this is over, and then completes. */
    CompletableFuture<Void> wake();
  }

  /** Returns the write's server, {@link #WAIT}, {@link #PASS_OVER} or {@link #NO_TURN}. */
  int admit(Write write);

  /** Hears that a try has offered its last write. */
  default void tried(Waiter waiter) {}

  /**
   * A number that rises while moves work on a word for which writes wait, or writes at any leader
   * change it.
   */
  default long advances() {
    return 0;
  }

  /** Whether it would choose a server again for an id that was deleted, once that is safe. */
  default boolean choosesAnew() {
    return false;
  }

  /** Hears, off the loop, of a live listing that a write is about to replace. */
  default void foresee(int group, Listing replaced) {}

  /**
   * Hears that this server has caught up in every group that it was out of. It joins them when this
   * completes. {@code following} turns false when it has joined them, or has fallen behind again.
   */
  default CompletableFuture<Void> readmit(BooleanSupplier following) {
    return CompletableFuture.completedFuture(null);
  }

  /** Whether that run may be given listings though it has yet to join. */
  default boolean isReadmitting(Replica run) {
    return false;
  }

  static int byHash(long idHash, int[] candidates) {
    return candidates[Math.floorMod(idHash, candidates.length)];
  }
}
