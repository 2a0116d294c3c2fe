package io.evenkeel.tools.load;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The words in a field's name, by which its purpose is guessed. */
final class NameWords {
  private static final Pattern BETWEEN =
      Pattern.compile("[^\\p{L}\\p{N}]+|(?<=\\p{Ll})(?=\\p{Lu})");

  private NameWords() {}

  /** {@code postedAt}, {@code posted_at} and {@code Posted At} all give "posted" and "at". */
  static Stream<String> of(String name) {
    return BETWEEN
        .splitAsStream(name)
        .filter(word -> !word.isEmpty())
        .map(word -> word.toLowerCase(Locale.ROOT));
  }

  static String last(String name) {
    return of(name).reduce("", (_, word) -> word);
  }

  static Set<String> setOf(String words) {
    return Set.of(words.split(" ", -1));
  }
}
