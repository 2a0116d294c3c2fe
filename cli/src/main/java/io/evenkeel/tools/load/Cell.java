package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** A workbook's cell: text like that of any table, with what the workbook says of its type. */
final class Cell extends TextNode {
  private static final long serialVersionUID = 1;
  private static final BigDecimal DAYS_FROM_1900_TO_1904 = BigDecimal.valueOf(1462);

  enum Type {
    /** Typed as text, so no digit in it is padding. */
    TEXT,
    /** Its point is surely a decimal one, and says nothing of the marks in other cells. */
    NUMBER,
    /** A number with more decimals than its cell shows. */
    ROUNDED,
    /** A code, a date, a time or a truth. An error is one with no text. */
    OTHER
  }

  private final Type type;
  private final @Nullable Cell former;
  private boolean from1904;

  Cell(String text, Type type) {
    this(text, type, null);
  }

  /** For a cell that release 0.3.0 read as {@code former}. */
  Cell(String text, Type type, @Nullable Cell former) {
    super(text);
    this.type = type;
    this.former = former;
  }

  Type type() {
    return type;
  }

  boolean isNumeric() {
    return type == Type.NUMBER || type == Type.ROUNDED;
  }

  /** Returns itself. */
  Cell countingDaysFrom1904(boolean from1904) {
    this.from1904 = from1904;
    return this;
  }

  /** Its text where a date belongs. A number of days is made one since 1900. */
  String asDate() {
    BigDecimal days = from1904 && isNumeric() ? new BigDecimal(textValue()) : null;
    return days != null && NumericDate.of(days) == NumericDate.SERIAL
        ? days.add(DAYS_FROM_1900_TO_1904).toPlainString()
        : textValue();
  }

  /** See {@link FileRow.Listing#written}. */
  Cell former() {
    return former == null ? this : former;
  }
}
