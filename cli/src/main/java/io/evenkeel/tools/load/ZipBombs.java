package io.evenkeel.tools.load;

import io.evenkeel.runtime.CommandException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.apache.commons.io.input.ProxyInputStream;

/** Refuses a small file that would take long, or fill a disk, to unpack. */
final class ZipBombs {
  /** Listings unpack to some tens of times their size, and a bomb to a thousand. */
  private static final int MAX_GROWTH = 300;

  private static final long HARMLESS_BYTES = 32 << 20;

  private ZipBombs() {}

  static void check(Path file, long packedBytes, long unpackedBytes) {
    if (unpackedBytes > Math.max(HARMLESS_BYTES, MAX_GROWTH * packedBytes)) {
      throw new CommandException(
          "%s unpacks to over %d times its size, as a zip bomb does; if it is sound, unpack it, or save its sheet as CSV."
              .formatted(file, MAX_GROWTH));
    }
  }

  /** Checks as it is read, against the packed bytes that it has taken so far. */
  static InputStream checked(Path file, LongSupplier packedBytes, InputStream unpacked) {
    return new ProxyInputStream(unpacked) {
      private long unpackedBytes;

      @Override
      protected void afterRead(int count) {
        unpackedBytes += count;
        check(file, packedBytes.getAsLong(), unpackedBytes);
      }
    };
  }
}
