package io.evenkeel.load;

import io.evenkeel.client.Terminal;
import java.io.PrintStream;

/** What became of the rows. A refused row is reported as soon as it is known. Thread-safe. */
final class Tally {
  private final PrintStream errors;
  private long created;
  private long replaced;
  private long resent;
  private long notNewer;
  private long refused;

  Tally(PrintStream errors) {
    this.errors = errors;
  }

  /** A row that was sent again may have replaced only its own first copy. */
  synchronized void add(long line, int status, String reason, boolean sentAgain) {
    switch (status) {
      case 201 -> created++;
      case 200 -> {
        if (sentAgain) {
          resent++;
        } else {
          replaced++;
        }
      }
      case 409 -> notNewer++;
      default -> refuse(line, reason);
    }
  }

  synchronized void refuse(long line, String reason) {
    refused++;
    errors.println("Line " + line + " was not loaded: " + Terminal.plain(reason, 400));
  }

  synchronized long loaded() {
    return created + replaced + resent;
  }

  synchronized long refused() {
    return refused;
  }

  synchronized String describe() {
    String text = "%,d new".formatted(created);
    if (replaced > 0) {
      text += ", %,d replaced a listing with the same id".formatted(replaced);
    }
    if (resent > 0) {
      text += ", %,d were there already when sent again".formatted(resent);
    }
    if (notNewer > 0) {
      text += ", %,d skipped because the index has that version or a later one".formatted(notNewer);
    }
    return text;
  }
}
