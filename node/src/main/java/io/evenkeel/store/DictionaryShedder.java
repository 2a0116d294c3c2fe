package io.evenkeel.store;

import static java.util.Objects.requireNonNull;

import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.runtime.Platform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the dictionaries of indexes that are gone, and those of 0.3.0, which have pieces of
 * single listings and served any index. Thread-safe.
 *
 * <ol>
 *   <li>A dictionary is <em>retired</em>. From then on the disk's thread compresses anew any row
 *       that it is given with one, so no more are stored.
 *   <li>A <em>sweep</em> reads the store a page at a time, and rewrites those that it has.
 *   <li>The dictionary's own rows are deleted. A crash keeps a prefix of the batches, so it never
 *       keeps that one without the sweep's. The next run sweeps again.
 * </ol>
 *
 * <p>The dictionary stays in memory for the rest of the run, for cursors that are already open.
 */
public final class DictionaryShedder {
  private static final Logger LOG = LoggerFactory.getLogger(DictionaryShedder.class);
  private static final int PAGE_BYTES = 256 << 10;
  private static final Duration RETRY = Duration.ofSeconds(2);

  /** A sweep rests this many times as long as it works. */
  private static final int REST_PER_WORK = 3;

  /** After every key that can hold a listing. */
  private static final byte[] END = {-1, -1, -1, -1, -1, Byte.MAX_VALUE};

  private final RecordStore store;
  private volatile @Nullable Set<Long> indexes;
  private boolean busy;

  /** What has been written or deleted since a page's reading began. Only on the disk's thread. */
  private @Nullable List<Disk.Step> sincePageBegan;

  DictionaryShedder(RecordStore store) {
    this.store = store;
  }

  /** Takes the cluster's feature level and the ids of its indexes. It does not block. */
  public void follow(int level, Set<Long> indexIds) {
    if (level >= Compressor.OWNED_DICTIONARIES_LEVEL && !indexIds.equals(indexes)) {
      indexes = indexIds;
      store.compressor.keepToOwnDictionaries();
      review();
    }
  }

  /** Begins a sweep if one is due. */
  synchronized void review() {
    if (!busy && !due().isEmpty()) {
      busy = true;
      later(Duration.ZERO, this::begin);
    }
  }

  private List<ZstdDictionary> due() {
    Set<Long> live = indexes;
    return live == null
        ? List.of()
        : store.compressor.stored().stream()
            .filter(each -> each.isRetired() || !live.contains(each.indexId()))
            .toList();
  }

  private synchronized void end() {
    busy = false;
    review();
  }

  private void later(Duration pause, Runnable step) {
    Runnable guarded =
        () -> {
          try {
            step.run();
          } catch (StoreException e) {
            LOG.debug("The next run will shed the dictionaries", e);
          }
        };
    var _ = Platform.after(pause).thenRun(() -> store.disk().inBackground(guarded));
  }

  /** The groups soon drop a deleted index's listings, so those are waited for and not rewritten. */
  private void begin() {
    List<ZstdDictionary> ready = due().stream().filter(each -> !holds(each.indexId())).toList();
    if (ready.isEmpty()) {
      later(RETRY, this::end);
      return;
    }
    var sweep = new Sweep(ready);
    ready.forEach(ZstdDictionary::retire);
    store.disk().screen(this::screen);
    if (sweep.readsEveryIndex()) {
      store.trainer.chooseFirst(requireNonNull(indexes));
    }
    sweep.write(List.of(), Duration.ZERO);
  }

  private boolean holds(long indexId) {
    for (int group : indexId == ZstdDictionary.NO_INDEX ? List.<Integer>of() : store.groups()) {
      try (RecordReader.Scan scan = store.scan(group, indexId)) {
        if (scan.next() != null) {
          return true;
        }
      }
    }
    return false;
  }

  private List<Disk.Step> screen(List<Disk.Step> batch) {
    if (sincePageBegan != null) {
      sincePageBegan.addAll(batch);
    }
    return batch.stream()
        .map(step -> step instanceof Disk.Step.Put put ? renewed(put) : step)
        .toList();
  }

  /** The same step, unless its row needs a retired dictionary. */
  private Disk.Step.Put renewed(Disk.Step.Put put) {
    boolean entry = put.table() == Disk.Table.LOG;
    if (!(entry ? EntryHistory.hasEntry(put.key()) : Keys.hasListing(put.key()))) {
      return put;
    }
    byte[] row = store.decodeWith(each -> store.compressor.renewed(each, entry), put.value());
    return Arrays.equals(row, put.value()) ? put : new Disk.Step.Put(put.table(), put.key(), row);
  }

  /** One pass over both tables. Each step runs after the last, on some thread. */
  private final class Sweep {
    private final List<ZstdDictionary> retired;
    private final Set<Long> owners = new HashSet<>();
    private Disk.Table table = Disk.Table.RECORDS;
    private byte @Nullable [] next = new byte[0];

    Sweep(List<ZstdDictionary> retired) {
      this.retired = retired;
      retired.forEach(each -> owners.add(each.indexId()));
    }

    boolean readsEveryIndex() {
      return owners.contains(ZstdDictionary.NO_INDEX);
    }

    /** Stores the rows of a page that nobody has changed since, and goes on once they show. */
    void write(List<Disk.Step.Put> page, Duration rest) {
      store
          .disk()
          .submit(
              () -> {
                List<Disk.Step> since = sincePageBegan;
                sincePageBegan = null;
                return since == null ? List.of() : untouched(page, since);
              },
              false,
              () -> later(rest, this::watch));
    }

    private void watch() {
      if (next == null) {
        finish();
      } else if (readsEveryIndex() && store.space() != DiskSpace.Level.AMPLE) {
        later(RETRY, this::watch);
      } else {
        store
            .disk()
            .submit(
                () -> {
                  sincePageBegan = new ArrayList<>();
                  return List.of();
                },
                false,
                () -> later(Duration.ZERO, this::read));
      }
    }

    private void read() {
      long began = Platform.nanoTime();
      var page = new ArrayList<Disk.Step.Put>();
      try (Disk.Cursor rows = store.disk().cursor(table, requireNonNull(next), END)) {
        Disk.Row row;
        for (long bytes = 0; (row = rows.next()) != null && bytes < PAGE_BYTES; ) {
          byte[] key = row.key();
          bytes += key.length + row.value().length;
          if (isOfAnotherIndex(key)) {
            rows.seek(Keys.of(Keys.slotOf(key), Keys.LISTING, Keys.number(key, 0) + 1));
            continue;
          }
          var stored = new Disk.Step.Put(table, key, row.value());
          Disk.Step.Put fresh = renewed(stored);
          if (!fresh.equals(stored)) {
            page.add(fresh);
            store.disk().replaced(table == Disk.Table.RECORDS ? row.value().length : 0);
          }
        }
        next = row != null ? row.key() : table == Disk.Table.RECORDS ? new byte[0] : null;
        table = row != null ? table : Disk.Table.LOG;
      }
      write(page, Duration.ofNanos(REST_PER_WORK * (Platform.nanoTime() - began)));
    }

    private boolean isOfAnotherIndex(byte[] key) {
      return !readsEveryIndex()
          && table == Disk.Table.RECORDS
          && Keys.isOfKind(key, Keys.LISTING)
          && !owners.contains(Keys.number(key, 0));
    }

    private void finish() {
      store
          .disk()
          .writeAndSync(
              retired.stream()
                  .flatMap(each -> DictionaryRows.stepsToDelete(each).stream())
                  .toList(),
              () -> {
                retired.forEach(ZstdDictionary::deleted);
                store.disk().madeRoom();
                LOG.info("Deleted {} compression dictionaries.", retired.size());
                end();
              });
    }
  }

  private static List<Disk.Step> untouched(List<Disk.Step.Put> page, List<Disk.Step> since) {
    return page.stream()
        .filter(put -> since.stream().noneMatch(step -> step.touches(put.table(), put.key())))
        .map(Disk.Step.class::cast)
        .toList();
  }
}
