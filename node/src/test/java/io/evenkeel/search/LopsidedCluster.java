package io.evenkeel.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.fanout.FanOut;
import io.evenkeel.fanout.Job;
import io.evenkeel.fanout.Lane;
import io.evenkeel.fanout.Scope;
import io.evenkeel.fanout.ShareIndex;
import io.evenkeel.fanout.ShareServer;
import io.evenkeel.fanout.Topology;
import io.evenkeel.index.ListingsIndex;
import io.evenkeel.map.Checkpoint;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.Seal;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.replication.DeleteQuery;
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
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Twelve servers, of which the first holds every match. So asking each for few hits falls short.
 */
abstract class LopsidedCluster {
  private static final int MATCHES = 100_000;
  private static final String MAPPINGS =
      "{\"mappings\": {\"properties\": {\"revision\": {\"type\": \"long\"}, \"group\": {\"type\": \"keyword\"}}}}";
  private static final IndexInfo INDEX =
      new IndexInfo(1, "jobs", Schema.define(MAPPINGS.getBytes(UTF_8)), 1, 0);
  static final String COLLAPSED =
      "{'sort': 'revision', 'collapse': {'field': 'group', 'inner_hits': {'name': 'all'}}}";
  static final String SUM = "'sum': {'sum': {'field': 'revision'}}";

  final SimWorld world = new SimWorld(1);
  ShareGuard guard = (_, _, _) -> true;
  Consumer<LocalCoordinator> afterStart = _ -> {};
  int plansRunOnServerOne;
  final Map<String, Listing> stored = new TreeMap<>();
  long revisions;
  Runnable beforeLook = () -> {};
  int fetches;

  /** The versions that can be fetched, by sequence number. */
  final Map<Long, Listing> kept = new TreeMap<>();

  Partial look(Plan plan) {
    return look(stored.values(), plan);
  }

  private static Partial look(Collection<Listing> view, Plan plan) {
    var listings = new ListingsIndex(Schema.parse(INDEX.definition()));
    view.forEach(listings::add);
    return listings.search(plan);
  }

  static SearchRequest parse(String body) {
    return new SearchParser("jobs", Schema.parse(INDEX.definition()), new NoStatistics(), 0)
        .search(body.replace('\'', '"').getBytes(UTF_8), Map.of());
  }

  /** A listing's revision is its sequence number. */
  void store(int number) {
    String id = Integer.toString(number);
    byte[] source = ("{\"revision\": " + ++revisions + ", \"group\": " + id + "}").getBytes(UTF_8);
    stored.put(id, new Listing(1, number, id, source, 1, false, revisions, 1, 1, Owner.of(0)));
    kept.put(revisions, stored.get(id));
  }

  /** Searches real listings, which are written to after each look at them. */
  CompletableFuture<SearchResult> searchStored(
      String body, Runnable write, Predicate<String> vouched) {
    Supplier<BiConsumer<Plan, AnswerWriter>> views =
        () -> {
          beforeLook.run();
          List<Listing> view = List.copyOf(stored.values());
          return (plan, answer) -> {
            answer.write(look(view, plan));
            write.run();
          };
        };
    Function<Wanted, ReadResult> find =
        wanted -> {
          Listing listing = kept.getOrDefault(wanted.seqNo(), stored.get(wanted.id()));
          ReadResult found = listing == null ? ReadResult.ABSENT : new ReadResult.Found(listing);
          return vouched.test(wanted.id()) ? found : ReadResult.UNCONFIRMED;
        };
    return searchViews(body, Duration.ofMillis(500), views, new Records(find, () -> fetches++));
  }

  private static SearchService.Parts parts(
      SimNode router, LocalCoordinator maps, FanOut fanOut, Records records) {
    return new SearchService.Parts(
        router, maps, new SettledMap(router, maps), fanOut, records, null);
  }

  SearchResult search(Duration frameTime) {
    Function<Wanted, ReadResult> any =
        wanted ->
            new ReadResult.Found(
                new Listing(
                    1, 0, wanted.id(), "{}".getBytes(UTF_8), 1, false, 1, 1, 1, Owner.of(0)));
    return search("{}", frameTime, LopsidedCluster::manyMatches, new Records(any, () -> {})).join();
  }

  CompletableFuture<SearchResult> search(
      String body, Duration frameTime, BiConsumer<Plan, AnswerWriter> index, Records records) {
    return searchViews(body, frameTime, () -> index, records);
  }

  private CompletableFuture<SearchResult> searchViews(
      String body,
      Duration frameTime,
      Supplier<BiConsumer<Plan, AnswerWriter>> views,
      Records records) {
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
          (_, _, shares, _) -> {
            plansRunOnServerOne += server.id() == 1 && shares.size() > 3 ? 1 : 0;
            return new Matches(
                shares.getFirst().owner() == 0 ? views.get() : LopsidedCluster::noMatches);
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
        new RunningSearch(parts, INDEX, parse(body), Cursors.Mark.NONE, null, router)
            .start(router.nowNanos(), null, null);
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

  record Records(Function<Wanted, ReadResult> find, Runnable onFetch) implements DocumentClient {
    @Override
    public CompletableFuture<List<ReadResult>> fetch(
        long indexId,
        List<Wanted> versions,
        Excerpt excerpt,
        Duration patience,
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
    public CompletableFuture<Map<Integer, Stamps>> settleAll(
        long indexId, WriteOp.Arrival arrival, DeleteQuery deleting, Permit permit) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<?> confirm(
        Seal seal, WriteOp.Arrival since, Set<Integer> excused, Permit permit) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<ScanPage> scan(long indexId, long fromHash, long lastHash, int limit) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Checkpoint> checkpoint(IndexInfo index) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<String>> refreshAfter(List<String> indexes, List<String> ids) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<String>> refreshAll(List<String> indexes) {
      throw new UnsupportedOperationException();
    }
  }
}
