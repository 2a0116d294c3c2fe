package io.evenkeel.search;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.Extras;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import io.evenkeel.search.SearchResult.Shown;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Codec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One answer out of the same search's answers in several indexes. Each index scores by its own
 * statistics, as each of OpenSearch's does.
 *
 * @param origins for each hit of the page, the place of the result that it came from
 */
public record Union(SearchResult result, List<Integer> origins) {
  private static final Codec<Plan> PLANS = Codec.of(Plan.class);

  private record Placed(int origin, Shown shown, Hit comparable) {}

  /** Throws a 400 unless the results of these searches can be merged. */
  private static void check(List<SearchRequest> requests, List<Schema> schemas) {
    Extras extras = requests.getFirst().extras();
    if (extras != null && (extras.collapse() != null || !extras.topHits().isEmpty())) {
      throw ApiException.badRequest(
          "[collapse] and [top_hits] are not supported in a search of several indexes");
    }
    String shape = shape(requests.getFirst().plan());
    if (requests.stream().anyMatch(each -> !shape(each.plan()).equals(shape))
        || disputedFields(schemas).anyMatch(shape::contains)) {
      throw ApiException.badRequest(
          "sorting or aggregating several indexes by a field that is mapped differently in them is not supported");
    }
  }

  /** The bytes of the sort and the aggregations, as text in which to look for fields' names. */
  private static String shape(Plan plan) {
    return new String(
        PLANS.encode(new Plan(Node.ALL, null, plan.sort(), List.of(), 0, false, plan.aggs())),
        ISO_8859_1);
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

  /**
   * Throws a 400 if they cannot be merged.
   *
   * @param parts each of a search {@linkplain SearchRequest#fromTheTop from the top}, so with every
   *     hit that the page may need
   * @param schemas their indexes', in the same order
   */
  public static Union of(List<SearchResult> parts, List<Schema> schemas, int from, int size) {
    check(parts.stream().map(SearchResult::request).toList(), schemas);
    SearchResult first = parts.getFirst();
    Plan plan = first.request().plan();
    var all = new ArrayList<Placed>();
    var missing = new TreeSet<>(Comparator.comparingInt(ServerInfo::id));
    long total = 0;
    float maxScore = Float.NaN;
    List<AggPartial> aggs = List.of();
    for (int origin = 0; origin < parts.size(); origin++) {
      SearchResult part = parts.get(origin);
      for (Shown shown : part.page()) {
        all.add(new Placed(origin, shown, Cursors.marked(plan, shown.hit(), 0)));
      }
      missing.addAll(part.missing());
      total += part.merged().total();
      maxScore = Hit.better(maxScore, part.maxScore());
      aggs = plus(aggs, part.merged().aggs());
    }
    List<Placed> page =
        all.stream()
            .sorted(Comparator.comparing(Placed::comparable, Hit.order(plan)))
            .skip(from)
            .limit(size)
            .toList();
    var merged = new Partial(total, List.of(), aggs);
    first.request().previewAggregations(merged);
    return new Union(
        new SearchResult(
            first.request(),
            merged,
            page.stream().map(Placed::shown).toList(),
            maxScore,
            parts.stream().mapToInt(SearchResult::servers).max().orElse(0),
            List.copyOf(missing),
            parts.stream().anyMatch(SearchResult::timedOut),
            first.slowest(),
            SearchResult.Inner.NONE),
        page.stream().map(Placed::origin).toList());
  }

  /** A list with no results stands for no listings. */
  private static List<AggPartial> plus(List<AggPartial> some, List<AggPartial> more) {
    if (some.isEmpty() || more.isEmpty()) {
      return some.isEmpty() ? more : some;
    }
    return IntStream.range(0, some.size()).mapToObj(i -> plus(some.get(i), more.get(i))).toList();
  }

  private static AggPartial plus(AggPartial some, AggPartial more) {
    return switch (some) {
      case AggPartial.Summary summary -> summary.plus((AggPartial.Summary) more);
      case AggPartial.Terms terms -> plus(terms, (AggPartial.Terms) more);
      case AggPartial.Buckets(long[] counts, List<List<AggPartial>> subs) -> {
        var other = (AggPartial.Buckets) more;
        yield new AggPartial.Buckets(
            IntStream.range(0, counts.length)
                .mapToLong(i -> counts[i] + other.counts()[i])
                .toArray(),
            IntStream.range(0, Math.max(subs.size(), other.subs().size()))
                .mapToObj(i -> plus(within(subs, i), within(other.subs(), i)))
                .toList());
      }
    };
  }

  private static AggPartial.Terms plus(AggPartial.Terms some, AggPartial.Terms more) {
    var counts = new LinkedHashMap<String, Long>();
    var subs = new LinkedHashMap<String, List<AggPartial>>();
    for (AggPartial.Terms terms : List.of(some, more)) {
      for (int i = 0; i < terms.keys().size(); i++) {
        counts.merge(terms.keys().get(i), terms.counts()[i], Long::sum);
        subs.merge(terms.keys().get(i), within(terms.subs(), i), Union::plus);
      }
    }
    return new AggPartial.Terms(
        List.copyOf(counts.keySet()),
        counts.values().stream().mapToLong(count -> count).toArray(),
        some.subs().isEmpty() && more.subs().isEmpty() ? List.of() : List.copyOf(subs.values()),
        some.otherCount() + more.otherCount(),
        some.errorBound() + more.errorBound());
  }

  private static List<AggPartial> within(List<List<AggPartial>> subs, int bucket) {
    return subs.isEmpty() ? List.of() : subs.get(bucket);
  }
}
