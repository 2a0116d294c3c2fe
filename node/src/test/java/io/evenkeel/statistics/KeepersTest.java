package io.evenkeel.statistics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.Counters;
import io.evenkeel.index.Edition;
import io.evenkeel.index.ServedListings;
import io.evenkeel.index.SmallIndex;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.Replica;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.schema.Schema;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.testing.KnownBug;
import io.evenkeel.tree.Tree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a small index's statistics when one of four servers is away. */
class KeepersTest {
  private static final int SERVERS = 4;
  private static final byte[] NOTE = {1, 2};

  @TempDir Path folder;

  private final SimWorld world = new SimWorld(1);
  private final LocalCoordinator maps =
      new LocalCoordinator(FirstAssignment.example(SERVERS, 8, 3, 1), world::nowNanos);
  private final SimNode[] nodes = new SimNode[SERVERS];
  private final int[] listings = {10, 10, 10, 10};
  private final boolean[] rebuilding = new boolean[SERVERS];
  private String title = "nurse";
  private int routers;
  private int before;

  @BeforeEach
  void start() {
    createIndex();
    for (int server = 0; server < SERVERS; server++) {
      boot(server);
    }
    before = newRouter().newest().version();
    assertThat(newRouter().newest().docCount("title")).isEqualTo(40);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aDeadServerChangesNothingHoweverLongItIsAway(int dead) {
    nodes[dead].crash(false);
    maps.apply(new Command.MarkServer(maps.current().server(dead).replica(), false));
    world.runFor(Duration.ofMinutes(12));

    assertThat(newRouter().newest().version()).isEqualTo(before);
  }

  /** The map has it in sync, so only the root's polls tell that it cannot count. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void othersCountForAServerThatIsSilentOrHasClosedItsIndex(boolean silent) {
    raiseTheLevel();
    if (silent) {
      nodes[1].crash(false);
    } else {
      rebuilding[1] = true;
    }
    listings[1] = 2;
    listings[2] = 11;

    assertThat(newRouter().newest().docCount("title")).isEqualTo(33);
  }

  private void loseEveryKeeper() {
    nodes[3].level().raise(FeatureLevel.NEWEST);
    for (int keeper = 0; keeper < 3; keeper++) {
      nodes[keeper].crash(false);
      maps.apply(new Command.MarkServer(maps.current().server(keeper).replica(), false));
    }
    world.runFor(Duration.ofSeconds(15));
  }

  @Test
  void aRouterKeepsItsCountsWhenOnlyAServerWithoutAnyIsLeft() {
    StatisticsClient router = newRouter();
    loseEveryKeeper();
    awaited(router.refresh());

    assertThat(router.newest().docCount("title")).isEqualTo(40);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "false, true", "true, false"})
  void soDoesOneThatStartsMeanwhile(boolean knowsTheOther, boolean reachesIt) {
    var roster = new HashSet<Address>();
    SimNode first = world.boot(new Address("router-first", 1));
    new StatisticsClients(first, first.calls(), maps, Set::of, first);
    world.runFor(Duration.ofSeconds(5));
    loseEveryKeeper();
    if (knowsTheOther) {
      roster.add(first.self());
    }
    if (!reachesIt) {
      first.pause();
    }
    SimNode late = world.boot(new Address("router-late", 1));
    StatisticsClient router =
        new StatisticsClients(late, late.calls(), maps, () -> roster, late)
            .of(Edition.searched(maps.current().indexes().getFirst()));
    assertThat(awaited(router.first()).docCount("title"))
        .isEqualTo(knowsTheOther && reachesIt ? 40 : 10);

    first.resume();
    roster.add(first.self());
    world.runFor(Duration.ofSeconds(30));
    assertThat(router.newest().docCount("title")).as("the listings counted").isEqualTo(40);
  }

  @Test
  void butTakesASmallerCountOfEveryListing() {
    StatisticsClient router = newRouter();
    listings[1] = 2;
    awaited(router.refresh());

    assertThat(router.newest().docCount("title")).isEqualTo(32);
  }

  @Test
  void neitherDoesARootThatRestartsAndIsStillReadingItsListings() {
    listings[0] = 3;
    rebuilding[0] = true;
    boot(0);

    assertThat(newRouter().newest().version()).isEqualTo(before);
  }

  /** The index is large, and has as many listings as it had, so no recount is due by its size. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRootThatReturnsDoesNotBringBackItsOldCounts(boolean paused) {
    raiseTheLevel();
    listings[1] = 10_000;
    SimNode node = world.boot(new Address("router-lasting", 1));
    StatisticsClient router =
        new StatisticsClients(node, node.calls(), maps, Set::of, node)
            .of(Edition.searched(maps.current().indexes().getFirst()));
    world.runFor(Duration.ofSeconds(15));
    Replica first = maps.current().server(0).replica();
    if (paused) {
      nodes[0].pause();
    }
    maps.apply(new Command.MarkServer(first, false));
    listings[1] = 5_000;
    world.runFor(Duration.ofSeconds(15));
    listings[1] = 10_000;
    title = "cook";
    world.runFor(Duration.ofSeconds(15));
    assertThat(router.newest().docFreq("title", "cook")).isEqualTo(10_030);

    maps.apply(new Command.MarkServer(first, true));
    nodes[0].resume();
    for (int i = 0; i < 150; i++) {
      world.runFor(Duration.ofMillis(100));
      assertThat(router.newest().docFreq("title", "cook")).isEqualTo(10_030);
    }
    assertThat(newRouter().newest().docFreq("title", "cook")).isEqualTo(10_030);
  }

  @Test
  void aCursorsVersionOutlivesTheRoot() {
    listings[1]++;
    assertThat(newRouter().newest().version()).isNotEqualTo(before);
    boot(0);

    var found = newRouter().pinned(before);
    world.runFor(Duration.ofSeconds(1));
    assertThat(found.resultNow().map(Statistics::version)).contains(before);
  }

  @Test
  void aFirstServerThatOnlyTheOtherServersCannotReachCountsNoNewIndex() {
    for (int other = 1; other < SERVERS; other++) {
      world.cut(nodes[0].self(), nodes[other].self());
      world.cut(nodes[other].self(), nodes[0].self());
    }
    for (Group group : maps.current().groupsOf(0)) {
      List<Replica> rest = group.inSync().stream().filter(each -> each.server() != 0).toList();
      maps.apply(
          new Command.ChangeGroup(
              group.id(), group.epoch(), rest.getFirst().server(), rest, false));
    }
    maps.apply(new Command.DeleteIndex(maps.current().indexes().getFirst().id()));
    createIndex();

    assertThat(newRouter().newest().docCount("title")).isEqualTo(30);
  }

  @Test
  void aRootThatHearsFewServersPublishesNoFirstCount() {
    for (int other = 1; other < SERVERS; other++) {
      world.cut(nodes[0].self(), nodes[other].self());
    }
    maps.apply(new Command.DeleteIndex(maps.current().indexes().getFirst().id()));
    createIndex();
    world.runFor(Duration.ofSeconds(30));
    assertThat(newRouter().newest().version()).isZero();

    world.heal();
    world.runFor(Duration.ofSeconds(30));
    assertThat(newRouter().newest().docCount("title")).isEqualTo(40);
  }

  @Test
  void theGroupsAreReadAgainOnlyWhenServersOrMembersChange() {
    var keepers = new Keepers(maps);
    var first = keepers.now();
    Group group = maps.current().group(0);
    maps.apply(new Command.PublishGeneration(0, group.epoch(), group.generation() + 1));
    maps.apply(new Command.PinWords(List.of("word"), List.of()));
    assertThat(keepers.now()).isSameAs(first);

    maps.apply(new Command.MarkServer(first.getFirst().replica(), false));
    assertThat(keepers.now()).extracting(each -> each.id()).containsExactly(1, 2, 3);
  }

  private void createIndex() {
    String definition = Schema.define("{}".getBytes(UTF_8));
    long version = maps.current().version();
    maps.apply(new Command.CreateIndex("jobs", definition, 0, version));
  }

  @Test
  void aRouterThatCannotReachTheRootHasThemFromAnotherKeeper() {
    world.filter((from, to, _) -> from.host().startsWith("router") && to.equals(nodes[0].self()));
    StatisticsClient router = newRouter();
    world.runFor(Duration.ofSeconds(3));

    assertThat(router.newest().version()).isEqualTo(before);
  }

  @Test
  void aNoteThatNoKeeperTookIsToldAtItsNextUse() {
    KeptNotes notes = newRoutersNotes();
    world.filter((from, _, _) -> from.host().startsWith("router"));
    assertThat(awaited(notes.remember("key", NOTE))).isEqualTo(KeptNotes.Outcome.NO_KEEPER);
    world.filter((_, _, _) -> false);

    assertThat(awaited(notes.remember("key", NOTE))).isEqualTo(KeptNotes.Outcome.KEPT);
    assertThat(awaited(newRoutersNotes().find("key"))).contains(NOTE);
  }

  @Test
  void aNoteKeepsItsKeyWhenAnotherAsksForIt() {
    KeptNotes first = newRoutersNotes();
    KeptNotes second = newRoutersNotes();
    awaited(first.remember("key", NOTE));
    boot(0);

    var outcomes =
        List.of(
            awaited(first.remember("key", new byte[] {9})),
            awaited(second.remember("key", new byte[] {9})));

    for (KeptNotes notes : List.of(first, second, newRoutersNotes())) {
      assertThat(awaited(notes.find("key"))).contains(NOTE);
    }
    assertThat(outcomes).containsOnly(KeptNotes.Outcome.KEY_TAKEN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNoteUnderATokenIsHandedOnOrIsKnownToBeLost(boolean oneByOne) {
    raiseTheLevel();
    KeptNotes notes = newRoutersNotes();
    long token = awaited(notes.token()).orElseThrow();
    assertThat(awaited(notes.rememberUnder(token, "key", 0, NOTE)))
        .isEqualTo(KeptNotes.Outcome.KEPT);
    for (int keeper = 0; keeper < 3; keeper++) {
      nodes[keeper].crash(false);
      maps.apply(new Command.MarkServer(maps.current().server(keeper).replica(), false));
      world.runFor(Duration.ofSeconds(oneByOne ? 3 : 0));
    }
    awaited(newRoutersNotes().token());

    KeptNotes other = newRoutersNotes();
    for (int i = 0; i < 2; i++) {
      assertThat(awaited(other.rememberUnder(token, "key", 0, new byte[] {9})))
          .isEqualTo(oneByOne ? KeptNotes.Outcome.KEY_TAKEN : KeptNotes.Outcome.NO_KEEPER);
    }
  }

  /** The two that missed it stand for keepers that have just returned. */
  @Test
  void aNoteThatOneKeeperHasIsNotOutvoted() {
    raiseTheLevel();
    KeptNotes first = newRoutersNotes();
    KeptNotes second = newRoutersNotes();
    long token = awaited(first.token()).orElseThrow();
    leaveANoteWithOneKeeper(first, token);

    nodes[0].pause();
    CompletableFuture<KeptNotes.Outcome> other =
        second.rememberUnder(token, "key", 0, new byte[] {9});
    world.runFor(Duration.ofSeconds(1));
    nodes[0].resume();

    assertThat(awaited(other)).isEqualTo(KeptNotes.Outcome.KEY_TAKEN);
  }

  @Test
  @KnownBug(value = "filled-first-page-repeats-after-restarts", failsAt = "the other note")
  void norIsItTakenForAbsentOnceThatKeeperIsLost() {
    raiseTheLevel();
    KeptNotes first = newRoutersNotes();
    long token = awaited(first.token()).orElseThrow();
    leaveANoteWithOneKeeper(first, token);
    nodes[0].crash(false);

    CompletableFuture<KeptNotes.Outcome> other =
        newRoutersNotes().rememberUnder(token, "key", 0, new byte[] {9});
    world.runFor(Duration.ofSeconds(10));

    assertThat(other.join()).as("the other note").isNotEqualTo(KeptNotes.Outcome.KEPT);
  }

  private void leaveANoteWithOneKeeper(KeptNotes router, long token) {
    world.runFor(Duration.ofSeconds(3));
    world.filter((from, to, _) -> from.host().startsWith("router") && !to.equals(nodes[0].self()));
    CompletableFuture<KeptNotes.Outcome> left = router.rememberUnder(token, "key", 0, NOTE);
    world.runFor(Duration.ofSeconds(10));
    assertThat(left).isCompletedWithValue(KeptNotes.Outcome.KEPT);
    world.filter((_, _, _) -> false);
  }

  private void raiseTheLevel() {
    maps.apply(maps.current().raising(FeatureLevel.NEWEST));
    Stream.of(nodes).forEach(node -> node.level().raise(FeatureLevel.NEWEST));
  }

  @Test
  void theSameCountsOfAnotherIndexAreAnotherVersion() {
    maps.apply(new Command.DeleteIndex(maps.current().indexes().getFirst().id()));
    createIndex();

    assertThat(newRouter().newest().version()).isNotIn(0, before);
  }

  @Test
  void aRootThatWasNoKeeperNumbersPastTheLastOneThoughItHasRestarted() {
    Stream.of(nodes).forEach(node -> node.level().raise(FeatureLevel.NEWEST));
    listings[1]++;
    int last = newRouter().newest().version();
    world.runFor(Duration.ofMinutes(2));
    boot(3);
    loseEveryKeeper();

    int rows = (newRouter().newest().version() - last) / Statistics.VERSION_STRIDE;
    assertThat(rows).isBetween(64, 500);
  }

  @Test
  void eachVersionHasTheNextNumber() {
    for (int later = 1; later <= 3; later++) {
      listings[1]++;
      assertThat(newRouter().newest().version()).isEqualTo(before + later);
    }
  }

  @Test
  void aNewRootDoesNotReuseANumberThatOnlyTheOldRootKnew() {
    world.filter((_, _, message) -> message instanceof Fetch.Keep);
    listings[1]++;
    int unshared = newRouter().newest().version();
    listings[1]++;
    boot(0);

    Statistics next = newRouter().newest();
    assertThat(next.docCount("title")).isEqualTo(42);
    assertThat(next.version()).isNotIn(before, unshared);
  }

  @Test
  void aVersionOutlivesARestartOfAllServersOnlyIfItsCountsDo() {
    listings[1]++;
    int last = newRouter().newest().version();
    IntStream.range(0, SERVERS).forEach(this::boot);
    assertThat(newRouter().newest().version()).isEqualTo(last);

    listings[1]++;
    IntStream.range(0, SERVERS).forEach(this::boot);
    int leap = Math.floorMod(newRouter().newest().version() - last, (1 << 24) - 1);
    assertThat(leap).isBetween(1 << 16, 1 << 19);
    assertThat(leap % Statistics.VERSION_STRIDE).isOne();
  }

  @Test
  void afterARestartOfAllServersTheLastCountsServeUntilAllListingsCanBeCounted() {
    restartAllWithListingsUnread();
    assertThat(newRouter().newest().version()).isEqualTo(before);
    assertThat(newRouter().newest().docCount("title")).isEqualTo(40);

    Arrays.fill(listings, 9);
    Arrays.fill(rebuilding, false);
    assertThat(newRouter().newest().docCount("title")).isEqualTo(36);
  }

  @Test
  void aRouterThatMissedAPurgeTakesItsCountsAfterSuchARestart() {
    var missing = new Address("router-missing", 1);
    SimNode node = world.boot(missing);
    StatisticsClient router =
        new StatisticsClients(node, node.calls(), maps, Set::of, node)
            .of(Edition.searched(maps.current().indexes().getFirst()));
    listings[1]++;
    awaited(newRouter().refresh());
    assertThat(router.newest().docCount("title")).as("a count that was announced").isEqualTo(41);

    world.filter((from, to, _) -> from.equals(missing) || to.equals(missing));
    Arrays.fill(listings, 2);
    awaited(newRouter().refresh());
    assertThat(router.newest().docCount("title")).isEqualTo(41);

    Arrays.fill(rebuilding, true);
    IntStream.range(0, SERVERS).forEach(this::boot);
    world.filter((_, _, _) -> false);
    world.runFor(Duration.ofSeconds(15));
    Arrays.fill(rebuilding, false);
    world.runFor(Duration.ofMinutes(1));

    assertThat(newRouter().newest().docCount("title")).isEqualTo(8);
    assertThat(router.newest().docCount("title")).as("the router that missed it").isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8, 20, 24})
  void notedCountsThatAreDamagedAreNotUsed(int place) throws IOException {
    Edition edition = Edition.searched(maps.current().indexes().getFirst());
    Path file = indexFolder(0).resolve(edition.folderName(), "statistics");
    byte[] noted = Files.readAllBytes(file);
    noted[place] ^= -1;
    Files.write(file, noted);
    restartAllWithListingsUnread();

    assertThat(newRouter().newest().docCount("title")).isEqualTo(4);
  }

  private void restartAllWithListingsUnread() {
    Arrays.fill(listings, 1);
    Arrays.fill(rebuilding, true);
    IntStream.range(0, SERVERS).forEach(this::boot);
  }

  @Test
  void aNoteInUseOutlivesEveryKeeper() {
    KeptNotes notes = newRoutersNotes();
    for (int server = 0; server < SERVERS; server++) {
      awaited(notes.remember("key", NOTE));
      boot(server);
    }

    assertThat(awaited(newRoutersNotes().find("key"))).contains(NOTE);
    assertThat(awaited(newRoutersNotes().find("other"))).isEmpty();
  }

  @Test
  void theNotesThatWereUsedLongestAgoMakeRoom() {
    KeptNotes notes = newRoutersNotes();
    for (int number = 0; number < 40; number++) {
      awaited(notes.remember("large" + number, new byte[1 << 20]));
      assertThat(awaited(newRoutersNotes().find("large0"))).isPresent();
    }

    assertThat(awaited(notes.find("large1"))).isEmpty();
    assertThat(awaited(newRoutersNotes().find("large39"))).isPresent();
  }

  private <T> T awaited(CompletableFuture<T> result) {
    world.runFor(Duration.ofSeconds(4));
    return result.resultNow();
  }

  private KeptNotes newRoutersNotes() {
    SimNode node = world.boot(new Address("router-" + routers++, 1));
    return new KeptNotes(node, node.calls(), new Keepers(maps));
  }

  private Path indexFolder(int server) {
    Path own = folder.resolve("server-" + server, "index");
    Edition.all(maps.current()).forEach(each -> own.resolve(each.folderName()).toFile().mkdirs());
    return own;
  }

  private void boot(int server) {
    SimNode node = world.boot(maps.current().server(server).address());
    nodes[server] = node;
    Publisher.ServingIndex index =
        new Publisher.ServingIndex() {
          @Override
          public <T> T read(
              Edition edition, Counters counters, Function<ServedListings, T> reading) {
            int count = MockShares.countedBy(server, counters).map(each -> listings[each]).sum();
            String[] titles = Collections.nCopies(count, title).toArray(String[]::new);
            return reading.apply(new ServedListings(SmallIndex.ofTitles(titles), titles.length));
          }
        };
    var tree = new Tree(node.self(), maps, node.calls());
    Publisher.start(
        node, node.calls(), tree, maps, index, _ -> !rebuilding[server], node, indexFolder(server));
  }

  private StatisticsClient newRouter() {
    world.runFor(Duration.ofSeconds(10));
    SimNode node = world.boot(new Address("router-" + routers++, 1));
    Edition edition = Edition.searched(maps.current().indexes().getFirst());
    var client =
        new StatisticsClient(edition, node, node.calls(), maps, new Keepers(maps), List::of, node);
    world.runFor(Duration.ofSeconds(5));
    return client;
  }
}
