package io.evenkeel.store;

import java.util.HashSet;
import java.util.Set;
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
  private static final long WORTHWHILE_BYTES = 64 << 20;

  private final RocksDB db;
  private final RocksTables tables;
  private final Consumer<RocksDBException> onFailure;
  private final Set<Disk.Table> collecting = new HashSet<>();
  private final AtomicBoolean recordsDropped = new AtomicBoolean();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-janitor").daemon().factory());

  RocksJanitor(RocksDB db, RocksTables tables, Consumer<RocksDBException> onFailure) {
    this.db = db;
    this.tables = tables;
    this.onFailure = onFailure;
    thread.scheduleWithFixedDelay(this::tidy, PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
  }

  /** Notes that a range of records was deleted, whose space must not wait for further writes. */
  void recordsDropped() {
    recordsDropped.set(true);
  }

  synchronized void tidy() {
    try {
      ColumnFamilyHandle records = tables.of(Disk.Table.RECORDS);
      if (recordsDropped.getAndSet(false) && blobBytes(records) > WORTHWHILE_BYTES) {
        db.compactRange(records);
      }
      for (Disk.Table table : Disk.Table.values()) {
        switchCollection(table);
      }
    } catch (RocksDBException e) {
      onFailure.accept(e);
    }
  }

  private void switchCollection(Disk.Table table) throws RocksDBException {
    ColumnFamilyHandle handle = tables.of(table);
    long garbage = db.getLongProperty(handle, "rocksdb.live-blob-file-garbage-size");
    boolean wanted = garbage > Math.max(WORTHWHILE_BYTES, blobBytes(handle) / 4);
    if (wanted ? collecting.add(table) : collecting.remove(table)) {
      db.setOptions(
          handle,
          MutableColumnFamilyOptions.builder().setEnableBlobGarbageCollection(wanted).build());
    }
  }

  private long blobBytes(ColumnFamilyHandle handle) throws RocksDBException {
    return db.getLongProperty(handle, "rocksdb.live-blob-file-size");
  }

  @Override
  public void close() {
    thread.close();
  }
}
