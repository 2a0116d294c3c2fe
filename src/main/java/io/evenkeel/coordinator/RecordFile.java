package io.evenkeel.coordinator;

import io.evenkeel.wire.Codec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store's format: a magic number and a format version, then records, each after its length and
 * its CRC-32C. Reading stops at the first record that is cut short or damaged. What comes before it
 * is an old disk at worst, which every start allows for.
 */
final class RecordFile {
  static final int FORMAT = 3;
  static final Codec<Stored> CODEC = Codec.of(Stored.class);

  private static final Logger LOG = LoggerFactory.getLogger(RecordFile.class);
  private static final int MAGIC = 0x454b434f; // "EKCO"
  private static final int HEADER_BYTES = 8;

  private final Disk disk;
  private boolean dirty;

  /** Whether the file may end in a torn record, which would hide everything appended after it. */
  private boolean suspect = true;

  RecordFile(Disk disk) {
    this.disk = disk;
  }

  List<Stored> read() {
    var in = ByteBuffer.wrap(disk.read());
    var records = new ArrayList<Stored>();
    if (in.hasRemaining()) {
      checkHeader(in);
    }
    int good = in.position();
    while (in.remaining() >= HEADER_BYTES) {
      int length = in.getInt();
      int checksum = in.getInt();
      if (length <= 0 || length > in.remaining()) {
        break;
      }
      byte[] payload = new byte[length];
      in.get(payload);
      if (checksum(payload) != checksum) {
        break;
      }
      records.add(CODEC.decode(payload));
      good = in.position();
    }
    if (good < in.limit()) {
      LOG.warn("Ignoring the last {} bytes of {}: cut short or damaged", in.limit() - good, disk);
    }
    return records;
  }

  private void checkHeader(ByteBuffer in) {
    if (in.remaining() < HEADER_BYTES || in.getInt() != MAGIC) {
      throw new IllegalStateException(
          disk + " is not a coordinator's store. Move it away to rejoin from the others.");
    }
    int format = in.getInt();
    if (format != FORMAT) {
      throw new IllegalStateException(
          "%s has format %d, and this release reads only format %d."
              .formatted(disk, format, FORMAT));
    }
  }

  void append(List<? extends Stored> records) {
    var out = new ByteArrayOutputStream();
    records.forEach(record -> frame(out, record));
    onSoundFile(() -> disk.append(out.toByteArray()));
    dirty = true;
  }

  void sync() {
    if (dirty) {
      onSoundFile(disk::sync);
      dirty = false;
    }
  }

  private void onSoundFile(Runnable write) {
    if (suspect) {
      throw new UncheckedIOException(new IOException("an earlier write to " + disk + " failed"));
    }
    suspect = true;
    write.run();
    suspect = false;
  }

  /** Whether it takes nothing but a replacement, because a write failed or none was made yet. */
  boolean isSuspect() {
    return suspect;
  }

  void replace(List<Stored> records) {
    var out = new ByteArrayOutputStream();
    out.writeBytes(header(MAGIC, FORMAT));
    records.forEach(record -> frame(out, record));
    suspect = true;
    disk.replace(out.toByteArray());
    suspect = false;
    dirty = false;
  }

  @Override
  public String toString() {
    return disk.toString();
  }

  private static void frame(ByteArrayOutputStream out, Stored record) {
    byte[] payload = CODEC.encode(record);
    out.writeBytes(header(payload.length, checksum(payload)));
    out.writeBytes(payload);
  }

  private static byte[] header(int first, int second) {
    return ByteBuffer.allocate(HEADER_BYTES).putInt(first).putInt(second).array();
  }

  private static int checksum(byte[] payload) {
    var crc = new CRC32C();
    crc.update(payload);
    return (int) crc.getValue();
  }
}
