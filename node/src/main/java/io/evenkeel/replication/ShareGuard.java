package io.evenkeel.replication;

import io.evenkeel.map.ClusterMap;
import java.util.concurrent.CompletableFuture;

/** Says whether this server's index may answer for a group. Cheap and thread-safe. */
@FunctionalInterface
public interface ShareGuard {
  CompletableFuture<Boolean> YES = CompletableFuture.completedFuture(true);
  CompletableFuture<Boolean> NO = CompletableFuture.completedFuture(false);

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

  /**
   * Completes with whether {@link #canAnswer} takes account of every edit of that owner's share
   * that any reply has shown so far. Ask once, when a search has come, and refuse the share if not.
   * If the index trails an edit, it may wait for another member, or for the index.
   */
  default CompletableFuture<Boolean> confirm(int group, int owner, long indexId, ClusterMap asOf) {
    return YES;
  }

  /**
   * Completes with whether no member will answer any more without the edits that the index now has
   * of that share. Ask after opening the index, hold the answer until then, and refuse the share if
   * not. An owner does not wait for its own listings.
   */
  default CompletableFuture<Boolean> clear(int group, int owner, long indexId, ClusterMap asOf) {
    return YES;
  }
}
