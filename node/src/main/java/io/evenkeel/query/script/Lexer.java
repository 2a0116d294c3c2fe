package io.evenkeel.query.script;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits a script into tokens. */
final class Lexer {
  static final int MOST_CHARS = 65_535;
  static final int MOST_TOKENS = 4_096;

  private static final Pattern NUMBER =
      Pattern.compile(
          "0[xX]\\p{XDigit}++[lL]?|\\d++(?:[lL]|(?:\\.\\d++)?(?:[eE][-+]?\\d++)?[fFdD]?)");

  /** Longest first. Those that the parser lacks are here so that it can name them. */
  private static final List<String> SYMBOLS =
      List.of(
          "===", "!==", "==~", ">>>", "==", "!=", "<=", ">=", "&&", "||", "++", "--", "+=", "-=",
          "*=", "/=", "%=", "?.", "?:", "->", "::", "=~", "<<", ">>");

  enum Kind {
    WORD,
    NUMBER,
    STRING,
    SYMBOL,
    END
  }

  record Token(Kind kind, String text, int offset) {
    boolean is(String spelling) {
      return kind != Kind.STRING && text.equals(spelling);
    }
  }

  private final String source;
  private int at;

  private Lexer(String source) {
    this.source = source;
  }

  /** The last is an {@code END}. */
  static List<Token> tokens(String source) {
    if (source.length() > MOST_CHARS) {
      throw new ScriptException("a script is limited to " + MOST_CHARS + " characters");
    }
    var lexer = new Lexer(source);
    var tokens = new ArrayList<Token>();
    while (lexer.skipBlanks()) {
      if (tokens.size() == MOST_TOKENS) {
        throw new ScriptException("a script is limited to " + MOST_TOKENS + " tokens");
      }
      tokens.add(lexer.next());
    }
    tokens.add(new Token(Kind.END, "the end", source.length()));
    return tokens;
  }

  /** Returns whether a token follows. */
  private boolean skipBlanks() {
    while (at < source.length()) {
      if (Character.isWhitespace(source.charAt(at))) {
        at++;
      } else if (source.startsWith("//", at)) {
        int end = source.indexOf('\n', at);
        at = end < 0 ? source.length() : end;
      } else if (source.startsWith("/*", at)) {
        int end = source.indexOf("*/", at + 2);
        if (end < 0) {
          throw new ScriptException("the comment at offset " + at + " has no end");
        }
        at = end + 2;
      } else {
        return true;
      }
    }
    return false;
  }

  private Token next() {
    int start = at;
    char first = source.charAt(at);
    if (first == '\'' || first == '"') {
      return new Token(Kind.STRING, quoted(first), start);
    }
    Kind kind = Kind.SYMBOL;
    if (first >= '0' && first <= '9') {
      Matcher number = NUMBER.matcher(source).region(at, source.length());
      at = number.lookingAt() ? number.end() : at + 1;
      kind = Kind.NUMBER;
    } else if (isInWord(first)) {
      while (at < source.length() && isInWord(source.charAt(at))) {
        at++;
      }
      kind = Kind.WORD;
    } else {
      at += symbolLength();
    }
    return new Token(kind, source.substring(start, at), start);
  }

  private int symbolLength() {
    for (String symbol : SYMBOLS) {
      if (source.startsWith(symbol, at)) {
        return symbol.length();
      }
    }
    return Character.charCount(source.codePointAt(at));
  }

  private static boolean isInWord(char c) {
    return c == '_' || (c < 128 && Character.isLetterOrDigit(c));
  }

  /** As in Painless, only the quote and the backslash can be escaped. */
  private String quoted(char quote) {
    int start = at++;
    var text = new StringBuilder();
    while (at < source.length()) {
      char c = source.charAt(at++);
      if (c == quote) {
        return text.toString();
      } else if (c == '\\' && at < source.length()) {
        c = source.charAt(at++);
        if (c != quote && c != '\\') {
          throw ScriptException.unsupported("\\" + c);
        }
      }
      text.append(c);
    }
    throw new ScriptException("the string at offset " + start + " has no end");
  }

  /** The value of a number's token, perhaps with a minus before it. */
  static Number number(String text) {
    String lower = text.toLowerCase(Locale.ROOT);
    try {
      if (lower.endsWith("l")) {
        return Long.decode(lower.substring(0, lower.length() - 1));
      } else if (lower.contains("x")
          || lower.chars().allMatch(c -> c == '-' || Character.isDigit(c))) {
        return Integer.decode(lower);
      }
      return lower.endsWith("f") ? (Number) Float.valueOf(lower) : (Number) Double.valueOf(lower);
    } catch (NumberFormatException _) {
      throw new ScriptException(
          "[%.100s] is no valid constant. A long ends with L".formatted(text));
    }
  }
}
