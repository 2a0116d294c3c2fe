package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.store.Change;
import io.evenkeel.store.Cut;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LogPoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Group 0 splits while its writes and deletes wait in the backlog. The test takes each step. */
class SplitWhileBehindTest {
  private static final int CHILD = IndexedServer.GROUPS;

  @TempDir Path folder;
  private final Backlog backlog = new Backlog(new Backlog.Room(1 << 20));
  private IndexedServer store;
  private StoreFollower follower;

  @BeforeEach
  void fallBehindAndSplit() throws IOException {
    store = new IndexedServer(folder, Sample.MAPPINGS);
    var index = new LocalIndex(folder, new Edition(1, 0), 0, () -> {}, () -> 0);
    follower = new StoreFollower(0, index, store, backlog);
    backlog.reset(0);
    reconcile();
    for (int i = 0; i < 200; i++) {
      if (store.holderOf("id" + i) == 0) {
        write(i, "nurse");
        if (i >= 100) {
          write(i, i % 2 == 0 ? "cook" : null);
        }
      }
    }
    store.split();
  }

  @AfterEach
  void close() {
    follower.close();
  }

  @ParameterizedTest(name = "the parent is reset at once: {0}")
  @ValueSource(booleans = {true, false})
  void theWholesEntriesAddNothingToAHalfThatIsReconciled(boolean atOnce) throws IOException {
    backlog.reset(CHILD);
    reconcile();
    if (atOnce) {
      backlog.reset(0);
    }
    applyAll();
    backlog.reset(0);
    reconcile();

    assertAgrees();
  }

  /** Writes do not wait for a group that is reset, so the whole would answer without them. */
  @Test
  void theWholeDoesNotAnswerForAHalfThatIsReset() throws IOException {
    follower.apply(backlog.peek(), store.current());
    follower.flush();
    backlog.done();
    backlog.split(new Backlog.Split(0, 0, CHILD), 0);

    backlog.reset(CHILD);

    try (View view = view()) {
      assertThat(view.refused()).contains(CHILD);
    }
    applyAll();
    reconcile();
    assertAgrees();
  }

  /** Each half has a cut of its own, and the whole cannot go by both. */
  @Test
  void theWholeLeavesNoEditOutOnceTheStoreHasSplit() throws IOException {
    follower.recent().keepAfter(_ -> 0);
    applyAll();
    long position = store.position(0);

    backlog.split(new Backlog.Split(0, 0, CHILD), 0);

    try (View view = view(_ -> 0)) {
      assertThat(view.shown(0, 0)).isEqualTo(position);
      assertThat(view.shown(CHILD, CHILD)).isEqualTo(position);
      assertAgrees(view);
    }
  }

  private void write(int number, String title) {
    String id = "id" + number;
    Listing before = store.listing(id);
    store.write(id, title == null ? null : OneIndexedServer.source(title), number % 3);
    Listing after = store.listing(id);
    backlog.add(
        store.holderOf(id), new LogPoint(1, after.seqNo()), List.of(new Change(before, after)), 0);
  }

  private void applyAll() throws IOException {
    for (; backlog.peek() != null; backlog.done()) {
      follower.apply(backlog.peek(), store.current());
      follower.flush();
    }
  }

  private void reconcile() throws IOException {
    follower.reconcile(store.current(), true, () -> 0, 1);
  }

  private View view() {
    return view(Cut.NONE);
  }

  private View view(Cut cut) {
    List<Share> shares =
        IntStream.range(0, 6).mapToObj(i -> new Share(i / 3 * CHILD, i % 3)).toList();
    Snapshot snapshot = follower.snapshot();
    return new View(snapshot, snapshot.scope(store.current(), shares, cut, backlog), () -> {});
  }

  private void assertAgrees() {
    try (View view = view()) {
      assertAgrees(view);
    }
  }

  private void assertAgrees(View view) {
    assertThat(view.refused()).isEmpty();
    assertThat(IndexedServer.search(view, OneIndexedServer.ALL).hits())
        .extracting(hit -> List.of(hit.id(), hit.seqNo()))
        .containsExactlyInAnyOrderElementsOf(
            store.live().stream().map(each -> List.of(each.id(), each.seqNo())).toList());
  }
}
