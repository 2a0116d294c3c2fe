package io.evenkeel.replication;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.store.Cut;
import java.util.concurrent.CompletableFuture;

/** Says whether this server's index may answer for a group. Cheap and thread-safe. */
@FunctionalInterface
public interface ShareGuard {
  CompletableFuture<Boolean> YES = CompletableFuture.completedFuture(true);
  CompletableFuture<Boolean> NO = CompletableFuture.completedFuture(false);

  /** Completes with whether both verdicts are a yes. */
  static CompletableFuture<Boolean> both(
      CompletableFuture<Boolean> one, CompletableFuture<Boolean> other) {
    return one.getNow(false) ? other : one.thenCombine(other, Boolean::logicalAnd);
  }

  /**
   * Whether this server holds the group's lease, its index has every write acknowledged 2 seconds
   * ago, and the listings still tell who owned them at that map version. Ask before opening the
   * index, which covers the age of what is opened, and again after searching it, which covers a
   * pause in between. The answer stands only if both were true.
   */
  boolean canAnswer(int group, long indexId, long mapVersion);

  /** The same for all the hashes that the group has in that map, which a split may have changed. */
  default boolean canAnswer(int group, long indexId, ClusterMap asOf) {
    return canAnswer(group, indexId, asOf.version());
  }

  /**
   * Whether a refusal of the group points to no failure: this server is in sync, its index follows
   * the group, and its lease has lapsed for no longer than on a starved machine.
   */
  default boolean needsOnlyTime(int group, long indexId, ClusterMap asOf) {
    return false;
  }

  /** Begins a search that has just come. */
  default Pass pass(long indexId, ClusterMap asOf) {
    return Pass.FREE;
  }

  /**
   * Keeps one search from going back on any reply, and any later one from going back on it. Confirm
   * each share, open the index at this cut, clear each share, and have the answer kept for {@link
   * #earlyNanos}. Refuse a share that is not confirmed, or not cleared.
   */
  interface Pass extends Cut {
    Pass FREE = new Pass() {};

    /**
     * Completes with whether the cut and {@link #canAnswer} take account of every edit of that
     * owner's share that any reply had shown when the search came. It may wait for another member,
     * or for the index.
     */
    default CompletableFuture<Boolean> confirm(int group, int owner) {
      return YES;
    }

    @Override
    default long of(int group) {
      return Long.MAX_VALUE;
    }

    /**
     * Completes with whether no member will answer without the share's edits that the opened index
     * shows, once {@link #earlyNanos} have passed.
     */
    default CompletableFuture<Boolean> clear(int group, int owner, Cut shown) {
      return YES;
    }

    /** How long from now the answer may not be shown. Ask when its shares are cleared. */
    default long earlyNanos() {
      return 0;
    }
  }
}
