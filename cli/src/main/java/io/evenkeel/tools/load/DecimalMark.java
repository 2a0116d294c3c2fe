package io.evenkeel.tools.load;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A way to spell numbers. The other mark, or a space, may stand between thousands. */
enum DecimalMark {
  POINT('.', ','),
  COMMA(',', '.');

  private static final String OTHER_SIGNS = ".,-+eE \u00A0\u202F";

  private final char mark;
  private final Pattern grouping;
  private final Pattern number;

  DecimalMark(char mark, char thousands) {
    this.mark = mark;
    String between = "[" + thousands + " \u00A0\u202F]";
    grouping = Pattern.compile(between);
    String whole = "(\\d+|[1-9]\\d{0,2}(" + between + "\\d{3})+)";
    String fraction = "[" + mark + "]\\d+";
    number =
        Pattern.compile(
            "-?(" + whole + "(" + fraction + ")?|" + fraction + ")([eE][-+]?\\d{1,2})?");
  }

  /** By the point if that can read it, and otherwise by the comma. */
  static @Nullable BigDecimal parseEither(String text) {
    BigDecimal number = POINT.parse(text);
    return number == null ? COMMA.parse(text) : number;
  }

  @Nullable BigDecimal parse(String text) {
    if (text.isEmpty() || !isDigit(text.charAt(text.length() - 1))) {
      return null;
    }
    // Most values are words, dates or plain numbers, and this spares them the patterns.
    boolean plain = text.indexOf(mark) == text.lastIndexOf(mark);
    for (int at = 0; at < text.length(); at++) {
      char c = text.charAt(at);
      if (!isDigit(c) && c != mark) {
        if (OTHER_SIGNS.indexOf(c) < 0 || (c == '-' && at > 0 && isDigit(text.charAt(at - 1)))) {
          return null;
        }
        plain = false;
      }
    }
    if (!plain && !number.matcher(text).matches()) {
      return null;
    }
    return new BigDecimal(
        (plain ? text : grouping.matcher(text).replaceAll("")).replace(mark, '.'));
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }
}
