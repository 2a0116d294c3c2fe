package io.evenkeel.tools.load;

import io.evenkeel.tools.client.Terminal;
import java.io.PrintStream;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What became of the rows. A refused row is reported as soon as it is known. Thread-safe. */
final class RowTally {
  enum Fate {
    CREATED("new"),
    REPLACED("replaced a listing with the same id"),
    CONFIRMED_LATER("found stored after a lost reply"),
    /** It is counted under one of the above too. */
    MISFIT("of them have values that the mapping cannot index"),
    NOT_NEWER("skipped because the index has that version or a later one"),
    DELETED_SINCE("skipped because the index has a later delete"),
    DELETE_RECORDED("deleted ids recorded"),
    DELETE_APPLIED("older listings deleted");

    private final String words;

    Fate(String words) {
      this.words = words;
    }
  }

  private final PrintStream errors;
  private final Map<Fate, Long> counts = new EnumMap<>(Map.of(Fate.CREATED, 0L));
  private long refused;

  RowTally(PrintStream errors) {
    this.errors = errors;
  }

  synchronized void add(Fate fate) {
    counts.merge(fate, 1L, Long::sum);
  }

  synchronized void refuse(long line, String reason) {
    refused++;
    errors.println("Line " + line + " was not loaded: " + Terminal.plain(reason, 400));
  }

  synchronized long loaded() {
    return Stream.of(Fate.CREATED, Fate.REPLACED, Fate.CONFIRMED_LATER)
        .mapToLong(fate -> counts.getOrDefault(fate, 0L))
        .sum();
  }

  synchronized long refused() {
    return refused;
  }

  synchronized String describe() {
    return counts.entrySet().stream()
        .map(count -> "%,d %s".formatted(count.getValue(), count.getKey().words))
        .collect(Collectors.joining(", "));
  }
}
