package io.evenkeel.store;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** RocksDB stores a CRC rotated and offset, so that a CRC of bytes that hold one stays strong. */
final class RocksChecksum {
  private RocksChecksum() {}

  static int of(ByteBuffer bytes, int from, int to) {
    var crc = new CRC32C();
    crc.update(bytes.slice(from, to - from));
    return Integer.rotateRight((int) crc.getValue(), 15) + 0xa282ead8;
  }
}
