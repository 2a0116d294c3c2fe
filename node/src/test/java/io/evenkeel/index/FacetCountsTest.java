package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.segment.JointColumn;
import io.evenkeel.index.segment.JointColumns;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.Rounding;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds each way of counting facets to a plain count, from a few matches up to all listings. */
class FacetCountsTest {
  private static final int LISTINGS = 14_000;

  /** How many values each field has. Each is both a keyword field and a number field. */
  private static final int[] VALUES = {1, 2, 7, 8, 25, 255, 600, 20_000};

  private static final int LACKING = -1;

  private final List<int[]> values = new ArrayList<>();
  private final List<LiveSegment> segments = new ArrayList<>();

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void countsAreTheSameBeforeAndAfterFacetsJoinColumns(long seed) {
    var random = new Random(seed);
    index(random);
    List<AggPlan> facets = new ArrayList<>();
    for (int field = 0; field < VALUES.length; field++) {
      for (var order : List.of(AggPlan.Order.COUNT_DESCENDING, AggPlan.Order.COUNT_ASCENDING)) {
        facets.add(
            new AggPlan.Terms("k" + field, false, 1 + random.nextInt(120), order, List.of()));
      }
    }
    for (int field = 3; field < VALUES.length; field += 2) {
      int most = VALUES[field];
      var ranges =
          Sample.some(field, () -> new AggPlan.Range(end(most, random), end(most, random)));
      facets.add(new AggPlan.Ranges("n" + field, ranges, List.of()));
    }
    for (int search = 0; search < 400; search++) {
      Collections.shuffle(facets, random);
      check(facets.subList(0, 6), (int) Math.pow(3 * LISTINGS, random.nextDouble()));
    }
    assertThat(columns()).hasSize(JointColumns.MOST_COLUMNS).anyMatch(c -> c.facets().length > 1);
  }

  @Test
  void aFacetThatFindsNoRoomGetsSomeInTheEnd() {
    index(new Random(1));
    List<AggPlan.Range> ranges = List.of();
    for (int facet = 0; facet <= JointColumns.MOST_COLUMNS; facet++) {
      ranges = IntStream.range(facet, 100).mapToObj(n -> new AggPlan.Range(n, n)).toList();
      for (int search = 0; search < 3; search++) {
        check(List.of(new AggPlan.Ranges("n5", ranges, List.of())), LISTINGS);
      }
    }
    var last = new AggPlan.Ranges("n5", ranges, List.of());
    assertThat(columns()).noneMatch(column -> column.indexOf("n5", last.ranges()) >= 0);

    for (int search = 0; search < 1_100; search++) {
      search(List.of(last), LISTINGS);
    }

    assertThat(columns()).anyMatch(column -> column.indexOf("n5", last.ranges()) >= 0);
    check(List.of(last), LISTINGS / 2);
  }

  @Test
  void aHistogramIgnoresANumberThatCannotBeRoundedIfNoMatchHasIt() {
    Schema schema = Schema.parse(IndexedServer.indexInfo(1, Sample.MAPPINGS).definition());
    List<Listing> all = new ArrayList<>();
    for (int n = 0; n <= 3_000; n++) {
      String json = "{\"pay\":" + (n < 3_000 ? n : Long.MAX_VALUE) + "}";
      all.add(SmallIndex.listing(n, json.getBytes(UTF_8)));
    }
    var any = new AggPlan.Range(Long.MIN_VALUE, Long.MAX_VALUE);
    var rounding = new Rounding.ByTime(Rounding.Unit.FIXED, 100, "Z", 0);
    List<AggPlan> bars = List.of(new AggPlan.Histogram("pay", rounding, any, null, List.of()));
    var plan =
        new Plan(new Node.NumberRange("pay", 0, 9_999), null, List.of(), List.of(), 0, false, bars);

    var answer = SmallIndex.search(SmallIndex.folded(SmallIndex.deltas(schema, all)), plan).aggs();

    assertThat(((AggPartial.Terms) answer.getFirst()).counts()).hasSize(30).containsOnly(100);
  }

  @Test
  void basesWithAsManyKeywordsShareNumbersOnlyIfTheKeywordsAreTheSame() {
    String mappings = "{\"properties\": {\"k\": {\"type\": \"keyword\"}}}";
    Schema schema = Schema.parse(IndexedServer.indexInfo(1, mappings).definition());
    int number = 0;
    for (String keywords : List.of("a b c", "a a b c", "a b d d", "b c d")) {
      List<Listing> some = new ArrayList<>();
      for (String keyword : keywords.split(" ", -1)) {
        some.add(SmallIndex.listing(number++, ("{\"k\":\"" + keyword + "\"}").getBytes(UTF_8)));
      }
      segments.addAll(SmallIndex.folded(SmallIndex.deltas(schema, some)));
    }
    List<AggPlan> facet =
        List.of(new AggPlan.Terms("k", false, 10, AggPlan.Order.KEY_ASCENDING, List.of()));
    var plan = new Plan(Node.ALL, null, List.of(), List.of(), 0, false, facet);

    for (int search = 0; search < 2; search++) {
      var answer = (AggPartial.Terms) SmallIndex.search(segments, plan).aggs().getFirst();

      assertThat(answer.keys()).containsExactly("a", "b", "c", "d");
      assertThat(answer.counts()).containsExactly(4, 4, 3, 3);
    }
  }

  private static long end(int values, Random random) {
    return switch (random.nextInt(6)) {
      case 0 -> Long.MIN_VALUE;
      case 1 -> Long.MAX_VALUE;
      default -> random.nextInt(values);
    };
  }

  private JointColumn[] columns() {
    SmallIndex.awaitSideWork(segments);
    return segments.getFirst().segment().jointColumns().all();
  }

  private void index(Random random) {
    String fields = "\"k%1$d\": {\"type\": \"keyword\"}, \"n%1$d\": {\"type\": \"long\"},";
    String mappings =
        "{\"properties\": {%s \"rank\": {\"type\": \"long\"}}}"
            .formatted(
                IntStream.range(0, VALUES.length).mapToObj(fields::formatted).collect(joining()));
    Schema schema = Schema.parse(IndexedServer.indexInfo(1, mappings).definition());
    List<Listing> all = new ArrayList<>();
    for (int rank = 0; rank < LISTINGS; rank++) {
      int[] own =
          Arrays.stream(VALUES)
              .map(
                  n ->
                      random.nextInt(9) == 0
                          ? LACKING
                          : (int) (n * Math.pow(random.nextDouble(), 3)))
              .toArray();
      values.add(own);
      var json = new StringBuilder("{\"rank\":" + rank);
      for (int field = 0; field < own.length; field++) {
        if (own[field] != LACKING) {
          json.append(
              ",\"k" + field + "\":\"" + own[field] + "\",\"n" + field + "\":" + own[field]);
        }
      }
      all.add(SmallIndex.listing(rank, json.append('}').toString().getBytes(UTF_8)));
    }
    Collections.shuffle(all, random);
    segments.addAll(SmallIndex.folded(SmallIndex.deltas(schema, all.subList(1_000, LISTINGS))));
    segments.addAll(SmallIndex.deltas(schema, all.subList(0, 1_000)));
    segments.replaceAll(live -> live.without(slot -> isDead(live.segment().seqNo(slot))));
  }

  private static boolean isDead(long rank) {
    return rank % 31 == 30;
  }

  private List<AggPartial> search(List<AggPlan> facets, int matches) {
    Node query = new Node.NumberRange("rank", 0, matches - 1);
    return SmallIndex.search(
            segments, new Plan(query, null, List.of(), List.of(), 0, false, facets))
        .aggs();
  }

  private void check(List<AggPlan> facets, int matches) {
    SmallIndex.awaitSideWork(segments);
    List<AggPartial> answers = search(facets, matches);
    for (int i = 0; i < facets.size(); i++) {
      if (facets.get(i) instanceof AggPlan.Terms terms) {
        check(terms, valuesOf(terms.field(), matches), (AggPartial.Terms) answers.get(i));
      } else if (facets.get(i) instanceof AggPlan.Ranges plan) {
        int[] all = valuesOf(plan.field(), matches);
        assertThat(((AggPartial.Buckets) answers.get(i)).counts())
            .as("%s of %d", plan, matches)
            .isEqualTo(
                plan.ranges().stream()
                    .mapToLong(range -> Arrays.stream(all).filter(range::has).count())
                    .toArray());
      }
    }
  }

  private static void check(AggPlan.Terms plan, int[] all, AggPartial.Terms answer) {
    Comparator<Map.Entry<String, Long>> order = Map.Entry.comparingByValue();
    var sorted =
        Arrays.stream(all)
            .boxed()
            .collect(groupingBy(Object::toString, counting()))
            .entrySet()
            .stream()
            .sorted(
                (plan.order() == AggPlan.Order.COUNT_ASCENDING ? order : order.reversed())
                    .thenComparing(Map.Entry.comparingByKey()))
            .toList();
    var others =
        sorted.stream().skip(plan.limit()).mapToLong(Map.Entry::getValue).summaryStatistics();
    assertThat(
            IntStream.range(0, answer.counts().length)
                .mapToObj(i -> Map.entry(answer.keys().get(i), answer.counts()[i]))
                .sorted(Map.Entry.comparingByKey()))
        .as("%s of %d", plan, all.length)
        .isEqualTo(sorted.stream().limit(plan.limit()).sorted(Map.Entry.comparingByKey()).toList());
    assertThat(answer.otherCount()).isEqualTo(others.getSum());
    assertThat(answer.errorBound()).isEqualTo(Math.max(0, others.getMax()));
  }

  private int[] valuesOf(String field, int matches) {
    int place = field.charAt(1) - '0';
    return IntStream.range(0, Math.min(matches, LISTINGS))
        .filter(rank -> !isDead(rank))
        .map(rank -> values.get(rank)[place])
        .filter(value -> value != LACKING)
        .toArray();
  }
}
