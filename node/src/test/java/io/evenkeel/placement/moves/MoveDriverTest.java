package io.evenkeel.placement.moves;

import static io.evenkeel.placement.rule.Leaders.counts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.placement.Admitters;
import io.evenkeel.placement.FakeWaiter;
import io.evenkeel.placement.NoWords;
import io.evenkeel.placement.bank.Ledger;
import io.evenkeel.placement.counts.WordFinder.Found;
import io.evenkeel.placement.gate.GateProtocol.Answer;
import io.evenkeel.placement.gate.GateProtocol.Ask;
import io.evenkeel.placement.gate.GateProtocol.Item;
import io.evenkeel.placement.gate.GateProtocol.Subject;
import io.evenkeel.placement.gate.Shortages;
import io.evenkeel.placement.gate.Tickets;
import io.evenkeel.placement.moves.KnownListings.Known;
import io.evenkeel.placement.rule.Leaders;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.Move;
import io.evenkeel.replication.Mover;
import io.evenkeel.replication.Placer;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.runtime.Address;
import io.evenkeel.schema.Editions;
import io.evenkeel.schema.Redefinition;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.Owner;
import io.evenkeel.store.RecordReader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Every index's moves are planned on one thread, however slow one index's analysis is. */
class MoveDriverTest {
  private static final byte[] SOURCE =
      ("{\"t\": \"" + "w1 ".repeat(500_000) + "\"}").getBytes(UTF_8);

  private final SimWorld world = new SimWorld(1);
  private final SimNode loop = world.boot(new Address("planner", 1));
  private final LocalCoordinator maps =
      new LocalCoordinator(FirstAssignment.example(3, 1, 3, 1), loop);
  private final Queue<Runnable> analyses = new ArrayDeque<>();
  private final List<Item> asks = new ArrayList<>();
  private final CompletableFuture<Answer> answer = new CompletableFuture<>();
  private final IndexInfo index = createIndex();
  private final Listing stored = listing(0, "a");
  private final List<Listing> listings = new ArrayList<>(List.of(stored));
  private final List<String> read = new ArrayList<>();
  private @Nullable List<Found> found;
  private final MoveDriver.Tools tools =
      new MoveDriver.Tools(
          loop,
          analyses::add,
          analyses::add,
          new Records(),
          (_, _, _, _) -> this.found,
          new Leaders(counts(9_000, 1), counts(5_000, 1), counts(5_000, 1)).loads,
          new Tickets(loop.calls(), loop, maps, new Shortages(loop), 1),
          _ -> {},
          true);

  private IndexInfo createIndex() {
    String body = "{\"mappings\": {\"properties\": {\"t\": {\"type\": \"text\"}}}}";
    maps.apply(new Command.CreateIndex("jobs", Schema.define(body.getBytes(UTF_8)), 0, 1));
    return maps.current().indexes().getFirst();
  }

  @Test
  void listingsThatWritesReplaceAreAnalysedElsewhereAndOneIndexTakesOneThread() {
    var driver = new MoveDriver(maps, tools);

    var first = driver.learn(0, index, stored, List.of());
    var second = driver.learn(0, index, stored, List.of());
    world.runFor(Duration.ofSeconds(1));

    assertThat(driver.known(0).wordsOf(stored)).isNull();
    assertThat(analyses).hasSize(1);
    analyses.remove().run();
    assertThat(first).isCompleted();
    assertThat(driver.known(0).wordsOf(stored)).hasSize(1);
    analyses.remove().run();
    assertThat(second).isCompleted();
  }

  @Test
  void aListingThatMayMoveIsNotAnalysedOnTheThreadThatPlans() {
    LedGroup group = group(1 << 20);

    assertThat(plan(group)).isEmpty();
    assertThat(plan(group)).isEmpty();
    assertThat(group.known.wordsOf(stored)).as("before any other thread has run").isNull();

    assertThat(analyses).hasSize(1);
    analyses.remove().run();
    assertThat(plan(group)).containsExactly("a");
  }

  @Test
  void onlyTheListingsThatTheIndexNamesAreReadAndEachOnce() {
    listings.addAll(List.of(listing(1, "b"), listing(2, "c")));
    found = List.of(new Found("b", 1, 1));
    LedGroup group = group(1 << 20);

    var moved = new ArrayList<String>();
    for (int look = 0; look < 30; look++) {
      moved.addAll(plan(group));
      runAnalyses();
    }

    assertThat(moved).containsOnly("b");
    assertThat(read).containsExactly("b");
  }

  @Test
  void norIsOneThatMustLeaveItsServer() {
    LedGroup group = group(1 << 20);
    dropServerZero();

    assertThat(plan(group)).isEmpty();
    assertThat(group.known.wordsOf(stored)).as("before any other thread has run").isNull();

    runAnalyses();
    assertThat(plan(group)).containsExactly("a");
  }

  @Test
  void everyListingLeavesThoughThereIsNoRoomToRememberTwo() {
    listings.addAll(List.of(listing(1, "b"), listing(2, "c")));
    LedGroup group = group(100);
    dropServerZero();

    for (int batch = 0; batch < 10; batch++) {
      List<String> moved = plan(group);
      listings.removeIf(listing -> moved.contains(listing.id()));
      runAnalyses();
    }

    assertThat(listings).isEmpty();
  }

  @Test
  void aListingThatIsEditedWheneverItIsLearntDoesNotStopTheSweep() {
    LedGroup group = group(1 << 20);
    dropServerZero();

    assertThat(plan(group)).isEmpty();
    runAnalyses();
    listings.set(0, version(0, "a", 2, Owner.of(0)));

    assertThat(plan(group)).containsExactly("a");
  }

  @Test
  void aLeavingListingClaimsRoomForItsLatestVersionAndTakesNoWriteUntilItsMoveIsLogged() {
    var leader = new Leader();
    MoveDriver driver = evacuating(leader, true);
    Listing latest = version(0, "a", 7, Owner.of(0));

    assertThat(asks).singleElement().extracting(Item::subject).returns(7L, Subject::seqNo);
    assertThat(asks.getFirst().claim().gained()).containsExactly(1);
    assertThat(driver.holds(0, latest)).isTrue();
    assertThat(driver.holds(0, listing(1, "b"))).isFalse();

    answer.complete(new Answer(List.of(asks.getFirst().ticket()), List.of()));
    world.runFor(Duration.ofMillis(100));
    assertThat(leader.moves).singleElement().returns(7L, Move::seqNo);
    assertThat(driver.holds(0, latest)).isTrue();
    assertThat(driver.holds(0, version(0, "a", 7, Owner.of(0).movedTo(1, 1)))).isFalse();

    world.runFor(Duration.ofSeconds(1));
    assertThat(driver.holds(0, latest)).as("if the batch is never published").isFalse();
  }

  @Test
  void aWriteThatNeedsNoRoomWaitsWhileItsListingIsHeld() {
    MoveDriver driver = evacuating(new Leader(), true);

    Placer placer = Admitters.beside(driver, tools, maps, new Ledger(new NoWords()), loop);
    var same =
        new WriteOp(
            WriteOp.Kind.INDEX,
            index.id(),
            1,
            "a",
            SOURCE,
            new long[] {1},
            new byte[0],
            new Condition.None(),
            false,
            null);
    var step = new Placer.Step(same, 0, version(0, "a", 7, Owner.of(0)), Owner.of(0), 0);
    var write =
        new Placer.Write(
            0, 8, 8, new int[] {1, 2}, step, List.of(), List::of, new FakeWaiter(0, () -> {}));

    assertThat(placer.admit(write)).isEqualTo(Placer.WAIT);

    answer.complete(new Answer(List.of(), List.of()));
    world.runFor(Duration.ofMillis(100));
    assertThat(placer.admit(write)).as("once its move is refused").isZero();
    assertThat(placer.admit(write)).as("the same id again, in the same try").isZero();
  }

  @Test
  void aListingThatFindsNoRoomTakesWritesAgain() {
    MoveDriver driver = evacuating(new Leader(), true);

    answer.complete(new Answer(List.of(), List.of()));
    world.runFor(Duration.ofMillis(100));

    assertThat(driver.holds(0, stored)).isFalse();
  }

  @Test
  void underHashPlacementAListingLeavesInAnyVersionAndClaimsNothing() {
    var leader = new Leader();
    evacuating(leader, false);

    assertThat(asks).isEmpty();
    assertThat(leader.moves).singleElement().returns(Move.ANY_VERSION, Move::seqNo);
  }

  @Test
  void aMoveCarriesAnAnalysisOnlyOfTheVersionThatWasRead() {
    byte[] source = "{\"t\": \"night nurse\"}".getBytes(UTF_8);
    listings.set(0, new Listing(index.id(), 0, "a", source, 1, false, 1, 1, 1, Owner.of(0)));
    var leader = new Leader();
    evacuating(leader, false);

    Move move = leader.moves.getFirst();
    assertThat(move.analysisOf(listings.getFirst()))
        .isNotEmpty()
        .isEqualTo(Schema.parse(index.definition()).check(source).analysis());
    assertThat(move.analysisOf(version(0, "a", 7, Owner.of(0)))).isEmpty();
  }

  @Test
  void aMoveCarriesNoAnalysisByAnOlderMappingThanItsListings() {
    byte[] source = "{\"t\": \"nurse\", \"added\": \"field\"}".getBytes(UTF_8);
    int later = index.mappingVersion() + 1;
    listings.set(0, new Listing(index.id(), 0, "a", source, 1, false, 1, 1, later, Owner.of(0)));
    var leader = new Leader();
    evacuating(leader, false);

    assertThat(leader.moves.getFirst().analysisOf(listings.getFirst())).isEmpty();
  }

  /** A member whose map is behind would take it for the earlier edition's. */
  @Test
  void aMoveCarriesNoAnalysisByALaterEditionThanItsListings() {
    String begun =
        Editions.begin(Schema.parse(index.definition()), StrictJson.newObject(), 2, 0, 17);
    var end = new Redefinition.End(Redefinition.Outcome.SWITCHED, 0, 0, "");
    maps.apply(new Command.UpdateIndex(index.id(), 1, begun));
    maps.apply(new Command.UpdateIndex(index.id(), 2, Editions.end(Schema.parse(begun), end, 3)));
    byte[] source = "{\"t\": \"nurse\"}".getBytes(UTF_8);
    listings.set(0, new Listing(index.id(), 0, "a", source, 1, false, 1, 1, 1, Owner.of(0)));
    var leader = new Leader();
    evacuating(leader, false);

    assertThat(leader.moves.getFirst().analysisOf(listings.getFirst())).isEmpty();
  }

  /** It has planned the move of a listing of server 0. Its version 7 is logged but not stored. */
  private MoveDriver evacuating(Leader leader, boolean steers) {
    for (int server : leader.candidates(0)) {
      SimNode desk = world.boot(maps.current().server(server).address());
      desk.calls()
          .serve(
              Ask.class,
              desk,
              ask -> {
                asks.addAll(ask.items());
                return answer;
              });
    }
    dropServerZero();
    var own =
        new MoveDriver.Tools(
            loop,
            analyses::add,
            analyses::add,
            tools.records(),
            tools.finder(),
            tools.loads(),
            tools.tickets(),
            _ -> {},
            steers);
    var driver = new MoveDriver(maps, own);
    driver.lead(maps.current().groups());
    driver.known(0).add(new Known(stored.fullId(), 7, stored.owner(), new long[] {1}, 1));
    driver.moveWith(leader);
    world.runFor(Duration.ofMillis(100));
    runAnalyses();
    world.runFor(Duration.ofMillis(500));
    return driver;
  }

  /** Takes batches, and never publishes one. */
  private static final class Leader implements Mover {
    final List<Move> moves = new ArrayList<>();

    @Override
    public int[] candidates(int group) {
      return new int[] {1, 2};
    }

    @Override
    public long settledGeneration(int group) {
      return 0;
    }

    @Override
    public float headroom(int group) {
      return 1;
    }

    @Override
    public long moved(int group) {
      return 0;
    }

    @Override
    public CompletableFuture<Integer> move(int group, List<Move> batch) {
      moves.addAll(batch);
      return new CompletableFuture<>();
    }
  }

  private Listing listing(long hash, String id) {
    return version(hash, id, 1, Owner.of(0));
  }

  private Listing version(long hash, String id, long seqNo, Owner owner) {
    return new Listing(index.id(), hash, id, SOURCE, 1, false, seqNo, 1, 1, owner);
  }

  private LedGroup group(long knownBytes) {
    return new LedGroup(0, tools, knownBytes, new Reading(tools, () -> {}));
  }

  private void dropServerZero() {
    maps.apply(new Command.SetMembers(0, maps.current().group(0).members(), List.of(1, 2)));
  }

  private void runAnalyses() {
    while (!analyses.isEmpty()) {
      analyses.remove().run();
    }
  }

  /** The ids in the batch that is planned a second later. */
  private List<String> plan(LedGroup group) {
    world.runFor(Duration.ofSeconds(1));
    int[] members =
        maps.current().group(0).members().stream().mapToInt(id -> id).sorted().toArray();
    return group.plan(maps.current(), members, 0, 1, false).stream()
        .map(move -> move.listing().id().id())
        .toList();
  }

  private final class Records implements RecordReader {
    @Override
    public Listing get(int group, long indexId, long hash, String id) {
      read.add(id);
      return listings.stream().filter(each -> each.id().equals(id)).findAny().orElseThrow();
    }

    @Override
    public Scan scanFrom(int group, long indexId, long firstHash) {
      var left =
          new ArrayDeque<Listing>(
              listings.stream().filter(each -> each.hash() >= firstHash).toList());
      return new Scan() {
        @Override
        public LogPoint point() {
          throw new AssertionError("a search for moves needs no position");
        }

        @Override
        public @Nullable Listing next() {
          read.add("a scan");
          return left.poll();
        }

        @Override
        public void close() {}
      };
    }
  }
}
