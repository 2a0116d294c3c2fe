package io.evenkeel.store;

import io.evenkeel.wire.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One step of a group's log, applied whole or not at all.
 *
 * @param millis when it was made, on its leader's wall clock, or 0 if it need not be kept in the
 *     {@link EntryHistory}. From feature level 17 it is negated if the clocks disagreed
 */
public record Entry(
    LogPoint point,
    Marks marks,
    List<Edit> edits,
    @Nullable Receipt receipt,
    @Since(7) Long millis) {
  static final long BYTES_BESIDES_EDITS = 128;

  public Entry {
    millis = Objects.requireNonNullElse(millis, 0L);
  }

  /** An entry without a time. */
  public Entry(LogPoint point, Marks marks, List<Edit> edits, @Nullable Receipt receipt) {
    this(point, marks, edits, receipt, 0L);
  }

  static long bytesWithoutSource(String id) {
    return 72L + id.length();
  }

  /** When it was made. If that {@linkplain #isDoubted is in doubt}, the latest that it can be. */
  public long madeMillis() {
    return Math.abs(millis);
  }

  public boolean isDoubted() {
    return millis < 0;
  }

  /** The listings and tombstones that it writes. */
  public List<Listing> written() {
    var written = new ArrayList<Listing>(edits.size());
    for (Edit edit : edits) {
      if (edit instanceof Edit.Write write) {
        written.add(write.listing());
      }
    }
    return written;
  }

  public long position() {
    return point.position();
  }

  /** Roughly its encoded size. */
  public long bytes() {
    long bytes = BYTES_BESIDES_EDITS;
    for (Edit edit : edits) {
      bytes +=
          edit instanceof Edit.Write write
              ? write.listing().bytes()
              : bytesWithoutSource(edit.id());
    }
    return bytes;
  }
}
