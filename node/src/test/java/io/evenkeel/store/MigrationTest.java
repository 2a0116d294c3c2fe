package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.rescue.Rescue;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Codec;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MigrationTest {
  /** {@link FormatTest#ENTRY} as format 1 stored it. */
  private static final byte[] OLD_ENTRY =
      HexFormat.of()
          .parseHex(
              "0a10020e0a12000313020e0302c3a901027b7d0601080a0c0204120019dc020161040400304704"
                  + "0162010204010106080a");

  /** The listing of that entry, as formats 1 to 4 stored it. */
  private static final byte[] OLD_LISTING =
      HexFormat.of().parseHex("0e0302c3a901027b7d0601080a0c020412");

  private static final List<Integer> GROUPS = List.of(0, 3);

  /** Enough for more than one batch in each group. */
  private static final int LARGE_ENTRIES = 6;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void aStoreOfFormatOneOpensWholeWhereverItsMigrationWasCutShort(int batchesBeforeCrash) {
    try (Disk disk = RocksDisk.open(folder)) {
      var written = new CompletableFuture<Void>();
      disk.writeAndSync(oldStore(), () -> written.complete(null));
      written.join();
      assertThatThrownBy(() -> new RecordStore(crashing(disk, batchesBeforeCrash), "c"))
          .hasMessage("crash");
    }

    try (var store = Rescue.openStore(folder, "c")) {
      assertIsMigrated(store);
      for (int group : GROUPS) {
        assertThat(store.tombstones(group, 7, false, 0, 9)).isEqualTo(Map.of(7L, "brief"));
        assertThat(store.tombstones(group, 7, true, 0, 9)).isEqualTo(Map.of(3L, "lasting"));
        assertThat(store.disk().get(Disk.Table.LOG, Keys.entry(group, 0)))
            .isEqualTo(RecordStore.ENTRY.encode(FormatTest.ENTRY));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aDamagedStoreOfFormatOneIsRescuedWhereverItsMigrationWasCutShort(int batchesBeforeCrash)
      throws IOException {
    Path records = folder.resolve("records");
    List<String> ids = List.of("a", "b");
    var steps = oldStore();
    for (int group : GROUPS) {
      for (String id : ids) {
        steps.addAll(
            GroupRepair.rowsOf(
                RecordStore.LISTING::encode,
                group,
                new Listing(7, 1, id, new byte[1], 1, false, 0, 0, 1, Owner.of(1))));
      }
    }
    try (Disk disk = RocksDisk.open(records)) {
      RecordStore.writeNow(disk, steps);
      assertThatThrownBy(() -> new RecordStore(crashing(disk, batchesBeforeCrash), "c"))
          .hasMessage("crash");
    }
    new RocksFolder(records).markDamaged("a bad byte", false);

    try (var store = Rescue.openStore(records, "c")) {
      assertIsMigrated(store);
      for (int group : GROUPS) {
        assertThat(ids).allMatch(id -> store.get(group, 7, 1, id) != null);
        assertThat(store.flaw(group)).isEqualTo(Flaw.NONE);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void aLaterFormatNeedsOneWriteAndLosesNothingIfTheDiskIsTooFullForIt(int format) {
    byte[] key = Keys.listing(0, 7, -2, "é");
    byte[] state = HexFormat.of().parseHex("0a10" + "02010e0a1200" + "00" + "010e010202");
    try (Disk disk = RocksDisk.open(folder)) {
      RecordStore.writeNow(
          disk,
          List.of(
              RecordStore.stamp(format, "c", new byte[0]),
              RecordStore.put(Keys.of(0, Keys.STATE), state),
              RecordStore.put(Keys.of(0, Keys.LOG_START), HexFormat.of().parseHex("0a10")),
              RecordStore.put(key, OLD_LISTING)));
      assertThatThrownBy(() -> new RecordStore(crashing(disk, 0), "c")).hasMessage("crash");
      assertThat(disk.get(Disk.Table.RECORDS, Keys.stamp()))
          .isEqualTo(RecordStore.stampOf(format, "c", new byte[0]));

      var store = new RecordStore(crashing(disk, 1), "c");

      assertThat(disk.get(Disk.Table.RECORDS, Keys.stamp()))
          .isEqualTo(RecordStore.stampOf(RecordStore.PLAIN_FORMAT, "c", new byte[0]));
      assertThat(disk.get(Disk.Table.RECORDS, key)).isEqualTo(OLD_LISTING);
      assertThat(FilledStore.logOf(store, 0).lastMarks()).isEqualTo(FormatTest.ENTRY.marks());
      assertThat(store.get(0, 7, -2, "é"))
          .usingRecursiveComparison()
          .isEqualTo(FormatTest.ENTRY.edits().getFirst().applyTo(null));
    }
  }

  private static void assertIsMigrated(RecordStore store) {
    for (int group : GROUPS) {
      assertThat(store.read(Keys.of(group, Keys.STATE), RecordStore.STATE))
          .isEqualTo(
              new GroupState(
                  LogPoint.ORIGIN, FormatTest.ENTRY.marks(), 4, Map.of(7L, Map.of(1, 2L))));
      for (int position = 1; position <= LARGE_ENTRIES; position++) {
        byte[] entry = store.disk().get(Disk.Table.LOG, Keys.entry(group, position));
        assertThat(RecordStore.ENTRY.decode(entry).edits().getFirst().indexId()).isEqualTo(7);
      }
    }
  }

  private static List<Disk.Step> oldStore() {
    var stamp = new ByteWriter();
    stamp.writeInt(1);
    stamp.writeString("c");
    var steps = new ArrayList<>(List.of(RecordStore.put(Keys.stamp(), stamp.toByteArray())));
    var marks = new Migration.OldMarks(1, 7, 5, 9, 0);
    var state = new Migration.OldState(LogPoint.ORIGIN, marks, 4, Map.of(1, 2L));
    var large =
        new Migration.OldEntry(
            LogPoint.ORIGIN,
            marks,
            List.of(new Migration.OldEdit.Forget(2, "x".repeat(1 << 20))),
            null);
    for (int group : GROUPS) {
      steps.add(
          RecordStore.put(
              Keys.of(group, Keys.STATE), Codec.of(Migration.OldState.class).encode(state)));
      steps.add(RecordStore.put(Keys.of(group, Keys.TOMBSTONE, 7), "brief".getBytes(UTF_8)));
      steps.add(
          RecordStore.put(Keys.of(group, Keys.LASTING_TOMBSTONE, 3), "lasting".getBytes(UTF_8)));
      for (int position = 0; position <= LARGE_ENTRIES; position++) {
        byte[] entry = position == 0 ? OLD_ENTRY : Codec.of(Migration.OldEntry.class).encode(large);
        steps.add(new Disk.Step.Put(Disk.Table.LOG, Keys.entry(group, position), entry));
      }
    }
    return steps;
  }

  private static Disk crashing(Disk disk, int batches) {
    var left = new AtomicInteger(batches);
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("writeAndSync") && left.getAndDecrement() == 0) {
            throw new IllegalStateException("crash");
          }
          return method.invoke(disk, arguments);
        };
    return (Disk)
        Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);
  }
}
