package io.evenkeel.replication.log;

import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * The deletes that a server has logged while older attempts can still be admitted. An attempt that
 * one of them overtook may be from a client that gave up on it, and then deleted the listing
 * through another router. It is declined, and its router sends it again only if that client still
 * waits.
 */
final class RecentDeletes {
  private record Key(long indexId, String id) {}

  /** Oldest first. */
  private final LinkedHashMap<Key, Long> loggedNanos = new LinkedHashMap<>();

  void logged(List<WriteOp> ops, long nowNanos) {
    ops.stream()
        .filter(op -> op.kind() == WriteOp.Kind.DELETE)
        .forEach(op -> loggedNanos.putLast(new Key(op.indexId(), op.id()), nowNanos));
  }

  /**
   * Whether one of the listings was deleted after an attempt with that expiry may have been sent.
   */
  boolean overtook(List<WriteOp> ops, long expiresNanos) {
    long sentNanos = expiresNanos - Timing.ADMISSION + Timing.drift(Timing.ADMISSION);
    return !loggedNanos.isEmpty()
        && ops.stream()
            .filter(op -> op.kind() != WriteOp.Kind.DELETE)
            .map(op -> loggedNanos.get(new Key(op.indexId(), op.id())))
            .anyMatch(deletedNanos -> deletedNanos != null && deletedNanos - sentNanos > 0);
  }

  void forgetOld(long nowNanos) {
    while (!loggedNanos.isEmpty()
        && nowNanos - loggedNanos.firstEntry().getValue() > Timing.ADMISSION) {
      loggedNanos.pollFirstEntry();
    }
  }
}
