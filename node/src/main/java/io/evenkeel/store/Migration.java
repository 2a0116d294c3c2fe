package io.evenkeel.store;

import io.evenkeel.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites a store of format 1, which held one index at a time. Its marks, moves and tombstones
 * gain the id of that index, and the listings stay as they are. Each batch notes in the stamp how
 * far the work has come, so after a crash it goes on from there.
 */
public final class Migration {
  static final int FROM = 1;

  /** Their rows are {@linkplain RowCodec read as they are}, so they need only a new stamp. */
  public static final List<Integer> COMPATIBLE = List.of(2, 3, 4, 5, 6);

  /** The format in the stamp of a store that is half rewritten, which no earlier release opens. */
  static final int UNDER_WAY = -2;

  private static final Logger LOG = LoggerFactory.getLogger(Migration.class);
  private static final int BATCH_BYTES = 4 << 20;

  record OldMarks(
      long mapVersion, long indexId, long nextSeqNo, long generation, long oldestMapVersion) {
    OldMarks {
      // Rewritten marks have the length of a list here, and a length of one reads as -1.
      if (indexId < 0) {
        throw new IllegalArgumentException("index " + indexId);
      }
    }

    Marks migrated() {
      return new Marks(
          mapVersion,
          indexId == 0 ? List.of() : List.of(new Marks.Counter(indexId, nextSeqNo)),
          generation,
          oldestMapVersion);
    }
  }

  /** The variants' names are stored, as hashes. */
  sealed interface OldEdit {
    record Write(Listing listing, boolean first) implements OldEdit {}

    record Reown(long hash, String id, Owner owner) implements OldEdit {}

    record Forget(long hash, String id) implements OldEdit {}
  }

  record OldEntry(LogPoint point, OldMarks marks, List<OldEdit> edits, @Nullable Receipt receipt) {
    Entry migrated() {
      return new Entry(
          point, marks.migrated(), edits.stream().map(this::migrated).toList(), receipt);
    }

    private Edit migrated(OldEdit edit) {
      return switch (edit) {
        case OldEdit.Write(Listing listing, boolean first) -> new Edit.Write(listing, first);
        case OldEdit.Reown(long hash, String id, Owner owner) ->
            new Edit.Reown(marks.indexId, hash, id, owner);
        case OldEdit.Forget(long hash, String id) -> new Edit.Forget(marks.indexId, hash, id);
      };
    }
  }

  record OldState(LogPoint applied, OldMarks marks, long moved, Map<Integer, Long> shares) {
    GroupState migrated() {
      return new GroupState(
          applied,
          marks.migrated(),
          moved,
          shares.isEmpty() ? Map.of() : Map.of(marks.indexId, shares));
    }
  }

  private static final RowCodec<OldEntry> OLD_ENTRY = new RowCodec<>(OldEntry.class);
  private static final RowCodec<OldState> OLD_STATE = new RowCodec<>(OldState.class);

  private final RecordStore store;
  private final String clusterId;
  private final List<Disk.Step> batch = new ArrayList<>();

  Migration(RecordStore store, String clusterId) {
    this.store = store;
    this.clusterId = clusterId;
  }

  /** Whether a store with that format in its stamp has rows that must be rewritten. */
  public static boolean isDue(int format) {
    return format == FROM || format == UNDER_WAY;
  }

  /** Reads a state of such a store, whether or not it has been rewritten. */
  public static GroupState stateIn(byte[] row) {
    return eitherFormat(row, old -> OLD_STATE.decode(old).migrated(), RecordStore.STATE);
  }

  /** The same for an entry. */
  public static Entry entryIn(byte[] row) {
    return eitherFormat(row, old -> OLD_ENTRY.decode(old).migrated(), RecordStore.ENTRY);
  }

  private static <T> T eitherFormat(byte[] row, Function<byte[], T> old, RowCodec<T> rewritten) {
    try {
      return RowCodec.isTagged(row) ? rewritten.decode(row) : old.apply(row);
    } catch (MalformedException _) {
      return rewritten.decode(row);
    }
  }

  /**
   * Blocks until the store is durably in the present format.
   *
   * @param from the key in the log at which to start. The groups before its group are done
   */
  void run(byte[] from) {
    LOG.info("Rewriting the record store from format {} to {}", FROM, RecordStore.PLAIN_FORMAT);
    int first = Keys.slotOf(from);
    for (int group : store.groups()) {
      if (group >= first) {
        rewriteLog(group == first ? from : Keys.slot(group), Keys.slot(group + 1));
        rewriteRecords(group);
        write(UNDER_WAY, Keys.slot(group + 1));
      }
    }
    write(RecordStore.PLAIN_FORMAT, new byte[0]);
  }

  private void rewriteLog(byte[] from, byte[] to) {
    long bytes = 0;
    try (Disk.Cursor cursor = store.disk().cursor(Disk.Table.LOG, from, to)) {
      for (Disk.Row row; (row = cursor.next()) != null; bytes += row.value().length) {
        if (bytes >= BATCH_BYTES) {
          write(UNDER_WAY, row.key());
          bytes = 0;
        }
        Entry entry = store.decode(OLD_ENTRY, row.value()).migrated();
        batch.add(new Disk.Step.Put(Disk.Table.LOG, row.key(), RecordStore.ENTRY.encode(entry)));
      }
    }
  }

  /** A group with no state is a half-made copy, which is discarded when it is opened. */
  private void rewriteRecords(int group) {
    OldState state = store.read(Keys.of(group, Keys.STATE), OLD_STATE);
    if (state == null) {
      return;
    }
    batch.add(
        RecordStore.put(Keys.of(group, Keys.STATE), RecordStore.STATE.encode(state.migrated())));
    try (Disk.Cursor cursor =
        store.cursor(Keys.of(group, Keys.TOMBSTONE), Keys.of(group, Keys.RECEIPT))) {
      for (Disk.Row row; (row = cursor.next()) != null; ) {
        byte[] key =
            Keys.of(group, Keys.kindOf(row.key()), state.marks.indexId, Keys.number(row.key(), 0));
        batch.add(RecordStore.delete(row.key()));
        batch.add(RecordStore.put(key, row.value()));
      }
    }
  }

  private void write(int format, byte[] migratedBelow) {
    batch.add(RecordStore.stamp(format, clusterId, migratedBelow));
    RecordStore.writeNow(store.disk(), List.copyOf(batch));
    batch.clear();
  }
}
