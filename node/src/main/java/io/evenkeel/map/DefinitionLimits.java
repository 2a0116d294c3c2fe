package io.evenkeel.map;

import java.util.IntSummaryStatistics;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How long the indexes' definitions may be. Every node holds them all. */
public final class DefinitionLimits {
  private static final int MOST_CHARS = 1 << 20;
  static final int MOST_CHARS_IN_ALL = 8 << 20;

  private DefinitionLimits() {}

  /** Why one map cannot hold these definitions, or null if it can. */
  public static @Nullable String problem(Stream<String> definitions) {
    IntSummaryStatistics chars = definitions.mapToInt(String::length).summaryStatistics();
    if (chars.getMax() > MOST_CHARS) {
      return "the settings, mappings and aliases of an index may have at most "
          + MOST_CHARS
          + " characters";
    }
    return chars.getSum() > MOST_CHARS_IN_ALL
        ? "all indexes' settings, mappings and aliases together may have at most "
            + MOST_CHARS_IN_ALL
            + " characters"
        : null;
  }
}
