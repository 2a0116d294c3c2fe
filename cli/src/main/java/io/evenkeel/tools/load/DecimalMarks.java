package io.evenkeel.tools.load;

import static java.util.Objects.requireNonNull;

import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.load.FieldSurvey.Example;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/**
 * How a file's numbers are read if the user has not said. What the file does not prove is refused.
 *
 * @param numbers the fields that are to be numbers
 * @param stated those of them that the index or the user makes so
 */
record DecimalMarks(FileSurvey survey, List<String> numbers, List<String> stated) {
  private static final Set<String> COORDINATES = NameWords.setOf("lat lon lng latitude longitude");

  /** The mark that the field's own values prove, or else those of all the file's numbers. */
  DecimalMark of(String path) {
    FieldSurvey field = field(path);
    MarkEvidence own = field.marks();
    requireNoList(path);
    Example value = own.ambiguous().orElse(null);
    if (value == null) {
      return field.mark(null);
    }
    return own.decidedBy(List.of(own))
        .or(() -> isCoordinate(path) ? Optional.of(markIn(value)) : own.decidedBy(witnesses()))
        .orElseThrow(() -> undecided(value, own));
  }

  private static CommandException undecided(Example value, MarkEvidence field) {
    return new CommandException(
        "%s could be %s or %s%s; pass --decimal-mark point for the first, or comma for the second."
            .formatted(
                value,
                reading(DecimalMark.POINT, value),
                reading(DecimalMark.COMMA, value),
                field.withComma().map(", and %s does not settle it"::formatted).orElse("")));
  }

  /** There is none if most of the values that have a mark can only have a decimal point. */
  static Optional<String> note(MarkEvidence field, DecimalMark mark) {
    DecimalMark other = mark == DecimalMark.POINT ? DecimalMark.COMMA : DecimalMark.POINT;
    return field
        .ambiguous()
        .filter(_ -> !field.mostlyNeedsThePoint())
        .map(
            value ->
                "has %s, read as %s, not %s. If that is wrong, pass --decimal-mark %s."
                    .formatted(
                        value,
                        reading(mark, value),
                        reading(other, value),
                        other.name().toLowerCase(Locale.ROOT)));
  }

  private void requireNoList(String path) {
    Optional<Example> codes = field(path).marks().possibleCodes();
    if (codes.isPresent() && !stated.contains(path) && !field(path).isNamedLikeMoney()) {
      throw new CommandException(
          "%1$s could be a number or a list; pass --type %2$s=keyword to keep it as it is, or else --type %2$s=long."
              .formatted(codes.get(), path));
    }
    Optional<Example> pair = field(path).marks().possibleList();
    if (pair.isPresent()
        && !surelyHasDecimalCommas(path)
        && (field(path).marks().pairsCouldMerge() || !decimalsHaveCommas())) {
      throw new CommandException(
          "%1$s could be a decimal or a list; pass --type %2$s=keyword to keep it as it is, or else --type %2$s=double."
              .formatted(pair.get(), path));
    }
  }

  private boolean decimalsHaveCommas() {
    return witnesses().stream().noneMatch(field -> field.needs(DecimalMark.POINT))
        && (survey.hasSemicolons() || numbers.stream().anyMatch(this::surelyHasDecimalCommas));
  }

  private boolean surelyHasDecimalCommas(String path) {
    FieldSurvey field = field(path);
    return field.marks().needs(DecimalMark.COMMA)
        && (stated.contains(path)
            || field.isNamedLikeMoney()
            || isCoordinate(path)
            || field.marks().possibleList().isEmpty());
  }

  /** Coordinates often have points in a file whose other numbers have commas. */
  private List<MarkEvidence> witnesses() {
    return numbers.stream()
        .filter(path -> !isCoordinate(path))
        .map(path -> field(path).marks())
        .toList();
  }

  private static boolean isCoordinate(String path) {
    return COORDINATES.contains(NameWords.last(path));
  }

  /** Degrees have no thousands. */
  private static DecimalMark markIn(Example degrees) {
    return degrees.text().contains(",") ? DecimalMark.COMMA : DecimalMark.POINT;
  }

  private static String reading(DecimalMark mark, Example value) {
    return requireNonNull(mark.parse(value.text())).stripTrailingZeros().toPlainString();
  }

  private FieldSurvey field(String path) {
    return requireNonNull(survey.fields().get(path));
  }
}
