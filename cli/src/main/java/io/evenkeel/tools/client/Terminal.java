package io.evenkeel.tools.client;

import java.util.regex.Pattern;

/** Makes users' text safe to print. */
public final class Terminal {
  private static final Pattern CONTROLS =
      Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\u202A-\\u202E]+");

  private Terminal() {}

  /** One line of at most so many characters, with nothing that a terminal would obey. */
  public static String plain(String text, int maxCharacters) {
    String line = CONTROLS.matcher(text).replaceAll(" ");
    return line.codePointCount(0, line.length()) <= maxCharacters
        ? line
        : line.substring(0, line.offsetByCodePoints(0, maxCharacters - 3)) + "...";
  }
}
