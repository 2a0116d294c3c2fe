package io.evenkeel.launch;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A node's standard error. The logger and stack traces print each line with one call, so whatever
 * users' text is in it can be kept from ending the line or steering a terminal.
 */
final class LogLines extends PrintStream {
  private static final int MOST_CHARACTERS = 16_384;

  /** Control characters but the tab, line and paragraph separators, and overrides of direction. */
  private static final Pattern UNSAFE =
      Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\u202a-\\u202e\\u2066-\\u2069&&[^\\t]]");

  LogLines(OutputStream out) {
    super(out, true, UTF_8);
  }

  @Override
  public void println(@Nullable String line) {
    String text = String.valueOf(line);
    String cut =
        text.length() > MOST_CHARACTERS ? text.substring(0, MOST_CHARACTERS) + "..." : text;
    super.println(
        UNSAFE
            .matcher(cut)
            .replaceAll(
                found ->
                    Matcher.quoteReplacement("\\u%04x".formatted((int) found.group().charAt(0)))));
  }

  @Override
  public void println(@Nullable Object line) {
    println(String.valueOf(line));
  }
}
