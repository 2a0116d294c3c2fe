package io.evenkeel.tools.load;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a cell's format says of its number: that it is a date or a time, or has digits that matter.
 * Currencies, separators of thousands and rounding are only for show, and are left off.
 */
record CellFormat(Kind kind, List<FormatSection> sections) {
  enum Kind {
    NUMBER,
    /** Such as 0.00. */
    PADDED,
    DATE,
    TIME,
    /** Hours that may pass 24. */
    ELAPSED
  }

  static final CellFormat GENERAL = of("");

  /** A spreadsheet keeps this many digits, and the rest of a double is noise. */
  private static final MathContext KEPT = new MathContext(15);

  private static final Pattern WHOLE = Pattern.compile("-?\\d{1,30}");
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final int DAYS_TO_YEAR_10000 = 2_958_466;

  /** The formats that a workbook names by number alone. Those from 27 on are of Asian locales. */
  static CellFormat builtIn(int id) {
    return switch (id) {
      case 2 -> of("0.00");
      case 18, 19, 20, 21, 32, 33, 45, 47, 75, 76, 78, 80 -> of("h:mm");
      case 46, 79 -> of("[h]:mm");
      default ->
          (id >= 14 && id <= 36) || (id >= 50 && id <= 58) || (id >= 71 && id <= 81)
              ? of("yyyy-mm-dd")
              : GENERAL;
    };
  }

  static CellFormat of(String code) {
    List<FormatSection> sections = FormatSection.allOf(code);
    String bare = sections.getFirst().symbols();
    Kind kind = sections.getFirst().picture().matches("0+\\.0+") ? Kind.PADDED : Kind.NUMBER;
    // Beside a place for a digit, letters are a unit, unless that is a fraction of a second.
    if (bare.matches(".*[ydmhs].*") && !bare.replaceAll("s[.,]0+", "s").matches(".*[0#?].*")) {
      kind = bare.matches("[^yd]*[hs][^yd]*") ? Kind.TIME : Kind.DATE;
    }
    return new CellFormat(code.matches("(?i).*\\[(h+|m+|s+)\\].*") ? Kind.ELAPSED : kind, sections);
  }

  /**
   * Spells a cell's number.
   *
   * @param from1904 whether the workbook counts its days from 1904, as old Macs did
   * @throws NumberFormatException if it is none
   */
  Cell spell(String stored, boolean from1904) {
    double value = Double.parseDouble(stored);
    if (kind != Kind.NUMBER && kind != Kind.PADDED && value >= 0 && value < DAYS_TO_YEAR_10000) {
      return spellDays(value, from1904);
    }
    BigDecimal number =
        WHOLE.matcher(stored).matches()
            ? new BigDecimal(stored)
            : BigDecimal.valueOf(value).round(KEPT).stripTrailingZeros();
    FormatSection first = sections.getFirst();
    int decimals = first.picture().length() - first.picture().indexOf('.') - 1;
    if (kind == Kind.PADDED && number.signum() >= 0 && number.scale() <= decimals) {
      String text = number.setScale(decimals).toPlainString();
      String zeros = "0".repeat(Math.max(0, first.picture().length() - text.length()));
      return new Cell(zeros + text, Cell.Type.NUMBER);
    }
    String text = Math.abs(number.scale()) > 30 ? number.toString() : number.toPlainString();
    var plain = new Cell(text, kind == Kind.PADDED ? Cell.Type.ROUNDED : Cell.Type.NUMBER);
    if (number.signum() < 0 || number.scale() > 0) {
      return plain;
    }
    String digits = number.toPlainString();
    String code = code(value, digits);
    Cell former = first.isOfZerosAlone() ? new Cell(first.show(digits), Cell.Type.OTHER) : plain;
    return code == null
        ? new Cell(text, plain.type(), former)
        : new Cell(code, Cell.Type.OTHER, former);
  }

  private @Nullable String code(double value, String digits) {
    for (FormatSection section : sections) {
      if (section.appliesTo(value)) {
        return section.makesACodeOf(digits) ? section.show(digits) : null;
      }
    }
    return null;
  }

  /** A format with no day may hide a date, or only the midnight that a shift has passed. */
  private Cell spellDays(double days, boolean from1904) {
    var date = new Cell(date(days, from1904), Cell.Type.OTHER);
    if (kind == Kind.DATE
        || (kind == Kind.TIME && NumericDate.of(BigDecimal.valueOf(days)) != null)) {
      return date;
    }
    long seconds = Math.round(days * DAY_MILLIS / 1000);
    long hours = kind == Kind.TIME && days >= 1 ? seconds / 3600 % 24 : seconds / 3600;
    String time =
        String.format(Locale.ROOT, "%02d:%02d", hours, seconds / 60 % 60)
            + (seconds % 60 == 0 ? "" : String.format(Locale.ROOT, ":%02d", seconds % 60));
    return new Cell(time, Cell.Type.OTHER, kind == Kind.TIME && days >= 1 ? date : null);
  }

  /** In ISO 8601, with no zone, as the workbook has none. Day 0 is what an empty date shows. */
  private static String date(double days, boolean from1904) {
    if (days == 0) {
      return "";
    }
    // Spreadsheets count a 29 February 1900, which never was.
    LocalDate zero =
        from1904 ? LocalDate.of(1904, 1, 1) : LocalDate.of(1899, 12, days < 60 ? 31 : 30);
    LocalDateTime time = zero.atStartOfDay().plus(Duration.ofMillis(Math.round(days * DAY_MILLIS)));
    return time.toLocalTime().equals(LocalTime.MIDNIGHT)
        ? time.toLocalDate().toString()
        : DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
  }
}
