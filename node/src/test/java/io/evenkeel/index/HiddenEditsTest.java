package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Partial;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.value.VectorSpace;
import io.evenkeel.store.Cut;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A view at a cut is held to an index of the versions that it should show. */
class HiddenEditsTest extends OneIndexedServer {
  private static final int MOST_GROUPS = 8;

  private static final String MAPPINGS =
      Sample.MAPPINGS.replace(
          "\"title\":",
          """
          "v": {"type": "knn_vector", "dimension": 2},
          "sites": {"type": "nested", "properties": {"town": {"type": "keyword"}}}, "title":
          """);

  private static final String BY_SITES =
      """
      {"query": {"nested": {"path": "sites", "query": {"term": {"sites.town": "k0"}}}},
       "aggs": {"sites": {"nested": {"path": "sites"}, "aggs": {"towns": {
         "terms": {"field": "sites.town"}, "aggs": {"jobs": {"reverse_nested": {}}}}}}}}
      """;

  private static final Plan NEAREST =
      Plan.of(new Node.Near("v", new float[] {0.5f, 0.5f}, VectorSpace.L2, 1), 300);

  private record Edit(long position, Listing replaced) {}

  private final Map<String, List<Edit>> edits = new TreeMap<>();
  private final AtomicLongArray settled = new AtomicLongArray(MOST_GROUPS);

  /** For each group, a position after which the index has no excuse for showing an edit. */
  private final long[] excused = new long[MOST_GROUPS];

  private final long[] foldedAt = new long[MOST_GROUPS];

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void showsEachListingOnceAsItWasAtTheCut(long seed) {
    var random = new Random(seed);
    var plans = new RandomPlans(random).withEveryKindOfQuery();
    server = new IndexedServer(folder, MAPPINGS);
    start();
    for (int i = 0; i < FOLDED; i++) {
      put("id" + i, richSource(random), i % 3);
    }
    fold();
    for (int round = 1; round <= 20; round++) {
      for (int left = round % 8 == 0 ? 900 : random.nextInt(40); left > 0; left--) {
        String id = "id" + random.nextInt(random.nextBoolean() ? 40 : FOLDED + 500);
        put(id, random.nextInt(4) == 0 ? null : richSource(random), random.nextInt(3));
      }
      ClusterMap before = server.current();
      int group = random.nextInt(before.groups().size());
      if (round % 8 == 0) {
        fold();
      } else if (round % 12 == 7) {
        split();
      } else if (round % 3 == 0) {
        moveSome(group, random);
      } else if (round % 2 == 0) {
        settle(group, server.position(group) - random.nextInt(20));
      }
      server.refresh();
      for (ClusterMap asOf : List.of(before, server.current())) {
        long[] cuts = new long[MOST_GROUPS];
        for (int each = 0; each < MOST_GROUPS; each++) {
          cuts[each] = server.position(each) - random.nextInt(1 << random.nextInt(10));
        }
        List<Integer> owners = IndexedServer.SERVERS.subList(random.nextInt(2), 2 + round % 2);
        assertShows(
            asOf,
            owners,
            each -> cuts[each],
            List.of(plans.plan(), plans.plan(), parse(BY_SITES), NEAREST));
      }
    }
  }

  @Test
  void anEditIsShownOnceTheMapHasItsListingInAnotherShare() {
    start();
    put("a", source("nurse"), 0);
    int group = server.holderOf("a");
    put("a", source("cook"), 0);
    ClusterMap before = server.current();
    server.move(group, Map.of("a", 1));
    server.publishNextGeneration(group);
    server.refresh();

    try (View early = open(before, everything(), _ -> 1);
        View late = open(server.current(), everything(), _ -> 1)) {
      assertThat(versions(early)).containsExactly(List.of("a", 1L, 0));
      assertThat(early.shown(group, group)).isEqualTo(1);
      assertThat(versions(late)).containsExactly(List.of("a", 2L, 1));
      assertThat(late.shown(group, group)).isEqualTo(2);
    }
  }

  @Test
  void anIndexThatWasReconciledSaysThatItShowsEveryEdit() {
    put("a", source("nurse"), 0);
    put("a", source("cook"), 0);
    start();
    put("a", source("welder"), 0);
    server.refresh();

    int group = server.holderOf("a");
    try (View view = open(server.current(), everything(), _ -> 1)) {
      assertThat(versions(view)).containsExactly(List.of("a", 2L, 0));
      assertThat(view.shown(group, group)).isEqualTo(2);
      assertThat(view.progress())
          .contains(new View.Progress(group, group, 3, new View.Hidden(3, 3)));
    }
  }

  @Test
  void anIndexThatIsCreatedLaterHidesEditsToo() {
    start();
    server.addIndex(IndexedServer.indexInfo(2, Sample.MAPPINGS));
    IndexedServer.await(
        () -> {
          server.skip(Duration.ofSeconds(1));
          return server.allSearchable();
        });
    put("a", source("nurse"), 0);
    put("a", null, 0);
    server.refresh();

    try (View view = open(server.current(), everything(), _ -> 1)) {
      assertThat(versions(view)).containsExactly(List.of("a", 1L, 0));
    }
  }

  @Test
  void aMassDeleteDropsTheOldestNotes() {
    start();
    int count = RecentEdits.MOST_NOTES + 1_000;
    writeMany(count, "nurse");
    IntStream.range(0, count).forEach(i -> put("id" + i, null, 0));
    server.refresh();

    try (View view = open(server.current(), everything(), _ -> 0)) {
      assertThat(versions(view))
          .hasSize(RecentEdits.MOST_NOTES)
          .containsExactlyInAnyOrderElementsOf(
              expected(view, server.current(), IndexedServer.SERVERS).stream()
                  .map(each -> List.<Object>of(each.id(), each.seqNo(), each.owner().server()))
                  .toList());
    }
  }

  @ParameterizedTest(name = "they are settled: {0}")
  @ValueSource(booleans = {true, false})
  void aSegmentThatOnlyNotesHoldGoesWithNoMoreWrites(boolean settles) {
    start();
    writeMany(FOLDED, "nurse");
    server.fold();
    IntStream.range(0, FOLDED).forEach(i -> put("id" + i, null, 0));
    server.fold();
    List<Segment> spent;
    try (View view = open(server.current(), IndexedServer.OWN, _ -> 0)) {
      assertThat(versions(view)).hasSize(FOLDED / 3);
      spent = view.segments().stream().map(ShownSegment::segment).toList();
    }

    if (settles) {
      IntStream.range(0, IndexedServer.GROUPS).forEach(each -> settle(each, server.position(each)));
    }

    IndexedServer.await(
        () -> {
          if (!settles) {
            server.skip(RecentEdits.LONGEST_SPENT);
          }
          return spent.stream().allMatch(HiddenEditsTest::isClosed);
        });
  }

  private static boolean isClosed(Segment base) {
    try {
      base.retain();
      base.release();
      return false;
    } catch (IllegalStateException _) {
      return true;
    }
  }

  private void start() {
    server.start().indexes().keepReplacedAfter(settled::get);
    server.refresh();
    server.stopClock();
  }

  /** It skips time, so it first settles the edits for which the last fold's sources are kept. */
  private void fold() {
    for (int group = 0; group < MOST_GROUPS; group++) {
      settle(group, foldedAt[group]);
      foldedAt[group] = server.position(group);
    }
    server.fold();
  }

  private static byte[] richSource(Random random) {
    ObjectNode json = StrictJson.object(Sample.random(random).json(), "test");
    json.putArray("v").add(random.nextFloat()).add(random.nextFloat());
    ArrayNode sites = json.putArray("sites");
    for (int left = random.nextInt(3); left > 0; left--) {
      sites.addObject().put("town", Sample.keyword(random));
    }
    return json.toString().getBytes(UTF_8);
  }

  private Plan parse(String search) {
    return new SearchParser("jobs", server.schema(), new NoStatistics(), 0)
        .search(search.getBytes(UTF_8), Map.of())
        .plan();
  }

  private void put(String id, byte[] source, int ownerIfNew) {
    Listing before = server.listing(id);
    server.write(id, source, ownerIfNew);
    if (before != null) {
      edits
          .computeIfAbsent(id, _ -> new ArrayList<>())
          .add(new Edit(server.position(server.holderOf(id)), before));
    }
  }

  private void settle(int group, long position) {
    settled.accumulateAndGet(group, position, Math::max);
    excused[group] = Math.max(excused[group], position);
  }

  private void split() {
    int whole = server.current().ranges().nextToSplit();
    int child = server.current().groups().size();
    excused[whole] = server.position(whole);
    excused[child] = server.position(whole);
    server.split();
  }

  private void moveSome(int group, Random random) {
    Map<String, Integer> targets = new HashMap<>();
    for (int i = 0; i < 60; i++) {
      if (server.holderOf("id" + i) == group && random.nextBoolean()) {
        targets.put("id" + i, random.nextInt(3));
      }
    }
    excused[group] = server.position(group);
    server.move(group, targets);
    server.publishNextGeneration(group);
  }

  private View open(ClusterMap asOf, List<Share> shares, Cut cut) {
    return server.indexes().open(server.info().id(), asOf, shares, cut);
  }

  private static List<List<Object>> versions(View view) {
    return IndexedServer.search(view, ALL).hits().stream()
        .map(hit -> List.<Object>of(hit.id(), hit.seqNo(), hit.server()))
        .toList();
  }

  private void assertShows(ClusterMap asOf, List<Integer> owners, Cut cut, List<Plan> plans) {
    List<Share> shares = new ArrayList<>();
    asOf.groups().forEach(group -> owners.forEach(each -> shares.add(new Share(group.id(), each))));
    try (View view = open(asOf, shares, cut);
        var oracle = new ListingsIndex(server.schema())) {
      assertThat(view.refused()).isEmpty();
      for (View.Progress each : view.progress()) {
        long wanted = Math.min(cut.of(each.copy()), server.position(each.copy()));
        assertThat(view.shown(each.group(), each.copy()))
            .isBetween(wanted, Math.max(wanted, excused[each.copy()]));
      }
      expected(view, asOf, owners).forEach(oracle::add);
      assertThat(IndexedServer.search(view, ALL).hits()).isEqualTo(oracle.search(ALL).hits());
      for (Plan plan : plans) {
        assertThat(comparable(IndexedServer.search(view, plan)))
            .as("%s", plan)
            .isEqualTo(comparable(oracle.search(plan)));
      }
    }
  }

  private static List<?> comparable(Partial answer) {
    return List.of(answer.total(), answer.hits(), PlainScan.comparable(answer.aggs()));
  }

  /** The versions that a view says it shows, each with the owner that the map has. */
  private List<Listing> expected(View view, ClusterMap asOf, List<Integer> owners) {
    Map<String, Listing> latest = new TreeMap<>();
    server.live().forEach(listing -> latest.put(listing.id(), listing));
    edits.keySet().forEach(id -> latest.put(id, server.listing(id)));
    List<Listing> shown = new ArrayList<>();
    latest.forEach(
        (id, now) -> {
          int group = asOf.ranges().groupOf(now.hash());
          int owner = now.owner().at(asOf.group(group).generation());
          Listing version =
              edits.getOrDefault(id, List.of()).stream()
                  .filter(edit -> edit.position > view.shown(group, server.holderOf(id)))
                  .map(Edit::replaced)
                  .findFirst()
                  .orElse(now);
          if (!version.deleted() && owners.contains(owner)) {
            shown.add(version.withOwner(Owner.of(owner)));
          }
        });
    return shown;
  }
}
