package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.query.parse.GeoQueries;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.KeySource;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.value.GeoPoint;
import io.evenkeel.schema.value.Units;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The aggregations over places. */
final class GeoAggregations {
  private GeoAggregations() {}

  /** The name on the servers of the {@code field}, which holds points if it is mapped. */
  static String field(ParseContext context, Options options, String aggregation) {
    String path = options.text("field");
    FieldType type = context.aggregated(path);
    if (type != null && !(type instanceof FieldType.Geo)) {
      throw AggregationParser.wrongType(path, type, aggregation);
    }
    return context.luceneName(path);
  }

  static Aggregation rings(ParseContext context, Options options, Aggregations subs) {
    String field = field(context, options, "geo_distance");
    GeoPoint origin = GeoPoint.parse(options.require("origin"));
    double unit = Units.metersPer(options.text("unit", "m"));
    boolean onPlane = GeoQueries.isOnPlane(options);
    return RangeBuckets.ofDistances(
        options,
        (from, to) -> {
          var ring =
              new Node.Ring(field, origin.latitude(), origin.longitude(), from * unit, to * unit);
          return onPlane ? new Node.PlaneRing(ring) : ring;
        },
        subs);
  }

  static Aggregation tiles(ParseContext context, Options options, Aggregations subs) {
    var tiles =
        new KeySource(
            field(context, options, "geotile_grid"),
            null,
            options.integer("precision", 7, 0, KeySource.CLOSEST_ZOOM),
            false,
            KeySource.Missing.NOWHERE);
    options.get("shard_size"); // Servers send every tile, so the counts are exact.
    return new Tiles(
        new AggPlan.Composite(List.of(tiles), null, AggPlan.MAX_BUCKETS + 1, subs.plans()),
        options.integer("size", 10_000, 1, Integer.MAX_VALUE),
        subs);
  }

  private record Tiles(AggPlan.Composite plan, int size, Aggregations subs) implements Aggregation {
    @Override
    public String typeName() {
      return "geotile_grid";
    }

    @Override
    public void write(@Nullable AggPartial result, Rendering rendering, JsonGenerator json)
        throws IOException {
      var found = result == null ? AggPartial.Terms.NONE : (AggPartial.Terms) result;
      List<String> keys = List.copyOf(found.keys());
      Comparator<Integer> order =
          Comparator.<Integer>comparingLong(place -> found.counts()[place])
              .thenComparing(keys::get);
      json.writeArrayFieldStart("buckets");
      for (int place :
          IntStream.range(0, keys.size()).boxed().sorted(order.reversed()).limit(size).toList()) {
        long tile =
            SortKey.NumberAsText.number(
                Objects.requireNonNull(KeySource.split(keys.get(place)).getFirst()));
        json.writeStartObject();
        json.writeStringField(
            "key",
            plan.sources().getFirst().zoom() + "/" + (tile >>> Integer.SIZE) + "/" + (int) tile);
        subs.writeBucket(found.counts()[place], found.subs(), place, rendering, json);
        json.writeEndObject();
      }
      json.writeEndArray();
    }
  }
}
