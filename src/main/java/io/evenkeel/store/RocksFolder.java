package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
  private static final String CURRENT = "CURRENT";
  private static final Pattern MANIFEST = Pattern.compile("MANIFEST-([0-9]{1,18})\n");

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
   * sound record, whereas opening the store for writing discards the log from its first bad record
   * on.
   */
  void check(RocksSettings settings, SyncMark mark) throws IOException, RocksDBException {
    if (Files.exists(path.resolve(DAMAGE_MARK))) {
      throw damage("a read found it damaged");
    }
    OptionalLong synced = mark.read();
    checkManifest(mark);
    checkLogs(synced.isPresent());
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

  /** Call it once the store is open, so that the next {@link #check} notices a shorter manifest. */
  void noteManifest(RocksDB db, SyncMark mark) throws IOException, RocksDBException {
    mark.writeManifest(
        manifestNumber(), db.getLiveFiles(/* flushMemtable= */ false).manifestFileSize);
  }

  private void checkManifest(SyncMark mark) throws IOException, RocksDBException {
    if (Files.exists(path.resolve(CURRENT))) {
      long number = manifestNumber();
      Path manifest = path.resolve(String.format(Locale.ROOT, "MANIFEST-%06d", number));
      if (Files.notExists(manifest)) {
        throw damage(manifest.getFileName() + " is missing");
      }
      new RocksLogFile(manifest).check(mark.manifestLength(number));
    }
  }

  private long manifestNumber() throws IOException, RocksDBException {
    Matcher name = MANIFEST.matcher(Files.readString(path.resolve(CURRENT), ISO_8859_1));
    if (!name.matches()) {
      throw damage(CURRENT + " names no manifest");
    }
    return Long.parseLong(name.group(1));
  }

  /** With a mark, a bad record in a write-ahead log is damage only if the replay ends too soon. */
  private void checkLogs(boolean marked) throws IOException, RocksDBException {
    try (DirectoryStream<Path> logs = Files.newDirectoryStream(path, "[0-9]*.log")) {
      for (Path log : logs) {
        if (marked) {
          new RocksLogFile(log).exposeBadRecords();
        } else {
          new RocksLogFile(log).check(0);
        }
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
