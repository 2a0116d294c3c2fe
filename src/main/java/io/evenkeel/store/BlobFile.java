package io.evenkeel.store;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.RocksDBException;

/**
 * Checks every byte of one of RocksDB's blob files. RocksDB checks only the records that it is
 * asked for, and the file's two ends only when it opens the file.
 *
 * <p>A file is a header, records and a footer. A record starts with the lengths of its key and
 * value, a time, a checksum of those three, and a checksum of the key and value that follow.
 */
final class BlobFile {
  private static final int HEADER_BYTES = 30;
  private static final int RECORD_HEAD_BYTES = 32;
  private static final int FOOTER_BYTES = 32;

  /** It has no checksum, but is the same in every file of this store. */
  private static final ByteBuffer HEADER =
      ByteBuffer.allocate(HEADER_BYTES)
          .order(LITTLE_ENDIAN)
          .putInt(0, 0x248f37) // The magic number.
          .putInt(4, 1) // The version.
          .put(13, RocksSettings.BLOB_COMPRESSION.getValue());

  private BlobFile() {}

  /** Throws RocksDB's own kind of damage, unless the file is sound. It must be finished. */
  static void check(Path file) throws IOException, RocksDBException {
    long footerAt = Files.size(file) - FOOTER_BYTES;
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file), 1 << 16)) {
      require(read(in, HEADER_BYTES).equals(HEADER) && footerAt >= HEADER_BYTES, file, 0);
      for (long at = HEADER_BYTES; at < footerAt; ) {
        ByteBuffer head = read(in, RECORD_HEAD_BYTES);
        require(RocksChecksum.of(head, 0, 24) == head.getInt(24), file, at);
        long length = head.getLong(0) + head.getLong(8);
        require(length <= footerAt - at - RECORD_HEAD_BYTES, file, at);
        ByteBuffer body = read(in, (int) length);
        require(RocksChecksum.of(body, 0, body.limit()) == head.getInt(28), file, at);
        at += RECORD_HEAD_BYTES + length;
      }
      ByteBuffer footer = read(in, FOOTER_BYTES);
      require(RocksChecksum.of(footer, 0, 28) == footer.getInt(28), file, footerAt);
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
