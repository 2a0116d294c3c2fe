package io.evenkeel.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of a group's log, applied whole or not at all. */
public record Entry(LogPoint point, Marks marks, List<Edit> edits, @Nullable Receipt receipt) {
  public long position() {
    return point.position();
  }

  /** Roughly its encoded size. */
  public long bytes() {
    long bytes = 128;
    for (Edit edit : edits) {
      bytes +=
          edit instanceof Edit.Write write ? write.listing().bytes() : 72L + edit.id().length();
    }
    return bytes;
  }
}
