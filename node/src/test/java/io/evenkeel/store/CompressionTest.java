package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.rescue.Rescue;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sources are compressed from feature level 17, and nothing outside a store needs to know how. */
class CompressionTest {
  private static final long INDEX = 7;
  private static final int LISTINGS = 600;
  private static final GroupState STATE =
      new GroupState(
          new LogPoint(1, 9),
          new Marks(1, List.of(new Marks.Counter(INDEX, LISTINGS)), 0, 0),
          0,
          Map.of(INDEX, Map.of(0, (long) LISTINGS)));

  private final Map<String, String> written = new HashMap<>();

  private int fills;

  @TempDir Path parent;

  private RecordStore open(String name) {
    return Rescue.openStore(parent.resolve(name), "ours");
  }

  private RecordStore openAt(String name, int level) {
    RecordStore store = open(name);
    store.followFeatureLevel(level);
    store.shedder.follow(level, Set.of(INDEX));
    store.sync().join();
    return store;
  }

  /** Listings share their sentences, which a dictionary can learn. The rest makes each a blob. */
  private Listing listing(int number) {
    long seqNo = (long) fills * LISTINGS + number;
    String text =
        new Random(number)
            .ints(30, 0, 200)
            .mapToObj(sentence -> new Random(sentence).longs(3).boxed().toList().toString())
            .collect(Collectors.joining());
    String own = new Random(~seqNo).longs(32).boxed().toList().toString();
    byte[] json = ("{\"text\":\"" + text + own + "\"}").getBytes(UTF_8);
    String id = "id-" + number;
    return new Listing(INDEX, Hashes.of(id), id, json, 1, false, seqNo, 1, 1, Owner.of(0));
  }

  /** Writes every listing with new text of its own, and returns the size of their rows. */
  private long fill(RecordStore store) {
    var steps = new ArrayList<>(RecordStore.begin(0, STATE));
    long bytes = 0;
    fills++;
    for (int i = 0; i < LISTINGS; i++) {
      Listing listing = listing(i);
      byte[] row = store.compressor.encode(listing);
      steps.add(RecordStore.put(Keys.listing(0, listing), row));
      written.put(listing.id(), new String(listing.source(), UTF_8));
      bytes += row.length;
    }
    RecordStore.writeNow(store.disk(), steps);
    return bytes;
  }

  private static void train(RecordStore store) {
    assertThat(store.trainer.choose(INDEX, true)).isTrue();
    store.sync().join();
  }

  private RecordStore withADictionary() {
    RecordStore store = openAt("records", 18);
    long without = fill(store);
    train(store);
    assertThat(fill(store)).as("bytes with a dictionary").isLessThan(without / 2);
    return store;
  }

  private static Map<String, String> read(RecordStore store) {
    var sources = new HashMap<String, String>();
    try (var scan = store.scan(0, INDEX)) {
      for (Listing each; (each = scan.next()) != null; ) {
        sources.put(each.id(), new String(each.source(), UTF_8));
      }
    }
    return sources;
  }

  private static int formatOf(RecordStore store) {
    return new ByteReader(store.disk().get(Disk.Table.RECORDS, Keys.stamp())).readInt();
  }

  @Test
  void nothingNewIsWrittenUntilTheLevelHasRisen() {
    long plain;
    try (RecordStore store = openAt("records", 16)) {
      plain = fill(store);
      assertThat(formatOf(store)).isEqualTo(7);
      assertThat(store.compressor.encode(listing(1)))
          .isEqualTo(RecordStore.LISTING.encode(listing(1)));
    }
    try (RecordStore store = openAt("records", 17)) {
      assertThat(formatOf(store)).isEqualTo(17);
      assertThat(read(store)).isEqualTo(written);
      assertThat(fill(store)).isLessThan(plain * 2 / 3);
      assertThat(read(store)).isEqualTo(written);
    }
  }

  @Test
  void aDictionaryOutlivesARestartAndAStartOver() {
    try (RecordStore store = withADictionary()) {
      new KeptMap(store).startOver("a", ClusterMap.EMPTY);
      fill(store);
    }
    try (RecordStore store = open("records")) {
      assertThat(read(store)).isEqualTo(written);
    }
  }

  @Test
  void aDictionaryThatIsNoBetterIsNotStored() {
    try (RecordStore store = withADictionary()) {
      train(store);
      assertThat(DictionaryRows.in(store.disk()).whole()).hasSize(1);
    }
  }

  @Test
  void aStoredListingIsSentAndCheckedAsItsJson() {
    try (RecordStore store = withADictionary()) {
      Listing sent = listing(5);
      Listing stored = store.get(0, INDEX, sent.hash(), sent.id());
      Codec<Listing> message = Codec.of(Listing.class);

      assertThat(stored.json().checksum()).isEqualTo(sent.json().checksum());
      assertThat(stored.bytes()).isEqualTo(sent.bytes());
      assertThat(message.encode(stored)).isEqualTo(message.encode(sent));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 17})
  void aCopyNeedsNoDictionaryOfItsSender(int level) {
    try (RecordStore sender = withADictionary();
        RecordStore receiver = openAt("other", level);
        var image = new GroupImage(sender, 0)) {
      for (List<Disk.Row> rows = image.next(100_000); !rows.isEmpty(); rows = image.next(100_000)) {
        GroupImage.addToCopy(receiver, 0, rows, () -> {});
      }
      var whole = new CompletableFuture<Boolean>();
      GroupImage.finishCopy(receiver, 0, image.state(), () -> whole.complete(true));
      whole.join();

      assertThat(read(receiver)).isEqualTo(written);
      byte[] key = Keys.listing(receiver.slot(0), listing(1));
      assertThat(Compressor.isCompressed(receiver.disk().get(Disk.Table.RECORDS, key)))
          .isEqualTo(level == 17);
    }
  }

  @Test
  void aCheckpointHasTheDictionaries() {
    try (RecordStore store = withADictionary()) {
      store.checkpoint(parent.resolve("checkpoint"));
    }
    try (RecordStore store = open("checkpoint")) {
      assertThat(read(store)).isEqualTo(written);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "CURRENT"})
  void aRescueFindsTheDictionaryWithoutSomeFiles(String suffix) throws IOException {
    withADictionary().close();
    open("records").close();
    for (Path file : files(suffix)) {
      Files.delete(file);
    }
    try (RecordStore store = open("records")) {
      assertThat(formatOf(store)).isEqualTo(17);
      try (var spares = new RescuedCopy(store, 0, INDEX).spares()) {
        assertThat(spares.map(each -> new String(each.source(), UTF_8)).toList())
            .containsAll(written.values());
      }
    }
  }

  @Test
  void aRescuePiecesADictionaryTogetherFromThreeDamagedCopies() throws IOException {
    byte[] content;
    try (RecordStore store = withADictionary()) {
      content = store.compressor.dictionaryOf(INDEX).content();
      var steps = new ArrayList<Disk.Step>();
      List<Disk.Step> pieces = DictionaryRows.stepsToStore(store.compressor.dictionaryOf(INDEX));
      int each = pieces.size() / 3;
      for (int i = 0; i < pieces.size(); i++) {
        if (i % each % 3 != i / each && pieces.get(i) instanceof Disk.Step.Put put) {
          steps.add(new Disk.Step.Delete(put.table(), put.key()));
        }
      }
      RecordStore.writeNow(store.disk(), steps);
      assertThat(((RocksDisk) store.disk()).purge()).isTrue();
    }
    try (RecordStore store = open("records")) {
      assertThatThrownBy(() -> read(store)).hasMessageContaining("dictionary");
    }
    try (RecordStore store = open("records")) {
      assertThat(store.compressor.dictionaryOf(INDEX).content()).isEqualTo(content);
      assertThat(read(store)).isEqualTo(written);
    }
  }

  @Test
  void aBadByteInADictionaryThatOnlyTheLogHasCostsNoListing() throws IOException {
    ZstdDictionary dictionary;
    try (RecordStore other = openAt("other", 18)) {
      fill(other);
      train(other);
      dictionary = other.compressor.dictionaryOf(INDEX);
    }
    try (RecordStore store = openAt("records", 17)) {
      // As after a crash that comes before the flush which the trainer asks for.
      RecordStore.writeNow(store.disk(), DictionaryRows.stepsToStore(dictionary));
      store.compressor.add(dictionary);
      fill(store);
    }
    Path log = files(".log").getLast();
    byte[] bytes = Files.readAllBytes(log);
    var start = new String(dictionary.content(), 0, 16, ISO_8859_1);
    bytes[new String(bytes, ISO_8859_1).indexOf(start)] ^= 1;
    Files.write(log, bytes);

    try (RecordStore store = open("records");
        var spares = new RescuedCopy(store, 0, INDEX).spares()) {
      assertThat(spares.filter(each -> each.hasSource(written.get(each.id()).getBytes(UTF_8))))
          .hasSize(LISTINGS);
    }
  }

  @Test
  void aPageForMendingIsMeasuredAsItIsSent() {
    try (RecordStore store = openAt("records", 17)) {
      var steps = new ArrayList<>(RecordStore.begin(0, STATE));
      for (int i = 0; i < LISTINGS; i++) {
        Listing blank = listing(i).cutTo(_ -> new byte[10_000]);
        steps.addAll(GroupRepair.rowsOf(store.compressor::encode, 0, blank));
      }
      RecordStore.writeNow(store.disk(), steps);
      var repair = new GroupRepair(store, 0, FilledStore.logOf(store, 0));

      GroupRepair.Page page =
          repair.page(STATE.applied().position(), false, GroupRepair.FIRST_PAGE, 50_000);

      assertThat(page.listings().size()).isEqualTo(5);
    }
  }

  @Test
  void listingsWhoseDictionaryIsGoneAreMissingAndNeverWrong() {
    try (RecordStore store = withADictionary()) {
      var plain = Compressor.rescued(store.disk(), new DictionaryRows(), true);
      var steps = new ArrayList<>(GroupRepair.rowsOf(plain::encode, 0, listing(3)));
      for (Disk.Table table : Disk.Table.values()) {
        steps.add(new Disk.Step.DeleteRange(table, Keys.dictionary(0), Keys.dictionary(3)));
      }
      RecordStore.writeNow(store.disk(), steps);
      assertThat(((RocksDisk) store.disk()).purge()).isTrue();
    }
    try (RecordStore store = open("records")) {
      assertThatThrownBy(() -> read(store)).hasMessageContaining("dictionary");
    }
    try (RecordStore store = open("records")) {
      assertThat(read(store)).isEqualTo(Map.of("id-3", written.get("id-3")));
      assertThat(store.isFlawed(0)).isTrue();
    }
  }

  /** As when memory fails before the row gets RocksDB's checksum. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRescueLeavesOutASourceThatDoesNotDecompress(boolean inTheLog) {
    Listing harmed = listing(3);
    try (RecordStore store = withADictionary()) {
      var point = new LogPoint(1, 10);
      var entry = new Entry(point, STATE.marks(), List.of(new Edit.Write(harmed, false)), null);
      byte[] row = inTheLog ? store.compressor.encode(entry) : store.compressor.encode(harmed);
      row[row.length / 2] ^= 1;
      RecordStore.writeNow(
          store.disk(),
          List.of(
              inTheLog
                  ? new Disk.Step.Put(Disk.Table.LOG, Keys.entry(0, point.position()), row)
                  : RecordStore.put(Keys.listing(0, harmed), row)));
      assertThatThrownBy(() -> readWithTheLog(store)).hasMessageContaining("decompress");
    }
    try (RecordStore store = open("records")) {
      assertThat(written).containsAllEntriesOf(readWithTheLog(store));
      assertThat(read(store)).hasSize(inTheLog ? LISTINGS : LISTINGS - 1);
      assertThat(store.isFlawed(0)).isTrue();
    }
  }

  private static Map<String, String> readWithTheLog(RecordStore store) {
    byte[] row = store.disk().get(Disk.Table.LOG, Keys.entry(0, 10));
    if (row != null) {
      store.entryIn(row).written().forEach(Listing::source);
    }
    return read(store);
  }

  @Test
  void sourcesOfEverySizeComeBack() {
    try (RecordStore store = withADictionary()) {
      var random = new Random(1);
      IntStream.of(0, 1, 255, 70_000, 5 << 20)
          .forEach(
              length -> {
                byte[] noise = new byte[length];
                random.nextBytes(noise);
                Listing listing = listing(1).cutTo(_ -> noise);
                assertThat(store.listingIn(store.compressor.encode(listing)).source())
                    .isEqualTo(noise);
              });
    }
  }

  private List<Path> files(String suffix) throws IOException {
    return new RocksFolder(parent.resolve("records"))
        .files().stream().filter(file -> file.toString().endsWith(suffix)).toList();
  }
}
