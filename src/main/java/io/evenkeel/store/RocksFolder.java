package io.evenkeel.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.OptionalLong;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells whether the store in a folder is damaged, and moves one that is out of the way. */
record RocksFolder(Path path) {
  private static final Logger LOG = LoggerFactory.getLogger(RocksFolder.class);
  private static final String DAMAGE_MARK = "DAMAGED";

  static boolean isDamage(Exception e) {
    Status status = e instanceof RocksDBException rocks ? rocks.getStatus() : null;
    return status != null
        && (status.getCode() == Status.Code.Corruption
            || String.valueOf(e.getMessage()).contains("No such file"));
  }

  static RocksDBException damage(String why) {
    return new RocksDBException(why, new Status(Status.Code.Corruption, Status.SubCode.None, why));
  }

  /**
   * Throws if the store is known to be damaged, or lacks a write that was synced. It changes no
   * file, whereas opening the store for writing discards the log from its first bad record on.
   */
  void check(RocksSettings settings, OptionalLong synced) throws RocksDBException {
    if (Files.exists(path.resolve(DAMAGE_MARK))) {
      throw damage("a read found it damaged");
    }
    if (synced.isEmpty()) {
      return;
    }
    var handles = new ArrayList<ColumnFamilyHandle>();
    try (RocksDB db =
        RocksDB.openReadOnly(settings.database(), path.toString(), settings.tables(), handles)) {
      handles.forEach(ColumnFamilyHandle::close);
      long missing = synced.getAsLong() - db.getLatestSequenceNumber();
      if (missing > 0) {
        throw damage(
            "its log is missing or unreadable for the last " + missing + " synced changes");
      }
    }
  }

  /** Makes the next {@link #check} fail. */
  void markDamaged(String why) throws IOException {
    Files.writeString(path.resolve(DAMAGE_MARK), why + "\n");
  }

  void setAside(String why) throws IOException {
    Path aside;
    int number = 1;
    do {
      aside = path.resolveSibling(path.getFileName() + ".damaged-" + number++);
    } while (Files.exists(aside));
    LOG.error("The record store is damaged ({}). Moving it to {} and starting empty", why, aside);
    Files.move(path, aside);
    Files.createDirectories(path);
  }
}
