package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.rescue.Rescue;
import io.evenkeel.runtime.Wait;
import io.evenkeel.wire.Hashes;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No dictionary keeps one listing's text, or outlives its index. */
class DictionarySheddingTest {
  private static final long INDEX = 7;
  private static final long OTHER = 8;
  private static final int LISTINGS = 2_000;
  private static final Marks MARKS = new Marks(1, List.of(), 0, 0);
  private static final GroupState STATE = new GroupState(new LogPoint(1, 9), MARKS, 0, Map.of());
  private static final List<byte[]> ENTRY_KEYS =
      List.of(Keys.entry(0, 10), Keys.history(1, 0, 0, 1, 9, 1));

  @TempDir Path parent;

  private RecordStore open(String name, int level, Long... indexes) {
    RecordStore store = Rescue.openStore(parent.resolve(name), "ours");
    store.followFeatureLevel(level);
    store.sync().join();
    store.shedder.follow(level, Set.of(indexes));
    return store;
  }

  private static String contact(int number) {
    return Long.toString(new Random(~number).nextLong(1L << 55, 1L << 56), 36) + "@private.example";
  }

  private static Listing listing(long index, int number, int version) {
    List<String> sentences =
        new Random(number)
            .ints(12, 0, 200)
            .mapToObj(each -> new Random(each).longs(3).boxed().toList().toString())
            .toList();
    String json =
        "{\"text\":\"%s Write to %s. %s\",\"v\":%d}"
            .formatted(sentences.subList(0, 6), contact(number), sentences.subList(6, 12), version);
    String id = "id-" + number;
    return new Listing(
        index, Hashes.of(id), id, json.getBytes(UTF_8), version, false, number, 1, 1, Owner.of(0));
  }

  private static void fill(RecordStore store, long index) {
    var steps = new ArrayList<>(RecordStore.begin(0, STATE));
    IntStream.range(0, LISTINGS)
        .forEach(number -> steps.add(row(store, listing(index, number, 1))));
    RecordStore.writeNow(store.disk(), steps);
  }

  private static Disk.Step row(RecordStore store, Listing listing) {
    return RecordStore.put(Keys.listing(0, listing), store.compressor.encode(listing));
  }

  private static void fillWithADictionary(RecordStore store, long index) {
    fill(store, index);
    assertThat(store.trainer.choose(index, true)).isTrue();
    store.sync().join();
    fill(store, index);
  }

  /** A dictionary of whole listings, under keys that name no index. */
  private static void fillAsTheLastReleaseDid(RecordStore store) {
    List<byte[]> samples =
        IntStream.range(0, LISTINGS).mapToObj(n -> listing(INDEX, n, 1).source()).toList();
    ZstdDictionary old = ZstdDictionary.trained(1, ZstdDictionary.NO_INDEX, samples);
    RecordStore.writeNow(
        store.disk(),
        DictionaryRows.stepsToStore(old).stream()
            .map(Disk.Step.Put.class::cast)
            .<Disk.Step>map(
                put ->
                    new Disk.Step.Put(
                        put.table(),
                        Arrays.copyOf(put.key(), put.key().length - Long.BYTES),
                        put.value()))
            .toList());
    store.compressor.add(old);
    fill(store, INDEX);
    keepCopiesElsewhere(store);
    assertThat(contactsInDictionaries(store)).isNotEmpty();
  }

  /** As a log, the history of unshipped entries, a scroll and a rescue do. */
  private static void keepCopiesElsewhere(RecordStore store) {
    Listing listing = listing(INDEX, 1, 1);
    byte[] entry =
        store.compressor.encode(
            new Entry(new LogPoint(1, 10), MARKS, List.of(new Edit.Write(listing, false)), null));
    var steps = new ArrayList<Disk.Step>();
    ENTRY_KEYS.forEach(key -> steps.add(new Disk.Step.Put(Disk.Table.LOG, key, entry)));
    copyKeys().forEach(key -> steps.add(RecordStore.put(key, store.compressor.encode(listing))));
    RecordStore.writeNow(store.disk(), steps);
  }

  private static List<byte[]> copyKeys() {
    return IntStream.of(Keys.PINNED, Keys.SPARE, Keys.UNCONFIRMED)
        .mapToObj(kind -> Keys.of(0, kind, INDEX, 1, 1))
        .toList();
  }

  private static void assertCopiesAreReadable(RecordStore store) {
    byte[] source = listing(INDEX, 1, 1).source();
    for (byte[] key : ENTRY_KEYS) {
      assertThat(store.entryIn(store.disk().get(Disk.Table.LOG, key)).written().getFirst().source())
          .isEqualTo(source);
    }
    for (byte[] key : copyKeys()) {
      assertThat(store.listingIn(store.disk().get(Disk.Table.RECORDS, key)).source())
          .isEqualTo(source);
    }
  }

  private static List<Long> owners(RecordStore store) {
    return DictionaryRows.in(store.disk()).whole().stream()
        .map(ZstdDictionary::indexId)
        .distinct()
        .toList();
  }

  private static void awaitOwners(RecordStore store, Long... indexes) {
    var _ = Wait.until(Duration.ofSeconds(60), () -> owners(store).equals(List.of(indexes)));
    assertThat(owners(store)).containsExactly(indexes);
  }

  private static List<String> contactsInDictionaries(RecordStore store) {
    String all =
        DictionaryRows.in(store.disk()).whole().stream()
            .map(each -> new String(each.content(), ISO_8859_1))
            .collect(Collectors.joining());
    assertThat(all).isNotEmpty();
    return IntStream.range(0, LISTINGS)
        .mapToObj(n -> contact(n).substring(0, 8))
        .filter(all::contains)
        .toList();
  }

  /** Checks each source, and gives the versions by the listings' numbers. */
  private static Map<Integer, Integer> read(RecordStore store, long index) {
    var versions = new HashMap<Integer, Integer>();
    try (var scan = store.scan(0, index)) {
      for (Listing each; (each = scan.next()) != null; ) {
        int number = (int) each.seqNo();
        versions.put(number, (int) each.version());
        assertThat(each.source()).isEqualTo(listing(index, number, (int) each.version()).source());
      }
    }
    return versions;
  }

  @Test
  void aDictionaryHasNothingThatOnlyOneListingHas() {
    try (RecordStore store = open("records", 18, INDEX)) {
      fillWithADictionary(store, INDEX);

      assertThat(contactsInDictionaries(store)).isEmpty();
    }
  }

  @Test
  void itGoesWithItsIndexAndWhatElseNeededItStaysReadable() {
    try (RecordStore store = open("records", 18, INDEX, OTHER)) {
      fillWithADictionary(store, OTHER);
      fillWithADictionary(store, INDEX);
      keepCopiesElsewhere(store);
      RecordStore.writeNow(store.disk(), RecordStore.dropIndex(0, INDEX));

      store.shedder.follow(18, Set.of(OTHER));

      awaitOwners(store, OTHER);
    }
    try (RecordStore store = open("records", 18, OTHER)) {
      assertCopiesAreReadable(store);
      assertThat(read(store, OTHER)).hasSize(LISTINGS);
      assertThat(DictionaryRows.in(store.disk()).highestNumber())
          .isGreaterThan(store.compressor.dictionaryOf(OTHER).number());
    }
  }

  @Test
  void thoseOfTheLastReleaseAreShedUnderWritesWhereverThePowerFails() {
    try (RecordStore store = open("records", 17, INDEX)) {
      fillAsTheLastReleaseDid(store);
    }
    var expected = new HashMap<Integer, Integer>();
    var cuts = new ArrayList<String>();
    try (RecordStore store = open("records", 17, INDEX)) {
      expected.putAll(read(store, INDEX));
      Disk.Step late = row(store, listing(INDEX, LISTINGS, 1));
      store.shedder.follow(18, Set.of(INDEX));
      var dice = new Random(1);
      for (int version = 2; owners(store).contains(ZstdDictionary.NO_INDEX); version++) {
        assertThat(version).as("rounds of writes").isLessThan(100_000);
        // Half of the listings are left to the sweep.
        Listing edited = listing(INDEX, dice.nextInt(LISTINGS / 2), version);
        Listing dropped = listing(INDEX, dice.nextInt(LISTINGS / 2), version);
        RecordStore.writeNow(
            store.disk(),
            List.of(row(store, edited), RecordStore.delete(Keys.listing(0, dropped))));
        expected.put((int) edited.seqNo(), version);
        expected.remove((int) dropped.seqNo());
        if (Integer.bitCount(version) == 1) {
          cuts.add("cut-" + version);
          store.checkpoint(parent.resolve(cuts.getLast()));
        }
      }
      RecordStore.writeNow(store.disk(), List.of(late));
      expected.put(LISTINGS, 1);
    }
    try (RecordStore store = open("records", 18, INDEX)) {
      assertThat(read(store, INDEX)).isEqualTo(expected);
      assertCopiesAreReadable(store);
      assertThat(contactsInDictionaries(store)).isEmpty();
    }
    for (String cut : cuts) {
      try (RecordStore store = open(cut, 17, INDEX)) {
        assertThat(read(store, INDEX)).hasSizeGreaterThanOrEqualTo(LISTINGS / 2);
        assertCopiesAreReadable(store);
      }
    }
  }
}
