package io.evenkeel.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;

/**
 * Corrects one wrong byte by a record's CRC-32C. The slow equivalent is to try every value at every
 * place. A CRC is linear, so the difference between two is that byte's error, shifted on through
 * the bytes that follow it. This shifts it back.
 *
 * <p>Wider damage passes for one byte with a chance of 255 in 2^32 for each byte of the record.
 */
final class ByteCorrection {
  private static final int POLYNOMIAL = 0x82F63B78;

  /** So many zeros are taken for a sector that is unreadable, or was never written. */
  private static final int BLANK_BYTES = 64;

  private record Guess(int at, int error) {}

  private ByteCorrection() {}

  /** Changes the bytes only if exactly one change gives that checksum. */
  static void attempt(ByteBuffer bytes, int from, int to, int checksum) {
    int difference =
        RocksChecksum.crcIn(checksum) ^ RocksChecksum.crcIn(RocksChecksum.of(bytes, from, to));
    var guesses = new ArrayList<Guess>();
    for (int at = to - 1, zeros = 0; at >= from; at--) {
      zeros = bytes.get(at) == 0 ? zeros + 1 : 0;
      if (zeros == BLANK_BYTES) {
        return;
      }
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        difference = difference < 0 ? ((difference ^ POLYNOMIAL) << 1) | 1 : difference << 1;
      }
      if (difference >>> Byte.SIZE == 0) {
        guesses.add(new Guess(at, difference));
      }
    }
    if (guesses.size() == 1) {
      Guess only = guesses.getFirst();
      bytes.put(only.at, (byte) (bytes.get(only.at) ^ only.error));
    }
  }
}
