package io.evenkeel.store;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.util.compress.LZ4;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompressionType;
import org.rocksdb.RocksDBException;

/**
 * Checks every byte of one of RocksDB's blob files. RocksDB checks only the records that it is
 * asked for, and the file's two ends only when it opens the file. It also reads the sound records
 * of a file that no table leads to.
 *
 * <p>A file is a header, records and a footer. A record starts with the lengths of its key and
 * value, a time, a checksum of those three, and a checksum of the key and value that follow.
 */
public final class BlobFile {
  private static final int HEADER_BYTES = 30;
  private static final int RECORD_HEAD_BYTES = 32;
  private static final int FOOTER_BYTES = 32;

  /** The header has no checksum. But for its compression, it is the same in every file. */
  private static final ByteBuffer HEADER =
      ByteBuffer.allocate(HEADER_BYTES)
          .order(LITTLE_ENDIAN)
          .putInt(0, 0x248f37) // The magic number.
          .putInt(4, 1); // The version.

  private static final int COMPRESSION_AT = 13;

  /** No block of LZ4 unpacks to more than this many times its size. */
  private static final long MOST_LZ4_RATIO = 255;

  private BlobFile() {}

  /** Throws RocksDB's own kind of damage, unless the file is sound. It must be finished. */
  static void check(Path file, boolean direct) throws IOException, RocksDBException {
    long footerAt = Files.size(file) - FOOTER_BYTES;
    try (InputStream in =
        direct
            ? new DirectInput(file)
            : new BufferedInputStream(Files.newInputStream(file), 1 << 16)) {
      ByteBuffer header = read(in, HEADER_BYTES);
      boolean saysLz4 = header.get(COMPRESSION_AT) == CompressionType.LZ4_COMPRESSION.getValue();
      header.put(COMPRESSION_AT, (byte) 0);
      require(header.equals(HEADER) && footerAt >= HEADER_BYTES, file, 0);
      for (long at = HEADER_BYTES; at < footerAt; ) {
        ByteBuffer head = read(in, RECORD_HEAD_BYTES);
        require(RocksChecksum.of(head, 0, 24) == head.getInt(24), file, at);
        long length = head.getLong(0) + head.getLong(8);
        require(length <= footerAt - at - RECORD_HEAD_BYTES, file, at);
        ByteBuffer body = read(in, (int) length);
        require(RocksChecksum.of(body, 0, body.limit()) == head.getInt(28), file, at);
        if (at == HEADER_BYTES && !saysLz4) {
          // Each file has its own compression, so only its values can show that byte to be wrong.
          require(unpack(body.position((int) head.getLong(0))) == null, file, COMPRESSION_AT);
        }
        at += RECORD_HEAD_BYTES + length;
      }
      ByteBuffer footer = read(in, FOOTER_BYTES);
      require(RocksChecksum.of(footer, 0, 28) == footer.getInt(28), file, footerAt);
    }
  }

  /** Gives the records that pass their checksums, and are compressed with LZ4. */
  public static void soundRows(ByteBuffer file, Consumer<Disk.Row> rows) {
    for (int at = HEADER_BYTES; at + RECORD_HEAD_BYTES <= file.limit(); ) {
      long keyBytes = file.getLong(at);
      long valueBytes = file.getLong(at + 8);
      int body = at + RECORD_HEAD_BYTES;
      if (keyBytes <= 0
          || valueBytes <= 0
          || valueBytes > file.limit() - body - Math.min(keyBytes, file.limit())
          || RocksChecksum.of(file, at, at + 24) != file.getInt(at + 24)) {
        at++;
        continue;
      }
      int length = (int) (keyBytes + valueBytes);
      if (RocksChecksum.of(file, body, body + length) == file.getInt(at + 28)) {
        ByteBuffer record = file.slice(body, length);
        byte[] key = RocksBytes.take(record, (int) keyBytes);
        byte[] value = unpack(record);
        if (value != null) {
          rows.accept(new Disk.Row(key, value));
        }
      }
      at = body + length;
    }
  }

  /** Null unless the bytes are a value's whole length and one block of LZ4. */
  private static byte @Nullable [] unpack(ByteBuffer packed) {
    try {
      int length = RocksBytes.length(packed);
      if (length > MOST_LZ4_RATIO * packed.remaining()) {
        return null;
      }
      byte[] value = new byte[length];
      var block = new ByteArrayDataInput(RocksBytes.take(packed, packed.remaining()));
      LZ4.decompress(block, length, value, 0);
      return block.eof() ? value : null;
    } catch (IOException | BufferUnderflowException | IndexOutOfBoundsException _) {
      return null;
    }
  }

  /** What lies past the file's end reads as zeros. */
  private static ByteBuffer read(InputStream in, int length) throws IOException {
    byte[] bytes = new byte[length];
    var _ = in.readNBytes(bytes, 0, length);
    return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
  }

  private static void require(boolean sound, Path file, long at) throws RocksDBException {
    if (!sound) {
      throw RocksFolder.damage(file.getFileName() + " fails its check from byte " + at);
    }
  }
}
