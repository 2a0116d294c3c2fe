package io.evenkeel.index.base;

import com.carrotsearch.hppc.BitMixer;
import io.evenkeel.schema.analysis.TextLibraries;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The end of a {@link BaseFile}: a long, the {@link TextLibraries} that made its terms, the format,
 * and the checksum of all that comes before the checksum. The long is where the table starts, or is
 * negative if the file is {@linkplain Packing compressed}.
 *
 * @param plainBytes the memory that the base takes
 */
record Footer(long plainBytes, boolean isPacked) {
  static final int BYTES = 20;

  private static final long LENGTH_MASK = (1L << 36) - 1;

  /**
   * The long of a compressed file. Its high bits check the length, so that a damaged one does not
   * pass for a base that is too large to open.
   */
  static long sealed(long plainBytes) {
    return Long.MIN_VALUE | (BitMixer.mix64(plainBytes) & ~LENGTH_MASK) | plainBytes;
  }

  /** The footer that ends the bytes of a checksum, to which it adds its own. */
  static ByteBuffer of(long first, CRC32C checksum) {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES).order(ByteOrder.nativeOrder());
    bytes.putLong(first).putInt(TextLibraries.STAMP).putInt(Base.FORMAT);
    checksum.update(bytes.array(), 0, bytes.position());
    return bytes.putInt((int) checksum.getValue()).rewind();
  }

  /** Throws if it shows that the file is of no use. */
  static Footer read(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      long bytes = channel.size();
      ByteBuffer footer = ByteBuffer.allocate(BYTES).order(ByteOrder.nativeOrder());
      if (bytes < BYTES
          || channel.read(footer, bytes - BYTES) < BYTES
          || footer.getInt(Long.BYTES + Integer.BYTES) != Base.FORMAT) {
        throw unusable(path);
      }
      int libraries = footer.getInt(Long.BYTES);
      if (libraries != TextLibraries.STAMP) {
        throw new IOException(
            "%s has the terms of %s, and this server runs %s"
                .formatted(
                    path,
                    TextLibraries.describe(libraries),
                    TextLibraries.describe(TextLibraries.STAMP)));
      }
      long first = footer.getLong(0);
      if (first >= 0) {
        return new Footer(bytes, false);
      }
      long plainBytes = first & LENGTH_MASK;
      if (first != sealed(plainBytes) || plainBytes < BYTES) {
        throw unusable(path);
      }
      return new Footer(plainBytes, true);
    }
  }

  static IOException unusable(Path path) {
    return new IOException(path + " is unfinished, damaged or of another format");
  }
}
