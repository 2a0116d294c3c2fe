package io.evenkeel.query.parse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON in which strings are ASCII without escapes, and numbers are short and have no
 * exponent. It throws {@link Unusual} for anything else, valid or not, and leaves repeated keys to
 * its caller.
 */
final class PlainJson {
  /** Says that the text needs the full parser. */
  static final class Unusual extends RuntimeException {
    private static final long serialVersionUID = 1;

    Unusual() {
      super(null, null, false, false);
    }
  }

  private static final int LONGEST_NUMBER = 24;
  private static final int LONGEST_KEPT_NAME = 64;

  @SuppressWarnings("ArrayRecordComponent") // Never changed, and never compared.
  private record Name(byte[] bytes, String text) {}

  /** Names recur, and a string that does keeps its hash. Threads race for a place harmlessly. */
  private static final @Nullable Name[] NAMES = new Name[1024];

  private final byte[] bytes;
  private final int end;
  private int at;

  PlainJson(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    at = from;
    end = to;
  }

  /** Where the last token ended. */
  int position() {
    return at;
  }

  void seek(int position) {
    at = position;
  }

  /** The first byte of the next token. */
  byte peek() {
    for (; at < end; at++) {
      byte next = bytes[at];
      if (next > ' ' || (next != ' ' && next != '\n' && next != '\r' && next != '\t')) {
        return next;
      }
    }
    throw new Unusual();
  }

  /** Moves past the next token if it is that one. */
  boolean takes(char token) {
    boolean found = peek() == token;
    at += found ? 1 : 0;
    return found;
  }

  void expect(char token) {
    if (!takes(token)) {
      throw new Unusual();
    }
  }

  /** Opens an object, and reads up to its first value. */
  String firstKey() {
    expect('{');
    return key();
  }

  /** Reads up to the object's next value, or closes it and returns null. */
  @Nullable String nextKey() {
    return goesOn('}') ? key() : null;
  }

  /** Opens an array, and tells whether it has an element. */
  boolean firstElement() {
    expect('[');
    return !takes(']');
  }

  /** Tells whether the array has another element, and closes it if not. */
  boolean nextElement() {
    return goesOn(']');
  }

  private boolean goesOn(char closing) {
    if (takes(',')) {
      return true;
    }
    expect(closing);
    return false;
  }

  private String key() {
    String key = name();
    expect(':');
    return key;
  }

  /** A string that is likely to be one of a few. */
  String name() {
    expect('"');
    int from = at;
    int place = skipRestOfString() & (NAMES.length - 1);
    Name known = NAMES[place];
    if (known != null && Arrays.equals(known.bytes, 0, known.bytes.length, bytes, from, at - 1)) {
      return known.text;
    }
    String text = text(from, at - 1);
    if (text.length() <= LONGEST_KEPT_NAME) {
      NAMES[place] = new Name(Arrays.copyOfRange(bytes, from, at - 1), text);
    }
    return text;
  }

  /** Returns its hash. */
  private int skipRestOfString() {
    int hash = 0;
    for (int i = at; i < end && bytes[i] >= ' ' && bytes[i] != '\\'; i++) {
      if (bytes[i] == '"') {
        at = i + 1;
        return hash;
      }
      hash = 31 * hash + bytes[i];
    }
    throw new Unusual();
  }

  /** The text of a string, a number or a boolean. */
  String scalar() {
    return switch (peek()) {
      case '"' -> {
        int from = ++at;
        var _ = skipRestOfString();
        yield text(from, at - 1);
      }
      case 't' -> literal("true");
      case 'f' -> literal("false");
      default -> number();
    };
  }

  private String literal(String word) {
    for (int i = 0; i < word.length(); i++) {
      if (at == end || bytes[at++] != word.charAt(i)) {
        throw new Unusual();
      }
    }
    return word;
  }

  /** The text of a number. */
  String number() {
    boolean negative = takes('-');
    int first = at;
    skipDigits();
    boolean zero = bytes[first] == '0';
    boolean padded = zero && at > first + 1;
    boolean whole = at == end || bytes[at] != '.';
    if (!whole) {
      at++;
      skipDigits();
    }
    if (padded || (negative && zero && whole) || at - first > LONGEST_NUMBER) {
      throw new Unusual();
    }
    return text(negative ? first - 1 : first, at);
  }

  private void skipDigits() {
    int from = at;
    while (at < end && bytes[at] >= '0' && bytes[at] <= '9') {
      at++;
    }
    if (at == from) {
      throw new Unusual();
    }
  }

  /** Moves past any object, by brackets and quotes alone. */
  void skipObject() {
    expect('{');
    for (int depth = 1; depth > 0; at++) {
      switch (peek()) {
        case '{', '[' -> depth++;
        case '}', ']' -> depth--;
        case '"' -> {
          for (at++; at < end && bytes[at] != '"'; at++) {
            at += bytes[at] == '\\' ? 1 : 0;
          }
        }
        default -> {}
      }
    }
  }

  private String text(int from, int to) {
    return new String(bytes, from, to - from, ISO_8859_1);
  }
}
