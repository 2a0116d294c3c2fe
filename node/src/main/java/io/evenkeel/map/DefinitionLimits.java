package io.evenkeel.map;

import java.util.IntSummaryStatistics;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How long the indexes' definitions may be. Every node holds them all. */
public final class DefinitionLimits {
  /** What a user may state for one edition. Routers check it, since they can read a definition. */
  public static final int MOST_STATED_CHARS = 1 << 20;

  public static final String TOO_MUCH_STATED =
      "the settings, mappings and aliases of an index may have at most "
          + MOST_STATED_CHARS
          + " characters";

  /** Leaves room for a second edition or a restore's note, and for what the cluster adds. */
  private static final int MOST_CHARS = 3 * MOST_STATED_CHARS;

  /** Below this feature level, a definition has no such room. */
  private static final int ROOM_LEVEL = 18;

  static final int MOST_CHARS_IN_ALL = 8 << 20;

  private DefinitionLimits() {}

  /** Why a map of that level cannot hold these definitions, or null if it can. */
  public static @Nullable String problem(Stream<String> definitions, int featureLevel) {
    IntSummaryStatistics chars = definitions.mapToInt(String::length).summaryStatistics();
    if (chars.getMax() > (featureLevel < ROOM_LEVEL ? MOST_STATED_CHARS : MOST_CHARS)) {
      return TOO_MUCH_STATED;
    }
    return chars.getSum() > MOST_CHARS_IN_ALL
        ? "all indexes' settings, mappings and aliases together may have at most "
            + MOST_CHARS_IN_ALL
            + " characters"
        : null;
  }
}
