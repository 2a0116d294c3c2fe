package io.evenkeel.store;

import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.MalformedException;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A source as one store has it: the JSON's checksum in 8 bytes, its length, the number of its
 * dictionary, and a frame of zstd.
 */
record Compressed(
    Compressor compressor,
    ZstdDictionary dictionary,
    byte[] bytes,
    long checksum,
    int length,
    int frameAt) {
  static final String UNSOUND = "a source that does not decompress to its checksum";

  static Compressed of(Compressor compressor, ZstdDictionary dictionary, byte[] json) {
    long checksum = Source.checksumOf(json);
    var head = new ByteWriter(2 * Long.BYTES);
    head.writeLong(checksum);
    head.writeUnsigned(json.length);
    head.writeUnsigned(dictionary.number());
    byte[] bytes = dictionary.compressAfter(head.toByteArray(), json);
    return new Compressed(compressor, dictionary, bytes, checksum, json.length, head.size());
  }

  static Compressed read(
      Compressor compressor, byte[] bytes, IntFunction<ZstdDictionary> dictionaries) {
    var in = new ByteReader(bytes);
    long checksum = in.readLong();
    long length = in.readUnsigned();
    if (length < 0 || length > Integer.MAX_VALUE) {
      throw new MalformedException("a source of " + length + " bytes");
    }
    ZstdDictionary dictionary = dictionaries.apply((int) in.readUnsigned());
    return new Compressed(compressor, dictionary, bytes, checksum, (int) length, in.position());
  }

  byte[] decompress() {
    byte[] json = decompressIfSound();
    if (json == null) {
      throw compressor.condemn("it holds " + UNSOUND);
    }
    return json;
  }

  byte @Nullable [] decompressIfSound() {
    byte[] json = dictionary.decompress(bytes, frameAt, length);
    return json != null && Source.checksumOf(json) == checksum ? json : null;
  }
}
