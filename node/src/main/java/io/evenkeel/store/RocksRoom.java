package io.evenkeel.store;

import io.evenkeel.runtime.DiskReserve;
import io.evenkeel.runtime.DiskSpace;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/**
 * Says what a store still has room for. One write that finds none would fail the store, and its
 * searches with it, so writes are refused before that. Room that a rewrite has taken counts as
 * free, since it comes back, unless the disk is exhausted. Thread-safe.
 */
final class RocksRoom {
  /**
   * For the writes that are admitted before the group's leader hears that the disk is exhausted.
   */
  private static final long IN_FLIGHT_BYTES = 1 << 20;

  /** The part of the reserve for writes that a server cannot refuse, such as epochs and maps. */
  private static final int KEPT_BACK_ONE_IN = 8;

  /** RocksDB can flush a write buffer a little before it is full. */
  private static final long FLUSH_FROM_BYTES = RocksSettings.WRITE_BUFFER_BYTES * 13 / 16;

  private static final long FRESH_NANOS = 10_000_000;

  /** The same for an ample disk, unless a write has since found it nearer to full. */
  private static final long FRESH_IF_FAR_NANOS = 1_000_000_000;

  /** The copies and halves that a server is given at once are under this part of its store. */
  private static final int GROWTH_ONE_IN = 4;

  /** {@code isTight} says whether the disk is full just now, if only because of a rewrite. */
  private record Reading(DiskSpace.Level level, boolean isTight, long nanos) {}

  private final Path folder;
  private final DiskReserve reserve;
  private final RocksDB db;
  private final RocksTables tables;
  private volatile Reading last =
      new Reading(DiskSpace.Level.AMPLE, false, System.nanoTime() - FRESH_NANOS);
  private volatile @Nullable DiskSpace beforeRewrite;
  private volatile long borrowedBytes;
  private volatile boolean farFromFull;

  RocksRoom(Path folder, DiskReserve reserve, RocksDB db, RocksTables tables) {
    this.folder = folder;
    this.reserve = reserve;
    this.db = db;
    this.tables = tables;
  }

  DiskSpace.Level level() throws RocksDBException {
    return reading().level;
  }

  /** As {@link Disk#borrowedBytes}. */
  long borrowedBytes() {
    return borrowedBytes;
  }

  /** As {@link Disk#isNearlyFull}. */
  boolean isNearlyFull() throws RocksDBException {
    return settled(DiskSpace.of(folder)).isNearlyFull();
  }

  /** As {@link Disk#partTaken}. It leaves out blobs. */
  double partTaken(Disk.Table table, byte[] from, byte[] to) {
    try (var first = new Slice(from);
        var end = new Slice(to)) {
      long[] bytes =
          db.getApproximateSizes(
              tables.of(table),
              List.of(new Range(first, end)),
              SizeApproximationFlag.INCLUDE_FILES,
              SizeApproximationFlag.INCLUDE_MEMTABLES);
      return DiskSpace.of(folder).partOf(bytes[0]);
    }
  }

  /** As {@link Disk#spaceToGrow}. */
  DiskSpace.Level levelToGrow() throws RocksDBException {
    DiskSpace.Level level = level();
    if (level != DiskSpace.Level.AMPLE) {
      return level;
    }
    long stored =
        ofRecords("live-sst-files-size")
            + ofRecords("live-blob-file-size")
            - ofRecords("live-blob-file-garbage-size");
    long growth = stored / GROWTH_ONE_IN + Math.min(stored, RocksSettings.MOST_LOG_BYTES);
    return settled(DiskSpace.of(folder)).plus(-growth).level().isFull()
        ? DiskSpace.Level.LOW
        : level;
  }

  /** Holds the level, and lends the reserve if it is needed. Returns what ends the rewrite. */
  Runnable beginRewrite(long bytes) throws RocksDBException {
    DiskSpace space = DiskSpace.of(folder);
    beforeRewrite = settled(space);
    Runnable repay = space.has(4 * bytes) ? () -> {} : reserve.lend(bytes);
    return () -> {
      repay.run();
      beforeRewrite = null;
    };
  }

  /** The size of the blob files that have been rewritten, and stay only for open cursors. */
  long pinnedBytes() throws RocksDBException {
    return Math.max(0, ofRecords("total-blob-file-size") - ofRecords("live-blob-file-size"));
  }

  /** RocksDB is asked only when room is short, because that takes its lock. */
  private DiskSpace settled(DiskSpace now) throws RocksDBException {
    DiskSpace held = beforeRewrite;
    if (held != null) {
      return held;
    }
    return now.level() == DiskSpace.Level.AMPLE ? now : now.plus(pinnedBytes());
  }

  private long ofRecords(String property) throws RocksDBException {
    return db.getLongProperty(tables.of(Disk.Table.RECORDS), "rocksdb." + property);
  }

  private Reading reading() throws RocksDBException {
    long now = System.nanoTime();
    boolean far = farFromFull && last.level == DiskSpace.Level.AMPLE;
    if (now - last.nanos >= (far ? FRESH_IF_FAR_NANOS : FRESH_NANOS)) {
      DiskSpace space = DiskSpace.of(folder);
      boolean tight = space.level().isFull();
      long kept = IN_FLIGHT_BYTES + reserve.wholeBytes(space) / KEPT_BACK_ONE_IN;
      boolean exhausted = tight && !reserve.covers(kept + flushBytes());
      DiskSpace counted = exhausted ? space : settled(space);
      borrowedBytes = Math.max(0, counted.freeBytes() - space.freeBytes());
      last = new Reading(exhausted ? DiskSpace.Level.EXHAUSTED : counted.level(), tight, now);
    }
    return last;
  }

  /** Makes room for a write of that size, and for the flush that it may set off. */
  void makeFor(long bytes) throws RocksDBException {
    farFromFull = DiskSpace.isFarFromFull(folder, bytes);
    if (farFromFull) {
      return;
    }
    boolean full = reading().isTight;
    long flushBytes = full ? flushBytes() : 0;
    Optional<Path> log =
        full && flushBytes == 0 ? new RocksFolder(folder).newestLog() : Optional.empty();
    log.ifPresentOrElse(
        file -> reserve.drawToAppend(file, withHeaders(bytes)),
        () -> reserve.draw(bytes + flushBytes));
    if (full) {
      // A few quick draws can spend what is kept back, so the next reading must be a new one.
      last = new Reading(last.level, true, System.nanoTime() - FRESH_NANOS);
    }
  }

  /** The write-ahead log has a header of 7 bytes for each 32 KiB of a write, and for its ends. */
  private static long withHeaders(long bytes) {
    return bytes + bytes / 1024 + 256;
  }

  private long flushBytes() throws RocksDBException {
    long sum = 0;
    for (ColumnFamilyHandle table : tables.handles()) {
      long bytes = db.getLongProperty(table, "rocksdb.cur-size-all-mem-tables");
      sum += bytes >= FLUSH_FROM_BYTES ? bytes : 0;
    }
    return sum;
  }
}
