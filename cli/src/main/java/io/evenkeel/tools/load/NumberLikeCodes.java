package io.evenkeel.tools.load;

import io.evenkeel.tools.load.FieldSurvey.Example;
import java.util.BitSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the values of a field that would not survive being read as numbers. The grade {@code 5.10}
 * is not {@code 5.1}, but the wage {@code 12.50} is {@code 12.5}. A last zero is padding under the
 * name of an amount, and under any name but a code's if all the field's fractions are equally long.
 */
final class NumberLikeCodes {
  private static final Set<String> CODE_WORDS =
      NameWords.setOf(
          "version release grade step band scale level class section clause chapter paragraph article"
              + " ref reference nace isco isic soc sic naics icd tel telephone mobile fax ip");

  private static final Set<String> AMOUNT_WORDS =
      NameWords.setOf(
          "min max minimum maximum total cost fee budget hourly daily weekly monthly annual yearly"
              + " usd eur gbp chf gehalt lohn stundenlohn preis salaire prix sueldo precio stipendio"
              + " hour hours stunden days years fte percent pct rating score weight distance km miles"
              + " lat lon lng latitude longitude coordinates");

  private static final Pattern DECIMAL = Pattern.compile("\\d+[.,](\\d+)");

  /** A program would write a point or a sign, as in 1.2E4 and 1e+20. */
  private static final Pattern BARE_EXPONENT = Pattern.compile("\\d+[eE]\\d+");

  /** Groups of digits that a code may have, such as 192.168.100.200 and 612 345 678. */
  private static final Pattern GROUPED = Pattern.compile("\\d+( \\d+)+|\\d+(\\.\\d+){2,}");

  private final boolean namedLikeCode;
  private final boolean namedLikeAmount;
  private final BitSet fractionWidths = new BitSet();
  private @Nullable Example lastZero;
  private @Nullable Example surely;
  private boolean typedAsText;

  NumberLikeCodes(String path, boolean namedLikeMoney) {
    boolean code = CODE_WORDS.contains(NameWords.last(path));
    boolean amount = namedLikeMoney || NameWords.of(path).anyMatch(AMOUNT_WORDS::contains);
    // A name such as pay_grade says neither.
    namedLikeCode = code && !amount;
    namedLikeAmount = amount && !code;
  }

  /** Takes text that reads as a number. A workbook says whether it is one. */
  void add(Example value, Cell.Type type) {
    String text = value.text();
    boolean number = type == Cell.Type.ROUNDED || (type == Cell.Type.NUMBER && !namedLikeCode);
    if (number || namedLikeAmount || surely != null) {
      return;
    }
    Matcher decimal = DECIMAL.matcher(text);
    // Under other names, DecimalMarks asks about 4,10.
    if (decimal.matches() && (namedLikeCode || text.contains("."))) {
      int width = decimal.group(1).length();
      fractionWidths.set(width);
      lastZero = lastZero == null && width > 1 && text.endsWith("0") ? value : lastZero;
      typedAsText |= type == Cell.Type.TEXT;
    } else if (BARE_EXPONENT.matcher(text).matches()
        || (namedLikeCode && GROUPED.matcher(text).matches())) {
      surely = value;
    }
  }

  /** The first value that shows the field to be codes, if its numbers would be read so. */
  Optional<Example> code(DecimalMark mark) {
    boolean padded = !namedLikeCode && !typedAsText && fractionWidths.cardinality() == 1;
    return Optional.ofNullable(surely).or(() -> lastZero(mark).filter(_ -> !padded));
  }

  /** The first value that as a number would lose a last zero. */
  Optional<Example> lastZero(DecimalMark mark) {
    return Optional.ofNullable(lastZero)
        .filter(value -> value.text().contains(mark == DecimalMark.POINT ? "." : ","));
  }
}
