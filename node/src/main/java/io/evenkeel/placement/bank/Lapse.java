package io.evenkeel.placement.bank;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Health;
import io.evenkeel.wire.Since;
import java.util.List;
import java.util.Objects;

/**
 * A time in which the bank cannot vouch for the promise, though the map shows nothing wrong. It
 * lasts from when a server is late until all are counted again and every word is within its bounds,
 * or while a tracked word is excused and is uneven or may yet be levelled, or while moves may pass
 * caps.
 *
 * @param laggards some of the servers that are late, or were last
 * @param words those excused words, if no server is late
 */
public record Lapse(List<Integer> laggards, @Since(16) List<String> words) {
  /** How health's line about excused words begins. */
  public static final String OF_WORDS =
      "These words are in groups that reach too few servers to be level: ";

  private static final String OF_UNLEVELABLE = "Moves cannot keep these words within 1.3x: ";

  public Lapse {
    words = Objects.requireNonNullElse(words, List.of());
  }

  Lapse(List<Integer> laggards) {
    this(laggards, List.of());
  }

  /** The line that names every excused word, which replies add to health's own. */
  public static String ofUnlevelable(List<String> words) {
    return OF_UNLEVELABLE
        + String.join(", ", words)
        + ". Each is held near the best spread that its listings' groups allow.";
  }

  /** Whether one of health's problems is only that words are excused. */
  public static boolean isOfExcusedWords(String problem) {
    return problem.startsWith(OF_WORDS) || problem.startsWith(OF_UNLEVELABLE);
  }

  /** What health says of it. */
  public String problem(ClusterMap map) {
    if (!words.isEmpty()) {
      return OF_WORDS + Health.names(words) + ".";
    }
    if (laggards.isEmpty()) {
      return "Many words are over their limits, and moves are levelling them.";
    }
    List<String> names =
        laggards.stream()
            .filter(id -> id < map.servers().size())
            .map(id -> map.server(id).name())
            .toList();
    return "Word counts have been late from %s. Words may be uneven until all servers are counted again and moves have levelled them."
        .formatted(Health.names(names));
  }
}
