package io.evenkeel.query.render;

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
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
  private final List<Wanted> wanted = new ArrayList<>();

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
      fields.wanted.addAll(distinct.values());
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
   * Each field's values, leaving out the fields that have none.
   *
   * @param path that of the nested object which the hit is, or empty for a listing
   */
  public ObjectNode of(byte[] source, int mappingVersion, String path) {
    ObjectNode fields = StrictJson.newObject();
    Map<Boolean, Map<String, List<JsonNode>>> read = new HashMap<>();
    for (Wanted each : wanted) {
      List<JsonNode> all =
          read.computeIfAbsent(
                  each.form == Form.FIELDS,
                  plain ->
                      plain
                          ? GivenValues.inSource(schema, source)
                          : GivenValues.indexed(schema, source, mappingVersion, path))
              .getOrDefault(each.field.path(), List.of());
      if (each.field.type() instanceof FieldType.Vector
          || each.field.type() instanceof FieldType.Completion) {
        all.forEach(
            given ->
                fields.withArrayProperty(each.field.path()).addAll(StrictJson.oneOrMany(given)));
        continue;
      }
      Stream<Comparable<?>> values = all.stream().flatMap(given -> valueIfItFits(each, given));
      if (each.form == Form.DOCVALUE_FIELDS) {
        values =
            (each.field.type() instanceof FieldType.Keyword ? values.distinct() : values).sorted();
      }
      values.forEach(
          value -> fields.withArrayProperty(each.field.path()).addPOJO(each.printer.apply(value)));
    }
    return fields;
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
      case FieldType.Vector _, FieldType.Completion _ ->
          throw new IllegalStateException("its values are shown as they were given");
      case FieldType.Feature _ -> NumberKind.decimal(given).floatValue();
      case FieldType.Text _ -> Surrogates.mended(given.asText());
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
