package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.testing.KnownBug;
import io.evenkeel.wire.Hashes;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ServerIndexTest {
  private static final Plan ALL = Plan.of(Node.ALL, 10_000);

  /** Enough listings for each shelf to write a base. */
  private static final int FOLDED = 3_000;

  @TempDir Path folder;
  private IndexedServer server;

  @BeforeEach
  void create() {
    server = new IndexedServer(folder, Sample.MAPPINGS);
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void aWriteBecomesSearchableWithoutBeingAskedTo() {
    server.start().refresh();
    write("a", "nurse", 0);

    IndexedServer.await(server::allSearchable);

    assertThat(ids(IndexedServer.OWN, "nurse")).containsExactly("a");
  }

  @Test
  void writesThatComeDuringFoldsAreKept() {
    server.start();
    var random = new Random(1);
    for (int write = 0; write < 60_000; write++) {
      String id = "id" + random.nextInt(9_000);
      server.write(id, random.nextInt(5) == 0 ? null : source("nurse"), random.nextInt(3));
      if (write % 10_000 == 0) {
        assertAgreesWithStore();
        server.skip(Duration.ofSeconds(30));
      }
    }
    server.fold();
    assertAgreesWithStore();
    assertThat(server.index().<Integer>readServed(served -> served.segments().size()))
        .isLessThan(5);
  }

  @Test
  void aViewOutlivesTheFilesThatItReads() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    List<Path> before = files().toList();
    try (View view = server.index().open(server.current(), everything())) {
      writeMany(FOLDED, "driver");
      server.fold();
      assertThat(files()).doesNotContainAnyElementsOf(before);
      Plan nurses = Plan.of(new Node.Term("title", "nurse", 1, 1), 10);
      assertThat(IndexedServer.search(view, nurses).total()).isEqualTo(FOLDED);
    }
  }

  @ParameterizedTest(name = "with a checkpoint: {0}")
  @ValueSource(booleans = {true, false})
  void aRestartDropsTheOlderFormsAndTheSecondCopiesThatACrashLeaves(boolean checkpointed)
      throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    for (Path file : files().toList()) {
      Files.copy(file, file.resolveSibling("twin.base"));
    }
    writeMany(FOLDED / 2, "driver");
    server.close();
    if (!checkpointed) {
      Files.delete(checkpoint());
    }
    server.start();
    assertAgreesWithStore();
    assertThat(ids(everything(), "nurse")).hasSize(FOLDED / 2);
  }

  @Test
  void aBaseThatIsDamagedWhileItIsOpenIsNotFoldedIntoTheNext() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    turnNursesIntoPurses();
    writeMany(FOLDED / 2, "driver");
    // The clock stays short of the next patrol, so it is the fold that finds the damage.
    server.skip(Duration.ofSeconds(30));
    awaitRepair(FOLDED / 2, Duration.ofMillis(1));
  }

  @Test
  void aBaseThatIsDamagedWhileNothingIsWrittenIsFoundAndRebuilt() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    turnNursesIntoPurses();
    awaitRepair(FOLDED, Duration.ofSeconds(30));
  }

  @Test
  @KnownBug(value = "damaged-mapped-page", sometimes = true)
  void aBaseThatHasJustBeenDamagedGivesNoWrongHit() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    turnNursesIntoPurses();

    try (View view = server.index().open(server.current(), everything())) {
      Plan nurses = Plan.of(new Node.Term("title", "nurse", 1, 1), 0);
      assertThat(IndexedServer.search(view, nurses).total()).isEqualTo(FOLDED);
    }
  }

  private void turnNursesIntoPurses() throws IOException {
    for (Path file : files().toList()) {
      int at = new String(Files.readAllBytes(file), ISO_8859_1).indexOf("nurse");
      try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.write(ByteBuffer.wrap("purse".getBytes(UTF_8)), at);
      }
    }
  }

  private void awaitRepair(int listings, Duration step) {
    IndexedServer.await(
        () -> {
          server.skip(step);
          try (View view = server.index().open(server.current(), everything())) {
            Plan nurses = Plan.of(new Node.Term("title", "nurse", 1, 1), 0);
            return IndexedServer.search(view, nurses).total() == listings;
          }
        });
    assertAgreesWithStore();
    assertThat(ids(everything(), "purse")).isEmpty();
  }

  @Test
  void aViewIsNotChangedByLaterWrites() {
    server.start();
    write("a", "nurse", 0);
    server.refresh();
    try (View view = server.index().open(server.current(), IndexedServer.OWN)) {
      server.write("a", null, 0);
      write("b", "nurse", 0);
      server.refresh();

      assertThat(IndexedServer.search(view, ALL).hits()).extracting(Hit::id).containsExactly("a");
    }
  }

  @Test
  void aViewHasOnlyTheWantedShares() {
    server.start();
    writeMany(100, "nurse");
    server.refresh();

    assertThat(ids(List.of(new Share(0, 0), new Share(2, 0)), "nurse"))
        .containsExactlyInAnyOrderElementsOf(
            server.live().stream()
                .filter(listing -> listing.owner().server() == 0)
                .map(Listing::id)
                .filter(id -> IndexedServer.groupOf(id) % 2 == 0)
                .toList());
  }

  @Test
  void aRestartCatchesUpWithWritesThatItMissed() {
    server.start();
    writeMany(200, "nurse");
    server.refresh();
    server.close();
    writeMany(50, "driver");
    server.write("id199", null, 0);
    write("new", "nurse", 1);

    server.start();

    assertAgreesWithStore();
    assertThat(ids(everything(), "driver")).hasSize(50);
  }

  @Test
  void aRestartRewritesNothingThatIsUpToDate() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    server.close();
    List<Path> before = files().toList();

    server.start().fold();
    server.close();

    assertThat(files()).isNotEmpty().containsExactlyInAnyOrderElementsOf(before);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void aRestartFromAnyEarlierStateOfTheFolderScansNoGroup(long seed, @TempDir Path earlier)
      throws IOException {
    var random = new Random(seed);
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    for (int round = 0; round < 3; round++) {
      writeAtRandom(random);
      server.fold();
      server.close();
      copyFiles(folder, earlier);
      server.start();
      writeAtRandom(random);
      server.refresh();
      server.close();
      if (random.nextBoolean()) {
        copyFiles(earlier, folder); // As if the run had been killed before it saved anything.
      }
      writeAtRandom(random);
      server.takeWholeScans();

      server.start();

      assertAgreesWithStore();
      assertThat(server.takeWholeScans()).isZero();
    }
  }

  private void writeAtRandom(Random random) {
    for (int left = random.nextInt(FOLDED / 2); left > 0; left--) {
      String id = "id" + random.nextInt(2 * FOLDED);
      server.write(id, random.nextInt(5) == 0 ? null : source("cook"), random.nextInt(3));
    }
  }

  private static void copyFiles(Path from, Path to) throws IOException {
    IOUtils.rm(to.resolve("1"));
    try (Stream<Path> all = Files.walk(from.resolve("1"))) {
      for (Path each : all.toList()) {
        Files.copy(each, to.resolve(from.relativize(each)));
      }
    }
  }

  @Test
  void aRunningIndexKeepsItsCheckpointWithinReachOfTheLog() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    var file = new CheckpointFile(folder.resolve("1"), "cluster", 0);
    byte[] large = source("nurse ".repeat(6_000));

    server.write("id0", large, 0);

    IndexedServer.await(
        () -> {
          Checkpoint saved = file.read();
          return saved != null
              && saved.groups().get(IndexedServer.groupOf("id0")).point().position()
                  == server.listing("id0").seqNo();
        });
    assertThat(
            Stream.concat(
                file.read().served().keySet().stream(), file.read().standby().keySet().stream()))
        .containsExactlyInAnyOrderElementsOf(
            files().map(each -> each.getFileName().toString()).toList());
  }

  @Test
  void onlyAGroupWhoseLogNoLongerReachesTheCheckpointIsScanned() {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    server.close();
    writeMany(100, "driver");
    server.trimLog(2);
    server.takeWholeScans();

    server.start();

    assertAgreesWithStore();
    assertThat(server.takeWholeScans()).isOne();
  }

  @Test
  void aCheckpointThatIsDamagedOrAnotherClustersIsNotUsed() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    for (int at : new int[] {0, 4, 7, 60, -1}) {
      server.close();
      if (at < 0) {
        server.joinCluster("another");
      } else {
        byte[] bytes = Files.readAllBytes(checkpoint());
        bytes[at] ^= 1;
        Files.write(checkpoint(), bytes);
      }
      server.takeWholeScans();

      server.start();

      assertAgreesWithStore();
      assertThat(server.takeWholeScans()).isEqualTo(IndexedServer.GROUPS);
    }
  }

  private Path checkpoint() {
    return folder.resolve("1/checkpoint");
  }

  @Test
  void aDamagedIndexIsRebuilt() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    server.close();
    Path largest =
        files().max(Comparator.comparingLong(file -> file.toFile().length())).orElseThrow();
    byte[] bytes = Files.readAllBytes(largest);
    bytes[bytes.length / 2] ^= 1;
    Files.write(largest, bytes);

    server.start();

    assertAgreesWithStore();
    server.close();
    assertThat(Files.exists(largest) ? Files.readAllBytes(largest) : null).isNotEqualTo(bytes);
  }

  @Test
  void filesThatAreCutShortOrDamagedAtEitherEndAreDroppedAndCostNoRebuild() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    server.close();
    List<Path> whole = files().toList();
    Path model = whole.getFirst();
    byte[] bytes = Files.readAllBytes(model);
    for (int length : new int[] {0, 7, 100, bytes.length / 2, bytes.length - 1}) {
      Files.write(model.resolveSibling("cut-" + length + ".base"), Arrays.copyOf(bytes, length));
    }
    for (int offset = 0; offset < 40; offset++) {
      for (int at : new int[] {offset, bytes.length - 1 - offset}) {
        byte[] damaged = bytes.clone();
        damaged[at] ^= 0x40;
        Files.write(model.resolveSibling("damaged-" + at + ".base"), damaged);
      }
    }

    server.start().fold();

    assertAgreesWithStore();
    assertThat(files()).containsExactlyInAnyOrderElementsOf(whole);
  }

  @Test
  void anIndexThatIsRemovedFileByFileIsRebuiltWhileTheServerRuns() throws IOException {
    server.start();
    writeMany(200, "nurse");
    server.refresh();

    removeAsRmDoes(folder.resolve("1").toFile());
    writeMany(FOLDED, "driver");
    server.fold();
    IndexedServer.await(() -> Files.exists(folder.resolve("1")));

    assertAgreesWithStore();
    assertThat(ids(everything(), "driver")).hasSize(FOLDED);
  }

  /** A folder stays if the server writes a file into it meanwhile. */
  private static void removeAsRmDoes(File file) {
    for (File within : Objects.requireNonNullElse(file.listFiles(), new File[0])) {
      removeAsRmDoes(within);
    }
    var _ = file.delete();
  }

  @Test
  void anIndexWhoseFolderVanishesIsRebuiltWhileTheServerRuns(@TempDir Path elsewhere)
      throws IOException {
    server.start();
    writeMany(200, "nurse");
    server.refresh();

    Files.move(folder.resolve("1"), elsewhere.resolve("1"));
    writeMany(FOLDED, "driver");
    server.fold();
    IndexedServer.await(() -> Files.exists(folder.resolve("1")));

    assertAgreesWithStore();
    assertThat(ids(everything(), "driver")).hasSize(FOLDED);
  }

  @Test
  void anIndexThatKeepsFailingSaysSoAndIsEmptiedWithinItsFolder(@TempDir Path elsewhere)
      throws IOException {
    Path link = Files.createSymbolicLink(elsewhere.resolve("index"), folder);
    Files.writeString(folder.resolve("1"), "in the way of the index's own folder");
    server = new IndexedServer(link, Sample.MAPPINGS).start();
    writeMany(200, "nurse");

    IndexedServer.await(() -> skipped(Duration.ofSeconds(1)).isFailing());
    IndexedServer.await(() -> !skipped(Duration.ofSeconds(10)).isFailing());

    assertAgreesWithStore();
    assertThat(link).isSymbolicLink();
  }

  private ServerIndex skipped(Duration time) {
    server.skip(time);
    return server.index();
  }

  @Test
  void aCopiedGroupReplacesListingsThatHadTheSameSequenceNumber() {
    server.start();
    write("a", "nurse", 0);
    server.refresh();
    int group = IndexedServer.groupOf("a");
    var other = new Listing(1, Hashes.of("a"), "a", source("cook"), 1, false, 1, 1, 1, Owner.of(0));

    server.replaceGroup(group, List.of(other), 1);
    server.refresh();

    assertThat(ids(IndexedServer.OWN, "nurse")).isEmpty();
    assertThat(ids(IndexedServer.OWN, "cook")).containsExactly("a");
  }

  @Test
  void aDroppedGroupLeavesBothIndexes() {
    server.start();
    writeMany(100, "nurse");
    server.refresh();

    server.replaceGroup(2, List.of(), 0);

    assertAgreesWithStore();
  }

  @Test
  void aResetGroupIsRefusedUntilItIsReconciled() {
    server.start().refresh();
    IndexedServer store = server;
    synchronized (store) { // Keeps the indexer from opening its scan.
      server.index().reset(2);

      assertThat(server.index().searchablePosition(2)).isEqualTo(ServerIndex.NOT_READY);
      try (View view = server.index().open(server.current(), IndexedServer.OWN)) {
        assertThat(view.refused()).containsExactly(2);
      }
    }
    assertAgreesWithStore();
  }

  @Test
  void changesThatOverflowTheBacklogAreReadFromTheStore() {
    server.limitBacklog(2_000).start();
    writeMany(2_000, "nurse");
    writeMany(500, "driver");

    assertAgreesWithStore();
  }

  @Test
  void anIndexCreatedAgainStartsEmptyWithItsOwnMapping() {
    server.start();
    writeMany(50, "nurse");
    server.refresh();
    ClusterMap old = server.current();

    server.replaceIndex(null);
    server.replaceIndex(
        IndexedServer.indexInfo(2, "{\"properties\":{\"title\":{\"type\":\"keyword\"}}}"));
    write("a", "Night Nurse", 0);

    assertAgreesWithStore();
    assertThat(ids(IndexedServer.OWN, "Night Nurse")).containsExactly("a");
    try (View view = server.index().open(old, IndexedServer.OWN)) {
      assertThat(view.refused()).hasSize(IndexedServer.GROUPS);
    }
  }

  @Test
  void movesOfADeletedIndexDoNotHoldUpTheNextOne() {
    server.start();
    write("a", "nurse", 0);
    server.move(IndexedServer.groupOf("a"), Map.of("a", 1));
    server.refresh();
    server.publishNextGeneration(IndexedServer.groupOf("a"));

    server.replaceIndex(IndexedServer.indexInfo(2, Sample.MAPPINGS));
    write("a", "cook", 0);

    assertAgreesWithStore();
  }

  @Test
  void aScanWaitsForTheMappingOfItsListings() {
    server.start().refresh();
    int group = IndexedServer.groupOf("a");
    var ahead = new Listing(1, Hashes.of("a"), "a", source("cook"), 1, false, 1, 1, 2, Owner.of(0));
    server.replaceGroup(group, List.of(ahead), 1);
    server.write("b", source("nurse"), 0);
    assertThat(server.index().searchablePosition(group)).isEqualTo(ServerIndex.NOT_READY);

    server.publishIndex(new IndexInfo(1, "jobs", server.info().definition(), 2, 0));

    assertAgreesWithStore();
  }

  @Test
  void anIndexThatIsNotReadyKeepsNoOtherFromAnswering() {
    server.start().refresh();
    server.addIndex(IndexedServer.indexInfo(2, Sample.MAPPINGS));
    int group = IndexedServer.groupOf("a");
    var ahead = new Listing(2, Hashes.of("a"), "a", source("cook"), 1, false, 1, 1, 2, Owner.of(0));
    server.replaceGroup(group, List.of(ahead), 1);
    ServerIndexes indexes = server.indexes();
    long version = server.current().version();
    IndexedServer.await(() -> indexes.searchablePosition(group, 1, version) == 1);

    server.write("a", source("nurse"), 0);

    assertThat(indexes.searchablePosition(group, 1, version))
        .as("with no wait, since the write is not its own")
        .isEqualTo(2);
    try (View view = indexes.open(1, server.current(), IndexedServer.OWN)) {
      assertThat(view.refused()).doesNotContain(group);
      assertThat(IndexedServer.search(view, ALL).total()).isZero();
    }
    assertThat(indexes.searchablePosition(group)).isEqualTo(ServerIndex.NOT_READY);
    assertThat(indexes.readyPosition(group)).isEqualTo(2);
    assertThat(indexes.searchablePosition(group, List.of(1L))).as("to a refresh").isEqualTo(2);
    assertThat(indexes.searchablePosition(group, List.of(2L))).isEqualTo(ServerIndex.NOT_READY);
  }

  private void assertAgreesWithStore() {
    server.refresh();
    assertThat(server.search(everything(), ALL).hits())
        .extracting(hit -> List.of(hit.id(), hit.seqNo(), hit.server()))
        .containsExactlyInAnyOrderElementsOf(
            server.live().stream()
                .map(each -> List.of(each.id(), each.seqNo(), each.owner().server()))
                .toList());
  }

  private static List<Share> everything() {
    return IndexedServer.sharesOf(IndexedServer.SERVERS);
  }

  private List<String> ids(List<Share> shares, String word) {
    Plan plan = Plan.of(new Node.Term("title", word, 1, 1), 10_000);
    return server.search(shares, plan).hits().stream().map(Hit::id).toList();
  }

  private void writeMany(int count, String title) {
    for (int i = 0; i < count; i++) {
      write("id" + i, title, i % 3);
    }
  }

  private void write(String id, String title, int owner) {
    server.write(id, source(title), owner);
  }

  private static byte[] source(String title) {
    return ("{\"title\":\"" + title + "\"}").getBytes(UTF_8);
  }

  private Stream<Path> files() throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all
          .filter(Files::isRegularFile)
          .filter(file -> !file.endsWith("checkpoint"))
          .toList()
          .stream();
    }
  }
}
