package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.kernel.Reuse;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.store.Change;
import io.evenkeel.store.Cut;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LogPoint;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Edits to standby bases that a load has left paged out. The test takes each step. */
class HiddenEditsInBasesTest {
  private static final int LISTINGS = 40_000;
  private static final int OWNER = 1;
  private static final Plan NURSES = Plan.of(new Node.Term("title", "nurse", 1, 1), 5);

  @TempDir Path folder;
  private final Backlog backlog = new Backlog(new Backlog.Room(1 << 30));
  private final Semaphore woken = new Semaphore(0);
  private IndexedServer store;
  private StoreFollower follower;
  private long nowNanos;
  private Cut loaded;

  @BeforeEach
  void load() throws IOException {
    store = new IndexedServer(folder, Sample.MAPPINGS);
    var index = new LocalIndex(folder, new Edition(1, 0), 0, woken::release, () -> nowNanos);
    follower = new StoreFollower(0, index, store, backlog);
    IntStream.range(0, IndexedServer.GROUPS).forEach(backlog::reset);
    follower.reconcile(store.current(), true, () -> 0, 1);
    for (int i = 1; i <= LISTINGS; i++) {
      write("id" + i, "nurse ".repeat(80)); // A small base is never paged out.
      if (i % 1_000 == 0) {
        pass(Duration.ofMillis(100));
      }
    }
    long[] positions =
        IntStream.range(0, IndexedServer.GROUPS).mapToLong(store::position).toArray();
    loaded = group -> positions[group];
    follower.recent().keepAfter(loaded);
  }

  @AfterEach
  void close() {
    follower.close();
  }

  @Test
  void aVersionIsRevivedInWhicheverFormItsBaseHasComeToHave() throws IOException {
    write("id1", "cook");
    write("id2", null);
    pass(Duration.ZERO);
    try (View view = view(loaded)) {
      assertThat(view.pagedOutOwners()).containsExactly(OWNER);
      assertThat(IndexedServer.search(view, NURSES).total()).isEqualTo(LISTINGS);
    }

    follower.index().setSearched(true);
    pass(Duration.ZERO);
    write("id3", "cook");
    pass(Duration.ZERO);

    try (View view = view(loaded)) {
      assertThat(view.segments()).map(shown -> shown.segment().lineage()).doesNotHaveDuplicates();
      assertThat(IndexedServer.search(view, NURSES).total()).isEqualTo(LISTINGS);
      assertThat(IndexedServer.search(view, Plan.of(Node.ALL, 0)).total()).isEqualTo(LISTINGS);
    }
  }

  @Test
  void matchesThatWereKeptAfterAnEditHoldForAViewThatHidesIt() throws IOException {
    follower.index().setSearched(true);
    pass(Duration.ofSeconds(30));
    var reuse = new Reuse(1 << 24, -1_000);
    Partial before;
    try (View view = view(Cut.NONE)) {
      before = IndexedServer.search(view, NURSES);
    }
    for (Hit hit : before.hits()) {
      write(hit.id(), "cook");
    }
    pass(Duration.ZERO);

    try (View edited = view(Cut.NONE);
        View hiding = view(loaded)) {
      for (int i = 0; i < 20; i++) {
        assertThat(Kernel.search(edited.segments(), NURSES, reuse).total()).isEqualTo(LISTINGS - 5);
      }
      long uses = reuse.uses();
      assertThat(Kernel.search(hiding.segments(), NURSES, reuse)).isEqualTo(before);
      assertThat(reuse.uses()).isGreaterThan(uses);
    }
  }

  private void write(String id, String title) throws IOException {
    Listing before = store.listing(id);
    store.write(id, title == null ? null : OneIndexedServer.source(title), OWNER);
    Listing after = store.listing(id);
    backlog.add(
        store.holderOf(id), new LogPoint(1, after.seqNo()), List.of(new Change(before, after)), 0);
    follower.apply(backlog.peek(), store.current());
    backlog.done();
  }

  private void pass(Duration time) throws IOException {
    follower.flush();
    nowNanos += time.toNanos();
    LocalIndex index = follower.index();
    for (index.maintain(); index.isFolding(); index.maintain()) {
      woken.acquireUninterruptibly();
    }
  }

  private View view(Cut cut) {
    Snapshot snapshot = follower.snapshot();
    List<Share> shares = IndexedServer.sharesOf(List.of(OWNER));
    return new View(snapshot, snapshot.scope(store.current(), shares, cut, backlog), () -> {});
  }
}
