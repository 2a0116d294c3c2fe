package io.evenkeel.statistics;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latest versions of one edition's counts, which a keeper holds for paging cursors. */
final class EditionVersions {
  private static final int FEWEST = 2;

  private static final int MOST = Statistics.VERSION_STRIDE / 2;

  private static final long BYTES_OF_ALL_INDEXES = 32 << 20;

  private static final long RARE_BYTES_OF_ALL_INDEXES = 64 << 20;

  private final Deque<Published> kept = new ArrayDeque<>();

  @Nullable Published newest() {
    return kept.peekLast();
  }

  @Nullable Published find(int version) {
    return kept.stream().filter(each -> each.version() == version).findFirst().orElse(null);
  }

  Stream<Published> all() {
    return kept.stream();
  }

  /** Makes it the newest. That many indexes share the room. */
  void keep(Published published, int indexes) {
    kept.removeIf(each -> each.version() == published.version());
    kept.addLast(published);
    while (kept.size() > MOST || (kept.size() > FEWEST && overflows(indexes))) {
      kept.removeFirst();
    }
  }

  private boolean overflows(int indexes) {
    return all().mapToLong(EditionVersions::bytes).sum() * indexes > BYTES_OF_ALL_INDEXES
        || all().mapToLong(EditionVersions::rareBytes).sum() * indexes > RARE_BYTES_OF_ALL_INDEXES;
  }

  private static long rareBytes(Published published) {
    RareCounts rare = published.rare();
    return rare == null ? 0 : rare.bytes();
  }

  private static long bytes(Published published) {
    return published.counts().fields().entrySet().stream()
        .mapToLong(field -> 150 + 2L * field.getKey().length() + field.getValue().terms().length)
        .sum();
  }
}
