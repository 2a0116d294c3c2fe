package io.evenkeel.placement.moves;

import static io.evenkeel.placement.rule.Leaders.SERVERS;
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
import io.evenkeel.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayDeque;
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
  private final Listing stored =
      new Listing(index.id(), 0, "a", SOURCE, 1, false, 1, 1, 1, Owner.of(0));
  private final MoveDriver.Tools tools =
      new MoveDriver.Tools(
          loop,
          analyses::add,
          new OneListing(),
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
  @KnownBug("slow-listings-hold-other-writes")
  void aListingThatMayMoveIsNotAnalysedOnTheThreadThatPlans() {
    var group = new LedGroup(0, tools, 1 << 20);

    var _ = group.plan(maps.current(), SERVERS, 0, 1);

    assertThat(group.known.wordsOf(stored)).as("before any other thread has run").isNull();
  }

  private final class OneListing implements RecordReader {
    @Override
    public Listing get(int group, long indexId, long hash, String id) {
      return stored;
    }

    @Override
    public Scan scanFrom(int group, long indexId, long firstHash) {
      var left = new ArrayDeque<Listing>(firstHash == 0 ? List.of(stored) : List.of());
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
