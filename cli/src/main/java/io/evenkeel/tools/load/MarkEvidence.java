package io.evenkeel.tools.load;

import io.evenkeel.tools.load.FieldSurvey.Example;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.Collection;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What one field's text says of the decimal mark. JSON's own numbers say nothing. */
final class MarkEvidence {
  private static final Pattern PAIR = Pattern.compile("[1-9]\\d*,[1-9]\\d*");

  private static final Pattern CODES = Pattern.compile("\\d{3}(,\\d{3})*");

  private final BitSet digitsAfterComma = new BitSet();
  private long points;
  private long commas;
  private long either;
  private long pairs;
  private boolean pairEndsInZero;
  private @Nullable Example firstEither;
  private @Nullable Example firstComma;
  private @Nullable Example firstPoint;
  private boolean allCodes = true;

  /** Takes a value as each mark reads it. */
  void add(@Nullable BigDecimal byPoint, @Nullable BigDecimal byComma, Example value) {
    allCodes =
        allCodes && ((byPoint == null && byComma == null) || CODES.matcher(value.text()).matches());
    if (byComma == null) {
      firstPoint = byPoint != null && points++ == 0 ? value : firstPoint;
    } else if (byPoint == null) {
      firstComma = commas++ == 0 ? value : firstComma;
      if (PAIR.matcher(value.text()).matches()) {
        pairs++;
        pairEndsInZero |= value.text().endsWith("0");
        digitsAfterComma.set(value.text().length() - value.text().indexOf(',') - 1);
      }
    } else if (byComma.compareTo(byPoint) != 0 && either++ == 0) {
      firstEither = value;
    }
  }

  /** The first value that the two marks read differently, such as 1,234. */
  Optional<Example> ambiguous() {
    return Optional.ofNullable(firstEither);
  }

  /** The first value that only the decimal comma can read. */
  Optional<Example> withComma() {
    return Optional.ofNullable(firstComma);
  }

  /** The first value with a decimal comma, if each could be two whole numbers, as 4,10 could. */
  Optional<Example> possibleList() {
    return Optional.ofNullable(pairs == commas ? firstComma : null);
  }

  /** The first value such as 101,102,103, if every value could be a list of three-digit codes. */
  Optional<Example> possibleCodes() {
    return Optional.ofNullable(allCodes ? firstPoint : null);
  }

  /** Whether they are spelled so that two could be one decimal, as 4,10 and 4,1 are. */
  boolean pairsCouldMerge() {
    return pairEndsInZero && digitsAfterComma.cardinality() > 1;
  }

  /** Whether some value can be read with this mark only. */
  boolean needs(DecimalMark mark) {
    return (mark == DecimalMark.POINT ? points : commas) > 0;
  }

  boolean mostlyNeedsThePoint() {
    return points > either;
  }

  /** The mark of this field's ambiguous values, if enough witnesses have it and none the other. */
  Optional<DecimalMark> decidedBy(Collection<MarkEvidence> witnesses) {
    long forPoint = witnesses.stream().mapToLong(field -> field.points).sum();
    long forComma = witnesses.stream().mapToLong(field -> field.commas).sum();
    if ((forPoint > 0 && forComma > 0)
        || either > FieldPlan.DECIDED_BY_ONE * (forPoint + forComma)) {
      return Optional.empty();
    }
    return Optional.of(forComma > 0 ? DecimalMark.COMMA : DecimalMark.POINT);
  }
}
