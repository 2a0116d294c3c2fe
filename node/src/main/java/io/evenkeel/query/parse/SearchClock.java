package io.evenkeel.query.parse;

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
  private boolean realTime;
  private int readsForScores;
  private boolean read;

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

  /** Whether anything that is parsed so far rests on the time. */
  public boolean isRead() {
    return read;
  }

  /** How often it has given another time than the real one. */
  int readsForScores() {
    return readsForScores;
  }

  /** Parses something with the real time throughout. */
  <T> T atRealTime(Supplier<T> parse) {
    boolean before = realTime;
    realTime = true;
    try {
      return parse.get();
    } finally {
      realTime = before;
    }
  }

  /**
   * Seeds random scores. It is the same at the real time, since a near seed gives unrelated scores.
   */
  long seed() {
    read = true;
    return scoreMillis == null ? searchMillis : scoreMillis.getAsLong();
  }

  long millis() {
    read = true;
    long millis =
        scoring && !realTime && scoreMillis != null ? scoreMillis.getAsLong() : searchMillis;
    readsForScores += millis == searchMillis ? 0 : 1;
    return millis;
  }
}
