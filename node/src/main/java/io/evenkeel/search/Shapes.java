package io.evenkeel.search;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.evenkeel.query.Extras;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.KeySource;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.Script;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Codec;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Tells whether several indexes' results of one search can be merged. A plan's <em>shape</em> is
 * what gives its results their meaning. Queries are no part of it: each index reads and weighs them
 * in its own way.
 */
final class Shapes {
  private static final Codec<Plan> PLANS = Codec.of(Plan.class);

  private Shapes() {}

  /** Throws a 400 unless the results of these searches can be merged. */
  static void check(List<SearchRequest> requests, List<Schema> schemas) {
    Extras extras = requests.getFirst().extras();
    if (extras != null
        && (extras.collapse() != null
            || !extras.topHits().isEmpty()
            || extras.suggestions() != null)) {
      throw ApiException.badRequest(
          "[collapse], [top_hits] and [suggest] are not supported in a search of several indexes");
    }
    // A field has another name where it is unmapped.
    long shapes = requests.stream().map(each -> shape(each.plan(), _ -> "")).distinct().count();
    List<String> named = requests.stream().map(each -> shape(each.plan(), name -> name)).toList();
    if (shapes > 1
        || disputedFields(schemas)
            .anyMatch(field -> named.stream().anyMatch(shape -> shape.contains(field)))) {
      throw ApiException.badRequest(
          "sorting or aggregating several indexes by a field that is mapped differently in them is not supported");
    }
  }

  /** The bytes of the sort and the aggregations, as text in which to look for fields' names. */
  private static String shape(Plan plan, UnaryOperator<String> field) {
    List<SortKey> sort = plan.sort().stream().map(key -> bare(key, field)).toList();
    return new String(
        PLANS.encode(new Plan(Node.ALL, null, sort, List.of(), 0, false, bare(plan.aggs(), field))),
        ISO_8859_1);
  }

  private static SortKey bare(SortKey key, UnaryOperator<String> field) {
    return switch (key) {
      case SortKey.Score _, SortKey.Id _ -> key;
      case SortKey.Numeric k ->
          new SortKey.Numeric(field.apply(k.field()), k.descending(), k.useMax(), k.missing());
      case SortKey.NumberAsText k -> new SortKey.NumberAsText(field.apply(k.field()));
      case SortKey.Keyword k ->
          new SortKey.Keyword(field.apply(k.field()), k.descending(), k.useMax(), k.missingFirst());
      case SortKey.Distance k ->
          new SortKey.Distance(field.apply(k.field()), k.descending(), k.useMax(), 0, 0);
      // Each index reads its own fields, and gives a double or a text whatever their types.
      case SortKey.Scripted k ->
          new SortKey.Scripted(new Script("", "", List.of()), k.text(), k.descending());
      case SortKey.Distances k -> bare(k.each().getFirst(), field);
      case SortKey.OnPlane k -> bare(k.distances(), field);
      case SortKey.Nested k -> bare(k.key(), field);
    };
  }

  private static List<AggPlan> bare(List<AggPlan> aggs, UnaryOperator<String> field) {
    return aggs.stream().map(agg -> bare(agg, field)).toList();
  }

  private static AggPlan bare(AggPlan agg, UnaryOperator<String> field) {
    List<AggPlan> subs = bare(agg.subs(), field);
    return switch (agg) {
      case AggPlan.Stats a -> new AggPlan.Stats(field.apply(a.field()), a.floating());
      case AggPlan.Distinct a ->
          new AggPlan.Distinct(field.apply(a.field()), a.numeric(), a.mostHashes(), a.missing());
      case AggPlan.TopHits _ -> new AggPlan.TopHits(Plan.of(Node.ALL, 0), false);
      case AggPlan.Filters a ->
          new AggPlan.Filters(Collections.nCopies(a.filters().size(), Node.ALL), subs);
      case AggPlan.Terms a ->
          new AggPlan.Terms(field.apply(a.field()), a.numeric(), a.limit(), a.order(), subs);
      case AggPlan.ChosenTerms a -> bare(a.terms(), field);
      case AggPlan.Histogram a ->
          new AggPlan.Histogram(field.apply(a.field()), a.rounding(), a.keys(), a.missing(), subs);
      case AggPlan.Ranges a -> new AggPlan.Ranges(field.apply(a.field()), a.ranges(), subs);
      case AggPlan.Spread a -> new AggPlan.Spread(field.apply(a.field()), a.floating());
      case AggPlan.Composite a ->
          new AggPlan.Composite(
              a.sources().stream()
                  .map(
                      s ->
                          new KeySource(
                              field.apply(s.field()),
                              s.rounding(),
                              s.zoom(),
                              s.descending(),
                              s.missing()))
                  .toList(),
              null,
              a.limit(),
              subs);
      case AggPlan.Expand _ -> agg;
      case AggPlan.Global _ -> new AggPlan.Global(subs);
      // Each gives one bucket, and both lead to no object where a path is unmapped.
      case AggPlan.Nested _, AggPlan.Holders _ -> new AggPlan.Nested(List.of(), subs);
    };
  }

  private static String asInAShape(String field) {
    var out = new ByteWriter();
    out.writeString(field);
    return new String(out.toByteArray(), ISO_8859_1);
  }

  /** A plan has numbers as they are stored, so it is the same for a long as for a double. */
  private static Stream<String> disputedFields(List<Schema> schemas) {
    var types = new HashMap<String, String>();
    return schemas.stream()
        .flatMap(schema -> schema.leaves().stream())
        .filter(
            leaf ->
                !types
                    .computeIfAbsent(leaf.path(), _ -> leaf.type().name())
                    .equals(leaf.type().name()))
        .map(leaf -> asInAShape(leaf.path()));
  }
}
