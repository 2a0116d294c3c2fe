package io.evenkeel.query.script;

import java.util.Locale;
import java.util.function.UnaryOperator;

/**
 * Gives what the JDK's {@code toLowerCase} and {@code toUpperCase} give. Those copy the whole text
 * for each letter that grows, and read a whole word again and again to tell a final sigma. So they
 * are given short pieces, and a word with a sigma is paid for first.
 */
final class LetterCase {
  private static final int PIECE = 64;
  private static final char SIGMA = 'Σ';

  /** What it takes to begin looking for a word's ends, in characters. */
  private static final int LOOK = 32;

  private LetterCase() {}

  static String upper(String text, Frame frame) {
    return inPieces(text, piece -> piece.toUpperCase(Locale.ROOT), frame);
  }

  static String lower(String text, Frame frame) {
    if (text.indexOf(SIGMA) < 0) {
      return inPieces(text, piece -> piece.toLowerCase(Locale.ROOT), frame);
    }
    var lower = new StringBuilder();
    for (int start = 0, end; start < text.length(); start = end) {
      end = start + 1;
      while (end < text.length() && !Character.isWhitespace(text.charAt(end))) {
        end++;
      }
      String word = text.substring(start, end);
      if (word.indexOf(SIGMA) < 0) {
        lower.append(lower(word, frame));
      } else {
        frame.spend((long) word.length() * (LOOK + word.length()));
        lower.append(word.toLowerCase(Locale.ROOT));
      }
    }
    return lower.toString();
  }

  private static String inPieces(String text, UnaryOperator<String> convert, Frame frame) {
    frame.spend(text.length());
    if (text.length() <= PIECE) {
      return convert.apply(text);
    }
    var converted = new StringBuilder(text.length());
    for (int start = 0, end; start < text.length(); start = end) {
      end = Math.min(text.length(), start + PIECE);
      end += end < text.length() && Character.isLowSurrogate(text.charAt(end)) ? 1 : 0;
      converted.append(convert.apply(text.substring(start, end)));
    }
    return converted.toString();
  }
}
