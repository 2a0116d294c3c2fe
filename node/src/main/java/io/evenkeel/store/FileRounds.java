package io.evenkeel.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Checks all the table and blob files of a store against their checksums, round after round. It
 * needs no other server, and makes no exception for replaced values: a disk that loses those will
 * lose others. One thread at a time may use it.
 *
 * <p>It reads with direct I/O, or the page cache would answer for a device that has gone bad. A
 * file system that has none is read in the ordinary way.
 */
final class FileRounds {
  /** How often {@link #step} is to be called. */
  static final Duration PERIOD = Duration.ofSeconds(1);

  private static final long BYTES_A_STEP = 2 << 20;

  /** What a round counts for besides its files, so that a small store is not read without rest. */
  private static final long BYTES_A_ROUND = 10 * BYTES_A_STEP;

  private final RocksDB db;
  private final RocksFolder folder;

  /** The files that are left, or null between rounds. */
  private @Nullable Queue<Path> unchecked;

  private boolean direct;
  private long aheadBytes = BYTES_A_ROUND;

  FileRounds(RocksDB db, RocksFolder folder) {
    this.db = db;
    this.folder = folder;
  }

  void step() throws RocksDBException, IOException {
    aheadBytes -= BYTES_A_STEP;
    while (aheadBytes <= 0) {
      aheadBytes += checkNext();
    }
  }

  /** Returns how many bytes that counts for. */
  private long checkNext() throws RocksDBException, IOException {
    if (unchecked == null) {
      unchecked = new ArrayDeque<>(dataFiles());
      direct = DirectInput.canRead(folder.path().resolve(RocksFolder.CURRENT));
    }
    if (!unchecked.isEmpty()) {
      // A file that fails stays first, so that its round never ends as a sound one.
      long bytes = check(unchecked.element());
      unchecked.remove();
      return bytes;
    }
    unchecked = null;
    folder.forgetFailedRead();
    return BYTES_A_ROUND;
  }

  private long check(Path file) throws RocksDBException, IOException {
    try {
      if (file.toString().endsWith(".blob")) {
        BlobFile.check(file, direct);
      } else {
        checkTable(file);
      }
      return Files.size(file);
    } catch (IOException | RocksDBException e) {
      if (!Files.notExists(file)) {
        throw e;
      } else if (dataFiles().contains(file)) {
        throw RocksFolder.damage(file.getFileName() + " is missing");
      }
      return 0;
    }
  }

  private void checkTable(Path file) throws RocksDBException {
    try (var options =
            new Options()
                .setUseDirectReads(direct)
                .setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
        var table = new SstFileReader(options)) {
      table.open(file.toString());
      table.verifyChecksum();
    }
  }

  private List<Path> dataFiles() throws RocksDBException {
    return db.getLiveFiles(/* flushMemtable= */ false).files.stream()
        .filter(name -> name.endsWith(".blob") || name.endsWith(".sst"))
        .map(name -> folder.path().resolve(Path.of(name).getFileName()))
        .toList();
  }
}
