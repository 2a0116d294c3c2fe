package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.wire.Hashes;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A failure here means that stored data changes its meaning: raise the format's version. */
class FormatTest {
  private static final Listing LISTING =
      new Listing(7, -2, "é", "{}".getBytes(UTF_8), 3, true, 4, 5, 6, new Owner(1, 2, 9));

  static final Entry ENTRY =
      new Entry(
          new LogPoint(5, 8),
          new Marks(1, List.of(new Marks.Counter(7, 5)), 9, 0),
          List.of(
              new Edit.Write(LISTING, false),
              new Edit.Reown(7, 1, "a", Owner.of(2)),
              new Edit.Forget(7, 2, "b")),
          new Receipt(
              new RequestId(1, 2), List.of(new Receipt.Item(Receipt.Fate.UPDATED, 3, 4, 5))));

  @Test
  void theLayoutOfStoredRecordsIsPinned() {
    assertThat(RecordStore.FORMAT).isEqualTo(17);
    assertThat(RecordStore.PLAIN_FORMAT).isEqualTo(7);
    assertThat(RecordStore.ENTRY.describe())
        .isEqualTo(
            "Entry(point: LogPoint(epoch: Long, position: Long), marks: Marks(mapVersion: "
                + "Long, counters: List<Counter(indexId: Long, nextSeqNo: Long)>, generation: Long, "
                + "oldestMapVersion: Long, clockNanos: Long), edits: List<Edit{Forget(indexId: Long, hash: Long, id: "
                + "String) | Reown(indexId: Long, hash: Long, id:"
                + " String, owner: Owner(server: Integer, previous: Integer, generation: Long)) |"
                + " Touch(indexId: Long, hash: Long, id: String, stamps: Stamps(epoch: Long, loggedAt:"
                + " Long, askedAt: Long, router: Long, routerNanos: Long, versionAge: Long)) |"
                + " Write(listing: Listing(indexId: Long, hash: Long, id: String, source: "
                + "byte[]?, version: Long, external: Boolean, seqNo: Long, term: Long, "
                + "mappingVersion: Integer, owner: Owner, stamps: Stamps), first: Boolean)}>, receipt: "
                + "Receipt(request: RequestId(router: Long, number: Long), items: List<Item(fate:"
                + " Fate[CREATED, UPDATED, DELETED, NOT_FOUND, CONFLICT, CONFLICT_ABSENT, DEFERRED], "
                + "version: Long, seqNo: Long, term: Long)>)?, millis: Long)");
    assertThat(EntryHistory.LINK.describe())
        .startsWith("EntryLink(marks: Marks(")
        .endsWith("previous: LogPoint(epoch: Long, position: Long), previousMarks: Marks)");
    assertThat(RecordStore.STATE.describe())
        .isEqualTo(
            "GroupState(applied: LogPoint(epoch: Long, position: Long), marks: "
                + "Marks(mapVersion: Long, counters: List<Counter(indexId: Long, nextSeqNo: Long)>, "
                + "generation: Long, oldestMapVersion: Long, clockNanos: Long), moved: Long, "
                + "shares: Map<Long, Map<Integer, Long>>, depth: Integer)");
    assertThat(Header.CODEC.describe())
        .startsWith("Header(term: Long, seqNo: Long, owner: Owner(")
        .contains("), stamps: Stamps(");
  }

  @Test
  void theLayoutOfTheKeptMapIsPinned() {
    assertThat(Hashes.of(KeptMap.CODEC.describe(ClusterMap.KEPT_LEVEL)))
        .as(KeptMap.CODEC.describe(ClusterMap.KEPT_LEVEL))
        .isEqualTo(9164069654628547774L);
  }

  @Test
  void theBytesOfAnEntryArePinned() {
    assertThat(hex(RecordStore.ENTRY.encode(ENTRY)))
        .isEqualTo(
            "0f0a1002010e0a1200000313020e0302c3a901027b7d0601080a0c0204120000000000000019dc0e020161"
                + "04040030470e040162010204010106080a00");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0a1002010e0a12000313020e0302c3a901027b7d0601080a0c0204120019dc0e02016104040030470e04"
            + "0162010204010106080a",
        "0b0a1002010e0a1200000313020e0302c3a901027b7d0601080a0c0204120000000000000019dc0e020161"
            + "04040030470e040162010204010106080a",
        "0d0a1002010e0a1200000313020e0302c3a901027b7d0601080a0c0204120000000000000019dc0e020161"
            + "04040030470e040162010204010106080a"
      })
  void anEntryOfFormatFourToSixIsReadAsItIs(String row) {

    assertThat(RecordStore.ENTRY.decode(HexFormat.of().parseHex(row)))
        .usingRecursiveComparison()
        .isEqualTo(ENTRY);
  }

  @Test
  void keysArePinned() {
    assertThat(hex(Keys.of(3, Keys.STATE))).isEqualTo("0000000300");
    assertThat(hex(Keys.of(3, Keys.LOG_START))).isEqualTo("0000000301");
    assertThat(hex(Keys.listing(3, 7, -2, "é")))
        .isEqualTo("0000000302" + "0000000000000007" + "fffffffffffffffe" + "c3a9");
    assertThat(hex(Keys.headerOf(Keys.listing(3, LISTING))))
        .isEqualTo("0000000302" + "0000000000000007" + "fffffffffffffffe" + "c3a9" + "ff");
    assertThat(hex(Keys.of(3, Keys.TOMBSTONE, 7, 4)))
        .isEqualTo("0000000303" + "0000000000000007" + "0000000000000004");
    assertThat(hex(Keys.tombstone(3, LISTING)))
        .isEqualTo("0000000304" + "0000000000000007" + "0000000000000004");
    assertThat(hex(Keys.receipt(3, new RequestId(1, 2))))
        .isEqualTo("0000000305" + "0000000000000001" + "0000000000000002");
    assertThat(hex(Keys.of(Keys.besides(3), Keys.FLAW))).isEqualTo("4000000306");
    assertThat(hex(Keys.entry(3, 8))).isEqualTo("00000003" + "0000000000000008");
    assertThat(hex(Keys.time(2))).isEqualTo("fffffffffd" + "0000000000000002");
    assertThat(hex(Keys.history(2))).isEqualTo("ffffffffff" + "0000000000000002");
    assertThat(Hashes.of("job-1")).isEqualTo(3317794744853640908L);
  }

  private static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }
}
