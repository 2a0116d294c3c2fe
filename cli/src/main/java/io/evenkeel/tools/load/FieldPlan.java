package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.FieldNames;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.Terminal;
import java.io.PrintStream;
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

/**
 * Each field's type: the index's own, or else the one asked for, or else that of a dynamic
 * template, or else the one that all the file's values fit.
 */
final class FieldPlan {
  /** What the user said about the file's values. */
  record Choices(
      Map<String, String> types, @Nullable DateOrder dateOrder, @Nullable DecimalMark mark) {}

  /** Asks a router how a mapping's dynamic templates would map fields with such first values. */
  interface Templates {
    /** For a load that has no cluster. */
    Templates UNKNOWN = (_, _) -> MissingNode.getInstance();

    /** Returns the mappings of those that a template takes, by their paths. */
    JsonNode mappingsOf(JsonNode mappings, ObjectNode examples);
  }

  /** One value may decide how this many others are read. Any fewer could be slips of the pen. */
  static final int DECIDED_BY_ONE = 20;

  /** The names that a cluster keeps for itself. */
  private static final Pattern METADATA =
      Pattern.compile("_(id|index|source|routing|version|seq_no|field_names|ignored|ek.*)(\\..*)?");

  /** The formats that read no text but ISO 8601, in which dates are sent. */
  private static final Pattern ISO_FORMATS =
      Pattern.compile(
          "(epoch_\\w+\\|\\|)*((strict_)?date(_optional_time(_nanos)?)?|yyyy-MM-dd)(\\|\\|epoch_\\w+)*");

  private final FileSurvey survey;
  private final Map<String, FieldSurvey> surveyed;
  private final Choices choices;
  private final Map<String, JsonNode> mapped = new LinkedHashMap<>();
  private final Map<String, String> types = new LinkedHashMap<>();
  private final Map<String, @Nullable MixedFormat> formats = new HashMap<>();
  private final Map<String, String> additions = new LinkedHashMap<>();
  private final Map<String, ObjectNode> templated = new LinkedHashMap<>();
  private final boolean detectsDates;
  private final Map<String, DecimalMark> marks = new HashMap<>();
  private final List<String> unmapped = new ArrayList<>();

  /** Takes the mappings that the index has, or is going to be created with. */
  FieldPlan(FileSurvey survey, JsonNode mappings, Choices choices, Templates templates) {
    this.survey = survey;
    this.surveyed = survey.fields();
    this.choices = choices;
    choices.types().keySet().forEach(path -> survey.requireField("--type", path));
    if (survey.hasHits() && (choices.mark() != null || choices.dateOrder() != null)) {
      throw new CommandException(
          "Hits are stored as they are, so --decimal-mark and --date-order cannot apply to them.");
    }
    detectsDates = mappings.path("date_detection").asBoolean(true);
    assignTypes(mappings, templates);
    if (choices.mark() == null) {
      decideMarks();
      // The mark decides whether a number has fractions, and so its type and its template.
      if (marks.keySet().stream().anyMatch(path -> mark(path) != field(path).mark(null))) {
        assignTypes(mappings, templates);
      }
    }
  }

  /** Starts afresh, with the decimal marks as they stand. */
  private void assignTypes(JsonNode mappings, Templates templates) {
    List.of(mapped, types, formats, additions, templated).forEach(Map::clear);
    unmapped.clear();
    mapped.putAll(Mappings.fieldsOf(mappings));
    JsonNode ruled = ask(templates, mappings);
    for (String path : surveyed.keySet()) {
      JsonNode mapping = mapped.get(path);
      if (mapping != null) {
        keep(path, mapping);
      } else if (canAdd(path, mappings) && ruled.get(path) instanceof ObjectNode given) {
        templated.put(path, given);
        mapped.put(path, given);
        Mappings.fieldsOf(given).forEach((inner, its) -> mapped.put(path + "." + inner, its));
        keep(path, given);
      } else if (canAdd(path, mappings)) {
        add(path);
      } else if (asked(path).isPresent()) {
        throw new CommandException(
            "--type names %s, but the index cannot gain a field there.".formatted(Quote.of(path)));
      } else if (!isDynamic(mappings, true) && !path.contains(".")) {
        unmapped.add(path);
      }
    }
  }

  private JsonNode ask(Templates templates, JsonNode mappings) {
    ObjectNode examples = ClientJson.object();
    for (String path : surveyed.keySet()) {
      if (!mapped.containsKey(path) && asked(path).isEmpty() && canAdd(path, mappings)) {
        field(path).example(mark(path)).ifPresent(example -> examples.set(path, example));
      }
    }
    return examples.isEmpty() || mappings.path("dynamic_templates").isEmpty()
        ? MissingNode.getInstance()
        : templates.mappingsOf(mappings, examples);
  }

  /** The fields that the index lacks, with their types. */
  Map<String, String> additions() {
    var all = new LinkedHashMap<>(additions);
    templated.forEach((path, mapping) -> all.put(path, typeOf(mapping)));
    return all;
  }

  /** The additions as mappings, which must call a nested field so again to add to it. */
  ObjectNode addedMappings() {
    var stated = new LinkedHashMap<>(templated);
    additions.forEach((path, type) -> stated.put(path, Mappings.ofType(type)));
    mapped.forEach(
        (path, mapping) -> {
          if (typeOf(mapping).equals("nested")
              && stated.keySet().stream().anyMatch(added -> added.startsWith(path + "."))) {
            stated.putIfAbsent(path, Mappings.ofType("nested"));
          }
        });
    return Mappings.of(stated);
  }

  Converter converter() {
    var fields = new LinkedHashMap<String, Converter.Field>();
    surveyed.forEach(
        (path, field) ->
            fields.put(
                path,
                new Converter.Field(
                    typeToRespellAs(path),
                    mark(path),
                    formats.get(path),
                    field.digitsAreCodes() || field.codes().code(mark(path)).isPresent(),
                    field.holdsGeohashes())));
    return new Converter(fields, dateOrder(types), Converter.Rules.STORED);
  }

  /**
   * Each of the file's fields with its type in {@link FeedRecord#idTypes}, or else with its present
   * one.
   */
  Map<String, String> idTypes(Map<String, String> recorded) {
    var idTypes = new LinkedHashMap<String, String>();
    for (String path : surveyed.keySet()) {
      idTypes.put(path, recorded.getOrDefault(path, typeToRespellAs(path)));
    }
    return idTypes;
  }

  /** Respells rows for their ids, as if the fields had the result of {@link #idTypes}. */
  Converter idConverter(Map<String, String> idTypes) {
    List<String> numbers =
        idTypes.entrySet().stream()
            .filter(field -> Converter.isNumber(field.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    var decided = new DecimalMarks(survey, numbers, numbers);
    var fields = new LinkedHashMap<String, Converter.Field>();
    idTypes.forEach(
        (path, type) -> {
          boolean undecided =
              choices.mark() == null && Converter.isNumber(type) && !marks.containsKey(path);
          DecimalMark mark = undecided ? decided.of(path) : mark(path);
          fields.put(
              path, new Converter.Field(type, mark, null, field(path).digitsAreCodes(), true));
        });
    return new Converter(fields, dateOrder(idTypes), Converter.Rules.IDS);
  }

  void show(PrintStream out) {
    if (!additions.isEmpty()) {
      out.println("Inferred mapping (change it with --type FIELD=TYPE):");
      int width = additions.keySet().stream().mapToInt(String::length).max().orElse(1);
      String line = "  %-" + Math.min(width, 60) + "s  %s%n";
      additions.forEach((path, type) -> out.printf(line, Terminal.plain(path, 60), type));
    }
    if (!templated.isEmpty()) {
      out.println("The index's dynamic templates map " + Quote.all(templated.keySet()) + ".");
    }
    if (!unmapped.isEmpty()) {
      out.println(
          "Note: the index takes no new fields, so no search will find "
              + Quote.all(unmapped)
              + ".");
    }
    DateOrder order = dateOrder(types);
    types.forEach(
        (path, type) -> {
          var notes = new FieldNotes(path, field(path), type, mark(path));
          notes.addOfAnyField();
          if (marks.containsKey(path)) {
            notes.addOfDecidedMark();
          } else if (type.equals("date")) {
            notes.addOfDates(order, choices.dateOrder() != null);
          }
          if (isInferred(path)) {
            notes.addOfInferredType();
          }
          notes.print(out);
        });
  }

  private String typeToRespellAs(String path) {
    String whole = path.replaceFirst("\\.(lat|lon|coordinates|[gl]te?)$", "");
    String ofParts =
        types.getOrDefault(whole, "").replace("geo_point", "double").replace("_range", "");
    return types.getOrDefault(path, Converter.isNumber(ofParts) ? ofParts : "");
  }

  private void keep(String path, JsonNode mapping) {
    String type = typeOf(mapping);
    Optional<String> asked = asked(path).filter(other -> !other.equals(type));
    if (asked.isPresent()) {
      throw new CommandException(
          "The index has %s as %s, so it cannot be %s."
              .formatted(Quote.of(path), type, asked.get()));
    }
    // Dates in a format of the index's own are for the cluster to read, and so are its numbers.
    boolean ownFormat =
        mapping.has("format")
            && (field(path).hasNumbers()
                || !ISO_FORMATS.matcher(mapping.get("format").asText()).matches());
    Optional<FieldSurvey.Example> foreign = field(path).years().ofAnotherCalendar();
    if (foreign.isPresent()
        && type.equals("date")
        && !ownFormat
        && !survey.hasHits()
        && asked(path).isEmpty()) {
      throw new CommandException(
          "%s in %s may be of another calendar; write its dates in the Gregorian one, or pass --type %s=date if they are."
              .formatted(foreign.get(), Quote.of(path), path));
    }
    types.put(path, ownFormat ? "" : type);
    formats.put(path, MixedFormat.of(mapping.path("format").asText()));
  }

  private void add(String path) {
    String fitting = field(path).type(mark(path));
    String type =
        asked(path)
            .orElse("date".equals(fitting) && !detectsDates ? FieldSurvey.SHORT_TEXT : fitting);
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

  static String typeOf(JsonNode mapping) {
    return mapping.path("enabled").asBoolean(true)
        ? mapping.path("type").asText("object")
        : FieldSurvey.UNINDEXED;
  }

  private void decideMarks() {
    List<String> numbers =
        surveyed.keySet().stream()
            .filter(path -> Converter.isNumber(typeToRespellAs(path)) || hangsOnItsMark(path))
            .toList();
    List<String> stated = numbers.stream().filter(path -> !isInferred(path)).toList();
    var decided = new DecimalMarks(survey, numbers, stated);
    numbers.forEach(path -> marks.put(path, decided.of(path)));
  }

  /** Whether it was taken for codes only since 45.000 was read with a decimal point. */
  private boolean hangsOnItsMark(String path) {
    FieldSurvey field = field(path);
    return isInferred(path)
        && field.marks().ambiguous().isPresent()
        && Converter.isNumber(String.valueOf(field.type(DecimalMark.COMMA)));
  }

  private boolean isInferred(String path) {
    return additions.containsKey(path) && asked(path).isEmpty();
  }

  private DecimalMark mark(String path) {
    return marks.getOrDefault(path, field(path).mark(choices.mark()));
  }

  /** The order given, or else the one that the file's other dates prove. */
  private DateOrder dateOrder(Map<String, String> typed) {
    if (choices.dateOrder() != null) {
      return choices.dateOrder();
    }
    List<FieldSurvey> dates =
        typed.keySet().stream()
            .filter(path -> "date".equals(typed.get(path)))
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

  private FieldSurvey field(String path) {
    return Objects.requireNonNull(surveyed.get(path));
  }
}
