package io.evenkeel.rest.search;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.statistics.KeptNotes;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The lasting notes on the pages of one point in time. Each call fails with a 503 unless a keeper
 * that would know them answers.
 *
 * @param token the {@link KeptNotes#token} at its start
 */
record PageNotes(KeptNotes kept, OptionalLong token, long view, long startMillis) {
  /** A name can have a note of only one of these. */
  enum Kind {
    FILLED(1),
    PLAIN(2);

    private final byte code;

    Kind(int code) {
      this.code = (byte) code;
    }
  }

  /** False if it was opened during an upgrade. It then takes no note. */
  boolean areKept() {
    return token.isPresent();
  }

  /** The name, made unlike those of other points in time. */
  String key(String name) {
    return Long.toHexString(view) + " " + name;
  }

  /** Gives false if the name has a note of another kind, or may have had. */
  CompletableFuture<Boolean> leave(String name, Kind kind) {
    byte[] note = {kind.code};
    return kept.rememberUnder(token.orElseThrow(), key(name), startMillis, note)
        .thenApply(outcome -> !isTaken(outcome));
  }

  /** Whether the name has a note, or may have had. */
  CompletableFuture<Boolean> has(String name) {
    return kept.recallUnder(token.orElseThrow(), key(name), startMillis)
        .thenApply(PageNotes::isTaken);
  }

  private static boolean isTaken(KeptNotes.Outcome outcome) {
    return switch (outcome) {
      case KEPT -> false;
      case KEY_TAKEN -> true;
      case NO_KEEPER ->
          throw ApiException.unanswered(
              "no server that knows which pages of this point in time were read has answered, so this one might repeat listings. Try again, or open a new point in time");
    };
  }
}
