package io.evenkeel.load;

import io.evenkeel.client.Terminal;

/** A value from a file, as a message shows it. */
final class Quote {
  private Quote() {}

  static String of(String value) {
    return "'" + Terminal.plain(value, 60) + "'";
  }
}
