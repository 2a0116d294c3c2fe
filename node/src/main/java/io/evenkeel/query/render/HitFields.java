package io.evenkeel.query.render;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.GivenValues;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.json.Surrogates;
import io.evenkeel.schema.value.DateFormat;
import io.evenkeel.schema.value.GeoPoint;
import io.evenkeel.schema.value.NumberKind;
import java.io.IOException;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.jspecify.annotations.Nullable;

/**
 * A hit's {@code fields}, as asked for by {@code fields}, {@code docvalue_fields} and {@code
 * stored_fields}. All three are read from its source.
 */
public final class HitFields {
  /** The option that asked for a field, which decides how its values are shown. */
  private enum Form {
    STORED_FIELDS,
    DOCVALUE_FIELDS,
    FIELDS;

    String key() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** {@code printer} takes what {@link #value} gives. */
  private record Wanted(Mapped.Leaf field, Form form, Function<Comparable<?>, Object> printer) {}

  private static final int MOST_PATTERNS = 1024;
  private static final int MOST_FIELDS = 3000;
  private static final int LONGEST_FORMAT = 256;

  private final Schema schema;
  private final Map<String, List<Wanted>> wanted = new LinkedHashMap<>();

  private HitFields(Schema schema) {
    this.schema = schema;
  }

  /** Whether a search, or a list of hits within it, has any of the three options. */
  public static boolean areNamedIn(Options options) {
    return options.get("fields") != null
        || options.get("docvalue_fields") != null
        || options.get("stored_fields") != null;
  }

  public static HitFields parse(ParseContext context, Options options) {
    var fields = new HitFields(context.schema());
    for (Form form : Form.values()) {
      List<JsonNode> entries = options.list(form.key());
      if (entries.size() > MOST_PATTERNS) {
        throw options.error("[" + form.key() + "] is limited to " + MOST_PATTERNS + " entries");
      }
      Map<String, Wanted> distinct = new LinkedHashMap<>();
      for (JsonNode entry : entries) {
        Options own =
            ParseContext.options(
                entry.isTextual() ? StrictJson.newObject().set("field", entry) : entry, form.key());
        var names = new Glob(own.text("field"));
        String given = form == Form.STORED_FIELDS ? null : own.optionalText("format");
        String format = "use_field_mapping".equals(given) ? null : given;
        own.finish();
        for (Mapped.Leaf field : matching(context, names, form)) {
          // Only doc values can be shown in several formats at once.
          distinct.put(
              field.path() + (form == Form.DOCVALUE_FIELDS ? " " + format : ""),
              new Wanted(field, form, printer(field, form, format)));
        }
        if (distinct.size() > MOST_FIELDS) {
          throw own.error("is limited to " + MOST_FIELDS + " fields");
        }
      }
      for (Wanted each : distinct.values()) {
        if (form == Form.FIELDS) { // It replaces the other two, which add up.
          fields.wanted.remove(each.field.path());
        }
        fields.wanted.computeIfAbsent(each.field.path(), _ -> new ArrayList<>()).add(each);
      }
    }
    return fields;
  }

  private static List<Mapped.Leaf> matching(ParseContext context, Glob names, Form form) {
    if (form == Form.DOCVALUE_FIELDS && names.isLiteral()) {
      var _ = context.sortable(names.pattern());
    }
    return context.schema().leaves().stream()
        .filter(field -> names.matches(field.path()))
        .filter(
            field ->
                switch (form) {
                  case STORED_FIELDS -> field.stored();
                  case DOCVALUE_FIELDS -> field.sortable();
                  case FIELDS -> true;
                })
        .toList();
  }

  private static Function<Comparable<?>, Object> printer(
      Mapped.Leaf field, Form form, @Nullable String format) {
    if (field.type() instanceof FieldType.Date type) {
      DateFormat dates = format == null ? type.format() : DateFormat.of(format);
      return millis -> dates.print((Long) millis, ZoneOffset.UTC);
    } else if (field.type() instanceof FieldType.Geo
        && (format == null || (form == Form.FIELDS && format.matches("geojson|wkt")))) {
      return place -> ((Place) place).printed(form, format);
    } else if (format == null) {
      return value -> value;
    } else if (field.type() instanceof FieldType.Numeric
        && form == Form.DOCVALUE_FIELDS
        && format.length() <= LONGEST_FORMAT) {
      var numbers = new DecimalFormat(format, DecimalFormatSymbols.getInstance(Locale.ROOT));
      return number -> ((DecimalFormat) numbers.clone()).format(number);
    }
    throw ApiException.badRequest(
        "Field [%s] of type [%s] does not support the format [%.100s] in [%s]"
            .formatted(field.path(), field.type().name(), format, form.key()));
  }

  /** A point, in the order of doc values. */
  private record Place(double latitude, double longitude) implements Comparable<Place> {
    static Place of(GeoPoint point, boolean asIndexed) {
      return asIndexed
          ? new Place(
              GeoEncodingUtils.decodeLatitude(GeoEncodingUtils.encodeLatitude(point.latitude())),
              GeoEncodingUtils.decodeLongitude(GeoEncodingUtils.encodeLongitude(point.longitude())))
          : new Place(point.latitude(), point.longitude());
    }

    @Override
    public int compareTo(Place other) {
      return Comparator.comparingDouble(Place::latitude)
          .thenComparingDouble(Place::longitude)
          .compare(this, other);
    }

    Object printed(Form form, @Nullable String format) {
      if (form != Form.FIELDS) {
        return latitude + ", " + longitude;
      }
      return "wkt".equals(format)
          ? "POINT (" + longitude + " " + latitude + ")"
          : new TreeMap<>(Map.of("type", "Point", "coordinates", List.of(longitude, latitude)));
    }
  }

  /**
   * Writes {@code fields} unless all are empty. A value is printed only as it is written, since a
   * few formats can make a response of any size.
   *
   * @param path that of the nested object which the hit is, or empty for a listing
   * @param others fields to show too, unless they are among these
   */
  public void write(
      byte[] source, int mappingVersion, String path, ObjectNode others, JsonGenerator json)
      throws IOException {
    Map<Boolean, Map<String, List<JsonNode>>> read = new HashMap<>();
    var writer = new FieldsWriter(json);
    for (List<Wanted> forms : wanted.values()) {
      for (Wanted each : forms) {
        List<JsonNode> all =
            read.computeIfAbsent(
                    each.form == Form.FIELDS,
                    plain ->
                        plain
                            ? GivenValues.inSource(schema, source)
                            : GivenValues.indexed(schema, source, mappingVersion, path))
                .getOrDefault(each.field.path(), List.of());
        writer.add(each.field.path(), printed(each, all).iterator());
      }
    }
    for (Map.Entry<String, JsonNode> other : others.properties()) {
      if (!writer.names.contains(other.getKey())) {
        writer.add(other.getKey(), other.getValue().iterator());
      }
    }
    writer.finish();
  }

  private static Stream<?> printed(Wanted each, List<JsonNode> all) {
    if (each.field.type() instanceof FieldType.Vector
        || each.field.type() instanceof FieldType.Range
        || each.field.type() instanceof FieldType.Completion) {
      return all.stream().flatMap(given -> StrictJson.oneOrMany(given).stream());
    }
    Stream<Comparable<?>> values = all.stream().flatMap(given -> valueIfItFits(each, given));
    if (each.form == Form.DOCVALUE_FIELDS) {
      values =
          (each.field.type() instanceof FieldType.Keyword ? values.distinct() : values).sorted();
    }
    return values.toList().stream().map(each.printer);
  }

  /** Opens the object, and each field's array, at its first value. */
  private static final class FieldsWriter {
    private final JsonGenerator json;
    private final Set<String> names = new HashSet<>();

    FieldsWriter(JsonGenerator json) {
      this.json = json;
    }

    /** The calls for one name must come in a row. */
    void add(String name, Iterator<?> values) throws IOException {
      if (values.hasNext() && names.add(name)) {
        if (names.size() == 1) {
          json.writeObjectFieldStart("fields");
        } else {
          json.writeEndArray();
        }
        json.writeArrayFieldStart(name);
      }
      var serializers = StrictJson.MAPPER.getSerializerProviderInstance();
      while (values.hasNext()) {
        serializers.defaultSerializeValue(values.next(), json);
      }
    }

    void finish() throws IOException {
      if (!names.isEmpty()) {
        json.writeEndArray();
        json.writeEndObject();
      }
    }
  }

  /** A listing that is older than a field can have anything under its name. */
  private static Stream<Comparable<?>> valueIfItFits(Wanted wanted, JsonNode given) {
    try {
      return Stream.of(
          Budget.run(Budget.For.LISTING, () -> value(wanted.field, given, wanted.form)));
    } catch (IllegalArgumentException | Budget.Exceeded _) {
      return Stream.empty();
    }
  }

  private static Comparable<?> value(Mapped.Leaf field, JsonNode given, Form form) {
    boolean asIndexed = form == Form.DOCVALUE_FIELDS;
    return switch (field.type()) {
      case FieldType.Vector _, FieldType.Range _, FieldType.Completion _ ->
          throw new IllegalStateException("its values are shown as they were given");
      case FieldType.Feature _ -> NumberKind.decimal(given).floatValue();
      case FieldType.Text _, FieldType.Ip _ -> Surrogates.mended(given.asText());
      case FieldType.Bool type -> Boolean.valueOf(type.term(given.asText()));
      case FieldType.Keyword type -> type.term(given.asText());
      case FieldType.Date type -> type.format().parse(given.asText());
      case FieldType.Geo _ -> Place.of(GeoPoint.parse(given, field.ignoreMalformed()), asIndexed);
      case FieldType.Numeric type when !type.kind().floating() -> type.read(given).longValue();
      case FieldType.Numeric type when type.kind() == NumberKind.DOUBLE ->
          type.read(given).doubleValue();
      case FieldType.Numeric _ when form == Form.FIELDS -> NumberKind.decimal(given).floatValue();
      case FieldType.Numeric type when asIndexed -> (double) type.read(given).floatValue();
      case FieldType.Numeric type -> type.read(given).floatValue();
    };
  }
}
