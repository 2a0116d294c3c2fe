package io.evenkeel.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Checks all the table and blob files of a store against their checksums, round after round. It
 * needs no other server, and makes no exception for replaced values: a disk that loses those will
 * lose others. One thread at a time may use it.
 */
final class FileRounds {
  /** How often {@link #step} is to be called. */
  static final Duration PERIOD = Duration.ofSeconds(1);

  private static final long BYTES_A_STEP = 2 << 20;

  /** What a round counts for besides its files, so that a small store is not read without rest. */
  private static final long BYTES_A_ROUND = 10 * BYTES_A_STEP;

  private final RocksDB db;
  private final RocksFolder folder;

  /** The blob files that are left, or null between rounds. The table files come last. */
  private @Nullable Queue<Path> unchecked;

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
      unchecked = new ArrayDeque<>(blobFiles());
    }
    if (!unchecked.isEmpty()) {
      // A file that fails stays first, so that its round never ends as a sound one.
      long bytes = check(unchecked.element());
      unchecked.remove();
      return bytes;
    }
    unchecked = null;
    db.verifyChecksum();
    folder.forgetFailedRead();
    return BYTES_A_ROUND
        + db.getLiveFilesMetaData().stream().mapToLong(LiveFileMetaData::size).sum();
  }

  private long check(Path blobFile) throws RocksDBException, IOException {
    try {
      BlobFile.check(blobFile);
      return Files.size(blobFile);
    } catch (NoSuchFileException _) {
      if (blobFiles().contains(blobFile)) {
        throw RocksFolder.damage(blobFile.getFileName() + " is missing");
      }
      return 0;
    }
  }

  private List<Path> blobFiles() throws RocksDBException {
    return db.getLiveFiles(/* flushMemtable= */ false).files.stream()
        .filter(name -> name.endsWith(".blob"))
        .map(name -> folder.path().resolve(Path.of(name).getFileName()))
        .toList();
  }
}
