package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Replica;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.store.Change;
import io.evenkeel.store.Cut;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LogPoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ReconciliationTest {
  private static final int IDS = 80;
  private static final byte[] SOURCE = "{\"title\":\"nurse\"}".getBytes(UTF_8);

  @TempDir Path folder;
  private final Backlog backlog = new Backlog(new Backlog.Room(1 << 20));

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void aWriteBetweenAnyTwoStepsOfAScanIsNotUndone(long seed) throws IOException {
    var random = new Random(seed);
    var store = new IndexedServer(folder, Sample.MAPPINGS);
    try (var follower =
        new StoreFollower(
            0, new LocalIndex(folder, new Edition(1, 0), 0, () -> {}, () -> 0), store, backlog)) {
      for (int round = 0; round < 5; round++) {
        IntStream.range(0, IDS).forEach(_ -> write(store, random)); // The index misses these.
        IntStream.range(0, IndexedServer.GROUPS).forEach(backlog::reset);
        // With the deadline always past, each call checks one listing.
        while (follower.reconcile(store.current(), true, () -> 0, 0)) {
          apply(write(store, random), follower, store);
          follower.flush();
        }
        assertAgrees(follower.snapshot(), store);
      }
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void writesOfOneIdThatAreIndexedTogetherKeepTheirOrder(long seed) throws IOException {
    var random = new Random(seed);
    var store = new IndexedServer(folder, Sample.MAPPINGS);
    try (var follower =
        new StoreFollower(
            0, new LocalIndex(folder, new Edition(1, 0), 0, () -> {}, () -> 0), store, backlog)) {
      IntStream.range(0, IndexedServer.GROUPS).forEach(backlog::reset);
      follower.reconcile(store.current(), true, () -> 0, 1);
      for (int i = 0; i < 10 * IDS; i++) {
        apply(write(store, random), follower, store);
      }
      follower.flush();
      assertAgrees(follower.snapshot(), store);
    }
  }

  @Test
  void withNoMemoryLeftAServerIndexesNoGroupThatItHasYetToJoin() throws IOException {
    var store = new IndexedServer(folder, Sample.MAPPINGS);
    var random = new Random(1);
    IntStream.range(0, IDS).forEach(_ -> write(store, random));
    ClusterMap map = store.current();
    List<Integer> members = IndexedServer.SERVERS;
    List<Replica> others = List.of(new Replica(1, 1), new Replica(2, 1));
    List<Group> groups =
        map.groups().stream()
            .map(each -> new Group(each.id(), 1, 1, members, others, members, 1, members, 0))
            .toList();
    var joining = new ClusterMap(2, map.servers(), groups, map.indexes(), List.of());
    var index = new LocalIndex(folder, new Edition(1, 0), 0, () -> {}, () -> 0);
    try (var follower = new StoreFollower(0, index, store, backlog)) {
      IntStream.range(0, IndexedServer.GROUPS).forEach(backlog::reset);

      assertThat(follower.reconcile(joining, false, () -> 0, 1)).isFalse();
      assertThat(index.slots()).isZero();

      follower.reconcile(joining, true, () -> 0, 1);
      assertThat(follower.unready()).isEmpty();
    }
  }

  private void apply(Change change, StoreFollower follower, IndexedServer store)
      throws IOException {
    Listing after = change.latest();
    backlog.add(
        IndexedServer.groupOf(after.id()), new LogPoint(1, after.seqNo()), List.of(change), 0);
    follower.apply(backlog.peek(), store.current());
    backlog.done();
  }

  private static Change write(IndexedServer store, Random random) {
    String id = "id" + random.nextInt(IDS);
    Listing before = store.listing(id);
    store.write(id, random.nextInt(3) == 0 ? null : SOURCE, random.nextInt(3));
    return new Change(before, store.listing(id));
  }

  private void assertAgrees(Snapshot snapshot, IndexedServer store) {
    List<Share> all = IndexedServer.sharesOf(IndexedServer.SERVERS);
    try (var view =
        new View(snapshot, snapshot.scope(store.current(), all, Cut.NONE, backlog), () -> {})) {
      assertThat(IndexedServer.search(view, Plan.of(Node.ALL, 2 * IDS)).hits())
          .extracting(hit -> hit.id() + "@" + hit.seqNo())
          .containsExactlyInAnyOrderElementsOf(
              store.live().stream().map(each -> each.id() + "@" + each.seqNo()).toList());
    }
  }
}
