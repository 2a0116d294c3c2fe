package io.evenkeel.store;

import static java.util.Objects.requireNonNull;

import io.evenkeel.wire.Hashes;
import io.evenkeel.wire.LazyBytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A listing's JSON. It is compressed at most once for a store, and one that was read from a store
 * is decompressed only if its bytes are asked for. Messages always have the JSON. Thread-safe.
 */
public final class Source implements LazyBytes {
  private final int length;

  // At least one of the two is set.
  private volatile byte @Nullable [] json;
  private volatile @Nullable Compressed compressed;

  public Source(byte[] json) {
    this.json = json;
    length = json.length;
  }

  Source(Compressed compressed) {
    this.compressed = compressed;
    length = compressed.length();
  }

  @Override
  public byte[] bytes() {
    byte[] known = json;
    if (known == null) {
      known = requireNonNull(compressed).decompress();
      json = known;
    }
    return known;
  }

  /** That of the JSON. */
  public int length() {
    return length;
  }

  /** A hash of the JSON, which decompresses nothing. */
  public long checksum() {
    Compressed known = compressed;
    return known != null ? known.checksum() : checksumOf(bytes());
  }

  static long checksumOf(byte[] json) {
    return Hashes.of(json, 0, json.length);
  }

  /** About what it takes in a row. */
  int storedLength() {
    Compressed known = compressed;
    return known == null ? length : known.bytes().length;
  }

  boolean needsRetiredDictionary() {
    Compressed known = compressed;
    return known != null && known.dictionary().isRetired();
  }

  /** Its bytes in that compressor's store. A second caller waits for the first one's. */
  synchronized byte[] compressedBy(Compressor compressor, long indexId) {
    Compressed known = compressed;
    if (known == null
        || !known.compressor().equals(compressor)
        || !known.dictionary().serves(indexId)) {
      known = compressor.compress(bytes(), indexId);
      compressed = known;
    }
    return known.bytes();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Source that && (this == that || Arrays.equals(bytes(), that.bytes()));
  }

  @Override
  public int hashCode() {
    return length;
  }
}
