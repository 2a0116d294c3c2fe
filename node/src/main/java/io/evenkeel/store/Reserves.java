package io.evenkeel.store;

import io.evenkeel.runtime.DiskReserve;
import io.evenkeel.runtime.DiskSpace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.rocksdb.RocksDBException;

/**
 * A store's two reserves of disk. A running server can spend all of the first. The second is only
 * for starting, so that a server which has spent the first can still be restarted. Thread-safe.
 */
final class Reserves {
  interface Opening<T> {
    T open() throws IOException, RocksDBException;
  }

  private static final String FOR_STARTS = "START-RESERVE";
  private static final List<String> NAMES = List.of(DiskReserve.NAME, FOR_STARTS);

  /** Enough to flush both tables' write buffers twice. */
  private static final long FOR_WRITES_BYTES = 4 * RocksSettings.WRITE_BUFFER_BYTES;

  /** What a run needs to rejoin its groups: a few maps, and a few epochs of each group. */
  private static final long RUN_BYTES = 512 << 10;

  /** Opening flushes both write buffers. */
  private static final long FOR_STARTS_BYTES =
      2 * RocksSettings.WRITE_BUFFER_BYTES + 16 * RUN_BYTES;

  /** RocksDB writes a table in pieces of this size. */
  private static final long LARGEST_WRITE_BYTES = 1 << 20;

  final DiskReserve forWrites;
  private final DiskReserve forStarts;
  private final Path folder;

  Reserves(Path folder) {
    this.folder = folder;
    forWrites = new DiskReserve(folder, FOR_WRITES_BYTES);
    forStarts = new DiskReserve(folder, FOR_STARTS, FOR_STARTS_BYTES);
  }

  static boolean include(Path file) {
    return NAMES.stream().anyMatch(file::endsWith);
  }

  static void delete(Path folder) throws IOException {
    for (String name : NAMES) {
      Files.deleteIfExists(folder.resolve(name));
    }
  }

  /**
   * Another program can take the room between a loan and RocksDB's write. A try that is lost so is
   * repeated at once, until half of the reserves are spent.
   */
  <T> T openDespiteOthers(Opening<T> opening) throws IOException, RocksDBException {
    long keptBytes = heldBytes() / 2;
    while (true) {
      long before = heldBytes();
      try {
        return opening.open();
      } catch (RocksDBException e) {
        boolean taken = before - heldBytes() >= LARGEST_WRITE_BYTES / 2;
        if (RocksFolder.isDamage(e) || !taken || heldBytes() <= keptBytes) {
          throw e;
        }
      }
    }
  }

  /**
   * Frees the room to open a store with logs of that size, and returns what takes it back. Opening
   * deletes the logs that it has flushed, so it ends with about as much room as it began with.
   */
  Runnable lendToOpen(long logBytes) {
    // Tables can be larger than their log, since a blob file repeats its keys.
    long bytes = logBytes + logBytes / 4 + RocksFolder.SMALL_FILES_BYTES;
    long nextWriteBytes = Math.min(logBytes, LARGEST_WRITE_BYTES);
    Runnable repayWrites = forWrites.lend(lacking(bytes));
    Runnable repayStarts = forStarts.lend(lacking(bytes));
    long keptBytes = heldBytes() / 2;
    ScheduledExecutorService lender = Executors.newSingleThreadScheduledExecutor();
    var _ =
        lender.scheduleWithFixedDelay(
            () -> makeUp(nextWriteBytes, keptBytes), 0, 100, TimeUnit.MICROSECONDS);
    return () -> {
      lender.close();
      repayStarts.run();
      repayWrites.run();
    };
  }

  /** Deletes a file that an opening wrote on a loan, and keeps its room for starts. */
  void reclaim(Path file) throws IOException {
    long bytes = Files.size(file);
    Files.delete(file);
    forStarts.regain(bytes);
  }

  /** Replaces what another program has taken of the loan. */
  private void makeUp(long bytes, long keptBytes) {
    if (heldBytes() > keptBytes) {
      forWrites.draw(bytes);
      forStarts.draw(bytes);
    }
  }

  private long heldBytes() {
    return forWrites.heldBytes() + forStarts.heldBytes();
  }

  private long lacking(long bytes) {
    DiskSpace space = DiskSpace.of(folder);
    return space.has(bytes) ? 0 : bytes - space.freeBytes();
  }

  /** To be called once the store is open. */
  void beginRun() {
    fill();
    forWrites.topUp(RUN_BYTES, forStarts);
  }

  void fill() {
    forStarts.fill();
    forWrites.fill();
  }
}
