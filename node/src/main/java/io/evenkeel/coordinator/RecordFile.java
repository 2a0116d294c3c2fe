package io.evenkeel.coordinator;

import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.wire.Codec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store's format: a magic number, a format version and their CRC-32C, then records, each after
 * its length and its CRC-32C. Reading stops at the first record that is cut short or fails its
 * check. If no sound record follows, that is a torn tail, and what comes before is an old disk at
 * worst, which every start allows for. Otherwise the file is damaged, and counts as empty: it could
 * lack any number of committed entries.
 */
final class RecordFile {
  static final int FORMAT = 18;

  /** From this one on, a file's format is the feature level at which it was written. */
  static final int FIRST_LEVEL_FORMAT = 17;

  /** What is written while the cluster's feature level is below that. */
  static final int FORMER_FORMAT = 9;

  /** It lacks some commands. Its one optional index has the same bytes as a list of none or one. */
  private static final int OLDEST_FORMAT = 3;

  /** Up to this one, the header has no checksum. */
  private static final int LAST_UNCHECKED_FORMAT = 4;

  static final Codec<Stored> CODEC = Codec.of(Stored.class);

  private static final Logger LOG = LoggerFactory.getLogger(RecordFile.class);
  private static final int MAGIC = 0x454b434f; // "EKCO"
  private static final int HEADER_BYTES = 8;

  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  /** A record as the file holds it. */
  record Encoded(MemorySegment payload, int format) {
    static Encoded of(Stored record) {
      return of(record, FORMAT);
    }

    private static Encoded of(Stored record, int format) {
      byte[] payload = CODEC.encodeAfter(new byte[0], record, format);
      return new Encoded(MemorySegment.ofArray(payload), format);
    }

    Stored decode() {
      return CODEC.decode(payload.toArray(ValueLayout.JAVA_BYTE), format);
    }

    long bytes() {
      return payload.byteSize();
    }
  }

  private final DurableFile disk;
  private final FeatureLevel level;
  private int writtenFormat = FORMER_FORMAT;
  private boolean dirty;

  /** Whether the file may end in a torn record, which would hide everything appended after it. */
  private boolean suspect = true;

  /** For use outside a running coordinator. */
  RecordFile(DurableFile disk) {
    this(disk, new FeatureLevel());
  }

  RecordFile(DurableFile disk, FeatureLevel level) {
    this.disk = disk;
    this.level = level;
  }

  /** It raises the level to the file's, since a lower one could not carry the records. */
  List<Encoded> read() {
    MemorySegment in = disk.contents();
    long size = in.byteSize();
    var records = new ArrayList<Encoded>();
    if (size == 0) {
      return records;
    }
    ByteBuffer start = in.asSlice(0, Math.min(size, HEADER_BYTES + Integer.BYTES)).asByteBuffer();
    OptionalInt format = readHeader(start);
    if (format.isEmpty()) {
      return damagedAt(0);
    }
    if (format.getAsInt() >= FIRST_LEVEL_FORMAT) {
      level.raise(format.getAsInt());
    }
    long good = start.position();
    for (MemorySegment payload;
        (payload = payloadAt(in, good)) != null;
        good += HEADER_BYTES + payload.byteSize()) {
      records.add(new Encoded(payload, format.getAsInt()));
    }
    if (LongStream.range(good, size).anyMatch(at -> payloadAt(in, at) != null)) {
      return damagedAt(good);
    }
    if (good < size) {
      LOG.warn("Ignoring the last {} bytes of {}, which are cut short", size - good, disk);
    }
    return records;
  }

  /** Null unless a whole, sound record starts there. */
  private static @Nullable MemorySegment payloadAt(MemorySegment in, long at) {
    long room = in.byteSize() - at - HEADER_BYTES;
    int length = room > 0 ? in.get(INT, at) : 0;
    if (length <= 0 || length > room) {
      return null;
    }
    MemorySegment payload = in.asSlice(at + HEADER_BYTES, length);
    return checksum(payload.asByteBuffer()) == in.get(INT, at + Integer.BYTES) ? payload : null;
  }

  private List<Encoded> damagedAt(long at) {
    LOG.error("{} is damaged at byte {}. It counts as empty, until a leader replaces it", disk, at);
    return List.of();
  }

  /** The format, unless the header is damaged. */
  private OptionalInt readHeader(ByteBuffer in) {
    if (in.remaining() < HEADER_BYTES + Integer.BYTES || in.getInt() != MAGIC) {
      return OptionalInt.empty();
    }
    int format = in.getInt();
    if (format >= OLDEST_FORMAT && format <= LAST_UNCHECKED_FORMAT) {
      return OptionalInt.of(format);
    }
    if (in.getInt() != checksum(header(MAGIC, format))) {
      return OptionalInt.empty();
    }
    if (format < OLDEST_FORMAT
        || (format > FORMER_FORMAT && format < FIRST_LEVEL_FORMAT)
        || format > FORMAT) {
      throw new IllegalStateException(
          "%s has format %d, and this release reads only formats %d to %d, and %d to %d."
              .formatted(disk, format, OLDEST_FORMAT, FORMER_FORMAT, FIRST_LEVEL_FORMAT, FORMAT));
    }
    return OptionalInt.of(format);
  }

  /** How a file starts, in this format and every later one. */
  static byte[] fileHeader(int format) {
    byte[] header = header(MAGIC, format);
    return ByteBuffer.allocate(HEADER_BYTES + Integer.BYTES)
        .put(header)
        .putInt(checksum(header))
        .array();
  }

  /** Whether the feature level has risen since the file was replaced. */
  boolean isOutdated() {
    return writtenFormat != currentFormat();
  }

  private int currentFormat() {
    return level.current() >= FIRST_LEVEL_FORMAT
        ? Math.min(level.current(), FORMAT)
        : FORMER_FORMAT;
  }

  /** Returns them as it has written them. */
  List<Encoded> append(List<? extends Stored> added) {
    List<Encoded> records = added.stream().map(each -> Encoded.of(each, writtenFormat)).toList();
    var out = new ByteArrayOutputStream();
    records.forEach(record -> out.writeBytes(frame(record)));
    onSoundFile(() -> disk.append(out.toByteArray()));
    dirty = true;
    return records;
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

  /** It holds only one of the records at a time. */
  void replace(Stream<? extends Stored> records) {
    writtenFormat = currentFormat();
    Stream<byte[]> parts =
        Stream.concat(
            Stream.of(fileHeader(writtenFormat)),
            records.map(each -> frame(Encoded.of(each, writtenFormat))));
    suspect = true;
    disk.replace(parts.iterator());
    suspect = false;
    dirty = false;
  }

  @Override
  public String toString() {
    return disk.toString();
  }

  private static byte[] frame(Encoded record) {
    ByteBuffer payload = record.payload().asByteBuffer();
    return ByteBuffer.allocate(HEADER_BYTES + payload.remaining())
        .put(header(payload.remaining(), checksum(payload.duplicate())))
        .put(payload)
        .array();
  }

  private static byte[] header(int first, int second) {
    return ByteBuffer.allocate(HEADER_BYTES).putInt(first).putInt(second).array();
  }

  private static int checksum(byte[] bytes) {
    return checksum(ByteBuffer.wrap(bytes));
  }

  private static int checksum(ByteBuffer payload) {
    var crc = new CRC32C();
    crc.update(payload);
    return (int) crc.getValue();
  }
}
