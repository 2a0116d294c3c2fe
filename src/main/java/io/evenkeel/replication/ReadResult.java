package io.evenkeel.replication;

import io.evenkeel.store.Listing;

/** What a read of one id found. It reflects every write acknowledged or shown before it began. */
public sealed interface ReadResult {
  ReadResult ABSENT = new Absent();
  ReadResult UNCONFIRMED = new Unconfirmed();

  /** The listing, which is not a tombstone. */
  record Found(Listing listing) implements ReadResult {}

  /** The id was never written, or is deleted. */
  record Absent() implements ReadResult {}

  /** No member could vouch for the id in time. */
  record Unconfirmed() implements ReadResult {}
}
