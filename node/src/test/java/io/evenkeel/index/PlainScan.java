package io.evenkeel.index;

import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Bm25;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.schema.LuceneLayout;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.util.SmallFloat;

/** What a plan means, worked out one listing at a time with no index. */
final class PlainScan {
  private PlainScan() {}

  static boolean matches(Node node, Sample sample) {
    return score(node, sample) != null;
  }

  /** Null if the listing does not match. */
  static Double score(Node node, Sample sample) {
    return switch (node) {
      case Node.Term n -> {
        int count = Collections.frequency(sample.terms().get(n.field()), n.text());
        yield bm25(sample, n.field(), count, n.weight(), n.averageLength());
      }
      case Node.Phrase n -> phrase(n, sample, String::equals);
      case Node.PhrasePrefix n -> phrase(n.phrase(), sample, String::startsWith);
      case Node.Constant n -> matches(n.filter(), sample) ? Double.valueOf(n.score()) : null;
      case Node.Bool n -> bool(n, sample);
      case Node.DisMax n -> {
        List<Double> scores = scores(n.choices(), sample);
        double best = scores.stream().max(Double::compare).orElse(0d);
        yield scores.isEmpty() ? null : best + n.tieBreaker() * (sum(scores) - best);
      }
      default -> passes(node, sample) ? Double.valueOf(0) : null;
    };
  }

  private static boolean passes(Node filter, Sample sample) {
    return switch (filter) {
      case Node.All _ -> true;
      case Node.None _ -> false;
      case Node.Exists n ->
          Stream.of(sample.terms(), sample.numbers(), sample.points())
              .anyMatch(kind -> kind.containsKey(n.field()) && !kind.get(n.field()).isEmpty());
      case Node.TermSet n -> !Collections.disjoint(sample.terms().get(n.field()), n.texts());
      case Node.Prefix n ->
          sample.terms().get(n.field()).stream().anyMatch(term -> term.startsWith(n.prefix()));
      case Node.NumberRange n ->
          sample.numbers().get(n.field()).stream().anyMatch(v -> v >= n.min() && v <= n.max());
      case Node.Distance n ->
          meters(sample, n.field(), n.latitude(), n.longitude()).anyMatch(m -> m <= n.meters());
      case Node.Box n -> sample.points().get(n.field()).stream().anyMatch(at -> isIn(n, at));
      default -> throw new IllegalArgumentException(filter.toString());
    };
  }

  private static boolean isIn(Node.Box box, double[] point) {
    double north = GeoEncodingUtils.decodeLatitude(GeoEncodingUtils.encodeLatitude(point[0]));
    double east = GeoEncodingUtils.decodeLongitude(GeoEncodingUtils.encodeLongitude(point[1]));
    boolean between =
        box.right() < box.left()
            ? east >= box.left() || east <= box.right()
            : east >= box.left() && east <= box.right();
    return between && north >= box.bottom() && north <= box.top();
  }

  private static Double phrase(
      Node.Phrase phrase, Sample sample, BiPredicate<String, String> fitsLast) {
    List<String> text = sample.terms().get(phrase.field());
    List<String> words = phrase.words().stream().map(Node.Phrase.Word::text).toList();
    int last = words.size() - 1;
    long count =
        IntStream.range(0, text.size() - last)
            .filter(at -> text.subList(at, at + last).equals(words.subList(0, last)))
            .filter(at -> fitsLast.test(text.get(at + last), words.get(last)))
            .count();
    return bm25(sample, phrase.field(), (int) count, phrase.weight(), phrase.averageLength());
  }

  private static Double bool(Node.Bool bool, Sample sample) {
    List<Double> must = scores(bool.must(), sample);
    List<Double> should = scores(bool.should(), sample);
    boolean matches =
        must.size() == bool.must().size()
            && should.size() >= bool.minimumShould()
            && scores(bool.filter(), sample).size() == bool.filter().size()
            && scores(bool.mustNot(), sample).isEmpty();
    return matches ? sum(must) + sum(should) : null;
  }

  private static List<Double> scores(List<Node> nodes, Sample sample) {
    return nodes.stream().map(node -> score(node, sample)).filter(Objects::nonNull).toList();
  }

  private static double sum(List<Double> scores) {
    return scores.stream().mapToDouble(Double::doubleValue).sum();
  }

  private static Double bm25(Sample sample, String field, int count, float weight, float average) {
    boolean text = Sample.TEXTS.contains(field);
    byte norm = SmallFloat.intToByte4(text ? sample.terms().get(field).size() : 1);
    float score = Bm25.score(weight, text ? count : 1, Bm25.lengthFactor(norm, average));
    return count == 0 ? null : Double.valueOf(score);
  }

  private static Stream<Double> meters(Sample sample, String field, double lat, double lon) {
    return sample.points().get(field).stream()
        .map(
            at ->
                (long) GeoEncodingUtils.encodeLatitude(at[0]) << 32
                    | Integer.toUnsignedLong(GeoEncodingUtils.encodeLongitude(at[1])))
        .map(point -> LuceneLayout.meters(lat, lon, point));
  }

  static SortValue sortValue(SortKey key, String id, Sample sample, float score) {
    return switch (key) {
      case SortKey.Score _ -> SortValue.ofDouble(score);
      case SortKey.Id _ -> SortValue.of(id);
      case SortKey.Nested _, SortKey.OnPlane _, SortKey.Scripted _ ->
          throw new IllegalArgumentException(key.toString());
      case SortKey.Distances k ->
          SortValue.of(
              pick(
                      k.each().stream()
                          .<Long>map(one -> sortValue(one, id, sample, score).number()),
                      k.each().getFirst().useMax())
                  .orElseThrow());
      case SortKey.Numeric k ->
          SortValue.of(
              pick(sample.numbers().get(k.field()).stream(), k.useMax()).orElse(k.missing()));
      case SortKey.NumberAsText k ->
          pick(sample.numbers().get(k.field()).stream(), false)
              .map(number -> SortValue.of(SortKey.NumberAsText.text(number)))
              .orElse(SortKey.NumberAsText.MISSING);
      case SortKey.Keyword k ->
          pick(sample.terms().get(k.field()).stream(), k.useMax())
              .map(SortValue::of)
              .orElse(k.missing());
      case SortKey.Distance k ->
          SortValue.ofDouble(
              pick(meters(sample, k.field(), k.latitude(), k.longitude()), k.useMax())
                  .map(SortKey.Distance::round)
                  .orElse(Double.POSITIVE_INFINITY));
    };
  }

  private static <T extends Comparable<T>> Optional<T> pick(Stream<T> values, boolean useMax) {
    return useMax ? values.max(Comparator.naturalOrder()) : values.min(Comparator.naturalOrder());
  }

  /** The aggregations of the listings, in the form that {@link #comparable} gives. */
  static List<?> aggregate(List<AggPlan> plans, List<Sample> samples) {
    return samples.isEmpty() ? List.of() : plans.stream().map(p -> aggregate(p, samples)).toList();
  }

  private static Object aggregate(AggPlan plan, List<Sample> samples) {
    return switch (plan) {
      case AggPlan.Stats p ->
          samples.stream()
              .flatMap(sample -> sample.numbers().get(p.field()).stream())
              .map(v -> new AggPartial.Stats(1, v.doubleValue(), v.doubleValue(), v.doubleValue()))
              .reduce(AggPartial.Stats.EMPTY, AggPartial.Stats::plus);
      case AggPlan.Filters p ->
          p.filters().stream().map(f -> bucket(samples, s -> matches(f, s), p.subs())).toList();
      case AggPlan.Ranges p ->
          p.ranges().stream()
              .map(range -> new Node.NumberRange(p.field(), range.min(), range.max()))
              .map(f -> bucket(samples, s -> matches(f, s), p.subs()))
              .toList();
      case AggPlan.Terms p -> terms(p, samples, s -> keys(p.field(), null, s));
      case AggPlan.ChosenTerms p ->
          terms(
              p.terms(),
              samples,
              s ->
                  keys(p.terms().field(), p.missing(), s).stream()
                      .filter(key -> !p.exclude().listed().contains(key))
                      .toList());
      case AggPlan.Histogram p ->
          terms(
              new AggPlan.Terms(
                  p.field(), true, Integer.MAX_VALUE, AggPlan.Order.KEY_ASCENDING, p.subs()),
              samples,
              s ->
                  keys(p.field(), Objects.toString(p.missing(), null), s).stream()
                      .map(key -> String.valueOf(p.rounding().rounder().keyOf(Long.parseLong(key))))
                      .distinct()
                      .toList());
      case AggPlan.Distinct p ->
          samples.stream()
              .flatMap(s -> keys(p.field(), p.missing(), s).stream())
              .distinct()
              .count();
      case AggPlan.Global _,
          AggPlan.TopHits _,
          AggPlan.Nested _,
          AggPlan.Holders _,
          AggPlan.Composite _,
          AggPlan.Expand _,
          AggPlan.Spread _ ->
          throw new IllegalArgumentException("not a function of a bucket's values");
    };
  }

  private static Object terms(
      AggPlan.Terms plan, List<Sample> samples, Function<Sample, List<String>> keys) {
    Map<String, Long> counts = new TreeMap<>();
    samples.forEach(s -> keys.apply(s).forEach(key -> counts.merge(key, 1L, Long::sum)));

    Comparator<String> byKey =
        plan.numeric() ? Comparator.comparing(Long::valueOf) : Comparator.naturalOrder();
    Comparator<String> byCount = Comparator.comparing(counts::get);
    Comparator<String> order =
        switch (plan.order()) {
          case COUNT_DESCENDING -> byCount.reversed().thenComparing(byKey);
          case COUNT_ASCENDING -> byCount.thenComparing(byKey);
          case KEY_ASCENDING -> byKey;
          case KEY_DESCENDING -> byKey.reversed();
        };
    Map<String, Object> buckets = new TreeMap<>();
    for (String key : counts.keySet().stream().sorted(order).limit(plan.limit()).toList()) {
      buckets.put(key, bucket(samples, s -> keys.apply(s).contains(key), plan.subs()));
      counts.remove(key);
    }
    var rest = counts.values().stream().mapToLong(Long::longValue).summaryStatistics();
    return List.of(buckets, rest.getSum(), Math.max(0, rest.getMax()));
  }

  private static List<String> keys(String field, String missing, Sample sample) {
    List<?> values =
        (Sample.NUMBERS.contains(field) ? sample.numbers() : sample.terms()).get(field);
    return values.isEmpty() && missing != null
        ? List.of(missing)
        : values.stream().map(Object::toString).distinct().toList();
  }

  private static Object bucket(List<Sample> all, Predicate<Sample> member, List<AggPlan> subs) {
    List<Sample> members = all.stream().filter(member).toList();
    return List.of((long) members.size(), aggregate(subs, members));
  }

  /** Results as plain lists and maps, which are equal if they mean the same. */
  static List<?> comparable(List<AggPartial> results) {
    return results.stream().map(PlainScan::comparable).toList();
  }

  private static Object comparable(AggPartial result) {
    return switch (result) {
      case AggPartial.Spread _, AggPartial.Expanded _ ->
          throw new IllegalArgumentException("no scan gives one");
      case AggPartial.Stats _, AggPartial.TopHits _ -> result;
      case AggPartial.Distinct distinct -> distinct.count();
      case AggPartial.Buckets b ->
          IntStream.range(0, b.counts().length)
              .mapToObj(i -> comparable(b.counts(), b.subs(), i))
              .toList();
      case AggPartial.Terms t -> {
        Map<String, Object> buckets = new TreeMap<>();
        for (int i = 0; i < t.keys().size(); i++) {
          buckets.put(t.keys().get(i), comparable(t.counts(), t.subs(), i));
        }
        yield List.of(buckets, t.otherCount(), t.errorBound());
      }
    };
  }

  private static Object comparable(long[] counts, List<List<AggPartial>> subs, int bucket) {
    return List.of(counts[bucket], subs.isEmpty() ? List.of() : comparable(subs.get(bucket)));
  }
}
