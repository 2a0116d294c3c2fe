package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.kernel.Reuse;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.result.Partial;
import io.evenkeel.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A search gives the same answer whatever is known of earlier ones. */
class ReuseTest {
  /** Every search then counts as dear, however quick. */
  private static final int NONE_IS_CHEAP = -100;

  private static final Schema SCHEMA =
      Schema.parse(IndexedServer.indexInfo(1, Sample.MAPPINGS).definition());

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void answersAreTheSameInAnyViewOnAnyThread(long seed) throws Exception {
    var random = new Random(seed);
    List<List<ShownSegment>> views = views(random);
    List<Plan> plans = plans(random);
    var reuse = new Reuse(64 << 20, NONE_IS_CHEAP);

    try (var threads = Executors.newFixedThreadPool(3)) {
      List<Future<?>> done = new ArrayList<>();
      for (int thread = 0; thread < 3; thread++) {
        var own = new Random(random.nextLong());
        done.add(threads.submit(() -> compare(1_500, views, plans, reuse, own)));
      }
      for (Future<?> each : done) {
        each.get();
      }
    }

    assertThat(reuse.uses()).isGreaterThan(1_500);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void staysWithinItsBytesAsEntriesComeAndGrow(long seed) {
    var random = new Random(seed);
    var reuse = new Reuse(40 << 10, NONE_IS_CHEAP);

    compare(1_500, views(random), plans(random), reuse, random);

    assertThat(reuse.uses()).isPositive();
    assertThat(reuse.bytes()).isBetween(20L << 10, 40L << 10);
  }

  /** A fingerprint leaves out a range's field. */
  @Test
  void queriesWithOneFingerprintAreKeptApart() {
    List<ShownSegment> view = shown(base(new Random(1), 0, 17_000));
    Plan pay = Plan.of(new Node.NumberRange("pay", 0, 500), 3);
    Plan sizes = Plan.of(new Node.NumberRange("sizes", 0, 500), 3);
    var reuse = new Reuse(1 << 20, NONE_IS_CHEAP);

    for (Plan plan : List.of(pay, pay, pay, pay, sizes, sizes, sizes, pay)) {
      assertThat(Kernel.search(view, plan, reuse)).isEqualTo(Kernel.search(view, plan));
    }

    assertThat(Kernel.search(view, pay)).isNotEqualTo(Kernel.search(view, sizes));
    assertThat(reuse.uses()).isPositive();
  }

  @Test
  void keepsNothingForAQueryThatComesOnce() {
    List<ShownSegment> view = shown(base(new Random(1), 0, 17_000));
    var reuse = new Reuse(1 << 20, NONE_IS_CHEAP);

    for (int most = 0; most < 100; most++) {
      var _ = Kernel.search(view, Plan.of(new Node.NumberRange("pay", 0, most), 3), reuse);
    }

    assertThat(reuse.bytes()).isZero();
  }

  @Test
  void keepsWordsThatComeUnderOtherFiltersUnlessThoseLeaveLittle() {
    List<ShownSegment> view = shown(base(new Random(1), 0, 17_000));
    var reuse = new Reuse(1 << 20, NONE_IS_CHEAP);
    List<Node> words = List.of(new Node.Term("body", "w1", 2, 9));
    Consumer<Node> search =
        filter -> {
          var plan = Plan.of(new Node.Bool(words, List.of(), List.of(filter), List.of(), 0), 3);
          assertThat(Kernel.search(view, plan, reuse)).isEqualTo(Kernel.search(view, plan));
        };

    IntStream.range(0, 9).forEach(i -> search.accept(new Node.TermSet("_id", List.of("id" + i))));
    assertThat(reuse.bytes()).isZero();

    IntStream.range(0, 9).forEach(i -> search.accept(new Node.NumberRange("pay", i, 1L << 40)));
    assertThat(reuse.uses()).isEqualTo(8);
  }

  private static void compare(
      int searches, List<List<ShownSegment>> views, List<Plan> plans, Reuse reuse, Random random) {
    for (int i = 0; i < searches; i++) {
      List<ShownSegment> view = views.get(random.nextInt(views.size()));
      Plan plan = plans.get(random.nextInt(plans.size()));
      assertThat(comparable(Kernel.search(view, plan, reuse)))
          .as(plan::toString)
          .isEqualTo(comparable(Kernel.search(view, plan)));
    }
  }

  private static List<?> comparable(Partial answer) {
    return List.of(answer.total(), answer.hits(), PlainScan.comparable(answer.aggs()));
  }

  /**
   * Views in no order of time, so slots die and come back. Some show as little as a cover does, and
   * some have another base of the same size.
   */
  private static List<List<ShownSegment>> views(Random random) {
    List<List<LiveSegment>> large = List.of(base(random, 0, 21_000), base(random, 0, 21_000));
    List<LiveSegment> rest = new ArrayList<>(base(random, 21_000, 22_500));
    rest.addAll(deltas(random, 22_500, 22_700));
    List<List<ShownSegment>> views = new ArrayList<>();
    for (int deadPercent : new int[] {0, 1, 1, 5, 5, 20, 20, 40, 85}) {
      List<LiveSegment> all = new ArrayList<>(large.get(views.size() % 4 / 3));
      all.addAll(rest);
      all.replaceAll(live -> live.without(_ -> random.nextInt(100) < deadPercent));
      views.add(shown(all));
    }
    return views;
  }

  private static List<ShownSegment> shown(List<LiveSegment> segments) {
    return segments.stream()
        .map(live -> ShownSegment.searchable(live.segment(), live.slots(), _ -> 0))
        .toList();
  }

  private static List<LiveSegment> base(Random random, int from, int to) {
    return SmallIndex.folded(deltas(random, from, to));
  }

  private static List<LiveSegment> deltas(Random random, int from, int to) {
    return SmallIndex.deltas(
        SCHEMA,
        IntStream.range(from, to)
            .mapToObj(i -> SmallIndex.listing(i, Sample.random(random).json()))
            .toList());
  }

  /** Each query comes with several pages, orders and facets, and alone as well as narrowed. */
  private static List<Plan> plans(Random random) {
    var made = new RandomPlans(random);
    var unusual = new RandomPlans(random).withEveryKindOfQuery();
    List<Plan> plans = new ArrayList<>();
    for (int i = 0; i < 45; i++) {
      Node query = i % 3 == 0 ? made.resultsPage() : (i % 3 == 1 ? made : unusual).plan().query();
      List<Node> none = List.of();
      for (Node asked :
          List.of(
              query,
              new Node.Bool(List.of(query), none, List.of(made.filter()), none, 0),
              new Node.Bool(none, none, List.of(query), List.of(made.filter()), 0))) {
        Plan any = made.plan();
        plans.add(
            new Plan(
                asked,
                any.postFilter(),
                any.sort(),
                any.after(),
                any.topN(),
                any.scored(),
                any.aggs()));
        plans.add(everyday(asked, random));
      }
    }
    return plans;
  }

  private static Plan everyday(Node query, Random random) {
    boolean scored = random.nextInt(3) > 0;
    return new Plan(
        query,
        null,
        scored ? List.of() : List.of(new SortKey.Numeric("pay", true, true, Long.MIN_VALUE)),
        List.of(),
        1 + random.nextInt(40),
        scored,
        List.of(
            new AggPlan.Terms("kind", false, 5, AggPlan.Order.COUNT_DESCENDING, List.of()),
            new AggPlan.Terms("tags", false, 50, AggPlan.Order.COUNT_DESCENDING, List.of()),
            new AggPlan.Ranges(
                random.nextBoolean() ? "pay" : "sizes",
                List.of(new AggPlan.Range(0, 300), new AggPlan.Range(200, 900)),
                List.of())));
  }
}
