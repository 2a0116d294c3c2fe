package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.FloatNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.json.Surrogates;
import io.evenkeel.schema.value.DateFormat;
import io.evenkeel.schema.value.DateMath;
import io.evenkeel.schema.value.GeoPoint;
import io.evenkeel.schema.value.NumberKind;
import io.evenkeel.schema.value.Units;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the {@code sort} of a search. */
public final class SortParser {
  private enum Order {
    ASC,
    DESC
  }

  private enum Mode {
    MIN,
    MAX
  }

  private static final int MAX_KEYS = 16;
  private static final int MAX_ORIGINS = 100;

  private final ParseContext context;

  public SortParser(ParseContext context) {
    this.context = context;
  }

  /** The sort fields, or none for the default order, which is by score. */
  public List<SortField> parse(List<JsonNode> entries) {
    List<SortField> fields = new ArrayList<>();
    for (JsonNode entry : entries) {
      JsonNode object =
          entry.isTextual()
              ? StrictJson.newObject().set(entry.textValue(), StrictJson.newObject())
              : entry;
      Options names = ParseContext.options(object, "sort");
      for (String name : names.remaining()) {
        JsonNode body = names.require(name);
        Options options =
            ParseContext.options(
                body.isTextual() ? StrictJson.newObject().set("order", body) : body, "sort");
        fields.add(field(name, options));
        options.finish();
        if (fields.size() > MAX_KEYS) {
          throw options.error("is limited to " + MAX_KEYS + " fields");
        }
      }
    }
    boolean plain = fields.size() == 1 && fields.getFirst().key().equals(new SortKey.Score(true));
    return plain ? List.of() : fields;
  }

  private SortField field(String name, Options options) {
    if (name.equals("_weights")
        && context.schema().field(name) == null
        && !options.has("unmapped_type")) {
      options.choice("order", Order.ASC);
      return keyword(SortKey.Keyword.WEIGHTS);
    }
    boolean descending =
        options.choice("order", name.equals("_score") ? Order.DESC : Order.ASC) == Order.DESC;
    return switch (name) {
      case "_score" ->
          new SortField(
              new SortKey.Score(descending),
              // A float would lose the statistics' version, which is in the further digits.
              value -> DoubleNode.valueOf(value.asDouble()),
              json -> SortValue.of(stored(NumberKind.DOUBLE, json)));
      case "_script" -> Scripts.sort(context, options, descending);
      case "_id", "_doc", "_shard_doc" ->
          new SortField(
              new SortKey.Id(descending),
              value -> TextNode.valueOf(value.text()),
              json -> {
                if (json.isNull()) {
                  throw new IllegalArgumentException("[search_after] needs an id, but has null");
                }
                return SortValue.of(json.asText());
              });
      default -> {
        boolean useMax = options.choice("mode", descending ? Mode.MAX : Mode.MIN) == Mode.MAX;
        JsonNode nested = nestedOption(options);
        boolean byDistance = name.equals("_geo_distance");
        SortField sort =
            byDistance
                ? distance(options, descending, useMax, nested != null)
                : mapped(name, options, descending, useMax);
        // An unmapped field has no value in any object, and its path may be unmapped too.
        yield nested == null || (!byDistance && context.schema().field(name) == null)
            ? sort
            : new SortField(
                NestedSort.of(context, nested, sort.key()), sort.writer(), sort.reader());
      }
    };
  }

  /** The {@code nested} option, or the same made of its older spellings. */
  private static @Nullable JsonNode nestedOption(Options options) {
    if (!options.has("nested_path")) {
      return options.get("nested");
    }
    return StrictJson.newObject()
        .put("path", options.text("nested_path"))
        .set("filter", options.get("nested_filter"));
  }

  private SortField mapped(String path, Options options, boolean descending, boolean useMax) {
    String missing = options.text("missing", "_last");
    String unmappedType = options.optionalText("unmapped_type");
    FieldType type = context.sortable(path);
    if (type == null) {
      FieldType stated = unmapped(path, unmappedType, options);
      // One cursor serves all the indexes of a search, so they must read it alike.
      type = Objects.requireNonNullElse(context.aggregated(path), stated);
    }

    return switch (type) {
      case FieldType.Exact exact -> {
        if (!missing.matches("_first|_last")) {
          throw options.unsupported("missing", missing);
        }
        var key =
            new SortKey.Keyword(
                context.luceneName(path), descending, useMax, missing.equals("_first"));
        yield exact instanceof FieldType.Bool ? bool(key) : keyword(key);
      }
      case FieldType.Numeric numeric -> {
        NumberKind kind = numeric.kind();
        var key =
            new SortKey.Numeric(
                context.luceneName(path),
                descending,
                useMax,
                missingNumber(kind, missing, descending));
        yield new SortField(
            key, value -> number(kind, value), json -> SortValue.of(stored(kind, json)));
      }
      case FieldType.Date date -> {
        var key =
            new SortKey.Numeric(
                context.luceneName(path),
                descending,
                useMax,
                missingNumber(NumberKind.LONG, missing, descending));
        DateMath dates = context.dates(date.format());
        yield new SortField(
            key,
            value -> LongNode.valueOf(value.number()),
            json ->
                SortValue.of(
                    json.isNumber()
                        ? stored(NumberKind.LONG, json)
                        : dates.parse(json.asText(), false)));
      }
      default ->
          throw ApiException.badRequest(
              "use [_geo_distance] to sort on the geo_point field [" + path + "]");
    };
  }

  private static FieldType unmapped(String path, @Nullable String type, Options options) {
    return switch (type) {
      case null ->
          throw new ApiException(
              400,
              "query_shard_exception",
              "No mapping found for [" + path + "] in order to sort on");
      case "keyword" -> new FieldType.Keyword(null, 0);
      case "boolean" -> new FieldType.Bool(false);
      case "scaled_float" -> new FieldType.Numeric(NumberKind.DOUBLE, true);
      case "half_float" -> new FieldType.Numeric(NumberKind.FLOAT, true);
      case "date" -> new FieldType.Date(DateFormat.DEFAULT);
      default -> new FieldType.Numeric(options.choice("unmapped_type", NumberKind.LONG), true);
    };
  }

  private static SortField keyword(SortKey.Keyword key) {
    return new SortField(
        key,
        value -> value.text() == null ? NullNode.getInstance() : TextNode.valueOf(value.text()),
        json -> json.isNull() ? key.missing() : SortValue.of(Surrogates.mended(json.asText())));
  }

  /** Booleans are held as keywords, but OpenSearch shows their sort values as numbers. */
  private static SortField bool(SortKey.Keyword key) {
    long missing = NumberKind.INTEGER.extreme(key.missing().number() > 0);
    return new SortField(
        key,
        value ->
            LongNode.valueOf(
                value.text() == null
                    ? missing
                    : Boolean.compare(value.text().equals("true"), false)),
        json -> boolCursor(json, key, missing));
  }

  private static SortValue boolCursor(JsonNode json, SortKey.Keyword key, long missing) {
    if (json.asText().matches("true|false")) {
      return SortValue.of(json.asText());
    }
    long number = stored(NumberKind.LONG, json);
    if (missing > 0 ? number >= missing : number <= missing) {
      return key.missing();
    }
    // A number below 0 or above 1 becomes a keyword that sorts before or after both values.
    return SortValue.of(List.of("", "false", "true", "~").get(Math.clamp(number, -1, 2) + 1));
  }

  private SortField distance(Options options, boolean descending, boolean useMax, boolean nested) {
    double unit = Units.metersPer(options.text("unit", "m"));
    boolean onPlane = GeoQueries.isOnPlane(options);
    options.allowOnly("validation_method", "strict");
    boolean ignoreUnmapped = options.flag("ignore_unmapped", false);
    String path = options.soleRemaining("field");
    JsonNode given = options.require(path);
    List<JsonNode> origins = GeoPoint.isPair(given) ? List.of(given) : StrictJson.oneOrMany(given);
    if (origins.isEmpty() || origins.size() > MAX_ORIGINS) {
      throw options.error("needs from 1 to " + MAX_ORIGINS + " origins");
    }
    GeoQueries.isMapped(context, path, ignoreUnmapped);
    List<SortKey.Distance> each = new ArrayList<>();
    for (JsonNode origin : origins) {
      GeoPoint from = GeoPoint.parse(origin);
      each.add(
          new SortKey.Distance(
              context.luceneName(path), descending, useMax, from.latitude(), from.longitude()));
    }
    // OpenSearch leaves this one sort to Lucene, which measures the arc whatever is asked.
    boolean alwaysArc = each.size() == 1 && unit == 1 && !descending && !useMax && !nested;
    var all = new SortKey.Distances(each);
    SortKey arc = each.size() == 1 ? each.getFirst() : all;
    return new SortField(
        onPlane && !alwaysArc ? new SortKey.OnPlane(all) : arc,
        value -> DoubleNode.valueOf(value.asDouble() / unit),
        json -> {
          double distance = LuceneLayout.toDouble(stored(NumberKind.DOUBLE, json), true);
          return SortValue.ofDouble(SortKey.Distance.round(distance * unit));
        });
  }

  private static long missingNumber(NumberKind kind, String missing, boolean descending) {
    return switch (missing) {
      case "_last" -> kind.extreme(!descending);
      case "_first" -> kind.extreme(descending);
      default -> stored(kind, TextNode.valueOf(missing));
    };
  }

  private static JsonNode number(NumberKind kind, SortValue value) {
    return switch (kind) {
      case FLOAT -> FloatNode.valueOf((float) value.asDouble());
      case DOUBLE -> DoubleNode.valueOf(value.asDouble());
      default -> LongNode.valueOf(value.number());
    };
  }

  private static long stored(NumberKind kind, JsonNode json) {
    if (json.isTextual() && json.asText().matches("-?Infinity")) {
      return kind.extreme(!json.asText().startsWith("-"));
    }
    BigDecimal number = NumberKind.decimal(json);
    // JavaScript rounds the extreme longs, which mark a missing value, to just beyond their range.
    if (!kind.floating()
        && Math.abs(number.doubleValue()) == 0x1p63
        && number.toBigInteger().bitLength() >= Long.SIZE) {
      return NumberKind.LONG.extreme(number.signum() > 0);
    }
    return kind.widened().stored(number, RoundingMode.DOWN);
  }
}
