package io.evenkeel.placement.counts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.evenkeel.index.Edition;
import io.evenkeel.index.HeldListings;
import io.evenkeel.index.delta.Delta;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.Replica;
import io.evenkeel.placement.report.Answers;
import io.evenkeel.placement.report.Questions;
import io.evenkeel.placement.rule.Loads;
import io.evenkeel.placement.rule.Report;
import io.evenkeel.placement.steering.CountedEdition;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.runtime.Address;
import io.evenkeel.schema.Editions;
import io.evenkeel.schema.Redefinition;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.tree.Gathered;
import io.evenkeel.tree.Tree;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShareCounterTest {
  private static final int GROUPS = 2;
  private static final int WORDS = 30;
  private static final String DEFINITION =
      Schema.define(
          """
          {"mappings": {"properties": {
            "t": {"type": "text"}, "u": {"type": "text"},
            "k": {"type": "keyword"}, "b": {"type": "boolean"},
            "n": {"type": "nested", "properties": {
              "t": {"type": "text"}, "k": {"type": "keyword"},
              "m": {"type": "nested", "properties": {"t": {"type": "text"}}}}}}}}"""
              .getBytes(UTF_8));

  private final SimWorld world = new SimWorld(1);
  private final SimNode loop = world.boot(new Address("counter", 1));
  private final LocalCoordinator maps =
      new LocalCoordinator(FirstAssignment.example(4, GROUPS, 3, 1), loop);
  private final int self = maps.current().group(0).members().getLast();
  private final TwoGroups store = new TwoGroups();
  @AutoClose private final OffHeap scratch = new OffHeap(Path.of("target"));
  private final ShareCounter counter =
      new ShareCounter(
          self,
          loop,
          task -> analysts().execute(task),
          maps,
          store,
          (_, reading) -> reading.accept(this.held),
          scratch,
          () -> SteeredWords.NONE);
  private final Map<Edition, HeldListings> held = new HashMap<>();
  private SplittableRandom random = new SplittableRandom(1);

  private boolean toldOfMaps = true;

  /** Analyses wait here while it is set. */
  private @Nullable List<Runnable> stalled;

  ShareCounterTest() {
    maps.apply(new Command.CreateIndex("jobs", DEFINITION, 0, 1));
    maps.subscribe(
        loop,
        map -> {
          if (toldOfMaps) {
            counter.mapChanged(map);
          }
        });
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void countsEqualWhatSearchesSeeThroughEditsDeletesMovesAndResets(long seed) {
    random = new SplittableRandom(seed);
    play(4_000);
    assertExact();
    assertThat(counter.counts().count(SteeredWords.EVERY_LISTING)).isPositive();
  }

  @ParameterizedTest(name = "seed {0}, {1}")
  @CsvSource({"1, SWITCHED", "2, SWITCHED", "3, CANCELLED", "4, CANCELLED"})
  void twoEditionsAreCountedSideBySideThoughTheirIndexesStandAtOtherPositions(
      long seed, Redefinition.Outcome outcome) {
    random = new SplittableRandom(seed);
    String begun = Editions.begin(Schema.parse(DEFINITION), StrictJson.newObject(), 2, 0);
    maps.apply(new Command.UpdateIndex(indexId(), 1, begun));
    play(1_000);
    String both = Editions.countNext(Schema.parse(begun), 1);
    maps.apply(new Command.UpdateIndex(indexId(), 2, both));
    play(3_000);
    assertExact();

    var end = new Redefinition.End(outcome, 0, 0, "");
    maps.apply(new Command.UpdateIndex(indexId(), 3, Editions.end(Schema.parse(both), end, 4)));
    play(1_000);
    assertExact();
    Schema dropped =
        Schema.parse(both).counted().get(outcome == Redefinition.Outcome.SWITCHED ? 0 : 1);
    assertThat(counter.counts().count(dropped.keyOf("k=all"))).isZero();
  }

  private void play(int steps) {
    for (int step = 0; step < steps; step++) {
      int group = random.nextInt(GROUPS);
      switch (random.nextInt(200)) {
        case 0 -> replaceWhole(group);
        case 1, 2, 3, 4, 5, 6 -> runFor(random.nextInt(4)); // Leaves a recount part done.
        case 9, 10, 11 -> index(editions().get(step % editions().size()));
        case 12, 13, 14 -> world.runFor(Duration.ofMillis(50));
        case 7, 8 -> publish(group);
        default -> commit(group);
      }
    }
  }

  private List<CountedEdition> editions() {
    return CountedEdition.of(maps.current().indexes());
  }

  @Test
  void changesThatComeFasterThanTheyAreCountedAreNotKeptAndTheCountsEndExact() {
    assertExact();
    var landed = new ArrayList<Change>();
    var inflow = new Inflow(counter, (_, _, changes, _) -> landed.addAll(changes), 5_000);
    int sent = 0;
    for (int step = 0; step < 2_000; step++) {
      int group = step % GROUPS;
      Change change = change(group);
      long position = ++store.positions[group];
      if (counter.concerns(change)) {
        inflow.add(loop, group, position, List.of(change));
        sent++;
      }
    }

    assertExact();
    assertThat(landed).hasSize(sent);
    assertThat(landed.stream().map(change -> change.latest().source()))
        .filteredOn(source -> source != null && source.length > 0)
        .hasSizeBetween(1, 50);
  }

  /** Every index's writes wait for this thread, however slow one index's analysis is. */
  @Test
  void aDeletedListingIsNotAnalysedOnTheThreadThatGrantsRoom() {
    assertExact();
    byte[] source = ("{\"t\": \"" + "w1 ".repeat(500_000) + "\"}").getBytes(UTF_8);
    var stored = new Listing(indexId(), 0, "a", source, 1, false, 1, 1, 1, Owner.of(self));
    var deleted = new Listing(indexId(), 0, "a", null, 2, false, 2, 1, 1, Owner.of(self));
    commit(0, 1, new Change(null, stored));
    world.runFor(Duration.ofSeconds(1));
    stalled = new ArrayList<>();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    commit(0, 2, new Change(stored, deleted));

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(source.length);
    resumeAnalyses();
    before = threads.getCurrentThreadAllocatedBytes();
    world.runFor(Duration.ofMillis(1));
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(source.length);
    assertThat(counter.counts().count(Schema.parse(DEFINITION).keyOf("w1"))).isZero();
  }

  @Test
  void anIndexWhoseAnalysisStandsStillHoldsUpNeitherAnotherNorTheBank() {
    String definition = Schema.parse(DEFINITION).inWordSpace(1);
    Schema other = Schema.parse(definition);
    var created = new Command.ChangeIndexes.NewIndex("other", definition, 0);
    maps.apply(new Command.ChangeIndexes(2, Map.of(indexId(), 1), created, Map.of(), List.of()));
    long otherId = maps.current().indexes().getLast().id();
    Listing slow = listing(indexId(), 1);
    Listing quick = listing(otherId, 2);
    commit(0, 1, new Change(null, slow));
    world.runFor(Duration.ofSeconds(1));
    Tree tree = answeringTree();

    stalled = new ArrayList<>();
    commit(0, 2, new Change(slow, listing(indexId(), 3).withOwner(Owner.of(self + 1))));
    List<Runnable> stuck = stalled;
    stalled = null;
    commit(0, 3, new Change(null, quick));

    world.runFor(Duration.ofSeconds(1));
    assertThat(counter.exact()).as("the teller goes on reporting").isDone();
    assertThat(counter.counts().count(other.keyOf("w1"))).isOne();
    assertThat(counter.counts().count(Schema.parse(DEFINITION).keyOf("w1"))).isOne();
    assertThat(report(tree).missing()).as("a report, which must be exact").contains(self);
    stuck.forEach(Runnable::run);
    assertThat(report(tree).missing()).doesNotContain(self);
    assertThat(counter.counts().count(Schema.parse(DEFINITION).keyOf("w1"))).isZero();
  }

  @Test
  void aListingThatHasMovedAwayDoesNotRaiseTheMeanWhileItWaitsToBeAnalysed() {
    Listing listing = listing(indexId(), 1);
    commit(0, 1, new Change(null, listing));
    world.runFor(Duration.ofSeconds(1));
    assertThat(counter.counts().count(Schema.parse(DEFINITION).keyOf("w1"))).isOne();

    stalled = new ArrayList<>();
    Owner moved = listing.owner().movedTo(self + 1, generation(0) + 1);
    commit(0, 2, new Change(listing, listing.withOwner(moved)));
    assertThat(counter.departedBy()).isEqualTo(maps.current().version());
    publish(0);

    counter.mapChanged(maps.current());
    assertThat(counter.departedBy()).isLessThan(maps.current().version());
    assertThat(counter.progress()).containsEntry(0, new Report.Progress(1, generation(0) - 1));
  }

  @Test
  void aCountNamesTheWordsThatWereNotAskedForAndMayBeOverTheirLimits() {
    Tree tree = answeringTree();
    for (int count = 1; count <= 42; count++) {
      assertThat(requireNonNull(report(tree).answer()).overlooked()).isEmpty();
      commit(0, count, new Change(null, listing(indexId(), count)));
    }

    assertThat(requireNonNull(report(tree).answer()).overlooked())
        .containsExactly(Schema.parse(DEFINITION).keyOf("w1"));
  }

  private Listing listing(long indexId, long seqNo) {
    byte[] source = "{\"t\": \"w1\"}".getBytes(UTF_8);
    return new Listing(indexId, 0, "a", source, 1, false, seqNo, 1, 1, Owner.of(self));
  }

  /** An analysis takes a few milliseconds, so that changes, maps and recounts overtake it. */
  private Executor analysts() {
    List<Runnable> held = stalled;
    return held != null
        ? held::add
        : task -> loop.schedule(Duration.ofMillis(random.nextLong(3) * random.nextInt(30)), task);
  }

  private void resumeAnalyses() {
    requireNonNull(stalled).forEach(Runnable::run);
    stalled = null;
  }

  private void commit(int group, long position, Change change) {
    var _ = counter.apply(group, position, List.of(change));
  }

  @Test
  void aDeletedIndexLeavesNoCounts() {
    IntStream.range(0, 100).forEach(_ -> commit(0));
    assertExact();

    maps.apply(new Command.DeleteIndex(indexId()));
    store.groups.forEach(TreeMap::clear);

    assertExact();
  }

  @Test
  void theOldCopyOfAGroupThatReplacedThisServerIsNotCounted() {
    IntStream.range(0, 100).forEach(_ -> commit(0));
    assertExact();
    assertThat(counter.counts().count(SteeredWords.EVERY_LISTING)).isPositive();

    Group group = maps.current().group(0);
    List<Replica> others = group.inSync().stream().filter(r -> r.server() != self).toList();
    List<Integer> staying = others.stream().map(Replica::server).toList();
    maps.apply(new Command.ChangeGroup(0, group.epoch(), staying.getFirst(), others, false));
    maps.apply(new Command.SetMembers(0, group.members(), staying));
    world.runFor(Duration.ofSeconds(1));

    assertThat(counter.counts().count(SteeredWords.EVERY_LISTING)).isZero();

    // It becomes a member again, and replays the log in which its listings went elsewhere.
    Group left = maps.current().group(0);
    maps.apply(
        new Command.DropOwner(0, left.epoch(), left.generation(), self, maps.current().version()));
    maps.apply(new Command.SetMembers(0, staying, group.members()));
    world.runFor(Duration.ofSeconds(1));
    assertThat(maps.current().group(0).members()).contains(self);
    assertThat(maps.current().group(0).owners()).doesNotContain(self);
    for (Listing old : List.copyOf(store.groups.get(0).values())) {
      var moved = new Change(old, old.withOwner(Owner.of(self + 1)));
      commit(0, ++store.positions[0], moved);
    }
    world.runFor(Duration.ofSeconds(1));

    assertThat(counter.counts().count(SteeredWords.EVERY_LISTING)).isZero();
  }

  @Test
  void aReportGetsNoCountsThatANewMapHasJustEmptied() {
    IntStream.range(0, 100).forEach(_ -> commit(0));
    assertExact();
    Tree tree = answeringTree();
    assertThat(report(tree).missing()).doesNotContain(self);

    // The question overtakes the news of a switch, and the new edition has nothing to count yet.
    toldOfMaps = false;

    String begun = Editions.begin(Schema.parse(DEFINITION), StrictJson.newObject(), 2, 0);
    var end = new Redefinition.End(Redefinition.Outcome.SWITCHED, 0, 0, "");
    maps.apply(new Command.UpdateIndex(indexId(), 1, begun));
    maps.apply(new Command.UpdateIndex(indexId(), 2, Editions.end(Schema.parse(begun), end, 3)));

    assertThat(report(tree).missing()).contains(self);
    assertExact();
    assertThat(report(tree).missing()).doesNotContain(self);
  }

  /** Starts every server's place in the tree, and gives that of the only one which answers. */
  private Tree answeringTree() {
    List<Tree> trees =
        maps.current().servers().stream()
            .map(server -> world.boot(server.address()))
            .map(node -> new Tree(node.self(), maps, node.calls()))
            .toList();
    trees.forEach(
        tree ->
            tree.register(
                Questions.Count.class,
                loop,
                _ ->
                    CompletableFuture.<Questions.Counted>failedFuture(
                        new IllegalStateException("no counts here")),
                (first, _) -> first));
    var leading = new Answers.Leading(() -> 0, () -> 0);
    new Answers(self, loop, new WriteQueue(loop), maps, new Loads(self), counter, leading)
        .registerWith(trees.get(self));
    return trees.get(self);
  }

  private Gathered<Questions.Counted> report(Tree tree) {
    var count =
        new Questions.Count(SteeredWords.NONE.hashes(), maps.current().version(), List.of());
    var gathered = tree.gather(count, Duration.ofSeconds(3));
    assertThat(world.runUntil(gathered::isDone, Duration.ofSeconds(30))).isTrue();
    return gathered.join();
  }

  private void publish(int id) {
    Group group = maps.current().group(id);
    maps.apply(new Command.PublishGeneration(id, group.epoch(), group.generation() + 1));
  }

  private long generation(int group) {
    return maps.current().group(group).generation();
  }

  private void runFor(int events) {
    int[] left = {events};
    world.runUntil(() -> left[0]-- <= 0, Duration.ofMillis(1));
  }

  private void commit(int group) {
    Change change = change(group);
    long position = ++store.positions[group];
    if (counter.concerns(change)) {
      loop.execute(() -> commit(group, position, change));
    }
  }

  /** As a copy from a peer does, with a position that may have gone back. */
  private void replaceWhole(int group) {
    IntStream.range(0, 50).forEach(_ -> change(group));
    store.positions[group] = random.nextInt(1_000);
    held.values().forEach(each -> each.positions().remove(group));
    loop.execute(() -> counter.recount(group));
  }

  private Change change(int group) {
    String id = "id" + random.nextInt(900);
    Listing before = store.groups.get(group).get(id);
    int server = random.nextBoolean() ? self : self + 1;
    Listing after =
        before != null && before.owner().generation() <= generation(group) && random.nextInt(4) == 0
            ? before.withOwner(before.owner().movedTo(server, generation(group) + 1))
            : new Listing(
                indexId(),
                0,
                id,
                random.nextInt(5) == 0 ? null : text(),
                1,
                false,
                random.nextLong(),
                1,
                1,
                before == null ? Owner.of(server) : before.owner());
    store.groups.get(group).put(id, after);
    return new Change(before, after);
  }

  private byte[] text() {
    String words =
        random.ints(6, 0, WORDS).mapToObj(n -> "w" + n + " ").collect(Collectors.joining());
    return """
        {"t": "%s", "u": "w%d ", "k": "all", "b": true,
         "n": [{"k": "all", "t": "w%d "}, {"k": "all", "m": [{"t": "w%d "}]}]}"""
        .formatted(words, random.nextInt(WORDS), random.nextInt(WORDS), random.nextInt(WORDS))
        .getBytes(UTF_8);
  }

  private long indexId() {
    return maps.current().indexes().getFirst().id();
  }

  private void assertExact() {
    index();
    world.runFor(Duration.ofSeconds(1));
    ClusterMap map = maps.current();
    List<String> served =
        IntStream.range(0, GROUPS)
            .filter(group -> map.group(group).members().contains(self))
            .boxed()
            .flatMap(
                group ->
                    store.groups.get(group).values().stream()
                        .filter(listing -> listing.owner().at(generation(group)) == self))
            .map(Listing::source)
            .filter(Objects::nonNull)
            .map(source -> new String(source, UTF_8))
            .toList();
    assertThat(counter.exact()).isDone();
    assertThat(counter.counts().count(SteeredWords.EVERY_LISTING)).isEqualTo(served.size());
    String definition =
        map.indexes().stream().map(IndexInfo::definition).findAny().orElse(DEFINITION);
    Schema.parse(definition).counted().forEach(schema -> assertCounts(schema, served));
  }

  private void assertCounts(Schema schema, List<String> served) {
    assertThat(counter.counts().count(schema.keyOf("k=all"))).isEqualTo(served.size());
    assertThat(counter.counts().count(schema.keyOf("n.k=all"))).isEqualTo(served.size());
    assertThat(counter.counts().name(schema.keyOf("k=all")))
        .isEqualTo(served.size() < Means.FLOOR ? null : "k=all");
    assertThat(counter.counts().count(schema.keyOf("b=true"))).isZero();
    for (int n = 0; n < WORDS; n++) {
      String word = "w" + n;
      assertThat(counter.counts().count(schema.keyOf(word)))
          .as(word)
          .isEqualTo(served.stream().filter(text -> text.contains(word + " ")).count());
    }
  }

  /** Has the search index catch up with the store. */
  private void index() {
    editions().forEach(this::index);
  }

  private void index(CountedEdition edition) {
    var delta = new Delta();
    for (int group = 0; group < GROUPS; group++) {
      for (Listing each : store.groups.get(group).values()) {
        if (!each.deleted()) {
          delta.add(group, each, Schema.parse(DEFINITION).analyse(each.source(), 1));
        }
      }
    }
    held.put(
        edition.edition(),
        new HeldListings(
            edition.indexId(),
            List.of(LiveSegment.of(delta.view())),
            new HashMap<>(Map.of(0, store.positions[0], 1, store.positions[1]))));
  }
}
