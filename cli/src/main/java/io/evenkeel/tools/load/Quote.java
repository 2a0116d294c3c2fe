package io.evenkeel.tools.load;

import io.evenkeel.tools.client.Terminal;
import java.util.Collection;
import java.util.stream.Collectors;

/** A value from a file, as a message shows it. */
final class Quote {
  private Quote() {}

  /** The first ten. */
  static String all(Collection<String> values) {
    return values.stream()
        .limit(10)
        .map(Quote::of)
        .collect(Collectors.joining(", ", "", values.size() > 10 ? " and more" : ""));
  }

  static String of(String value) {
    return "'" + Terminal.plain(value, 60) + "'";
  }
}
