package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.Hashes;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PlanAnswersTest {
  private static final int IDS = 9_000;

  @TempDir Path folder;
  private final Map<String, Sample> samples = new HashMap<>();

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void everyPlanIsAnsweredAsAPlainScanWould(long seed) {
    var random = new Random(seed);
    var plans = new RandomPlans(random);
    try (var server = new IndexedServer(folder, Sample.MAPPINGS).start()) {
      for (int round = 0; round < 6; round++) {
        write(server, random, round == 0 ? 2 * IDS : 1 + random.nextInt(900));
        if (round % 2 == 0) {
          server.fold();
        }
        for (int search = 0; search < 60; search++) {
          List<Integer> owners = List.of(List.of(0), List.of(1), List.of(1, 2)).get(search % 3);
          check(server, owners, plans.plan());
        }
      }
    }
  }

  /** A sort guesses where the first of so many matches are, and looks there first. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void theFirstFewOfThousandsAreThoseOfAPlainScan(long seed) {
    var random = new Random(seed);
    try (var server = new IndexedServer(folder, Sample.MAPPINGS).start()) {
      write(server, random, IDS);
      server.fold();
      for (int search = 0; search < 40; search++) {
        long least = Sample.number(random) - 800;
        double[] at = Sample.point(random);
        SortKey order =
            search % 2 == 0
                ? new SortKey.Distance("place", false, false, at[0], at[1])
                : new SortKey.Numeric("pay", random.nextBoolean(), false, Long.MIN_VALUE);
        Node pay = new Node.NumberRange("pay", least, least + 1_500);
        var plan = new Plan(pay, null, List.of(order), List.of(), 5, false, List.of());
        check(server, List.of(0), plan);
      }
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void recheckingAListingGivesTheHitThatTheIndexGives(long seed) {
    var random = new Random(seed);
    var plans = new RandomPlans(random);
    try (var server = new IndexedServer(folder, Sample.MAPPINGS).start()) {
      write(server, random, 20);
      for (int search = 0; search < 150; search++) {
        Plan plan = plans.plan();
        if (plan.topN() > 0) {
          List<Share> all = IndexedServer.sharesOf(IndexedServer.SERVERS);
          assertThat(server.live().stream().map(each -> Recheck.hit(server.schema(), plan, each)))
              .as("%s", plan)
              .filteredOn(hit -> hit != null)
              .containsExactlyInAnyOrderElementsOf(server.search(all, plan.withTopN(IDS)).hits());
        }
      }
    }
  }

  /** The indexer appends to the delta that these threads read, and folds and deletes its bases. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void aViewAnswersAlikeWhileOtherThreadsExtendAndFoldWhatItReads(long seed) {
    var random = new Random(seed);
    List<Plan> plans = Sample.some(20, new RandomPlans(random).withEveryKindOfQuery()::plan);
    List<Share> all = IndexedServer.sharesOf(IndexedServer.SERVERS);
    var done = new AtomicBoolean();
    try (var server = new IndexedServer(folder, Sample.MAPPINGS).start()) {
      write(server, random, 500);
      Runnable searching =
          () -> {
            do {
              try (View view = server.index().open(server.current(), all)) {
                List<?> first = answers(view, plans);
                assertThat(answers(view, plans)).isEqualTo(first);
              }
            } while (!done.get());
          };
      var searchers =
          Sample.some(3, () -> CompletableFuture.runAsync(searching, Thread.ofPlatform()::start));
      try {
        for (int round = 0; round < 12; round++) {
          try (View old = server.index().open(server.current(), all)) {
            List<?> atRest = answers(old, plans);
            write(server, random, 1 + random.nextInt(600));
            if (round % 3 == 0) {
              server.fold();
            }
            assertThat(answers(old, plans)).isEqualTo(atRest);
          }
        }
      } finally {
        done.set(true);
        searchers.forEach(CompletableFuture::join);
      }
    }
  }

  private static List<?> answers(View view, List<Plan> plans) {
    return plans.stream()
        .map(plan -> IndexedServer.search(view, plan))
        .map(answer -> List.of(answer.total(), answer.hits(), PlainScan.comparable(answer.aggs())))
        .toList();
  }

  private void write(IndexedServer server, Random random, int count) {
    for (int i = 0; i < count; i++) {
      String id = "id" + random.nextInt(IDS);
      samples.put(id, Sample.random(random).withId(id));
      // Most are this server's, so that its base has more than one run.
      int owner = Math.max(0, random.nextInt(10) - 7);
      server.write(id, random.nextInt(6) == 0 ? null : samples.get(id).json(), owner);
    }
    server.refresh();
  }

  private void check(IndexedServer server, List<Integer> owners, Plan plan) {
    List<Share> shares = IndexedServer.sharesOf(owners);
    List<Listing> matches =
        server.live().stream()
            .filter(listing -> owners.contains(listing.owner().server()))
            .filter(listing -> PlainScan.matches(plan.query(), samples.get(listing.id())))
            .toList();
    Map<String, Float> scores =
        checkedScores(server.search(shares, Plan.of(plan.query(), IDS)), plan);
    assertThat(scores.keySet())
        .as("%s", plan)
        .isEqualTo(Set.copyOf(matches.stream().map(Listing::id).toList()));

    List<Hit> hits = new ArrayList<>();
    for (Listing listing : matches) {
      Sample sample = samples.get(listing.id());
      if (plan.postFilter() == null || PlainScan.matches(plan.postFilter(), sample)) {
        hits.add(hit(plan, listing, scores.get(listing.id())));
      }
    }
    Partial answer = server.search(shares, plan);
    assertThat(answer.total()).as("%s", plan).isEqualTo(hits.size());
    hits.removeIf(hit -> !plan.after().isEmpty() && plan.compare(hit.sort(), plan.after()) <= 0);
    assertThat(answer.hits())
        .as("%s", plan)
        .isEqualTo(hits.stream().sorted(Hit.order(plan)).limit(plan.topN()).toList());
    List<Sample> matched = matches.stream().map(listing -> samples.get(listing.id())).toList();
    assertThat(PlainScan.comparable(answer.aggs()))
        .as("%s", plan)
        .isEqualTo(PlainScan.aggregate(plan.aggs(), matched));
    checkMinScore(server, shares, plan.query(), scores);
    if (plan.topN() > 0
        && plan.after().isEmpty()
        && plan.sort().size() > 1
        && !(plan.sort().getLast() instanceof SortKey.Score)) {
      checkCollapsed(server, shares, plan, hits);
    }
  }

  private static void checkMinScore(
      IndexedServer server, List<Share> shares, Node query, Map<String, Float> scores) {
    float median = scores.values().stream().sorted().skip(scores.size() / 2).findFirst().orElse(1f);
    assertThat(server.search(shares, Plan.of(new Node.MinScore(query, median), 0)).total())
        .as("%s", query)
        .isEqualTo(scores.values().stream().filter(score -> score >= median).count());
  }

  /** Collapses the plan's hits by its last sort key. */
  private static void checkCollapsed(
      IndexedServer server, List<Share> shares, Plan plan, List<Hit> hits) {
    var outer =
        new Plan(
            plan.query(),
            null,
            List.of(),
            List.of(),
            0,
            false,
            List.of(new AggPlan.TopHits(plan, true)));
    Set<SortValue> groups = new HashSet<>();
    assertThat(
            server.search(shares, outer).aggs().stream()
                .flatMap(found -> ((AggPartial.TopHits) found).hits().stream()))
        .as("%s", plan)
        .containsExactlyElementsOf(
            hits.stream()
                .sorted(Hit.order(plan))
                .filter(hit -> groups.add(hit.sort().getLast()))
                .limit(plan.topN())
                .toList());
  }

  /** The index's own scores decide the expected order, as the scan rounds at other points. */
  private Map<String, Float> checkedScores(Partial all, Plan plan) {
    Map<String, Float> scores = new HashMap<>();
    for (Hit hit : all.hits()) {
      scores.put(hit.id(), hit.score());
      assertThat(PlainScan.score(plan.query(), samples.get(hit.id())))
          .as(plan::toString)
          .isCloseTo(hit.score(), within(1e-4));
    }
    return scores;
  }

  private Hit hit(Plan plan, Listing listing, float score) {
    String id = listing.id();
    return new Hit(
        id,
        Hashes.tieBreak(listing.hash()),
        listing.seqNo(),
        listing.term(),
        listing.owner().server(),
        plan.scored() ? score : Float.NaN,
        plan.sort().stream()
            .map(key -> PlainScan.sortValue(key, id, samples.get(id), score))
            .toList());
  }
}
