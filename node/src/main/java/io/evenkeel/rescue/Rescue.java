package io.evenkeel.rescue;

import io.evenkeel.store.Absences;
import io.evenkeel.store.Compressor;
import io.evenkeel.store.Disk;
import io.evenkeel.store.Flaw;
import io.evenkeel.store.GroupRepair;
import io.evenkeel.store.GroupState;
import io.evenkeel.store.Header;
import io.evenkeel.store.Holes;
import io.evenkeel.store.KeptMap;
import io.evenkeel.store.Keys;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordStore;
import io.evenkeel.store.RocksDisk;
import io.evenkeel.store.RocksFolder;
import io.evenkeel.store.Spares;
import io.evenkeel.store.StoreException;
import io.evenkeel.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a new store with what can be read of one that was set aside, since the other members may be
 * damaged too. A group that is read whole is as good as before. Any other gets a {@link Flaw}, and
 * as {@link Spares} whatever else the files have of it. The stamp is written last, so after a crash
 * the work starts again.
 */
public final class Rescue {
  private static final Logger LOG = LoggerFactory.getLogger(Rescue.class);
  private static final int BATCH_BYTES = 8 << 20;

  /** How many groups to look for if the store's map cannot be read. It suits 32,000 servers. */
  private static final int MOST_GROUPS = 1 << 17;

  private final @Nullable RocksRemains remains;
  private final Gleaning gleaning;
  private final Disk disk;
  private final Compressor compressor;
  private final List<Disk.Step> batch = new ArrayList<>();
  private final KeptMap.Kept kept;
  private final FlawedCopies flawed;
  private final Map<Integer, Absences> absences = new HashMap<>();
  private long batchBytes;
  private long listings;
  private long position;

  private Rescue(@Nullable RocksRemains remains, Gleaning gleaning, Disk disk) {
    this.remains = remains;
    this.gleaning = gleaning;
    this.disk = disk;
    compressor = gleaning.compressorFor(disk);
    kept = Objects.requireNonNullElse(gleaning.kept(), KeptMap.LOST);
    flawed = new FlawedCopies(kept.map());
  }

  /** Opens or creates a real store in the folder. Of a damaged one it keeps what can be read. */
  public static RecordStore openStore(Path folder, String clusterId) {
    try {
      return RecordStore.open(folder, clusterId, disk -> into(disk, folder, clusterId));
    } catch (StoreException e) {
      discardUnfinished(new RocksFolder(folder));
      throw e;
    }
  }

  /** Does whatever is left to do for the store that is open in that folder. */
  private static void into(RocksDisk disk, Path folder, String clusterId) {
    try {
      for (RocksFolder aside : sourcesOf(new RocksFolder(folder))) {
        if (disk.get(Disk.Table.RECORDS, Keys.stamp()) == null) {
          from(aside, disk, clusterId);
          disk.flush(); // A bad byte in the write-ahead log would cost the rest of a large batch.
        }
        aside.markRescued();
      }
    } catch (IOException e) {
      throw new StoreException("cannot read the damaged stores beside " + folder + ": " + e, e);
    }
  }

  /**
   * Empties a closed store that a rescue had begun to fill, since all its rows are in the source.
   * Deleting only the rows would free no room until a compaction, which a full disk cannot make.
   */
  private static void discardUnfinished(RocksFolder folder) {
    try {
      if (!sourcesOf(folder).isEmpty() && lacksStamp(folder)) {
        folder.empty();
      }
    } catch (IOException | RocksDBException | StoreException e) {
      LOG.debug("{} is left as it is", folder.path(), e);
    }
  }

  private static List<RocksFolder> sourcesOf(RocksFolder folder) throws IOException {
    return folder.asides().stream().filter(RocksFolder::isUnrescued).toList();
  }

  private static boolean lacksStamp(RocksFolder folder) throws IOException, RocksDBException {
    try (var store = new RocksRemains(folder)) {
      return !store.untrusted() && store.lacks(Keys.stamp());
    }
  }

  private static void from(RocksFolder aside, Disk disk, String clusterId) throws IOException {
    try (RocksRemains remains = open(aside)) {
      var gleaning = new Gleaning(aside);
      if (gleaning.mayBeOf(clusterId)) {
        new Rescue(remains, gleaning, disk).run(clusterId);
      } else {
        LOG.error("The damaged store is of another cluster or format, and is left unread");
      }
    }
  }

  private static @Nullable RocksRemains open(RocksFolder aside) {
    try {
      return new RocksRemains(aside);
    } catch (IOException | RocksDBException e) {
      LOG.error(
          "{} cannot be opened, so each file is read alone: {}", aside.path(), e.getMessage());
      return null;
    }
  }

  private void run(String clusterId) throws IOException {
    batch.add(RecordStore.put(Keys.keptMap(), KeptMap.encode(kept)));
    // States are asked for by key, which no damage nearby can hide.
    int groups = kept.map().laidOut() ? kept.map().groups().size() : MOST_GROUPS;
    // The newest map that can be read may be from before a split.
    groups = gleaning.groups().stream().map(id -> id + 1).reduce(groups, Math::max);
    for (int group = 0; group < groups; group++) {
      boolean copied =
          remains != null && (rescue(remains, group) || rescue(remains, Keys.besides(group)));
      if (!copied && gleaning.groups().contains(group) && !wasDropped(group)) {
        LOG.warn("Group {} has only scraps in the damaged store", group);
        end(group, gleaning.state(group), Flaw.UNTRUSTED);
      }
    }
    flush();
    if (!flawed.byGroup().isEmpty()) {
      Map<Integer, Absences> known = gleaning.mayHaveForgotten() ? absences() : Map.of();
      gleaning.keep(flawed, known, compressor);
      if (!known.isEmpty()) {
        narrowHoles(known);
      }
    }
    batch.add(RecordStore.stamp(gleaning.format(), clusterId, new byte[0]));
    flush();
  }

  private Map<Integer, Absences> absences() throws IOException {
    return remains == null ? gleaning.absences() : absences;
  }

  /**
   * Marks the listings of which only the key was read. A copy that then accounts for as many as its
   * state counts has no other holes, and so can overrule a member that still has a forgotten one.
   */
  private void narrowHoles(Map<Integer, Absences> known) throws IOException {
    gleaning.readKeys(
        key -> {
          int group = Keys.groupIn(Keys.slotOf(key));
          Absences had = known.get(group);
          Spares copy = flawed.byGroup().get(group);
          if (had == null || copy == null || had.slot() != Keys.slotOf(key)) {
            return;
          }
          if (!had.state().shares().containsKey(Keys.number(key, 0))) {
            return; // The keys of a deleted index stay in the files.
          }
          byte[] own = Keys.movedTo(copy.slot(), key);
          if (disk.get(Disk.Table.RECORDS, own) == null && !had.lacks().test(key)) {
            var mark = new Disk.Row(Holes.markOf(own), new byte[0]);
            add(List.of(RecordStore.put(mark.key(), mark.value())), mark);
          }
        });
    flush();
    flawed
        .byGroup()
        .forEach(
            (group, copy) -> {
              Absences had = known.get(group);
              if (had != null
                  && count(copy.slot(), Keys.LISTING) + count(copy.slot(), Keys.HOLES)
                      == had.state().size()) {
                batch.add(new Holes(had.state(), List.of()).storeIn(copy.slot()));
              }
            });
  }

  /** The rows of that kind that belong to some index. */
  private long count(int slot, int kind) {
    long rows = 0;
    try (Disk.Cursor cursor =
        disk.cursor(Disk.Table.RECORDS, Keys.of(slot, kind, 0), Keys.of(slot, kind + 1))) {
      while (cursor.next() != null) {
        rows++;
      }
    }
    return rows;
  }

  private boolean wasDropped(int group) {
    return remains != null
        && !remains.untrusted()
        && remains.lacks(Keys.of(group, Keys.STATE))
        && remains.lacks(Keys.of(Keys.besides(group), Keys.STATE));
  }

  /** Says whether the slot has a copy. */
  private boolean rescue(RocksRemains remains, int slot) {
    byte[] stored = remains.get(Keys.of(slot, Keys.STATE));
    if (stored == null) {
      return false;
    }
    try {
      GroupState state = gleaning.stateIn(stored);
      Flaw flaw = copyRows(remains, slot, state);
      GroupState newest = gleaning.state(Keys.groupIn(slot));
      boolean passed = flaw == Flaw.UNTRUSTED && newest.applied().compareTo(state.applied()) > 0;
      if (passed) {
        batch.add(RecordStore.dropLog(slot));
      }
      end(slot, passed ? newest : state, flaw);
      LOG.warn(
          "Read {} of the {} listings and tombstones of group {} from the damaged store{}",
          listings,
          state.size(),
          Keys.groupIn(slot),
          flaw == Flaw.UNTRUSTED ? ", but they may be out of date" : "");
      return true;
    } catch (MalformedException e) {
      LOG.error("Group {} has a record that makes no sense", Keys.groupIn(slot));
      batch.addAll(RecordStore.wipe(slot));
      return false;
    }
  }

  private void end(int slot, GroupState state, Flaw flaw) {
    batch.addAll(RecordStore.begin(slot, state));
    batch.add(RecordStore.mark(slot, flaw));
    if (flaw != Flaw.NONE) {
      var spares = new Spares(disk, compressor, slot);
      flawed.add(spares, state.depth());
      if (gleaning.wasOutdated(Keys.groupIn(slot))) {
        batch.add(spares.markOutdated(state.marks()));
      }
    }
  }

  private Flaw copyRows(RocksRemains remains, int slot, GroupState state) {
    listings = 0;
    var missed = new ArrayList<Holes.Span>();
    missed.addAll(
        remains.scan(
            Disk.Table.RECORDS,
            Keys.of(slot, Keys.LISTING),
            Keys.of(slot, Keys.LISTING + 1),
            row -> {
              if (!Keys.isHeader(row.key()) && !copyListing(remains, slot, row)) {
                missed.add(new Holes.Span(row.key(), row.key()));
              }
            }));
    var _ =
        remains.scan(
            Disk.Table.RECORDS,
            Keys.of(slot, Keys.RECEIPT),
            Keys.of(slot, Keys.RECEIPT + 1),
            row -> add(List.of(RecordStore.put(row.key(), row.value())), row));
    boolean allRead = missed.isEmpty();
    Flaw flaw = copyLog(remains, slot, state, allRead);
    if (remains.lacks(Keys.of(slot, Keys.FLAW)) && (!allRead || listings == state.size())) {
      absences.put(Keys.groupIn(slot), new Absences(state, slot, remains::lacks));
      if (flaw != Flaw.NONE && gleaning.mayHaveForgotten()) {
        batch.add(new Holes(state, missed).storeIn(slot));
      }
    }
    return flaw;
  }

  /** Folds its header in. If that may be lost, so may its owner, and the listing is a hole. */
  private boolean copyListing(RocksRemains remains, int slot, Disk.Row row) {
    byte[] key = Keys.headerOf(row.key());
    byte[] header = remains.get(key);
    if (header == null && !remains.readsAsAbsent(key)) {
      return false;
    }
    Listing listing = compressor.listingIfWhole(row.value());
    if (listing == null) {
      return false;
    }
    listings++;
    add(
        GroupRepair.rowsOf(
            compressor::encode,
            slot,
            header == null ? listing : Header.CODEC.decode(header).applyTo(listing)),
        row);
    return true;
  }

  /** Ends the copying, and judges the copy. */
  private Flaw copyLog(RocksRemains remains, int slot, GroupState state, boolean allRead) {
    byte[] earlier = remains.get(Keys.of(slot, Keys.FLAW));
    boolean wasUntrusted =
        earlier == null
            ? !remains.lacks(Keys.of(slot, Keys.FLAW))
            : RecordStore.FLAW.decode(earlier) == Flaw.UNTRUSTED;
    if (!copyUnapplied(remains, slot, state) || remains.untrusted() || wasUntrusted) {
      return Flaw.UNTRUSTED;
    }
    if (listings == state.size()) {
      return Flaw.NONE;
    }
    return allRead && earlier == null ? Flaw.UNTRUSTED : Flaw.HOLES;
  }

  /** Copies the entries up to the first that is missing, and says whether none is. */
  private boolean copyUnapplied(RocksRemains remains, int slot, GroupState state) {
    position = state.applied().position();
    var unreadable = new ArrayList<byte[]>();
    return remains
            .scan(
                Disk.Table.LOG,
                Keys.entry(slot, position + 1),
                Keys.slot(slot + 1),
                row -> {
                  byte[] entry = gleaning.rewritten(row.value(), compressor);
                  if (entry == null) {
                    unreadable.add(row.key());
                  } else if (Arrays.equals(row.key(), Keys.entry(slot, position + 1))) {
                    position++;
                    add(List.of(new Disk.Step.Put(Disk.Table.LOG, row.key(), entry)), row);
                  }
                })
            .isEmpty()
        && unreadable.isEmpty();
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
