package io.evenkeel.tools.load;

import static java.util.Objects.requireNonNull;

import io.evenkeel.tools.load.FieldSurvey.Example;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What a user should know of how one field is read. */
final class FieldNotes {
  private final String path;
  private final FieldSurvey field;
  private final String type;
  private final DecimalMark mark;
  private final List<String> notes = new ArrayList<>();

  FieldNotes(String path, FieldSurvey field, String type, DecimalMark mark) {
    this.path = path;
    this.field = field;
    this.type = type;
    this.mark = mark;
  }

  void addOfAnyField() {
    boolean whole = Converter.WHOLE_NUMBERS.contains(type);
    if (whole && field.hasFractions(mark)) {
      notes.add("is of type " + type + ", so searches will ignore its fractions.");
    }
    if (Converter.isNumber(type)) {
      add(
          field.leadingZero(),
          "is of type %3$s, so %1$s is stored as it is but searched as a number. Codes need a keyword.");
      add(
          field.codes().code(mark).filter(_ -> field.leadingZero().isEmpty()),
          "is of type %3$s, so %1$s is searched as a number. Codes need a keyword.");
      add(field.pastDouble().filter(_ -> !whole), "is of type %3$s, so searches will round %1$s.");
    }
    if (type.equals(FieldSurvey.UNINDEXED)) {
      add(field.mixture(), "has %s, so it is stored but cannot be searched.");
    } else if (!type.equals("geo_point")) {
      add(field.notPoint(), "is not a place, because of %s.");
    }
    if (Converter.converts(type)) {
      field.numericDate().ifPresent(this::addOfNumericDate);
      add(field.placeholder(), "has %s, read as no value.");
    }
  }

  void addOfDecidedMark() {
    if (Converter.isNumber(type)) {
      DecimalMarks.note(field.marks(), mark).ifPresent(notes::add);
    }
  }

  void addOfDates(DateOrder order, boolean orderWasGiven) {
    if (!orderWasGiven) {
      addReading(field.ambiguousDate(), order, " If that is wrong, pass --date-order.");
    }
    addReading(field.wordyDate(), order, "");
    add(field.years().unlikely(), "has %s, whose year is unlikely.");
  }

  void addOfInferredType() {
    if (Converter.isNumber(type)) {
      add(
          field.codes().lastZero(mark).filter(_ -> field.marks().ambiguous().isEmpty()),
          "has %s, read as a number. If its last zero matters, pass --type %s=keyword.");
    } else if (!Converter.converts(type)) {
      add(field.notNumber(), "is not a number, because of %s.");
      add(
          field.codes().code(mark).filter(_ -> type.equals("keyword") && !field.digitsAreCodes()),
          "is a keyword, because %s would change as a number. If it is one, pass --type %s=double.");
      add(field.notDate(), "is not a date, because of %s.");
      add(
          field.shiftHours(),
          "is text, because %s may end in a shift's hours. If that is a time zone, pass --type %s=date.");
      add(
          field.years().ofAnotherCalendar().filter(_ -> field.isAllDates()),
          "is text, because %s may be of another calendar. If it is Gregorian, pass --type %s=date.");
    }
  }

  void print(PrintStream out) {
    notes.forEach(note -> out.println("Note: " + Quote.of(path) + " " + note));
  }

  /** The template's arguments are the value, the field and its type. */
  @SuppressWarnings("AnnotateFormatMethod") // A template need not use them all.
  private void add(Optional<?> value, String template) {
    value.ifPresent(found -> notes.add(template.formatted(found, path, type)));
  }

  private void addReading(Optional<Example> date, DateOrder order, String advice) {
    date.ifPresent(
        value ->
            notes.add("has %s, read as %s.%s".formatted(value, iso(value.text(), order), advice)));
  }

  private static String iso(String date, DateOrder order) {
    String iso = order.toIso(date);
    return iso == null ? requireNonNull(order.other().toIso(date)) : iso;
  }

  private void addOfNumericDate(Example value) {
    BigDecimal number = requireNonNull(DecimalMark.parseEither(value.text()));
    String date = requireNonNull(NumericDate.of(number)).toIso(number);
    notes.add(
        type.equals("date")
            ? "has %s, read as the date %s.".formatted(value, date)
            : "has %s, which --type would make the date %s.".formatted(value, date));
  }
}
