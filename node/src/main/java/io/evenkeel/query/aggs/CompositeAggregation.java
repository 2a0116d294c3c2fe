package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.KeySource;
import io.evenkeel.query.plan.Rounding;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.value.DateMath;
import io.evenkeel.schema.value.NumberKind;
import java.io.IOException;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The {@code composite} aggregation: every combination of some fields' values, a page at a time.
 */
record CompositeAggregation(Map<String, Source> sources, AggPlan.Composite plan, Aggregations subs)
    implements Aggregation {
  /** One place of the tuples, with how its keys are shown, and read back from {@code after}. */
  record Source(
      KeySource keys,
      Function<String, Object> printer,
      Function<JsonNode, String> reader,
      boolean formatted) {
    /** A format can drop part of a date, and the next page would then start elsewhere. */
    Object cursor(String key) {
      Object shown = printer.apply(key);
      return !formatted || readsAs(shown.toString(), key)
          ? shown
          : "@" + SortKey.NumberAsText.number(key);
    }

    private boolean readsAs(String shown, String key) {
      try {
        return reader.apply(TextNode.valueOf(shown)).equals(key);
      } catch (ApiException _) {
        return false; // Such as the name of a weekday.
      }
    }
  }

  /** Milliseconds in an {@code after_key}, whatever the format. */
  private static final Pattern INSTANT = Pattern.compile("@-?\\d{1,18}");

  private static final int MOST_SOURCES = 16;

  static Aggregation parse(ParseContext context, Options options, Aggregations subs) {
    Map<String, Source> sources = new LinkedHashMap<>();
    List<JsonNode> given = options.list("sources");
    for (JsonNode json : given.subList(0, Math.min(given.size(), MOST_SOURCES))) {
      Options named = ParseContext.options(json, "sources");
      String name = named.soleRemaining("name");
      Options typed = named.object(name);
      String type = typed.soleRemaining("type");
      Options own = typed.object(type);
      sources.put(name, source(context, type, own));
      own.finish();
    }
    if (given.isEmpty() || sources.size() < given.size()) {
      throw options.error("needs from 1 to " + MOST_SOURCES + " [sources], with different names");
    }
    String after = null;
    if (options.get("after") != null) {
      Options last = options.object("after");
      if (!Set.copyOf(last.remaining()).equals(sources.keySet())) {
        throw last.error("needs a value for each of " + sources.keySet());
      }
      List<@Nullable String> tuple = new ArrayList<>();
      sources.forEach(
          (name, source) ->
              tuple.add(
                  last.optionalText(name) == null
                      ? null
                      : source.reader.apply(last.require(name))));
      after = KeySource.joined(tuple);
    }
    return new CompositeAggregation(
        sources,
        new AggPlan.Composite(
            sources.values().stream().map(Source::keys).toList(),
            after,
            options.integer("size", 10, 1, AggPlan.MAX_BUCKETS),
            subs.plans()),
        subs);
  }

  private enum Order {
    ASC,
    DESC
  }

  private enum MissingOrder {
    DEFAULT,
    FIRST,
    LAST
  }

  private static Source source(ParseContext context, String type, Options options) {
    if (!type.matches("terms|histogram|date_histogram")) {
      throw options.error("is not supported among the [sources] of [composite]");
    }
    var field = FacetField.of(context, options, type);
    if (field.missing() != null) {
      throw options.error("does not support [missing] or [_index] in [composite]");
    }
    boolean descending = options.choice("order", Order.ASC) == Order.DESC;
    MissingOrder place = options.choice("missing_order", MissingOrder.DEFAULT);
    boolean last = place == MissingOrder.DEFAULT ? descending : place == MissingOrder.LAST;
    Rounding rounding =
        type.equals("terms") ? null : HistogramAggregation.rounding(field, type, options);
    var keys =
        new KeySource(
            field.name(),
            rounding,
            -1,
            descending,
            !options.flag("missing_bucket", false)
                ? KeySource.Missing.NOWHERE
                : last ? KeySource.Missing.LAST : KeySource.Missing.FIRST);
    DateMath dates = options.has("format") ? field.dates() : null;
    if (!field.isNumeric()) {
      return new Source(
          keys,
          key -> field.type() instanceof FieldType.Bool ? Boolean.valueOf(key) : key,
          json -> field.key(json.asText()),
          false);
    } else if (rounding instanceof Rounding.ByWidth by) {
      return numbers(
          keys,
          false,
          key -> (double) key * by.width() + by.offset(),
          json -> {
            double value = NumberKind.decimal(json).doubleValue();
            double slack = by.width() * 1e-6;
            long key = by.keyAt(value + slack);
            boolean inside = value > (double) key * by.width() + by.offset() + slack;
            return descending && inside ? key + 1 : key;
          });
    } else if (dates != null) {
      return numbers(
          keys,
          true,
          dates::print,
          json ->
              INSTANT.matcher(json.asText()).matches()
                  ? Long.parseLong(json.asText().substring(1))
                  : dates.parse(json.asText(), false));
    }
    NumberKind kind = field.isFloating() ? NumberKind.DOUBLE : NumberKind.LONG;
    return numbers(
        keys,
        false,
        key -> kind.floating() ? (Object) LuceneLayout.toDouble(key, true) : (Object) key,
        json ->
            kind.stored(
                NumberKind.decimal(json), descending ? RoundingMode.CEILING : RoundingMode.FLOOR));
  }

  private static Source numbers(
      KeySource keys,
      boolean formatted,
      LongFunction<Object> printer,
      ToLongFunction<JsonNode> reader) {
    return new Source(
        keys,
        key -> printer.apply(SortKey.NumberAsText.number(key)),
        json -> SortKey.NumberAsText.text(reader.applyAsLong(json)),
        formatted);
  }

  @Override
  public String typeName() {
    return "composite";
  }

  @Override
  public void write(@Nullable AggPartial result, Rendering rendering, JsonGenerator json)
      throws IOException {
    var found = result == null ? AggPartial.Terms.NONE : (AggPartial.Terms) result;
    var places = new TreeMap<List<@Nullable String>, Integer>(KeySource.order(plan.sources()));
    for (int place = 0; place < found.counts().length; place++) {
      places.put(KeySource.split(found.keys().get(place)), place);
    }
    var page = places.entrySet().stream().limit(plan.limit()).toList();
    if (!page.isEmpty()) {
      writeKey("after_key", page.getLast().getKey(), Source::cursor, json);
    }
    json.writeArrayFieldStart("buckets");
    for (var bucket : page) {
      json.writeStartObject();
      writeKey("key", bucket.getKey(), (source, key) -> source.printer.apply(key), json);
      subs.writeBucket(
          found.counts()[bucket.getValue()], found.subs(), bucket.getValue(), rendering, json);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void writeKey(
      String name,
      List<@Nullable String> tuple,
      BiFunction<Source, String, Object> shown,
      JsonGenerator json)
      throws IOException {
    json.writeObjectFieldStart(name);
    int place = 0;
    for (Map.Entry<String, Source> source : sources.entrySet()) {
      String key = tuple.get(place++);
      json.writeObjectField(
          source.getKey(), key == null ? null : shown.apply(source.getValue(), key));
    }
    json.writeEndObject();
  }
}
