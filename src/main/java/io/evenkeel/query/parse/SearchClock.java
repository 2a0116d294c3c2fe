package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What {@code now} stands for in one search. Where it only bears on scores it can be fixed at
 * another time, so that every page of a cursor has the same scores while filters follow the real
 * time.
 */
public final class SearchClock {
  private final long searchMillis;
  private @Nullable LongSupplier scoreMillis;
  private boolean scoring;

  SearchClock(long searchMillis) {
    this.searchMillis = searchMillis;
  }

  /** Parses a query. The time for scores is asked for only if they read it. */
  public <T> T withScoresAt(LongSupplier millis, Supplier<T> parse) {
    scoreMillis = millis;
    try {
      return parse.get();
    } finally {
      scoreMillis = null;
    }
  }

  /** Parses something that changes scores, and no match. */
  <T> T forScores(Supplier<T> parse) {
    boolean before = scoring;
    scoring = true;
    try {
      return parse.get();
    } finally {
      scoring = before;
    }
  }

  /** The same for clauses, unless one has a name, by which hits show that they match it. */
  <T> T forScores(List<JsonNode> clauses, Supplier<T> parse) {
    return clauses.stream().anyMatch(clause -> clause.findValue("_name") != null)
        ? parse.get()
        : forScores(parse);
  }

  long millis() {
    return scoring && scoreMillis != null ? scoreMillis.getAsLong() : searchMillis;
  }
}
