package io.evenkeel.snapshot;

import io.evenkeel.snapshot.blob.Blobs;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;
import io.evenkeel.wire.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * How every value in a repository is stored: a checksum in 8 bytes, the format in one, and the
 * value compressed. The checksum covers the value's place too, so files that are swapped fail it.
 */
record ValueFormat<T>(Codec<T> codec) {
  /** Raised with any change to a record that is stored in a repository. */
  static final int FORMAT = 1;

  private static final int HEAD_BYTES = Long.BYTES + 1;
  private static final int BUFFER_BYTES = 16 << 10;

  static <T> ValueFormat<T> of(Class<T> type) {
    return new ValueFormat<>(Codec.of(type));
  }

  /** Returns the file's size. */
  long write(Blobs blobs, String file, T value) {
    byte[] bytes = pack(file, value);
    blobs.write(file, bytes);
    return bytes.length;
  }

  T read(Blobs blobs, String file) {
    return unpack(file, blobs.read(file));
  }

  byte[] pack(String place, T value) {
    var out = new ByteArrayOutputStream();
    out.writeBytes(new byte[Long.BYTES]);
    out.write(FORMAT);
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var zipped = new DeflaterOutputStream(out, deflater, BUFFER_BYTES)) {
      zipped.write(codec.encode(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] bytes = out.toByteArray();
    ByteBuffer.wrap(bytes).putLong(checksum(place, bytes));
    return bytes;
  }

  /** Throws {@link Damage} unless the bytes are as they were packed for that place. */
  static void verify(String place, byte[] bytes) {
    if (bytes.length < HEAD_BYTES || ByteBuffer.wrap(bytes).getLong() != checksum(place, bytes)) {
      throw new Damage(place, "is damaged: it fails its checksum");
    }
  }

  T unpack(String place, byte @Nullable [] bytes) {
    if (bytes == null) {
      throw new Damage(place, "is missing");
    }
    verify(place, bytes);
    if (bytes[Long.BYTES] != FORMAT) {
      throw new Damage(
          place, "has format " + bytes[Long.BYTES] + ", and this release reads only " + FORMAT);
    }
    try (var in =
        new InflaterInputStream(
            new ByteArrayInputStream(bytes, HEAD_BYTES, bytes.length - HEAD_BYTES))) {
      return codec.decode(in.readAllBytes());
    } catch (IOException | MalformedException e) {
      throw new Damage(place, "is damaged: " + e.getMessage());
    }
  }

  private static long checksum(String place, byte[] bytes) {
    return Hashes.of(place) ^ Hashes.of(bytes, Long.BYTES, bytes.length - Long.BYTES);
  }
}
