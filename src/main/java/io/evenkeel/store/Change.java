package io.evenkeel.store;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One id before and after a committed write or move. Either side may be a tombstone.
 *
 * @param before null if the id was not stored
 * @param after null when a tombstone is forgotten
 */
public record Change(@Nullable Listing before, @Nullable Listing after) {
  /** Whichever side exists, the later if both do: the place to read the id and its hash from. */
  public Listing latest() {
    return after != null ? after : Objects.requireNonNull(before);
  }

  /** Whether a listing became a tombstone. */
  public boolean isDelete() {
    return before != null && !before.deleted() && after != null && after.deleted();
  }

  /** Whether only the owner changed. */
  public boolean isMove() {
    return before != null && after != null && before.seqNo() == after.seqNo();
  }
}
