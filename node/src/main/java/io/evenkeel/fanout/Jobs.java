package io.evenkeel.fanout;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.util.compress.LZ4;

/**
 * A frame's {@link PackedJob}s, one after another, and perhaps compressed with LZ4.
 *
 * @param length how many bytes they take when they are not compressed
 */
record Jobs(byte[] bytes, int length) {
  /** Fewer bytes than this repeat too little. */
  private static final int LEAST_COMPRESSED = 2048;

  static Jobs plain(byte[] packed) {
    return new Jobs(packed, packed.length);
  }

  /** Plans repeat their fields' names and their facets, so this leaves about two fifths. */
  static Jobs compressed(byte[] packed) {
    if (packed.length < LEAST_COMPRESSED) {
      return plain(packed);
    }
    var out = new ByteBuffersDataOutput(packed.length / 2);
    try {
      LZ4.compress(packed, 0, packed.length, out, new LZ4.FastCompressionHashTable());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.size() < packed.length ? new Jobs(out.toArrayCopy(), packed.length) : plain(packed);
  }

  byte[] packed() {
    if (bytes.length == length) {
      return bytes;
    }
    byte[] packed = new byte[length];
    try {
      LZ4.decompress(new ByteArrayDataInput(bytes), length, packed, 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed;
  }
}
