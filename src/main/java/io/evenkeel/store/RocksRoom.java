package io.evenkeel.store;

import io.evenkeel.runtime.DiskReserve;
import io.evenkeel.runtime.DiskSpace;
import java.nio.file.Path;
import java.util.Optional;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Says what a store still has room for. One write that finds none would fail the store, and its
 * searches with it, so writes are refused before that. Thread-safe.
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

  private record Reading(DiskSpace.Level level, long nanos) {}

  private final Path folder;
  private final DiskReserve reserve;
  private final RocksDB db;
  private final RocksTables tables;
  private volatile Reading last =
      new Reading(DiskSpace.Level.AMPLE, System.nanoTime() - FRESH_NANOS);

  RocksRoom(Path folder, DiskReserve reserve, RocksDB db, RocksTables tables) {
    this.folder = folder;
    this.reserve = reserve;
    this.db = db;
    this.tables = tables;
  }

  DiskSpace.Level level() throws RocksDBException {
    long now = System.nanoTime();
    if (now - last.nanos >= FRESH_NANOS) {
      DiskSpace space = DiskSpace.of(folder);
      DiskSpace.Level level = space.level();
      long kept = IN_FLIGHT_BYTES + reserve.wholeBytes(space) / KEPT_BACK_ONE_IN;
      boolean exhausted = level.isFull() && !reserve.covers(kept + flushBytes());
      last = new Reading(exhausted ? DiskSpace.Level.EXHAUSTED : level, now);
    }
    return last.level;
  }

  /** Makes room for a write of that size, and for the flush that it may set off. */
  void makeFor(long bytes) throws RocksDBException {
    if (DiskSpace.isFarFromFull(folder, bytes)) {
      return;
    }
    boolean full = level().isFull();
    long flushBytes = full ? flushBytes() : 0;
    Optional<Path> log =
        full && flushBytes == 0 ? new RocksFolder(folder).newestLog() : Optional.empty();
    log.ifPresentOrElse(
        file -> reserve.drawToAppend(file, withHeaders(bytes)),
        () -> reserve.draw(bytes + flushBytes));
    if (full) {
      // A few quick draws can spend what is kept back, so the next reading must be a new one.
      last = new Reading(last.level, System.nanoTime() - FRESH_NANOS);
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
