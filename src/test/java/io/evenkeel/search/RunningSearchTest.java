package io.evenkeel.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.fanout.Answer;
import io.evenkeel.fanout.Coverage;
import io.evenkeel.fanout.FanOut;
import io.evenkeel.fanout.Job;
import io.evenkeel.fanout.Lane;
import io.evenkeel.fanout.Scope;
import io.evenkeel.fanout.ShareIndex;
import io.evenkeel.fanout.ShareServer;
import io.evenkeel.fanout.Topology;
import io.evenkeel.index.ListingsIndex;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.ScanPage;
import io.evenkeel.replication.ShareGuard;
import io.evenkeel.replication.Wanted;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Permit;
import io.evenkeel.schema.Schema;
import io.evenkeel.search.SearchResult.Shown;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.store.Excerpt;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.store.Stamps;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Twelve servers, of which the first holds every match. So asking each for few hits falls short.
 */
class RunningSearchTest {
  private static final int MATCHES = 100_000;
  private static final String MAPPINGS =
      "{\"mappings\": {\"properties\": {\"revision\": {\"type\": \"long\"}, \"group\": {\"type\": \"keyword\"}}}}";
  private static final IndexInfo INDEX =
      new IndexInfo(1, "jobs", Schema.define(MAPPINGS.getBytes(UTF_8)), 1, 0);
  private static final String COLLAPSED =
      "{'sort': 'revision', 'collapse': {'field': 'group', 'inner_hits': {'name': 'all'}}}";
  private static final String SUM = "'sum': {'sum': {'field': 'revision'}}";

  private final SimWorld world = new SimWorld(1);
  private ShareGuard guard = (_, _, _) -> true;
  private Consumer<LocalCoordinator> afterStart = _ -> {};
  private int plansRunOnServerOne;
  private final Map<String, Listing> stored = new TreeMap<>();
  private long revisions;
  private Runnable beforeLook = () -> {};
  private int fetches;

  /** The versions that can be fetched, by sequence number. */
  private final Map<Long, Listing> kept = new TreeMap<>();

  @Test
  void aShortFirstRoundIsFollowedByAFullOneHoweverLongItTook() {
    SearchResult result = search(Duration.ofSeconds(5));

    assertThat(result.page()).hasSize(10);
    assertThat(result.missing()).isEmpty();
  }

  @Test
  void anOwnerThatIsMissingDoesNotRunTheSearchAgainOnANewerMap() {
    afterStart =
        maps -> {
          guard = (group, _, _) -> group != 0;
          plansRunOnServerOne = 0;
          maps.apply(new Command.Drain(11));
        };

    SearchResult result = search(Duration.ofMillis(1));

    assertThat(result.missing()).hasSize(3);
    assertThat(plansRunOnServerOne).as("asked for few hits, and then in full").isEqualTo(2);
  }

  @Test
  void aLargePageAgreesWithItsFacetThoughEveryRoundMeetsEdits() {
    IntStream.range(0, 3000).forEach(this::store);

    SearchResult result =
        searchStored(
                "{'size': 3000, 'aggs': {%s}}".formatted(SUM),
                () -> IntStream.range(0, 20).forEach(_ -> store((int) revisions * 37 % 3000)),
                _ -> true)
            .join();

    assertThat(result.missing()).isEmpty();
    assertThat(result.page()).hasSize(3000);
    assertFacetIsOf(result.page().stream().map(Shown::listing).toList(), result);
  }

  @Test
  void aPlainPageIsFullThoughAFeedDeletesWhateverComesFirst() {
    IntStream.range(0, 5000).forEach(this::store);
    var oldest = new AtomicInteger();
    Runnable expire =
        () -> IntStream.range(0, 500).forEach(_ -> stored.remove("" + oldest.getAndIncrement()));
    SearchResult result = searchStored("{'sort': 'revision', 'from': 2}", expire, _ -> true).join();

    int expiredBefore = oldest.get() - 500;
    assertThat(result.missing()).isEmpty();
    assertThat(result.page())
        .map(shown -> shown.listing().id())
        .startsWith("" + (expiredBefore + 2))
        .hasSize(10);
    assertThat(result.merged().total()).isEqualTo(5000 - expiredBefore);
    assertThat(fetches).isOne();
  }

  @Test
  void aSearchRunsAgainIfAVersionIsNoLongerKept() {
    IntStream.range(0, 3).forEach(this::store);
    Runnable editUntilFetched =
        () -> {
          if (fetches == 0) {
            kept.remove(stored.get("1").seqNo());
            store(1);
          }
        };
    SearchResult result =
        searchStored("{'aggs': {%s}}".formatted(SUM), editUntilFetched, _ -> true).join();

    assertThat(fetches).isEqualTo(2);
    assertThat(result.missing()).isEmpty();
    assertThat(result.page())
        .map(Shown::listing)
        .containsExactlyInAnyOrderElementsOf(stored.values());
    assertFacetIsOf(List.copyOf(stored.values()), result);
  }

  @Test
  void aPageGetsAheadOfAFeedThatRenewsWhateverComesFirst() {
    IntStream.range(0, 5000).forEach(this::store);

    SearchResult result =
        searchStored(
                "{'sort': 'revision', 'aggs': {'least': {'min': {'field': 'revision'}}}}",
                () -> IntStream.range(0, 50).forEach(_ -> store((int) revisions % 5000)),
                _ -> true)
            .join();

    assertThat(result.missing()).isEmpty();
    assertThat(result.page()).hasSize(10);
    assertThat(stats(result).count()).isEqualTo(5000);
    assertThat(stats(result).min()).isEqualTo((double) result.page().getFirst().listing().seqNo());
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'aggs': {%s}}", "{'size': 0, 'aggs': {%s, 'top': {'top_hits': {}}}}"})
  void aSearchWhoseVersionsAreNeverKeptNamesTheirServer(String body) {
    store(0);

    var result =
        searchStored(
            body.formatted(SUM),
            () -> {
              stored.clear();
              kept.clear();
              store((int) revisions);
            },
            _ -> true);

    assertThat(result.join().missing()).map(ServerInfo::id).containsExactly(0);
    assertThat(result.join().merged().total()).isZero();
    assertThat(result.join().page()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'aggs': {%s}}", "{'size': 0, 'aggs': {%s, 'top': {'top_hits': {}}}}"})
  void aHitThatNobodyVouchesForIsInNoFacetAndItsServerIsNamed(String body) {
    IntStream.range(0, 3).forEach(this::store);

    SearchResult result = searchStored(body.formatted(SUM), () -> {}, id -> !id.equals("1")).join();

    assertThat(result.missing()).map(ServerInfo::id).containsExactly(0);
    assertThat(result.page()).isEmpty();
    assertThat(result.merged().total()).isZero();
    assertThat(result.merged().aggs()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'aggs': {%s}}",
        "{'size': 0, 'aggs': {%s, 'top': {'top_hits': {}}}}",
        "{'aggs': {%s}, 'collapse': {'field': 'group'}}",
        "{'aggs': {%s}, 'collapse': {'field': 'group', 'inner_hits': {'name': 'all'}}}"
      })
  void aServerWhoseHitsCannotBeFetchedIsLeftOutAndNamed(String body) {
    IntStream.range(0, 1000).forEach(this::store);

    var result = searchStored(body.formatted(SUM), () -> {}, _ -> false);

    assertThat(result).isCompleted();
    assertThat(result.join().missing()).map(ServerInfo::id).containsExactly(0);
    assertThat(result.join().servers()).isEqualTo(12);
    assertThat(result.join().page()).isEmpty();
    assertThat(result.join().merged().total()).isZero();
    assertThat(result.join().merged().aggs()).isEmpty();
  }

  @Test
  void aHitThatNobodyVouchesForNamesItsServerWithoutAFacetToo() {
    IntStream.range(0, 3).forEach(this::store);

    SearchResult result = searchStored("{}", () -> {}, id -> !id.equals("1")).join();

    assertThat(result.missing()).map(ServerInfo::id).containsExactly(0);
    assertThat(result.page()).hasSize(2);
  }

  @Test
  void theRoundsForTopHitsShareTheRequestsTimeout() {
    store(0);

    var result =
        searchStored(
            "{'timeout': '1500ms', 'size': 0, 'aggs': {'top': {'top_hits': {}}}}",
            () -> {
              stored.clear();
              kept.clear();
              store((int) revisions);
            },
            _ -> true);

    assertThat(result.join().timedOut()).isTrue();
  }

  @Test
  void aCollapsedPageGetsAheadOfAFeedThatDeletesWhateverComesFirst() {
    IntStream.range(0, 3000).forEach(this::store);
    var oldest = new AtomicInteger();

    SearchResult result =
        searchStored(
                COLLAPSED,
                () ->
                    IntStream.range(0, 15)
                        .forEach(_ -> stored.remove("" + oldest.getAndIncrement())),
                _ -> true)
            .join();

    assertThat(result.missing()).isEmpty();
    assertThat(result.page()).hasSize(10);
  }

  @Test
  void aCollapsedPageIsFullThoughAGroupFallsBehindBeforeEverySearch() {
    IntStream.range(0, 100).forEach(this::store);
    beforeLook = () -> store((int) revisions % 100);

    SearchResult result = searchStored(COLLAPSED, () -> {}, _ -> true).join();

    assertThat(result.missing()).isEmpty();
    assertThat(result.page()).hasSize(10);
  }

  /** An edit costs a second try, and the outage ends between that one's two searches. */
  @Test
  void aCollapsedPageKeepsNoGapsOfAnOutageThatHasEnded() {
    IntStream.range(0, 100).forEach(this::store);
    Listing best = stored.remove("0");
    SearchRequest request = parse(COLLAPSED);
    var inner = new InnerHits(request, request.extras().collapse());
    Plan expansion = inner.expansion(answer(inner.scout(), 1));
    stored.remove("1");
    assertThat(inner.read(answer(expansion, 1))).isNull();

    expansion = inner.expansion(answer(inner.scout(), 1));
    stored.put("0", best);
    assertThat(inner.read(answer(expansion, 1)).page()).as("while it is named").hasSize(10);
    assertThat(inner.read(answer(expansion))).isNull();

    Found found = inner.read(answer(inner.expansion(answer(inner.scout()))));
    assertThat(found.page().getFirst().id()).isEqualTo("0");
  }

  private Answer answer(Plan plan, Integer... missing) {
    return new Answer(look(plan), false, 12, new Coverage(List.of(missing), false, 0, 0));
  }

  private Partial look(Plan plan) {
    var listings = new ListingsIndex(Schema.parse(INDEX.definition()));
    stored.values().forEach(listings::add);
    return listings.search(plan);
  }

  private static SearchRequest parse(String body) {
    return new SearchParser("jobs", Schema.parse(INDEX.definition()), new NoStatistics(), 0)
        .search(body.replace('\'', '"').getBytes(UTF_8), Map.of());
  }

  private static void assertFacetIsOf(List<Listing> listings, SearchResult result) {
    assertThat(result.merged().total()).isEqualTo(listings.size());
    assertThat(stats(result).count()).isEqualTo(listings.size());
    assertThat(stats(result).sum())
        .isEqualTo(listings.stream().mapToDouble(each -> (double) each.seqNo()).sum());
  }

  private static AggPartial.Stats stats(SearchResult result) {
    return (AggPartial.Stats) result.merged().aggs().getFirst();
  }

  /** A listing's revision is its sequence number. */
  private void store(int number) {
    String id = Integer.toString(number);
    byte[] source = ("{\"revision\": " + ++revisions + ", \"group\": " + id + "}").getBytes(UTF_8);
    stored.put(id, new Listing(1, number, id, source, 1, false, revisions, 1, 1, Owner.of(0)));
    kept.put(revisions, stored.get(id));
  }

  /** Searches real listings, which are written to after each look at them. */
  private CompletableFuture<SearchResult> searchStored(
      String body, Runnable write, Predicate<String> vouched) {
    BiConsumer<Plan, AnswerWriter> index =
        (plan, answer) -> {
          beforeLook.run();
          answer.write(look(plan));
          write.run();
        };
    Function<Wanted, ReadResult> find =
        wanted -> {
          Listing listing = kept.getOrDefault(wanted.seqNo(), stored.get(wanted.id()));
          ReadResult found = listing == null ? ReadResult.ABSENT : new ReadResult.Found(listing);
          return vouched.test(wanted.id()) ? found : ReadResult.UNCONFIRMED;
        };
    return search(body, Duration.ofMillis(500), index, new Records(find, () -> fetches++));
  }

  private static SearchService.Parts parts(
      SimNode router, LocalCoordinator maps, FanOut fanOut, Records records) {
    return new SearchService.Parts(
        router, maps, new SettledMap(router, maps), fanOut, records, null);
  }

  private SearchResult search(Duration frameTime) {
    Function<Wanted, ReadResult> any =
        wanted ->
            new ReadResult.Found(
                new Listing(
                    1, 0, wanted.id(), "{}".getBytes(UTF_8), 1, false, 1, 1, 1, Owner.of(0)));
    return search("{}", frameTime, RunningSearchTest::manyMatches, new Records(any, () -> {}))
        .join();
  }

  private CompletableFuture<SearchResult> search(
      String body, Duration frameTime, BiConsumer<Plan, AnswerWriter> index, Records records) {
    ClusterMap laidOut = FirstAssignment.example(12, 48, 3, 1);
    var map =
        new ClusterMap(
            laidOut.version(), laidOut.servers(), laidOut.groups(), List.of(INDEX), List.of());
    var maps = new LocalCoordinator(map, world::nowNanos);
    for (ServerInfo server : map.servers()) {
      SimNode node = world.boot(server.address());
      Executor searching = task -> node.schedule(frameTime, task);
      ShareServer.serve(
          server.id(),
          node,
          node.calls(),
          maps,
          (_, _, shares) -> {
            plansRunOnServerOne += server.id() == 1 && shares.size() > 3 ? 1 : 0;
            return new Matches(
                shares.getFirst().owner() == 0 ? index : RunningSearchTest::noMatches);
          },
          (group, indexId, version) -> guard.canAnswer(group, indexId, version),
          new ShareServer.Threads(searching, searching));
    }
    SimNode router = world.boot(new Address("router", 1));
    var fanOut = new FanOut(router, router.calls(), maps, Lane.CHEAP, Topology.DIRECT);
    // A router learns how many owners there are from its first search, which asks them in full.
    long deadlineNanos = router.nowNanos() + FanOut.LONGEST_WAIT.toNanos();
    var first =
        fanOut.search(Job.inFull(Plan.of(Node.ALL, 0)), INDEX.id(), map, Scope.ALL, deadlineNanos);
    assertThat(world.runUntil(first::isDone, FanOut.LONGEST_WAIT)).isTrue();
    var parts = parts(router, maps, fanOut, records);
    var result =
        new RunningSearch(parts, INDEX, parse(body), 1, null, router).start(router.nowNanos());
    afterStart.accept(maps);
    assertThat(world.runUntil(result::isDone, Duration.ofSeconds(60))).isTrue();
    return result;
  }

  private static void manyMatches(Plan plan, AnswerWriter answer) {
    List<Hit> hits =
        IntStream.range(0, plan.topN())
            .mapToObj(rank -> new Hit(Integer.toString(rank), rank, 1, 1, 0, 1, List.of()))
            .toList();
    answer.write(new Partial(MATCHES, hits, List.of()));
  }

  private static void noMatches(Plan plan, AnswerWriter answer) {
    answer.write(new ListingsIndex(Schema.parse(INDEX.definition())).search(plan));
  }

  private record Matches(BiConsumer<Plan, AnswerWriter> index) implements ShareIndex.Snapshot {
    @Override
    public List<Integer> refused() {
      return List.of();
    }

    @Override
    public void search(Plan plan, AnswerWriter answer) {
      index.accept(plan, answer);
    }

    @Override
    public void close() {}
  }

  private record Records(Function<Wanted, ReadResult> find, Runnable onFetch)
      implements DocumentClient {
    @Override
    public CompletableFuture<List<ReadResult>> fetch(
        long indexId,
        List<Wanted> versions,
        Excerpt excerpt,
        Duration timeout,
        MemoryBudget.Claim payer) {
      onFetch.run();
      return completedFuture(versions.stream().map(find).toList());
    }

    @Override
    public CompletableFuture<List<ReadResult>> read(
        long indexId,
        List<String> ids,
        Excerpt excerpt,
        Duration timeout,
        MemoryBudget.Claim payer) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<WriteResult>> write(List<WriteOp> ops, Permit permit) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Map<Integer, WriteResult.Failed>> settle(
        long indexId,
        Map<Integer, List<String>> idsByGroup,
        WriteOp.Arrival arrival,
        Permit permit) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Map<Integer, Stamps>> settleAll(
        long indexId, WriteOp.Arrival arrival, Permit permit) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<ScanPage> scan(long indexId, long fromHash, long lastHash, int limit) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<String>> awaitSearchable(
        Collection<String> ids, List<String> indexes) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<String>> refreshAll(List<String> indexes) {
      throw new UnsupportedOperationException();
    }
  }
}
