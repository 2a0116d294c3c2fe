package io.evenkeel.store;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One id before and after a committed write or move. Either side may be a tombstone.
 *
 * @param before null if the id was not stored
 * @param after null when the id is {@linkplain Edit.Forget forgotten}
 * @param analysis that of {@code after}, from a write's router or a move's leader, or {@link
 *     #UNANALYSED}. It is never stored, so a change that was read back from a log lacks it
 */
public record Change(@Nullable Listing before, @Nullable Listing after, byte[] analysis) {
  @SuppressWarnings("MutablePublicArray") // It is empty.
  public static final byte[] UNANALYSED = {};

  private static final int BYTES_BESIDES_SOURCES = 128;

  public Change(@Nullable Listing before, @Nullable Listing after) {
    this(before, after, UNANALYSED);
  }

  /** Roughly how much of the heap they take. */
  public static long bytes(List<Change> changes) {
    long bytes = 0;
    for (Change change : changes) {
      bytes += BYTES_BESIDES_SOURCES + change.analysis.length + change.latest().bytes();
      if (change.before != null && change.after != null && !change.isMove()) {
        bytes += change.before.bytes(); // The sides of a move share their source.
      }
    }
    return bytes;
  }

  /** About the {@linkplain Entry#bytes size of the entry} that made them. */
  public static long loggedBytes(List<Change> changes) {
    long bytes = Entry.BYTES_BESIDES_EDITS;
    for (Change change : changes) {
      Listing latest = change.latest();
      bytes += change.isMove() ? Entry.bytesWithoutSource(latest.id()) : latest.bytes();
    }
    return bytes;
  }

  /** Whichever side exists, the later if both do: the place to read the id and its hash from. */
  public Listing latest() {
    return after != null ? after : Objects.requireNonNull(before);
  }

  /** Whether a listing was edited or deleted. */
  public boolean outdatesAListing() {
    return before != null && !before.deleted() && after != null && !isMove();
  }

  /** Whether only the owner changed. */
  public boolean isMove() {
    return before != null && after != null && before.seqNo() == after.seqNo();
  }
}
