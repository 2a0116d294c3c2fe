package io.evenkeel.store;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Gets back the space of replaced and deleted values. RocksDB's blob collection rewrites the oldest
 * files at every compaction, garbage or not, so it is on only while there is garbage to collect.
 */
final class RocksJanitor implements AutoCloseable {
  private static final long PERIOD_SECONDS = 10;
  private static final long WORTHWHILE_BYTES = 16 << 20;

  private final RocksDB db;
  private final ColumnFamilyHandle records;
  private final Consumer<RocksDBException> onFailure;
  private final AtomicBoolean recordsDropped = new AtomicBoolean();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-janitor").daemon().factory());
  private boolean collecting;

  RocksJanitor(RocksDB db, ColumnFamilyHandle records, Consumer<RocksDBException> onFailure) {
    this.db = db;
    this.records = records;
    this.onFailure = onFailure;
    thread.scheduleWithFixedDelay(this::tidy, PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
  }

  /** Notes that a range of records was deleted, whose space must not wait for further writes. */
  void recordsDropped() {
    recordsDropped.set(true);
  }

  synchronized void tidy() {
    try {
      long bytes = db.getLongProperty(records, "rocksdb.live-blob-file-size");
      if (recordsDropped.getAndSet(false) && bytes > WORTHWHILE_BYTES) {
        db.compactRange(records);
        return;
      }
      long garbage = db.getLongProperty(records, "rocksdb.live-blob-file-garbage-size");
      collect(garbage > Math.max(WORTHWHILE_BYTES, bytes / 4));
    } catch (RocksDBException e) {
      onFailure.accept(e);
    }
  }

  private void collect(boolean wanted) throws RocksDBException {
    if (wanted != collecting) {
      collecting = wanted;
      db.setOptions(
          records,
          MutableColumnFamilyOptions.builder().setEnableBlobGarbageCollection(wanted).build());
    }
  }

  @Override
  public void close() {
    thread.close();
  }
}
