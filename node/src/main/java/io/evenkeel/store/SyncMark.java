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
 * met damage.
 *
 * <p>It also holds where the manifest ended when the store was opened. Opening moves the old logs
 * into files that only the manifest names, and the new log names no log before it, so nothing else
 * would show that this end was lost. Thread-safe.
 */
public final class SyncMark implements AutoCloseable {
  static final String NAME = "SYNCED";

  /** A number, and then its complement as a check. */
  private static final int BYTES = 2 * Long.BYTES;

  private static final int SEQUENCE_AT = 0;
  private static final int MANIFEST_AT = BYTES;
  private static final int MANIFEST_LENGTH_AT = 2 * BYTES;

  private final FileChannel file;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BYTES);

  /** Opens or creates the file, and locks out any other process that would use the folder. */
  public SyncMark(Path folder) throws IOException {
    file = FileChannel.open(folder.resolve(NAME), CREATE, READ, WRITE);
    if (!locks()) {
      file.close();
      throw StoreException.refusal(
          "cannot open the record store in " + folder + ": a running server holds its lock");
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
  public OptionalLong read() throws IOException {
    return readAt(SEQUENCE_AT);
  }

  /** How many bytes of the manifest with that number are known to be synced. */
  long manifestLength(long number) throws IOException {
    return readAt(MANIFEST_AT).equals(OptionalLong.of(number))
        ? readAt(MANIFEST_LENGTH_AT).orElse(0)
        : 0;
  }

  private synchronized OptionalLong readAt(int at) throws IOException {
    boolean sound =
        file.read(buffer.clear(), at) == BYTES && buffer.getLong(0) == ~buffer.getLong(8);
    return sound ? OptionalLong.of(buffer.getLong(0)) : OptionalLong.empty();
  }

  /** Notes that every write up to that one is synced. The note outlives a power loss. */
  void write(long sequence) throws IOException {
    writeAt(SEQUENCE_AT, sequence);
    file.force(false);
  }

  /** The length goes first: the manifest with the old number is no longer asked about. */
  void writeManifest(long number, long length) throws IOException {
    writeAt(MANIFEST_LENGTH_AT, length);
    writeAt(MANIFEST_AT, number);
    file.force(false);
  }

  private synchronized void writeAt(int at, long number) throws IOException {
    file.write(buffer.clear().putLong(number).putLong(~number).flip(), at);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
