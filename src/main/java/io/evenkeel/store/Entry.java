package io.evenkeel.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of a group's log, applied whole or not at all. */
public record Entry(LogPoint point, Marks marks, List<Edit> edits, @Nullable Receipt receipt) {
  static final long BYTES_BESIDES_EDITS = 128;

  static long bytesWithoutSource(String id) {
    return 72L + id.length();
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
