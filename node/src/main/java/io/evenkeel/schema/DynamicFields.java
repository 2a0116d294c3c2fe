package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.SourceWalker;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.value.DateFormat;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Infers mappings for the fields of one listing that the mapping lacks, as OpenSearch does. */
public final class DynamicFields implements ListingReader.UnknownFields {
  private static final DateFormat ISO = DateFormat.of("strict_date_optional_time");
  private static final String SLASHED = "yyyy/MM/dd HH:mm:ss||yyyy/MM/dd";

  private static final Set<String> READING_ARRAYS = Set.of("geo_point", "knn_vector", "completion");

  private static final int MOST_SIMULATED = 1000;

  private final boolean detectDates;
  private final DynamicTemplates templates;

  /** The new fields that a template has mapped. What is in them is judged under that mapping. */
  private final Set<String> templated = new HashSet<>();

  private final MappingMerge merge = new MappingMerge();
  private @Nullable ObjectNode inferred;

  DynamicFields(Schema schema) {
    this(schema.detectsDates(), schema.templates());
  }

  private DynamicFields(boolean detectDates, DynamicTemplates templates) {
    this.detectDates = detectDates;
    this.templates = templates;
  }

  /**
   * Takes a mapping's {@code dynamic_templates} and {@code date_detection}, and as {@code fields} a
   * first value by each path. Returns the mapping of each field that a template would take.
   */
  public static ObjectNode simulate(Options request, int maxChars) {
    var fields =
        new DynamicFields(
            request.flag("date_detection", true),
            DynamicTemplates.parse(request.list(DynamicTemplates.KEY), null));
    Options values = request.object("fields");
    request.finish();
    List<String> paths = values.remaining();
    if (paths.size() > MOST_SIMULATED) {
      throw ApiException.badRequest("[fields] is limited to " + MOST_SIMULATED + " fields");
    }
    ObjectNode mappings = StrictJson.newObject();
    long chars = 0;
    for (String path : paths) {
      JsonNode value = values.require(path);
      boolean list = value.isArray() && !fields.isOneValue(path, value);
      ObjectNode given = fields.templated(path, fields.usual(list ? value.path(0) : value));
      if (given != null) {
        mappings.set(path, given);
        chars += given.toString().length();
      }
      if (chars > maxChars) {
        throw ApiException.badRequest("the mappings of [fields] are larger than a mapping may be");
      }
    }
    return mappings;
  }

  /** The mappings to add, or null if there are none. */
  @Nullable JsonNode inferred() {
    return inferred;
  }

  @Override
  public void found(Mapped.Branch parent, String name, JsonNode value) {
    switch (parent.dynamic()) {
      case TRUE -> infer(parent.path(), name, value);
      case FALSE -> {}
      case STRICT ->
          throw new ApiException(
              400,
              "strict_dynamic_mapping_exception",
              "mapping set to strict, dynamic introduction of [%s] within [%s] is not allowed"
                  .formatted(name, parent.path().isEmpty() ? "_doc" : parent.path()));
    }
  }

  private void infer(String parent, String name, JsonNode value) {
    if (value.isArray() && !isOneValue(Mapped.join(parent, name), value)) {
      value.forEach(element -> infer(parent, name, element));
    } else if (!SourceWalker.isNothing(value)) {
      String path = Mapped.join(parent, name);
      MappingMerge.checkNotEmpty(name, path);
      if (templated.contains(path)) {
        return;
      }
      ObjectNode usual = usual(value);
      ObjectNode given = templated(path, usual);
      ObjectNode update = StrictJson.newObject();
      update.putObject("properties").set(path, given == null ? usual : given);
      inferred = inferred == null ? StrictJson.newObject() : inferred;
      merge.merge(inferred, update);
      if (given != null) {
        templated.add(path);
        return;
      }
      SourceWalker.forEachChild(value, (inner, child) -> infer(path, inner, child));
    }
  }

  private @Nullable ObjectNode templated(String path, ObjectNode usual) {
    ObjectNode given = templates.mappingOf(path, MappingMerge.typeOf(usual));
    if (given != null && usual.has("format") && MappingMerge.typeOf(given).equals("date")) {
      given.putIfAbsent("format", usual.get("format"));
    }
    return given;
  }

  /** Whether a template for objects gives the field a type that reads this array whole. */
  private boolean isOneValue(String path, JsonNode array) {
    ObjectNode given = array.isEmpty() ? null : templates.mappingOf(path, "object");
    return given != null && READING_ARRAYS.contains(MappingMerge.typeOf(given));
  }

  private ObjectNode usual(JsonNode value) {
    ObjectNode mapping = StrictJson.newObject();
    if (value.isContainerNode()) {
      mapping.put("type", "object");
    } else if (value.isBoolean()) {
      mapping.put("type", "boolean");
    } else if (value.isNumber()) {
      mapping.put("type", value.isIntegralNumber() ? "long" : "float");
    } else if (isDate(value.asText(), ISO)) {
      mapping.put("type", "date");
    } else if (isDate(value.asText(), DateFormat.of(SLASHED))) {
      mapping.put("type", "date").put("format", SLASHED + "||epoch_millis");
    } else {
      describeText(mapping);
    }
    return mapping;
  }

  private static void describeText(ObjectNode mapping) {
    mapping.put("type", "text");
    mapping
        .putObject("fields")
        .putObject("keyword")
        .put("type", "keyword")
        .put("ignore_above", 256);
  }

  /** A bare number, such as a year, is never taken for a date. */
  private boolean isDate(String text, DateFormat format) {
    return detectDates && format.accepts(text) && !text.matches("[+-]?\\d+");
  }
}
