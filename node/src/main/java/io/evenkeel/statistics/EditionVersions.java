package io.evenkeel.statistics;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The latest versions of one edition's counts, which a keeper holds for paging cursors. */
final class EditionVersions {
  private static final int FEWEST = 2;

  private static final int MOST = Statistics.VERSION_STRIDE / 2;

  private static final long BYTES_OF_ALL_INDEXES = 32 << 20;

  private final Deque<Published> kept = new ArrayDeque<>();

  @Nullable Published newest() {
    return kept.peekLast();
  }

  @Nullable Published find(int version) {
    return kept.stream().filter(each -> each.version() == version).findFirst().orElse(null);
  }

  /** Makes it the newest. That many indexes share the room. */
  void keep(Published published, int indexes) {
    kept.removeIf(each -> each.version() == published.version());
    kept.addLast(published);
    long bytes = kept.stream().mapToLong(EditionVersions::bytes).sum();
    while (kept.size() > MOST || (kept.size() > FEWEST && bytes * indexes > BYTES_OF_ALL_INDEXES)) {
      bytes -= bytes(kept.removeFirst());
    }
  }

  private static long bytes(Published published) {
    return published.counts().fields().entrySet().stream()
        .mapToLong(field -> 150 + 2L * field.getKey().length() + field.getValue().terms().length)
        .sum();
  }
}
