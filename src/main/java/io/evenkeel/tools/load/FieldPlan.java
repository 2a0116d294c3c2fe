package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.FieldNames;
import io.evenkeel.tools.client.Terminal;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Each field's type: the index's own, or else the one asked for, or else the survey's. */
final class FieldPlan {
  /** What the user said about the file's values. */
  record Choices(
      Map<String, String> types, @Nullable DateOrder dateOrder, @Nullable DecimalMark mark) {}

  /** One value may decide how this many others are read. Any fewer could be slips of the pen. */
  static final int DECIDED_BY_ONE = 20;

  /** The names that a cluster keeps for itself. */
  private static final Pattern METADATA =
      Pattern.compile("_(id|index|source|routing|version|seq_no|field_names|ignored|ek.*)(\\..*)?");

  private final FileSurvey survey;
  private final Map<String, FieldSurvey> surveyed;
  private final Choices choices;
  private final Map<String, JsonNode> mapped;
  private final Map<String, String> types = new LinkedHashMap<>();
  private final Map<String, @Nullable MixedFormat> formats = new HashMap<>();
  private final Map<String, String> additions = new LinkedHashMap<>();
  private final Map<String, DecimalMark> marks = new HashMap<>();
  private final List<String> unmapped = new ArrayList<>();

  /** Takes the mappings that the index has, or is going to be created with. */
  FieldPlan(FileSurvey survey, JsonNode mappings, Choices choices) {
    this.survey = survey;
    this.surveyed = survey.fields();
    this.choices = choices;
    choices.types().keySet().forEach(path -> survey.requireField("--type", path));
    if (survey.hasHits() && (choices.mark() != null || choices.dateOrder() != null)) {
      throw new CommandException(
          "Hits are stored as they are, so --decimal-mark and --date-order cannot apply to them.");
    }
    mapped = Mappings.fieldsOf(mappings);
    for (String path : surveyed.keySet()) {
      JsonNode mapping = mapped.get(path);
      if (mapping != null) {
        keep(path, mapping);
      } else if (canAdd(path, mappings)) {
        add(path);
      } else if (asked(path).isPresent()) {
        throw new CommandException(
            "--type names %s, but the index cannot gain a field there.".formatted(Quote.of(path)));
      } else if (!isDynamic(mappings, true) && !path.contains(".")) {
        unmapped.add(path);
      }
    }
    if (choices.mark() == null) {
      decideMarks();
    }
  }

  /** The fields that the index lacks, with their types. */
  Map<String, String> additions() {
    return additions;
  }

  /** The additions as mappings, which must call a nested field so again to add to it. */
  ObjectNode addedMappings() {
    var stated = new LinkedHashMap<>(additions);
    mapped.forEach(
        (path, mapping) -> {
          if (typeOf(mapping).equals("nested")
              && additions.keySet().stream().anyMatch(added -> added.startsWith(path + "."))) {
            stated.put(path, "nested");
          }
        });
    return Mappings.of(stated);
  }

  Converter converter() {
    var fields = new LinkedHashMap<String, Converter.Field>();
    surveyed
        .keySet()
        .forEach(
            path ->
                fields.put(
                    path,
                    new Converter.Field(
                        typeToRespellAs(path),
                        mark(path),
                        formats.get(path),
                        field(path).digitsAreCodes(),
                        field(path).holdsGeohashes())));
    return new Converter(fields, dateOrder(), false);
  }

  void show(PrintStream out) {
    if (!additions.isEmpty()) {
      out.println("Inferred mapping (change it with --type FIELD=TYPE):");
      int width = additions.keySet().stream().mapToInt(String::length).max().orElse(1);
      String line = "  %-" + Math.min(width, 60) + "s  %s%n";
      additions.forEach((path, type) -> out.printf(line, Terminal.plain(path, 60), type));
    }
    if (!unmapped.isEmpty()) {
      out.println(
          "Note: the index takes no new fields, so no search will find "
              + Quote.all(unmapped)
              + ".");
    }
    types.forEach(
        (path, type) ->
            notes(path, type).forEach(note -> out.println("Note: " + Quote.of(path) + note)));
  }

  private String typeToRespellAs(String path) {
    String point = path.replaceFirst("\\.(lat|lon|coordinates)$", "");
    return types.getOrDefault(path, "geo_point".equals(types.get(point)) ? "double" : "");
  }

  private void keep(String path, JsonNode mapping) {
    String type = typeOf(mapping);
    Optional<String> asked = asked(path).filter(other -> !other.equals(type));
    if (asked.isPresent()) {
      throw new CommandException(
          "The index has %s as %s, so it cannot be %s."
              .formatted(Quote.of(path), type, asked.get()));
    }
    // Dates in a format of the index's own are for the cluster to read.
    types.put(path, mapping.has("format") ? "" : type);
    formats.put(path, MixedFormat.of(mapping.path("format").asText()));
  }

  private void add(String path) {
    String type = asked(path).orElse(field(path).type(mark(path)));
    Optional<FieldSurvey.Example> misread = field(path).storedNumericDate();
    if ("date".equals(type) && misread.isPresent()) {
      throw new CommandException(
          "Hits are stored as they are, so %s would be read as milliseconds; give %s a format such as epoch_second with --definition."
              .formatted(misread.get(), Quote.of(path)));
    }
    if (type != null) {
      types.put(path, type);
      if (!type.equals("object")) {
        additions.put(path, type);
      }
    }
  }

  private Optional<String> asked(String path) {
    return choices.types().entrySet().stream()
        .filter(
            choice -> FieldNames.of(survey.requireField("--type", choice.getKey())).equals(path))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  /** A field left out here is judged by the cluster, row by row. */
  private boolean canAdd(String path, JsonNode root) {
    boolean dynamic = isDynamic(root, true);
    for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
      String parent = path.substring(0, dot);
      JsonNode mapping = mapped.getOrDefault(parent, MissingNode.getInstance());
      if (!List.of("object", "nested").contains(additions.getOrDefault(parent, typeOf(mapping)))) {
        return false;
      }
      dynamic = isDynamic(mapping, dynamic);
    }
    return dynamic
        && !METADATA.matcher(path).matches()
        && List.of(path.split("\\.", -1)).stream().noneMatch(String::isBlank);
  }

  private static boolean isDynamic(JsonNode mapping, boolean inherited) {
    return mapping.has("dynamic") ? mapping.path("dynamic").asText().equals("true") : inherited;
  }

  private static String typeOf(JsonNode mapping) {
    return mapping.path("enabled").asBoolean(true)
        ? mapping.path("type").asText("object")
        : FieldSurvey.UNINDEXED;
  }

  private void decideMarks() {
    List<String> numbers =
        surveyed.keySet().stream()
            .filter(path -> Converter.isNumber(typeToRespellAs(path)))
            .toList();
    List<String> stated = numbers.stream().filter(path -> !isInferred(path)).toList();
    var decided = new DecimalMarks(survey, numbers, stated);
    for (String path : numbers) {
      marks.put(path, decided.of(path));
      if (isInferred(path)) {
        add(path); // The mark decides whether it has fractions.
      }
    }
  }

  private boolean isInferred(String path) {
    return additions.containsKey(path) && asked(path).isEmpty();
  }

  private DecimalMark mark(String path) {
    return marks.getOrDefault(path, field(path).mark(choices.mark()));
  }

  /** The order given, or else the one that the file's other dates prove. */
  private DateOrder dateOrder() {
    if (choices.dateOrder() != null) {
      return choices.dateOrder();
    }
    List<FieldSurvey> dates =
        types.keySet().stream()
            .filter(path -> "date".equals(types.get(path)))
            .map(this::field)
            .toList();
    Set<DateOrder> proven = EnumSet.noneOf(DateOrder.class);
    dates.forEach(field -> proven.addAll(field.onlyInOrder()));
    var ambiguous = dates.stream().flatMap(field -> field.ambiguousDate().stream()).findFirst();
    boolean thin =
        dates.stream().mapToLong(FieldSurvey::ambiguousDates).sum()
            > DECIDED_BY_ONE * dates.stream().mapToLong(FieldSurvey::decidingDates).sum();
    if (ambiguous.isPresent() && (proven.size() != 1 || thin)) {
      throw new CommandException(
          ambiguous.get()
              + " could have the day or the month first; pass --date-order dmy or mdy.");
    }
    return proven.stream().findFirst().orElse(DateOrder.DMY);
  }

  private List<String> notes(String path, String type) {
    FieldSurvey field = field(path);
    var notes = new ArrayList<String>();
    if (Converter.WHOLE_NUMBERS.contains(type) && field.hasFractions(mark(path))) {
      notes.add(" is of type " + type + ", so searches will ignore its fractions.");
    }
    if (Converter.isNumber(type)) {
      field
          .leadingZero()
          .ifPresent(
              value ->
                  notes.add(
                      " is of type %s, so %s is stored as it is but searched as a number. Codes need a keyword."
                          .formatted(type, value)));
      field
          .pastDouble()
          .filter(_ -> !Converter.WHOLE_NUMBERS.contains(type))
          .ifPresent(
              value ->
                  notes.add(" is of type %s, so searches will round %s.".formatted(type, value)));
    }
    if (type.equals(FieldSurvey.UNINDEXED)) {
      field
          .mixture()
          .ifPresent(
              both -> notes.add(" has " + both + ", so it is stored but cannot be searched."));
    } else if (!type.equals("geo_point")) {
      field.notPoint().ifPresent(value -> notes.add(" is not a place, because of " + value + "."));
    }
    field.numericDate().flatMap(value -> numericDateNote(type, value)).ifPresent(notes::add);
    if (Converter.converts(type)) {
      field.placeholder().ifPresent(value -> notes.add(" has " + value + ", read as no value."));
      if (marks.containsKey(path)) {
        DecimalMarks.note(field.marks(), mark(path)).ifPresent(notes::add);
      } else if (type.equals("date")) {
        orderNote(field).ifPresent(notes::add);
      }
    } else if (isInferred(path)) {
      field
          .notNumber()
          .ifPresent(value -> notes.add(" is not a number, because of " + value + "."));
      field.notDate().ifPresent(value -> notes.add(" is not a date, because of " + value + "."));
      field
          .shiftHours()
          .ifPresent(
              value ->
                  notes.add(
                      " is text, because %s may end in a shift's hours. If that is a time zone, pass --type %s=date."
                          .formatted(value, path)));
    }
    return notes;
  }

  private Optional<String> orderNote(FieldSurvey field) {
    return field
        .ambiguousDate()
        .filter(_ -> choices.dateOrder() == null)
        .map(
            value ->
                " has %s, read as %s. If that is wrong, pass --date-order."
                    .formatted(value, dateOrder().toIso(value.text())));
  }

  private static Optional<String> numericDateNote(String type, FieldSurvey.Example value) {
    BigDecimal number = Objects.requireNonNull(DecimalMark.parseEither(value.text()));
    String date = Objects.requireNonNull(NumericDate.of(number)).toIso(number);
    if (type.equals("date")) {
      return Optional.of(" has %s, read as the date %s.".formatted(value, date));
    }
    return Optional.of(" has %s, which --type would make the date %s.".formatted(value, date))
        .filter(_ -> Converter.converts(type));
  }

  private FieldSurvey field(String path) {
    return Objects.requireNonNull(surveyed.get(path));
  }
}
