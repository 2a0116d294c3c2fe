package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What one field's values look like. A type is chosen only if every value fits it, so a guess never
 * costs a row.
 */
final class FieldSurvey {
  /** Text that is short enough to facet and sort on, through a {@code keyword} sub-field. */
  static final String SHORT_TEXT = "text+keyword";

  /** Objects among plain values. No type indexes both, so the field is kept in the source alone. */
  static final String UNINDEXED = "unindexed";

  static final int KEYWORD_LIMIT = 256;

  private static final Pattern CODE_NAME =
      Pattern.compile(
          "(.*[._ -])?(?i:(id|uuid|code|no|zip|zipcode|postcode|phone|sku|url)s?)|.*[a-z](Id|ID|Code)s?");
  private static final Pattern MONEY_NAME =
      Pattern.compile("salar|pay(?!load)|wage|rate|price|amount|earning|income|compensation|bonus");
  private static final Pattern LEADING_ZERO = Pattern.compile("0\\d+(\\.\\d+)?");

  /** Such dates are always read, since the field may be a date whatever its other values are. */
  private static final Pattern IN_EITHER_ORDER = Pattern.compile("\\d\\d?[-./]\\d\\d?[-./]\\d{4}");

  private static final Pattern YEAR_AND_TIME =
      Pattern.compile("\\d{4}\\D.*\\d:\\d\\d|\\d:\\d\\d.*\\d{4}");
  private static final Pattern TWO_NUMBERS = Pattern.compile("\\p{Nd}\\P{Nd}+\\p{Nd}");

  private static final Pattern ONE_TOKEN = Pattern.compile("\\S+");

  /** A value, and where it stands. */
  record Example(long line, String text) {
    @Override
    public String toString() {
      return Quote.of(text) + " on line " + line;
    }
  }

  /** How many values fit a type, and the first that does not. */
  private static final class Fit {
    private long count;
    private @Nullable Example misfit;

    void add(boolean fits, Example value) {
      if (fits) {
        count++;
      } else if (misfit == null) {
        misfit = value;
      }
    }

    boolean all() {
      return count > 0 && misfit == null;
    }
  }

  private final boolean namedLikeCode;
  private final boolean namedLikeMoney;
  private final boolean namedLikeDate;
  private final Fit booleans = new Fit();
  private final Fit points = new Fit();
  private final Fit dates = new Fit();
  private final Fit pointNumbers = new Fit();
  private final Fit commaNumbers = new Fit();
  private final Set<DateOrder> onlyInOrder = EnumSet.noneOf(DateOrder.class);
  private final MarkEvidence marks = new MarkEvidence();
  private final ShiftHours shiftHours = new ShiftHours();
  private final Years years = new Years();
  private final NumberLikeCodes codes;
  private @Nullable Example wordyDate;

  /** How many values look like dates, though they cannot be read. */
  private long nearDates;

  private @Nullable Example ambiguousDate;
  private @Nullable Example storedNumericDate;
  private long ambiguousDates;
  private long decidingDates;
  private @Nullable Example placeholder;
  private boolean serials;
  private @Nullable Example numericDate;
  private long values;
  private long longValues;
  private @Nullable Example object;
  private @Nullable Example scalar;
  private @Nullable Example leadingZero;
  private @Nullable Example pastDouble;
  private long amounts;

  /** Of the values that read as geohashes, how many more are likely ones than are not. */
  private long geohashLead;

  private boolean digitsAreCodes;
  private boolean spaces;
  private boolean listed;

  /** A column of nothing but "f" is more likely a letter than PostgreSQL's false. */
  private boolean booleanSpelled;

  private boolean pointFractions;
  private boolean commaFractions;

  FieldSurvey(String path) {
    namedLikeCode = CODE_NAME.matcher(path).matches();
    namedLikeMoney =
        !namedLikeCode && NameWords.of(path).anyMatch(word -> MONEY_NAME.matcher(word).lookingAt());
    namedLikeDate = !namedLikeCode && !namedLikeMoney && NumericDate.isNamedLikeOne(path);
    codes = new NumberLikeCodes(path, namedLikeMoney);
  }

  void addObject(long line) {
    var example = new Example(line, "{...}");
    object = object == null ? example : object;
    points.add(false, example);
  }

  /** Takes a scalar or a point. */
  void add(FileRow.Listing row, JsonNode value) {
    boolean respelled = row.stored() == null;
    String text = value.isObject() ? "{...}" : value.asText().strip();
    var example = new Example(row.line(), text);
    if (respelled && text.length() <= Values.SHORT && Values.isPlaceholder(text)) {
      placeholder = placeholder == null && !text.isEmpty() ? example : placeholder;
      return;
    }
    values++;
    if (value.isObject()) {
      object = object == null ? example : object;
    } else {
      scalar = scalar == null ? example : scalar;
    }
    longValues += text.length() > KEYWORD_LIMIT ? 1 : 0;
    spaces = spaces || !ONE_TOKEN.matcher(text).matches();
    boolean isShort = text.length() <= Values.SHORT;
    if (!respelled && isShort && storedNumericDate == null) {
      BigDecimal number = DecimalMark.POINT.parse(text);
      boolean misread =
          number != null
              && NumericDate.of(number) != NumericDate.MILLISECONDS
              && !NumericDate.needsNoReading(number);
      storedNumericDate = misread ? example : null;
    }
    amounts += isShort && isOddlySpelledNumber(text) ? 1 : 0;
    if (isShort && value.isTextual() && Values.readsAsGeohash(text)) {
      geohashLead += Values.isLikelyGeohash(text) ? 1 : -1;
    }
    booleans.add(
        respelled ? isShort && Values.asBoolean(text) != null : value.isBoolean(), example);
    booleanSpelled = booleanSpelled || text.length() > 1 || text.equals("t");
    points.add(isShort && Values.isPoint(value), example);
    boolean mayBeDate =
        text.length() <= DateOrder.LONGEST
            && (stillLikelyDates() || IN_EITHER_ORDER.matcher(text).lookingAt());
    Example asDate = value instanceof Cell cell ? new Example(row.line(), cell.asDate()) : example;
    boolean isDate =
        mayBeDate
            && (respelled ? addDate(example) || isSerial(asDate) : addIsoDate(value, example));
    dates.add(isDate, example);
    if (mayBeDate
        && !isDate
        && (namedLikeDate ? TWO_NUMBERS : YEAR_AND_TIME).matcher(text).find()) {
      nearDates++;
    }
    if (value.isNumber()) {
      addNumber(value.decimalValue(), value.decimalValue(), example);
    } else if (isShort && respelled) {
      if (leadingZero == null && LEADING_ZERO.matcher(text).matches()) {
        leadingZero = example;
      }
      digitsAreCodes = digitsAreCodes || namedLikeCode || leadingZero != null;
      BigDecimal byPoint = DecimalMark.POINT.parse(text);
      BigDecimal byComma =
          value instanceof Cell cell && cell.isNumeric() ? byPoint : DecimalMark.COMMA.parse(text);
      addNumber(byPoint, byComma, example);
      marks.add(byPoint, byComma, example);
      if (byPoint != null || byComma != null) {
        codes.add(example, value instanceof Cell cell ? cell.type() : Cell.Type.OTHER);
      }
    } else {
      addNumber(null, null, example);
    }
  }

  /** The field's type, {@code object} if it holds fields, or null if it never has a value. */
  @Nullable String type(@Nullable DecimalMark given) {
    if (object != null && !points.all()) {
      return scalar == null ? "object" : UNINDEXED;
    }
    if (values == 0) {
      return placeholder == null ? null : SHORT_TEXT;
    }
    boolean dated = dates.all() && shiftHours().isEmpty() && years.ofAnotherCalendar().isEmpty();
    if (serials && dated) {
      return "date";
    }
    boolean point = mark(given) == DecimalMark.POINT;
    if (!digitsAreCodes && (point ? pointNumbers : commaNumbers).all()) {
      if (codes.code(mark(given)).isPresent()) {
        return "keyword";
      }
      if (pastDouble != null) {
        return hasFractions(given) ? "keyword" : "long";
      }
      // Whole amounts of money today say little about tomorrow's.
      return namedLikeMoney || hasFractions(given) ? "double" : "long";
    }
    boolean truths = booleans.all() && booleanSpelled;
    if (truths || dated || points.all()) {
      return truths ? "boolean" : dated ? "date" : "geo_point";
    }
    if (digitsAreCodes && (!spaces || namedLikeCode) && longValues == 0) {
      return "keyword";
    }
    return 10 * longValues > values ? "text" : SHORT_TEXT;
  }

  /** A value of the kind that a router will be sent for this field, unless it has no one kind. */
  Optional<JsonNode> example(DecimalMark mark) {
    JsonNodeFactory json = JsonNodeFactory.instance;
    JsonNode value =
        switch (type(mark)) {
          case null -> null;
          case UNINDEXED -> null;
          case "long", "double" -> hasFractions(mark) ? json.numberNode(0.5) : json.numberNode(0);
          case "boolean" -> json.booleanNode(true);
          case "date" -> json.textNode("2000-01-01");
          default -> object == null ? json.textNode("text") : json.objectNode();
        };
    return Optional.ofNullable(value).map(one -> listed ? json.arrayNode().add(one) : one);
  }

  /** Its values stand in lists, which a template may read whole, as a vector's. */
  void markListed() {
    listed = true;
  }

  /** Whether its places are written as geohashes at least as often as otherwise. */
  boolean holdsGeohashes() {
    return geohashLead > 0 && geohashLead >= points.count;
  }

  boolean hasFractions(@Nullable DecimalMark given) {
    return mark(given) == DecimalMark.POINT ? pointFractions : commaFractions;
  }

  /** The decimal mark given, or else the one that fits the most values. */
  DecimalMark mark(@Nullable DecimalMark given) {
    if (given != null) {
      return given;
    }
    return commaNumbers.count > pointNumbers.count ? DecimalMark.COMMA : DecimalMark.POINT;
  }

  MarkEvidence marks() {
    return marks;
  }

  NumberLikeCodes codes() {
    return codes;
  }

  Years years() {
    return years;
  }

  /** The first date with a weekday, a zone's name or the like. */
  Optional<Example> wordyDate() {
    return Optional.ofNullable(wordyDate);
  }

  boolean isNamedLikeMoney() {
    return namedLikeMoney;
  }

  long ambiguousDates() {
    return ambiguousDates;
  }

  /** How many values can be read in one order only. */
  long decidingDates() {
    return decidingDates;
  }

  Optional<Example> ambiguousDate() {
    return Optional.ofNullable(ambiguousDate);
  }

  /** The orders that some value can only be read in. */
  Set<DateOrder> onlyInOrder() {
    return onlyInOrder;
  }

  Optional<Example> placeholder() {
    return Optional.ofNullable(placeholder);
  }

  /** The value that kept a field of mostly numbers, or amounts with units, from being typed so. */
  Optional<Example> notNumber() {
    boolean mostly = !digitsAreCodes && 2 * (pointNumbers.count + amounts) > values;
    return Optional.ofNullable(mostly ? pointNumbers.misfit : null);
  }

  boolean digitsAreCodes() {
    return digitsAreCodes;
  }

  Optional<Example> leadingZero() {
    return Optional.ofNullable(leadingZero);
  }

  /** The first number that a double cannot tell from the next whole one. */
  Optional<Example> pastDouble() {
    return Optional.ofNullable(pastDouble);
  }

  /** A plain value and an object, if the field has both. */
  Optional<String> mixture() {
    return scalar == null || object == null
        ? Optional.empty()
        : Optional.of(scalar + " and an object on line " + object.line());
  }

  Optional<Example> notPoint() {
    return Optional.ofNullable(2 * points.count > values ? points.misfit : null);
  }

  boolean hasNumbers() {
    return pointNumbers.count > 0;
  }

  boolean isAllDates() {
    return dates.all();
  }

  Optional<Example> notDate() {
    return Optional.ofNullable(2 * (dates.count + nearDates) > values ? dates.misfit : null);
  }

  /** The value that kept a field of dates from being typed so, since its zone may be an hour. */
  Optional<Example> shiftHours() {
    return shiftHours.ambiguous().filter(_ -> dates.all());
  }

  /** The first number that could be a date, if the field's name suggests one. */
  Optional<Example> numericDate() {
    return Optional.ofNullable(numericDate);
  }

  /** The first number in a hit that is no likely date in milliseconds. */
  Optional<Example> storedNumericDate() {
    return Optional.ofNullable(storedNumericDate);
  }

  /** Whether it has a unit, digits of another script, or any digit under a name like salary. */
  private boolean isOddlySpelledNumber(String text) {
    boolean foreign = !text.isEmpty() && text.charAt(0) > '9' && Character.isDigit(text.charAt(0));
    return Values.isAmount(text)
        || foreign
        || (namedLikeMoney
            && text.chars().anyMatch(Character::isDigit)
            && DecimalMark.POINT.parse(text) == null);
  }

  /** A serial means nothing as a number. Seconds and milliseconds do, so they stay numbers. */
  private boolean isSerial(Example value) {
    BigDecimal number = namedLikeDate ? DecimalMark.parseEither(value.text()) : null;
    NumericDate kind = number == null ? null : NumericDate.of(number);
    numericDate = numericDate == null && kind != null ? value : numericDate;
    serials = serials || kind == NumericDate.SERIAL;
    return kind == NumericDate.SERIAL;
  }

  /** Trying every spelling is slow, so a field that is plainly something else is left alone. */
  private boolean stillLikelyDates() {
    return values < 100 || 2 * (dates.count + nearDates) > values;
  }

  private boolean addIsoDate(JsonNode value, Example example) {
    return value.asText().equals(DateOrder.DMY.plainToIso(value.asText())) && addDate(example);
  }

  private boolean addDate(Example value) {
    String dayFirst = DateOrder.DMY.toIso(value.text());
    String monthFirst =
        value.text().equals(dayFirst) ? dayFirst : DateOrder.MDY.toIso(value.text());
    String either = dayFirst == null ? monthFirst : dayFirst;
    if (either == null) {
      return false;
    }
    shiftHours.add(value, either);
    years.add(value, either);
    DateOrder order = dayFirst == null ? DateOrder.MDY : DateOrder.DMY;
    if (wordyDate == null && order.plainToIso(value.text()) == null) {
      wordyDate = value;
    }
    if (dayFirst == null || monthFirst == null) {
      onlyInOrder.add(order);
      decidingDates++;
    } else if (!dayFirst.equals(monthFirst) && ambiguousDates++ == 0) {
      ambiguousDate = value;
    }
    return true;
  }

  private void addNumber(
      @Nullable BigDecimal byPoint, @Nullable BigDecimal byComma, Example value) {
    pointNumbers.add(byPoint != null, value);
    commaNumbers.add(byComma != null, value);
    pointFractions = pointFractions || (byPoint != null && !fitsLong(byPoint));
    commaFractions = commaFractions || (byComma != null && !fitsLong(byComma));
    BigDecimal number = byPoint == null ? byComma : byPoint;
    if (pastDouble == null && number != null && isPastDouble(number)) {
      pastDouble = value;
    }
    // A double would round such a number to another one.
    digitsAreCodes =
        digitsAreCodes || (byPoint != null && byPoint.scale() == 0 && !fitsLong(byPoint));
  }

  /** A number such as 1e20 is large, but claims no digits that a double lacks. */
  private static boolean isPastDouble(BigDecimal number) {
    double size = Math.abs(number.doubleValue());
    return Double.isInfinite(size) || (size >= 0x1p53 && number.scale() >= 0);
  }

  private static boolean fitsLong(BigDecimal number) {
    return number.scale() == 0 && number.unscaledValue().bitLength() < Long.SIZE;
  }
}
