package io.evenkeel.replication;

import java.util.concurrent.CompletableFuture;

/** Says whether this server's index may answer for a group. Cheap and thread-safe. */
@FunctionalInterface
public interface ShareGuard {
  /**
   * Whether this server holds the group's lease, its index has every write acknowledged 2 seconds
   * ago, and the listings still tell who owned them at that map version. Ask before opening the
   * index, which covers the age of what is opened, and again after searching it, which covers a
   * pause in between. The answer stands only if both were true.
   */
  boolean canAnswer(int group, long indexId, long mapVersion);

  /**
   * Completes with whether {@link #canAnswer} takes account of every edit that a read has shown so
   * far. Ask once, when a search has come, and refuse the group if not. It waits for another member
   * if the index trails an edit. A guard that needs nobody's word keeps this default.
   */
  default CompletableFuture<Boolean> confirm(int group, long indexId, long mapVersion) {
    return CompletableFuture.completedFuture(true);
  }
}
