package io.evenkeel.store;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a new store with what can be read of one that was set aside, since the other members may be
 * damaged too. A group that is read whole is as good as before, and any other gets a {@link Flaw}.
 * The stamp is written last, so after a crash the work starts again.
 */
final class Rescue {
  private static final Logger LOG = LoggerFactory.getLogger(Rescue.class);
  private static final int BATCH_BYTES = 8 << 20;

  /** How many groups to look for if the store's map cannot be read. It suits 32,000 servers. */
  private static final int MOST_GROUPS = 1 << 17;

  private final RocksRemains remains;
  private final Disk disk;
  private final List<Disk.Step> batch = new ArrayList<>();
  private long batchBytes;
  private long listings;
  private long position;

  private Rescue(RocksRemains remains, Disk disk) {
    this.remains = remains;
    this.disk = disk;
  }

  /** Does whatever is left to do for the store that is open in that folder. */
  static void into(Disk disk, Path folder, String clusterId) {
    try {
      for (RocksFolder aside : new RocksFolder(folder).unrescued()) {
        if (disk.get(Disk.Table.RECORDS, Keys.STAMP) == null) {
          from(aside, disk, clusterId);
        }
        aside.markRescued();
      }
    } catch (IOException e) {
      throw new StoreException("cannot read the damaged stores beside " + folder + ": " + e, e);
    }
  }

  private static void from(RocksFolder aside, Disk disk, String clusterId) {
    try (var remains = new RocksRemains(aside)) {
      new Rescue(remains, disk).run(clusterId);
    } catch (IOException | RocksDBException | MalformedException e) {
      LOG.error("Nothing can be read of {}: {}", aside.path(), e.getMessage());
    }
  }

  private void run(String clusterId) {
    byte[] stamp = RecordStore.stampOf(RecordStore.FORMAT, clusterId, new byte[0]);
    byte[] found = remains.get(Keys.STAMP);
    if (found != null
        && !Arrays.equals(found, stamp)
        && !Arrays.equals(
            found, RecordStore.stampOf(Migration.COMPATIBLE, clusterId, new byte[0]))) {
      LOG.error("The damaged store is of another cluster or format, and is left unread");
      return;
    }
    byte[] kept = remains.get(Keys.KEPT_MAP);
    batch.add(
        RecordStore.put(Keys.KEPT_MAP, kept != null ? kept : KeptMap.CODEC.encode(KeptMap.LOST)));
    // States are asked for by key, which no damage nearby can hide.
    ClusterMap map = kept == null ? ClusterMap.EMPTY : KeptMap.CODEC.decode(kept).map();
    int groups = map.laidOut() ? map.groups().size() : MOST_GROUPS;
    for (int group = 0; group < groups; group++) {
      rescue(group);
      rescue(Keys.besides(group));
    }
    batch.add(RecordStore.put(Keys.STAMP, stamp));
    flush();
  }

  private void rescue(int slot) {
    byte[] stored = remains.get(Keys.of(slot, Keys.STATE));
    if (stored == null) {
      return;
    }
    try {
      GroupState state = RecordStore.STATE.decode(stored);
      Flaw flaw = copyRows(slot, state);
      batch.addAll(RecordStore.begin(slot, state));
      batch.add(RecordStore.mark(slot, flaw));
      LOG.warn(
          "Read {} of the {} listings and tombstones of group {} from the damaged store{}",
          listings,
          state.size(),
          Keys.groupIn(slot),
          flaw == Flaw.DOUBTED ? ", but they may be out of date" : "");
    } catch (MalformedException e) {
      LOG.error("Group {} has a record that makes no sense", Keys.groupIn(slot));
    }
  }

  private Flaw copyRows(int slot, GroupState state) {
    listings = 0;
    boolean allRead =
        remains.scan(
            Disk.Table.RECORDS,
            Keys.of(slot, Keys.LISTING),
            Keys.of(slot, Keys.LISTING + 1),
            row -> {
              listings++;
              add(GroupRepair.rowsOf(slot, RecordStore.LISTING.decode(row.value())), row);
            });
    var _ =
        remains.scan(
            Disk.Table.RECORDS,
            Keys.of(slot, Keys.RECEIPT),
            Keys.of(slot, Keys.RECEIPT + 1),
            row -> add(List.of(RecordStore.put(row.key(), row.value())), row));
    byte[] earlier = remains.get(Keys.of(slot, Keys.FLAW));
    boolean wasDoubted = earlier != null && RecordStore.FLAW.decode(earlier) == Flaw.DOUBTED;
    if (!copyUnapplied(slot, state) || remains.doubted() || wasDoubted) {
      return Flaw.DOUBTED;
    }
    if (listings == state.size()) {
      return Flaw.NONE;
    }
    return allRead && earlier == null ? Flaw.DOUBTED : Flaw.HOLES;
  }

  /** Copies the entries up to the first that is missing, and says whether none is. */
  private boolean copyUnapplied(int slot, GroupState state) {
    position = state.applied().position();
    return remains.scan(
        Disk.Table.LOG,
        Keys.entry(slot, position + 1),
        Keys.slot(slot + 1),
        row -> {
          if (Arrays.equals(row.key(), Keys.entry(slot, position + 1))) {
            position++;
            add(List.of(new Disk.Step.Put(Disk.Table.LOG, row.key(), row.value())), row);
          }
        });
  }

  private void add(List<Disk.Step> steps, Disk.Row read) {
    batch.addAll(steps);
    batchBytes += read.key().length + read.value().length;
    if (batchBytes >= BATCH_BYTES) {
      flush();
    }
  }

  private void flush() {
    RecordStore.writeNow(disk, List.copyOf(batch));
    batch.clear();
    batchBytes = 0;
  }
}
