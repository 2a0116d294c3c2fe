package io.evenkeel.schema.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.stream.Collectors;

/**
 * JSON can spell half of a surrogate pair, as when a client cuts a text inside an emoji. UTF-8
 * cannot: Java writes it as {@code ?} and Lucene as U+FFFD, and Lucene's scanners lose the words
 * before one that ends a text.
 */
public final class Surrogates {
  private static final int REPLACEMENT = 0xFFFD;
  private static final int LONG_TEXT = 64;

  private Surrogates() {}

  public static boolean hasHalf(String text) {
    // Java copies and compares a text of single bytes many at a time, far quicker than the loop.
    if (text.length() > LONG_TEXT
        && text.equals(new String(text.getBytes(ISO_8859_1), ISO_8859_1))) {
      return false;
    }
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        return text.codePoints().anyMatch(Surrogates::isHalf);
      }
    }
    return false;
  }

  /** The text with U+FFFD for each half, so that every offset stays. */
  public static String mended(String text) {
    if (!hasHalf(text)) {
      return text;
    }
    int[] whole = text.codePoints().map(c -> isHalf(c) ? REPLACEMENT : c).toArray();
    return new String(whole, 0, whole.length);
  }

  /** A JSON text with each half as an escape, so that it means the same once it is UTF-8. */
  public static String escaped(String json) {
    if (!hasHalf(json)) {
      return json;
    }
    return json.codePoints()
        .mapToObj(c -> isHalf(c) ? "\\u" + Integer.toHexString(c) : Character.toString(c))
        .collect(Collectors.joining());
  }

  private static boolean isHalf(int codePoint) {
    return codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE;
  }
}
