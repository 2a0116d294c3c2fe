package io.evenkeel.store;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.rocksdb.RocksDBException;

/**
 * Checks a manifest or a write-ahead log before RocksDB reads it, and reads on where RocksDB stops.
 *
 * <p>Both are blocks of records. A record starts with a checksum, a length and a type, and never
 * crosses a block's end. RocksDB acts on the length and the type before it tests the checksum: some
 * types make it loop for ever, zeros make it skip the rest of the block without a word, and too
 * great a length passes for the file's end. No option changes that.
 */
public record RocksLogFile(Path path) {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int LENGTH_AT = 4;
  private static final int TYPE_AT = 6;
  private static final int HEAD_BYTES = 7;

  // The types of a record that holds a whole write, and of those that hold its pieces.
  private static final int WHOLE = 1;
  private static final int FIRST = 2;
  private static final int LAST = 4;

  /** RocksDB has no such type, so it goes on to the checksum, and reports that. */
  private static final byte NO_TYPE = 0x7f;

  /**
   * The first bad record of a block.
   *
   * @param misleading whether its type is one that this store never writes
   * @param cutShort whether all that seems wrong is that the file ends inside it
   */
  private record Flaw(long at, boolean misleading, boolean cutShort) {}

  /**
   * Throws RocksDB's own kind of damage at any bad record but a last one that is cut short.
   *
   * @param syncedBytes how much of the file cannot be a torn tail
   */
  public void check(long syncedBytes) throws IOException, RocksDBException {
    if (Files.size(path) < syncedBytes) {
      throw RocksFolder.damage(path.getFileName() + " has lost its end");
    }
    for (Flaw flaw : flaws(syncedBytes)) {
      if (!flaw.cutShort || flaw.at < syncedBytes) {
        throw RocksFolder.damage(path.getFileName() + " fails its check from byte " + flaw.at);
      }
    }
  }

  /**
   * Makes sure that RocksDB takes each bad record for one. It changes only type bytes that are
   * already wrong, so nothing that could be read is lost.
   */
  void exposeBadRecords() throws IOException {
    for (Flaw flaw : flaws(0)) {
      if (flaw.misleading) {
        try (FileChannel file = FileChannel.open(path, WRITE)) {
          file.write(ByteBuffer.wrap(new byte[] {NO_TYPE}), flaw.at + TYPE_AT);
        }
      }
    }
  }

  /**
   * Gives each run of sound pieces of a write.
   *
   * @param writes takes the runs that start where their writes do
   * @param fragments takes those that follow a bad piece
   * @param damage takes each stretch of a block that is in no sound record
   */
  public static void soundWrites(
      ByteBuffer file,
      Consumer<ByteBuffer> writes,
      Consumer<ByteBuffer> fragments,
      Consumer<ByteBuffer> damage) {
    var pieces = new ByteArrayOutputStream();
    Consumer<ByteBuffer> taker = fragments;
    for (int start = 0; start < file.limit(); start += BLOCK_BYTES) {
      ByteBuffer block =
          file.slice(start, Math.min(BLOCK_BYTES, file.limit() - start)).order(LITTLE_ENDIAN);
      int soundUpTo = 0;
      for (int at = 0; at + HEAD_BYTES <= block.limit(); ) {
        if (!hasOurType(block, at) || !isSound(block, at)) {
          handOver(pieces, taker);
          taker = fragments;
          at++;
          continue;
        }
        damage.accept(block.slice(soundUpTo, at - soundUpTo));
        int type = Byte.toUnsignedInt(block.get(at + TYPE_AT));
        if (type == WHOLE || type == FIRST) {
          handOver(pieces, taker);
          taker = writes;
        }
        if (type <= LAST) {
          int length = endOf(block, at) - at - HEAD_BYTES;
          pieces.writeBytes(RocksBytes.take(block.slice(at + HEAD_BYTES, length), length));
        }
        at = endOf(block, at);
        soundUpTo = at;
      }
      damage.accept(block.slice(soundUpTo, block.limit() - soundUpTo));
    }
    handOver(pieces, taker);
  }

  private static void handOver(ByteArrayOutputStream pieces, Consumer<ByteBuffer> taker) {
    if (pieces.size() > 0) {
      taker.accept(ByteBuffer.wrap(pieces.toByteArray()));
      pieces.reset();
    }
  }

  /** Unsynced zeros that run to the file's end are space that was never written, and no flaw. */
  private List<Flaw> flaws(long syncedBytes) throws IOException {
    var flaws = new ArrayList<Flaw>();
    int beforeTheZeros = 0;
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).order(LITTLE_ENDIAN);
    try (InputStream in = Files.newInputStream(path)) {
      long start = 0;
      for (int size; (size = in.readNBytes(block.array(), 0, BLOCK_BYTES)) > 0; start += size) {
        block.limit(size);
        int at = 0;
        while (isSound(block, at)) {
          at = endOf(block, at);
        }
        boolean flawed = at + HEAD_BYTES <= size;
        if (flawed) {
          flaws.add(new Flaw(start + at, !hasOurType(block, at), isCutShort(block, at)));
        }
        if (start + at < syncedBytes
            || IntStream.range(at, size).anyMatch(i -> block.get(i) != 0)) {
          beforeTheZeros = flaws.size();
        } else if (at > 0) {
          beforeTheZeros = flaws.size() - (flawed ? 1 : 0);
        }
      }
    }
    return flaws.subList(0, beforeTheZeros);
  }

  private static boolean isSound(ByteBuffer block, int at) {
    return at + HEAD_BYTES <= block.limit()
        && endOf(block, at) <= block.limit()
        && matchesChecksum(block, at, endOf(block, at));
  }

  /** A record whose length alone is wrong is whole, or has sound records after it. */
  private static boolean isCutShort(ByteBuffer block, int at) {
    return hasOurType(block, at)
        && endOf(block, at) > block.limit()
        && endOf(block, at) <= BLOCK_BYTES
        && !matchesChecksum(block, at, block.limit())
        && IntStream.range(at + HEAD_BYTES, block.limit()).noneMatch(i -> isSound(block, i));
  }

  /** A whole write, its first, middle or last piece, or the note that names the log before. */
  private static boolean hasOurType(ByteBuffer block, int at) {
    int type = Byte.toUnsignedInt(block.get(at + TYPE_AT));
    return (type >= WHOLE && type <= LAST) || type == 130;
  }

  private static int endOf(ByteBuffer block, int at) {
    return at + HEAD_BYTES + Short.toUnsignedInt(block.getShort(at + LENGTH_AT));
  }

  private static boolean matchesChecksum(ByteBuffer block, int at, int end) {
    return block.getInt(at) == RocksChecksum.of(block, at + TYPE_AT, end);
  }
}
