package io.evenkeel.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * A small file beside RocksDB's that holds the sequence number of its last synced write.
 *
 * <p>RocksDB replays its log up to the first record that it cannot read, and cannot tell whether
 * that record was ever synced. This file can. It is written after each sync, so it is never ahead
 * of a sound log: a replay that stops at or past it met a torn tail, and one that stops short of it
 * met damage. Thread-safe.
 */
final class SyncMark implements AutoCloseable {
  static final String NAME = "SYNCED";

  /** The number, and then its complement as a check. */
  private static final int BYTES = 2 * Long.BYTES;

  private final FileChannel file;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BYTES);
  private volatile boolean unforced;

  /** Opens or creates the file, and locks out any other process that would use the folder. */
  SyncMark(Path folder) throws IOException {
    file = FileChannel.open(folder.resolve(NAME), CREATE, READ, WRITE);
    if (!locks()) {
      file.close();
      throw new IOException("a running server holds its lock");
    }
  }

  private boolean locks() throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  /** Empty in a new store, in one from release 0.1.0, and if the file itself is damaged. */
  synchronized OptionalLong read() throws IOException {
    boolean sound =
        file.read(buffer.clear(), 0) == BYTES && buffer.getLong(0) == ~buffer.getLong(8);
    return sound ? OptionalLong.of(buffer.getLong(0)) : OptionalLong.empty();
  }

  /** Notes that every write up to that one is synced. The note outlives a killed process. */
  synchronized void write(long sequence) throws IOException {
    file.write(buffer.clear().putLong(sequence).putLong(~sequence).flip(), 0);
    unforced = true;
  }

  /** Makes the note outlive a power loss too. Doing so at each write would double the syncs. */
  void force() throws IOException {
    if (unforced) {
      unforced = false;
      file.force(false);
    }
  }

  @Override
  public void close() throws IOException {
    try (file) {
      force();
    }
  }
}
