package io.evenkeel.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.MapState;
import io.evenkeel.map.Outcome;
import io.evenkeel.replication.ScanPage;
import io.evenkeel.store.GroupRepair;
import io.evenkeel.store.GroupState;
import io.evenkeel.store.KeptMap;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.Marks;
import io.evenkeel.store.Owner;
import io.evenkeel.store.RecordStore;
import io.evenkeel.wire.Hashes;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Server 0 has one listing, of a group that it held with server 1, and was declared lost. */
class LeftoversTest {
  private static final Leftovers.Servers SILENT = (_, _) -> null;
  private static final Leftovers.Servers EMPTY = (_, _) -> new ScanPage(List.of(), null);

  private final MapState state =
      new MapState(2, MapState.Snapshot.of(FirstAssignment.example(2, 1, 2, 1)));

  @TempDir Path data;
  private RecordStore store;
  private Listing listing;

  @BeforeEach
  void storeAListingAndDeclareItsServerLost() {
    apply(new Command.CreateIndex("jobs", "{}", 1, 1));
    long index = state.map().indexes().getFirst().id();
    listing =
        new Listing(
            index, Hashes.of("a"), "a", "{}".getBytes(UTF_8), 1, false, 0, 1, 1, Owner.of(0));
    var copy = new GroupState(new LogPoint(1, 1), Marks.NONE, 0, Map.of());
    store =
        RecordStore.open(
            data.resolve("records"),
            "ours",
            disk -> {
              RecordStore.writeNow(disk, RecordStore.begin(0, copy));
              RecordStore.writeNow(disk, GroupRepair.rowsOf(0, listing));
            });
    keepMap();
    apply(new Command.DeclareLost(0));
  }

  @AfterEach
  void closeTheStore() {
    store.close();
  }

  @Test
  void aComparisonIsRepeatedOnceTheServerThatAnsweredIsLostToo() {
    var leftovers =
        new Leftovers(
            store,
            "server-0",
            (server, _) -> new ScanPage(server.id() == 1 ? List.of(listing) : List.of(), null));
    assertThat(leftovers.compare(state.map())).isTrue();
    assertThat(leftovers.foundAny()).isFalse();

    loseTheOtherHolder();
    goOnEmpty();

    assertThat(leftovers.compare(state.map())).isTrue();
    assertThat(leftovers.foundAny()).isTrue();
  }

  @Test
  void aCopyOfASilentGroupIsComparedEvenAfterItIsDeletedAndTheServerRestarts() {
    joinAndDeleteTheCopy();

    expectTheListingToBeSetAside();
  }

  @Test
  void soIsOneOfAGroupThatHasYetToGoOn() {
    loseTheOtherHolder();
    joinAndDeleteTheCopy();
    goOnEmpty();

    expectTheListingToBeSetAside();
  }

  @Test
  void noCheckpointIsMadeIfEveryGroupAnswers() {
    try (OldCopies old = oldCopies((_, _) -> new ScanPage(List.of(listing), null))) {
      old.compareOrKeep(store, state.map());
    }

    assertThat(data.toFile().list()).containsExactly("records");
  }

  private void joinAndDeleteTheCopy() {
    try (OldCopies old = oldCopies(SILENT)) {
      old.compareOrKeep(store, state.map());
      store.drop(0, () -> {});
      keepMap();
      var _ = old.compareKept(state.map());
    }
  }

  private void expectTheListingToBeSetAside() {
    try (OldCopies old = oldCopies(EMPTY)) {
      old.compareOrKeep(store, state.map());
      assertThat(old.compareKept(state.map())).isTrue();
    }
    assertThat(data.resolve("unconfirmed/index-" + listing.indexId() + "-group-0-1-1.jsonl"))
        .hasContent("{\"_id\":\"a\",\"_version\":1,\"_source\":{}}");
    assertThat(data.toFile().list()).containsExactlyInAnyOrder("records", "unconfirmed");
  }

  private OldCopies oldCopies(Leftovers.Servers servers) {
    return new OldCopies(data, "ours", "server-0", servers);
  }

  private void keepMap() {
    new KeptMap(store).write("server-0", state.map());
    store.sync().join();
  }

  private void loseTheOtherHolder() {
    apply(new Command.MarkServer(state.map().server(1).replica(), false));
    apply(new Command.DeclareLost(1));
  }

  private void goOnEmpty() {
    apply(FirstAssignment.exampleServer(2));
    ClusterMap map = state.map();
    apply(new Command.Recover(0, map.group(0).epoch(), map.server(2).replica(), List.of(), null));
  }

  private void apply(Command command) {
    assertThat(state.apply(List.of(command)).outcomes())
        .allMatch(Outcome.Applied.class::isInstance);
  }
}
