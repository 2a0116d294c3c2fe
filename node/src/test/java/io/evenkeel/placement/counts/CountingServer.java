package io.evenkeel.placement.counts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.Edition;
import io.evenkeel.index.HeldListings;
import io.evenkeel.index.delta.Delta;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.placement.report.Answers;
import io.evenkeel.placement.report.Questions;
import io.evenkeel.placement.rule.Loads;
import io.evenkeel.placement.steering.CountedEdition;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.runtime.Address;
import io.evenkeel.schema.Schema;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.tree.Gathered;
import io.evenkeel.tree.Tree;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;

/** One server's counter, with two groups and the search indexes that it must agree with. */
abstract class CountingServer {
  static final int GROUPS = 2;
  private static final int WORDS = 30;
  static final String DEFINITION =
      Schema.define(
          """
          {"mappings": {"properties": {
            "t": {"type": "text"}, "u": {"type": "text"},
            "k": {"type": "keyword"}, "b": {"type": "boolean"},
            "n": {"type": "nested", "properties": {
              "t": {"type": "text"}, "k": {"type": "keyword"},
              "m": {"type": "nested", "properties": {"t": {"type": "text"}}}}}}}}"""
              .getBytes(UTF_8));

  final SimWorld world = new SimWorld(1);
  final SimNode loop = world.boot(new Address("counter", 1));
  final LocalCoordinator maps =
      new LocalCoordinator(FirstAssignment.example(4, GROUPS, 3, 1), loop);
  final int self = maps.current().group(0).members().getLast();
  final TwoGroups store = new TwoGroups();
  @AutoClose private final OffHeap scratch = new OffHeap(Path.of("target"));
  final ShareCounter counter =
      new ShareCounter(
          self,
          loop,
          task -> analysts().execute(task),
          maps,
          store,
          (_, reading) -> reading.accept(this.held),
          scratch,
          () -> SteeredWords.NONE);
  final Map<Edition, HeldListings> held = new HashMap<>();
  SplittableRandom random = new SplittableRandom(1);

  boolean toldOfMaps = true;

  /** Analyses wait here while it is set. */
  @Nullable List<Runnable> stalled;

  CountingServer() {
    maps.apply(new Command.CreateIndex("jobs", DEFINITION, 0, 1));
    maps.subscribe(
        loop,
        map -> {
          if (toldOfMaps) {
            counter.mapChanged(map);
          }
        });
  }

  List<CountedEdition> editions() {
    return CountedEdition.of(maps.current().indexes());
  }

  Listing listing(long indexId, long seqNo) {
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

  void commit(int group, long position, Change change) {
    var _ = counter.apply(group, position, List.of(change));
  }

  /** Starts every server's place in the tree, and gives that of the only one which answers. */
  Tree answeringTree() {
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

  Gathered<Questions.Counted> report(Tree tree) {
    var count =
        new Questions.Count(SteeredWords.NONE.hashes(), maps.current().version(), List.of());
    var gathered = tree.gather(count, Duration.ofSeconds(3));
    assertThat(world.runUntil(gathered::isDone, Duration.ofSeconds(30))).isTrue();
    return gathered.join();
  }

  void publish(int id) {
    Group group = maps.current().group(id);
    maps.apply(new Command.PublishGeneration(id, group.epoch(), group.generation() + 1));
  }

  long generation(int group) {
    return maps.current().group(group).generation();
  }

  void commit(int group) {
    Change change = change(group);
    long position = ++store.positions[group];
    if (counter.concerns(change)) {
      loop.execute(() -> commit(group, position, change));
    }
  }

  Change change(int group) {
    return change(group, "id" + random.nextInt(900));
  }

  Change change(int group, String id) {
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

  long indexId() {
    return maps.current().indexes().getFirst().id();
  }

  void assertExact() {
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
  void index() {
    editions().forEach(this::index);
  }

  void index(CountedEdition edition) {
    index(edition, Delta::view);
  }

  void index(CountedEdition edition, Function<Delta, Segment> view) {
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
            List.of(LiveSegment.of(view.apply(delta))),
            new HashMap<>(Map.of(0, store.positions[0], 1, store.positions[1]))));
  }
}
