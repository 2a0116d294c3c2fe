package io.evenkeel.placement.counts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.evenkeel.map.Command;
import io.evenkeel.placement.rule.Report;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.tree.Tree;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Counting while listings wait to be analysed. */
class SlowAnalysisTest extends CountingServer {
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
    String definition = Schema.parse(DEFINITION).changed().inWordSpace(1);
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

  private void resumeAnalyses() {
    requireNonNull(stalled).forEach(Runnable::run);
    stalled = null;
  }
}
