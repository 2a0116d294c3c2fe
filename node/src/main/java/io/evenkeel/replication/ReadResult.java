package io.evenkeel.replication;

import io.evenkeel.store.Listing;
import io.evenkeel.wire.Since;
import org.jspecify.annotations.Nullable;

/** What a read of one id found. It reflects every write acknowledged or shown before it began. */
public sealed interface ReadResult {
  ReadResult ABSENT = new Absent(0L);
  ReadResult UNCONFIRMED = new Unconfirmed();

  /** The listing, which is not a tombstone. */
  record Found(Listing listing) implements ReadResult {}

  /**
   * The id was never written, or is deleted.
   *
   * @param version that of the delete, or 0 if there was none
   */
  record Absent(@Since(16) @Nullable Long version) implements ReadResult {}

  /** No member could vouch for the id in time. */
  record Unconfirmed() implements ReadResult {}
}
