package io.evenkeel.schema.analysis;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Rewrites a valid regular expression so that no choice in it can be tried without being counted.
 * Counting the characters that are read is not enough: {@code (|)(|)(|)(?!)} reads none, and each
 * group doubles its time. A <em>tick</em> is an empty look-ahead, which always matches. One goes
 * after each quantifier and bar, and at the end of each group.
 */
final class Ticks {
  static final String TICK = "(?=)";
  private static final int END = -1;

  /** Whether spaces and comments are left out, and whether only a line feed ends a comment. */
  private record Flags(boolean comments, boolean unixLines) {}

  private final String source;
  private final StringBuilder out = new StringBuilder();
  private final Deque<Flags> outer = new ArrayDeque<>();
  private Flags flags = new Flags(false, false);
  private boolean exact = true;
  private boolean outerBar;
  private int at;
  private int lastTick;
  private long longestStretch;

  Ticks(String pattern) {
    source = unquoted(pattern);
    while (peek() != END) {
      copyPart();
    }
    tick();
  }

  /** Whether {@link #pattern} matches what the original does, with the same groups. */
  boolean isExact() {
    return exact;
  }

  /** Whether it has alternatives outside any group. */
  boolean hasOuterBar() {
    return outerBar;
  }

  String pattern() {
    return out.toString();
  }

  /** The most characters of the pattern between two ticks, with its least repeats added. */
  long longestStretch() {
    return longestStretch;
  }

  /** Java takes {@code \Q...\E} out before it reads anything else, and so does this. */
  private static String unquoted(String pattern) {
    var plain = new StringBuilder();
    int at = 0;
    while (at < pattern.length()) {
      if (pattern.startsWith("\\Q", at)) {
        int end = pattern.indexOf("\\E", at + 2);
        end = end < 0 ? pattern.length() : end;
        for (int i = at + 2; i < end; i++) {
          char c = pattern.charAt(i);
          boolean digit = c >= '0' && c <= '9';
          boolean sign = c < 0x80 && !digit && !Character.isLetter(c);
          plain.append(sign ? "\\" : digit && i == at + 2 ? "\\x3" : "").append(c);
        }
        at = end + 2;
      } else {
        int end = Math.min(pattern.length(), at + (pattern.charAt(at) == '\\' ? 2 : 1));
        plain.append(pattern, at, end);
        at = end;
      }
    }
    return plain.toString();
  }

  private void copyPart() {
    if (peek() == ')') {
      tick();
    }
    switch (copy()) {
      case '\\' -> copyEscape();
      case '[' -> copyClass();
      case '(' -> copyOpening();
      case ')' -> flags = outer.isEmpty() ? flags : outer.pop();
      case '|' -> {
        outerBar |= outer.isEmpty();
        tick();
      }
      case '?', '*', '+' -> endQuantifier(0);
      case '{' -> endQuantifier(copyCounts());
      default -> {}
    }
  }

  private void copyEscape() {
    int letter = copyRaw();
    if (letter == 'c') {
      copy();
    } else if (letter == 'b' && peek() == '{' && source.startsWith("{g", at)) {
      exact = false; // Java looks for it from the end of the last look-ahead.
      copyThrough('}');
    } else if ("pPxN".indexOf(letter) >= 0 && peek() == '{') {
      copyThrough('}');
    } else if (letter == 'p' || letter == 'P') {
      copy();
    }
  }

  /** A closing bracket that comes first is a member. */
  private void copyClass() {
    if (source.startsWith("^", at)) {
      copyRaw();
    }
    for (boolean first = true; peek() != END; first = false) {
      int c = copy();
      if (c == '\\') {
        copyEscape();
      } else if (c == '[') {
        copyClass();
      } else if (c == ']' && !first) {
        return;
      }
    }
  }

  private void copyOpening() {
    outer.push(flags);
    if (peek() != '?') {
      return;
    }
    copy();
    boolean on = true;
    while (peek() == '-' || (peek() != END && Character.isLetter(peek()))) {
      int flag = copy();
      on &= flag != '-';
      flags = new Flags(flag == 'x' ? on : flags.comments, flag == 'd' ? on : flags.unixLines);
    }
    if (copy() == ')') {
      outer.pop(); // Flags alone hold for the rest of the group that they stand in.
    }
  }

  /** Returns the least number of repeats. */
  private long copyCounts() {
    long least = 0;
    while (peek() >= '0' && peek() <= '9') {
      least = 10 * least + copy() - '0';
    }
    copyThrough('}');
    return least;
  }

  private void endQuantifier(long leastRepeats) {
    if (peek() == '?' || peek() == '+') {
      copy();
    }
    longestStretch = Math.max(longestStretch, out.length() - lastTick + leastRepeats);
    tick();
  }

  private void tick() {
    longestStretch = Math.max(longestStretch, out.length() - lastTick);
    lastTick = out.append(TICK).length();
  }

  private void copyThrough(char last) {
    int c = copy();
    while (c != last && c != END) {
      c = copy();
    }
  }

  private int copy() {
    peek();
    return copyRaw();
  }

  private int copyRaw() {
    if (at == source.length()) {
      return END;
    }
    out.append(source.charAt(at));
    return source.charAt(at++);
  }

  /** The next character that counts. It copies any spaces and comments before that. */
  private int peek() {
    int from = at;
    boolean inComment = false;
    for (; flags.comments && at < source.length(); at++) {
      char c = source.charAt(at);
      inComment = c == '#' || (inComment && !endsComment(c));
      if (!inComment && c != ' ' && (c < '\t' || c > '\r')) {
        break;
      }
    }
    if (at == source.length()) {
      return END; // A last comment is dropped, as it would hide the last tick.
    }
    out.append(source, from, at);
    return source.charAt(at);
  }

  private boolean endsComment(char c) {
    return c == 0 || c == '\n' || (!flags.unixLines && "\r\u0085\u2028\u2029".indexOf(c) >= 0);
  }
}
