package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * What a cell's format says of its number: that it is a date or a time, or has zeros that matter.
 * Currencies, separators of thousands and rounding are only for show, and are left off.
 *
 * @param picture for {@code PADDED} and {@code CODE}, the format with a 0 for each digit
 */
record CellFormat(Kind kind, String picture) {
  enum Kind {
    NUMBER,
    /** Such as 0.00. */
    PADDED,
    /** Such as 00000 or 000-00-0000. */
    CODE,
    DATE,
    TIME,
    /** Hours that may pass 24. */
    ELAPSED
  }

  static final CellFormat GENERAL = new CellFormat(Kind.NUMBER, "");

  /** A spreadsheet keeps this many digits, and the rest of a double is noise. */
  private static final MathContext KEPT = new MathContext(15);

  private static final Pattern WHOLE = Pattern.compile("-?\\d{1,30}");
  private static final Pattern NO_PLACEHOLDER =
      Pattern.compile("\"[^\"]*\"|[\\\\_*].|\\[[^\\]]*\\]|general|standard");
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
    String lower = code.toLowerCase(Locale.ROOT);
    String bare = NO_PLACEHOLDER.matcher(lower).replaceAll("").replaceFirst("(?s);.*", "");
    if (lower.matches(".*\\[(h+|m+|s+)\\].*")) {
      return new CellFormat(Kind.ELAPSED, "");
    }
    // Beside a place for a digit, letters are a unit, unless that is a fraction of a second.
    if (bare.matches(".*[ydmhs].*") && !bare.replaceAll("s[.,]0+", "s").matches(".*[0#?].*")) {
      boolean time = bare.matches("[^yd]*[hs][^yd]*");
      return new CellFormat(time ? Kind.TIME : Kind.DATE, "");
    }
    String picture = code.replaceFirst("(?s);.*", "").replaceAll("\\[[^\\]]*\\]|_.|[\"\\\\]", "");
    if (picture.matches("0+\\.0+")) {
      return new CellFormat(Kind.PADDED, picture);
    }
    boolean isCode = bare.matches("[-/() ]*0[-/() 0]*0[-/() ]*") && zeros(bare) == zeros(picture);
    return isCode ? new CellFormat(Kind.CODE, picture) : GENERAL;
  }

  private static long zeros(String text) {
    return text.chars().filter(c -> c == '0').count();
  }

  /**
   * Spells a cell's number.
   *
   * @param from1904 whether the workbook counts its days from 1904, as old Macs did
   * @throws NumberFormatException if it is none
   */
  TextNode spell(String stored, boolean from1904) {
    double value = Double.parseDouble(stored);
    boolean isDays = value >= 0 && value < DAYS_TO_YEAR_10000;
    if (isDays && (kind == Kind.ELAPSED || (kind == Kind.TIME && value < 1))) {
      long seconds = Math.round(value * DAY_MILLIS / 1000);
      return TextNode.valueOf(
          String.format(Locale.ROOT, "%02d:%02d", seconds / 3600, seconds / 60 % 60)
              + (seconds % 60 == 0 ? "" : String.format(Locale.ROOT, ":%02d", seconds % 60)));
    }
    if (isDays && (kind == Kind.DATE || kind == Kind.TIME)) {
      return TextNode.valueOf(date(value, from1904));
    }
    BigDecimal number =
        WHOLE.matcher(stored).matches()
            ? new BigDecimal(stored)
            : BigDecimal.valueOf(value).round(KEPT).stripTrailingZeros();
    if (kind == Kind.CODE && number.signum() >= 0 && number.scale() <= 0) {
      return TextNode.valueOf(fill(number.toPlainString()));
    }
    int decimals = picture.length() - picture.indexOf('.') - 1;
    if (kind == Kind.PADDED && number.signum() >= 0 && number.scale() <= decimals) {
      String text = number.setScale(decimals).toPlainString();
      return new NumberCell(
          "0".repeat(Math.max(0, picture.length() - text.length())) + text, false);
    }
    String text = Math.abs(number.scale()) > 30 ? number.toString() : number.toPlainString();
    return new NumberCell(text, kind == Kind.PADDED);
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

  /** Puts the digits in the picture from the right. The first 0 takes all that are left. */
  private String fill(String digits) {
    var text = new StringBuilder(picture);
    int left = digits.length();
    for (int at = picture.lastIndexOf('0'); left > 0; at = picture.lastIndexOf('0', at - 1)) {
      int from = at == picture.indexOf('0') ? 0 : left - 1;
      text.replace(at, at + 1, digits.substring(from, left));
      left = from;
    }
    return text.toString().strip();
  }
}
