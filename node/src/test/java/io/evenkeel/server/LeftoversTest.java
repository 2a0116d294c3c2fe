package io.evenkeel.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorClient;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.MapState;
import io.evenkeel.map.Outcome;
import io.evenkeel.replication.ScanPage;
import io.evenkeel.rescue.Rescue;
import io.evenkeel.store.Disk;
import io.evenkeel.store.GroupRepair;
import io.evenkeel.store.GroupState;
import io.evenkeel.store.KeptMap;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.Marks;
import io.evenkeel.store.Owner;
import io.evenkeel.store.RecordStore;
import io.evenkeel.store.Tmpfs;
import io.evenkeel.wire.Hashes;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 0 has one listing, of a group that it held with server 1, and was declared lost. */
class LeftoversTest {
  private static final Leftovers.Servers SILENT = (_, _) -> null;
  private static final Leftovers.Servers EMPTY = (_, _) -> new ScanPage(List.of(), null);

  private final MapState state =
      new MapState(2, MapState.Snapshot.of(FirstAssignment.example(2, 1, 2, 1)));

  @TempDir Path data;
  private RecordStore store;
  private Disk disk;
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
            opened -> {
              disk = opened;
              RecordStore.writeNow(disk, RecordStore.begin(0, copy));
              RecordStore.writeNow(
                  disk, GroupRepair.rowsOf(RecordStore.LISTING::encode, 0, listing));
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
            data,
            "server-0",
            (server, _) -> new ScanPage(server.id() == 1 ? List.of(listing) : List.of(), null),
            Trust.ONLY_IF_NEWER);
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

  @Test
  void afterAForkEveryListingThatDiffersIsSetAsideWhateverItsTerm() throws IOException {
    write("same", 1, 2);
    write("only-here", 1, 3);
    fork(new Command.SetEntry("near", null, "1"));
    var page = new ScanPage(List.of(theirs("a", "{\"pay\":1}"), theirs("same", "{}")), null);

    assertThat(compareWith((_, _) -> page))
        .containsExactlyInAnyOrder(lineOf("a", 1), lineOf("only-here", 1));
    assertThat(
            data.resolve("unconfirmed/index-" + listing.indexId() + "-group-0-1-1-contested.jsonl"))
        .hasContent(lineOf("a", 1));
    assertThat(store.groups()).as("copies of the other history").isEmpty();
    assertThat(new KeptMap(store).read("server-0")).isEqualTo(state.map());
  }

  @Test
  void soIsAnIndexThatTheMapLacksWithTheCatalogEvenAfterARestart() throws IOException {
    ClusterMap fork = fork(new Command.DeleteIndex(listing.indexId()));
    try (OldCopies old = oldCopies(SILENT)) {
      old.compareOrKeep(store, state.map());
    }

    assertThat(compareWith(SILENT)).containsExactly(lineOf("a", 1));
    assertThat(data.resolve("unconfirmed/catalog-" + fork.version() + ".json"))
        .content()
        .contains("\"jobs\"", "\"far\"");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatTwoLostHoldersMayHaveTakenApartIsContested(boolean viaCheckpoint)
      throws IOException {
    loseTheOtherHolder();
    goOnEmpty();

    assertThat(compareWithALaterEdit(viaCheckpoint)).containsExactly(lineOf("a", 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterACleanStopItIsMerelyOld(boolean viaCheckpoint) throws IOException {
    noteACleanStop();
    loseTheOtherHolder();
    goOnEmpty();

    assertThat(compareWithALaterEdit(viaCheckpoint)).isEmpty();
  }

  @Test
  void aCleanStopProvesNothingOnceAnotherRunHasUsedTheStore() throws IOException {
    noteACleanStop();
    var later = new MapState(2, MapState.Snapshot.of(new KeptMap(store).read("server-0")));
    Command.RegisterServer first = FirstAssignment.exampleServer(0);
    var _ =
        later.apply(
            List.of(
                new Command.RegisterServer(
                    first.name(), first.address(), first.machine(), first.zone(), 77)));
    new KeptMap(store).write("server-0", later.map());
    store.sync().join();
    loseTheOtherHolder();
    goOnEmpty();

    assertThat(compareWithALaterEdit(false)).containsExactly(lineOf("a", 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIndexThatWasDeletedWithoutItsLostListingsIsSetAside(boolean stoppedCleanly)
      throws IOException {
    if (stoppedCleanly) {
      noteACleanStop();
    }
    long version = new KeptMap(store).read("server-0").version();
    loseTheOtherHolder();
    goOnEmpty();
    apply(new Command.DeleteIndex(listing.indexId()));

    assertThat(compareWith(SILENT)).containsExactly(lineOf("a", 1));
    assertThat(data.resolve("unconfirmed/catalog-" + version + ".json")).content().contains("jobs");
  }

  @Test
  void oneThatWasDeletedWithAllItsListingsIsNot() throws IOException {
    apply(new Command.DeleteIndex(listing.indexId()));

    assertThat(compareWith(SILENT)).isEmpty();
  }

  private void noteACleanStop() {
    CleanStop.note(data.resolve("records"), state.map().server(0).replica());
  }

  @Test
  void soItIsIfOnlyOneHolderWasLost() throws IOException {
    assertThat(compareWithALaterEdit(false)).isEmpty();
  }

  @Test
  void aStopIsCleanOnlyIfTheCoordinatorsSayThatTheServerIsNotLost() {
    ClusterMap map = state.map();
    var maps = new LocalCoordinator(map, () -> 0);
    Path records = data.resolve("records");
    CoordinatorClient silent = (_, _) -> completedFuture(new Outcome.Unknown());

    CleanStop.noteIfConfirmed(records, map.server(1).replica(), maps, silent);
    CleanStop.noteIfConfirmed(records, map.server(0).replica(), maps, maps);
    assertThat(records.resolve("CLEAN-STOP")).doesNotExist();

    CleanStop.noteIfConfirmed(records, map.server(1).replica(), maps, maps);
    assertThat(CleanStop.isNoted(records, map.server(1).replica())).isTrue();
  }

  private List<String> compareWithALaterEdit(boolean viaCheckpoint) throws IOException {
    if (viaCheckpoint) {
      joinAndDeleteTheCopy();
    }
    return compareWith((_, _) -> new ScanPage(List.of(theirs("a", "{\"pay\":1}")), null));
  }

  /** The cluster's map takes that command, and the one that is kept and returned takes another. */
  private ClusterMap fork(Command near) {
    ClusterMap kept = new KeptMap(store).read("server-0");
    var far = new MapState(2, MapState.Snapshot.of(kept));
    var _ = far.apply(List.of(kept.raising(17)));
    var _ = far.apply(List.of(new Command.SetEntry("far", null, "1")));
    new KeptMap(store).write("server-0", far.map());
    store.sync().join();
    apply(state.map().raising(17));
    apply(near);
    return far.map();
  }

  /** A listing of a later term and a higher version. */
  private Listing theirs(String id, String source) {
    return new Listing(
        listing.indexId(),
        Hashes.of(id),
        id,
        source.getBytes(UTF_8),
        5,
        false,
        9,
        9,
        1,
        Owner.of(1));
  }

  @Test
  void aDamagedCheckpointIsRescued() throws IOException {
    joinAndDeleteTheCopy();
    try (var checkpoints = Files.newDirectoryStream(data, "uncompared-*")) {
      Files.writeString(checkpoints.iterator().next().resolve("CURRENT"), "damaged");
    }

    assertThat(compareWithAnEmptyGroup()).containsExactly(lineOf("a", 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesThatFollowABadBitInTheLogAreSetAside(boolean allLost) throws IOException {
    write("unreadable", 1, 2);
    write("a", 2, 3);
    write("b", 1, 4);
    store.close();
    try (var logs = Files.newDirectoryStream(data.resolve("records"), "*.log")) {
      for (Path log : logs) {
        String damaged = Files.readString(log, ISO_8859_1).replace("unreadable", "tnreadable");
        Files.writeString(log, damaged, ISO_8859_1);
      }
    }
    store = Rescue.openStore(data.resolve("records"), "ours");
    if (allLost) {
      loseTheOtherHolder();
      goOnEmpty();
    }

    assertThat(compareWithAnEmptyGroup()).containsExactlyInAnyOrder(lineOf("a", 2), lineOf("b", 1));
  }

  @Test
  void aStoreOnItsOwnFileSystemNeedsNoRoomInTheDataFolder(@TempDir Path small) throws Exception {
    passesOnASmallDisk(OwnFileSystem.class, small);
  }

  static final class OwnFileSystem {
    private OwnFileSystem() {}

    public static void main(String[] args) throws IOException {
      Path data = Path.of(args[0]);
      Files.createSymbolicLink(
          data.resolve("records"), Files.createDirectory(Path.of(args[1], "elsewhere")));
      LeftoversTest test = startedIn(data);
      Path filler = fill(data);
      test.joinAndDeleteTheCopy();
      Files.delete(filler);

      test.expectTheListingToBeSetAside();
      assertThat(data.resolve("records").toFile().listFiles(File::isDirectory)).isEmpty();
      test.closeTheStore();
    }
  }

  @Test
  void aCheckpointIsMadeOnAFullDiskWithTheReserveSpent(@TempDir Path small) throws Exception {
    passesOnASmallDisk(SpentReserve.class, small);
  }

  static final class SpentReserve {
    private SpentReserve() {}

    public static void main(String[] args) throws IOException {
      Path data = Path.of(args[0]);
      LeftoversTest test = startedIn(data);
      Path filler = fill(data);
      Path spent = Files.move(data.resolve("records/RESERVE"), data.resolve("spent"));
      try (OldCopies old = test.oldCopies(SILENT)) {
        old.compareOrKeep(test.store, test.state.map());
      }
      Files.delete(filler);
      Files.delete(spent);
      test.joinAndDeleteTheCopy();

      test.expectTheListingToBeSetAside();
      test.closeTheStore();
    }
  }

  private void passesOnASmallDisk(Class<?> main, Path small) throws Exception {
    Process run = Tmpfs.run(small, "size=200m", main, List.of(), small.toString(), data.toString());
    String output = new String(run.getInputStream().readAllBytes(), UTF_8);
    assertThat(run.waitFor()).as(output).isZero();
  }

  private static LeftoversTest startedIn(Path data) {
    var test = new LeftoversTest();
    test.data = data;
    test.storeAListingAndDeclareItsServerLost();
    return test;
  }

  private static Path fill(Path folder) {
    Path filler = folder.resolve("filler");
    try (OutputStream out = Files.newOutputStream(filler)) {
      while (true) {
        out.write(new byte[1 << 20]);
      }
    } catch (IOException _) {
      return filler;
    }
  }

  private void write(String id, long version, long seqNo) {
    var written =
        new Listing(
            listing.indexId(),
            Hashes.of(id),
            id,
            listing.source(),
            version,
            false,
            seqNo,
            1,
            1,
            Owner.of(0));
    RecordStore.writeNow(disk, GroupRepair.rowsOf(RecordStore.LISTING::encode, 0, written));
  }

  private static String lineOf(String id, long version) {
    return "{\"_id\":\"" + id + "\",\"_version\":" + version + ",\"_source\":{}}";
  }

  private List<String> compareWithAnEmptyGroup() throws IOException {
    return compareWith(EMPTY);
  }

  /** Gives the listings that are set aside. */
  private List<String> compareWith(Leftovers.Servers servers) throws IOException {
    try (OldCopies old = oldCopies(servers)) {
      old.compareOrKeep(store, state.map());
      assertThat(old.compareKept(state.map())).isTrue();
    }
    var lines = new ArrayList<String>();
    try (var files =
        Files.newDirectoryStream(Files.createDirectories(data.resolve("unconfirmed")), "index-*")) {
      for (Path file : files) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines;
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
