package io.evenkeel.store;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A checksum that follows each listing's row in the write-ahead log, and never reaches a table.
 * RocksDB's own covers up to 32 KiB, all of which one bad byte would put in doubt.
 */
public final class RowSeal {
  /** RocksDB's tag of bytes that are only logged. They take no sequence number. */
  public static final int LOG_DATA = 3;

  private static final int PUT = 1;

  private RowSeal() {}

  static byte[] of(byte[] key, byte[] value) {
    var crc = new CRC32C();
    crc.update(key);
    crc.update(value);
    return ByteBuffer.allocate(Integer.BYTES).putInt((int) crc.getValue()).array();
  }

  /** Gives each row among damaged bytes of a log that matches its seal. */
  public static void soundRows(ByteBuffer bytes, Consumer<Disk.Row> rows) {
    for (int at = 0; at < bytes.limit(); ) {
      Disk.Row row = bytes.get(at) == PUT ? sealedRow(bytes.position(at + 1)) : null;
      if (row == null) {
        at++;
      } else {
        at = bytes.position();
        rows.accept(row);
      }
    }
  }

  private static Disk.@Nullable Row sealedRow(ByteBuffer bytes) {
    try {
      byte[] key = RocksBytes.take(bytes, RocksBytes.length(bytes));
      byte[] value = RocksBytes.take(bytes, RocksBytes.length(bytes));
      return bytes.get() == LOG_DATA
              && Arrays.equals(RocksBytes.take(bytes, RocksBytes.length(bytes)), of(key, value))
          ? new Disk.Row(key, value)
          : null;
    } catch (BufferUnderflowException _) {
      return null;
    }
  }
}
