package io.evenkeel.placement.moves;

import static io.evenkeel.placement.rule.Leaders.counts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.Layout;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.placement.claims.Tickets;
import io.evenkeel.placement.rule.Leaders;
import io.evenkeel.runtime.Address;
import io.evenkeel.schema.Schema;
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
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Every index's moves are planned on one thread, however slow one index's analysis is. */
class MoveDriverTest {
  private static final byte[] SOURCE =
      ("{\"t\": \"" + "w1 ".repeat(500_000) + "\"}").getBytes(UTF_8);

  private final SimWorld world = new SimWorld(1);
  private final SimNode loop = world.boot(new Address("planner", 1));
  private final LocalCoordinator maps = new LocalCoordinator(Layout.example(3, 1, 3, 1), loop);
  private final Queue<Runnable> analyses = new ArrayDeque<>();
  private final IndexInfo index = createIndex();
  private final Listing stored = listing(0, "a");
  private final List<Listing> listings = new ArrayList<>(List.of(stored));
  private final MoveDriver.Tools tools =
      new MoveDriver.Tools(
          loop,
          analyses::add,
          new Records(),
          new Leaders(counts(9_000, 1), counts(5_000, 1), counts(5_000, 1)).loads,
          new Tickets(loop.calls(), loop, maps, 1),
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

  private Listing listing(long hash, String id) {
    return new Listing(index.id(), hash, id, SOURCE, 1, false, 1, 1, 1, Owner.of(0));
  }

  private LedGroup group(long knownBytes) {
    return new LedGroup(0, tools, knownBytes, new Turns(analyses::add), () -> {});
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
    return group.plan(maps.current(), members, 0, 1).stream()
        .map(move -> move.listing().id().id())
        .toList();
  }

  private final class Records implements RecordReader {
    @Override
    public Listing get(int group, long indexId, long hash, String id) {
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
          return left.poll();
        }

        @Override
        public void close() {}
      };
    }
  }
}
