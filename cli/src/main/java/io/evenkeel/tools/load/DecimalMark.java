package io.evenkeel.tools.load;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A way to spell numbers. The other mark, or a space, may stand between thousands. */
enum DecimalMark {
  POINT('.', ','),
  COMMA(',', '.');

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
    boolean mayBe = !text.isEmpty() && Character.isDigit(text.charAt(text.length() - 1));
    return mayBe && number.matcher(text).matches()
        ? new BigDecimal(grouping.matcher(text).replaceAll("").replace(mark, '.'))
        : null;
  }
}
