package io.evenkeel.rescue;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.evenkeel.store.Disk;
import io.evenkeel.store.RocksBytes;
import io.evenkeel.wire.Hashes;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the sound blocks of one of RocksDB's table files, without its index or its footer.
 *
 * <p>A block is entries, the offsets of those that have a whole key, the count of those, a zero for
 * "not compressed", and a checksum. An entry is how much of the last key it shares, the lengths of
 * the rest and of its value, and those two. A key ends with a type and a sequence number.
 *
 * <p>Each checksum is mixed with the block's offset and with a salt from the footer. Every sound
 * block implies the same salt, so the footer is not needed.
 */
final class TableFile {
  private static final int KEY_SUFFIX_BYTES = 8;
  private static final byte DELETION = 0;
  private static final byte PLAIN_VALUE = 1;
  private static final byte BLOB_VALUE = 0x11;

  /** The bits above these are flags. */
  private static final int COUNT_MASK = (1 << 28) - 1;

  /** Far longer than any key of this store. */
  private static final int MOST_KEY_BYTES = 1 << 14;

  /** Its rows' keys still have their suffixes. */
  private record Block(List<Disk.Row> rows, int salt, int end) {}

  private TableFile() {}

  /** Leaves out the rows whose values are in blob files. */
  static void soundRows(ByteBuffer file, Consumer<Disk.Row> rows, RocksScraps.Steps steps) {
    var blocksBySalt = new HashMap<Integer, Integer>();
    walk(file, block -> blocksBySalt.merge(block.salt, 1, Integer::sum) > 1);
    walk(file, block -> read(block, blocksBySalt, entry -> give(entry, rows, steps)));
  }

  private static void give(Disk.Row entry, Consumer<Disk.Row> rows, RocksScraps.Steps steps) {
    byte[] key = Arrays.copyOf(entry.key(), entry.key().length - KEY_SUFFIX_BYTES);
    long suffix = ByteBuffer.wrap(entry.key()).order(LITTLE_ENDIAN).getLong(key.length);
    byte type = (byte) suffix;
    if (type == PLAIN_VALUE) {
      rows.accept(new Disk.Row(key, entry.value()));
    }
    if (type == PLAIN_VALUE || type == BLOB_VALUE || type == DELETION) {
      steps.step(key, suffix >>> Byte.SIZE, type != DELETION);
    }
  }

  private static boolean read(
      Block block, Map<Integer, Integer> blocksBySalt, Consumer<Disk.Row> rows) {
    boolean sound = blocksBySalt.getOrDefault(block.salt, 0) > 1;
    if (sound) {
      block.rows.forEach(rows);
    }
    return sound;
  }

  /** Tries every offset that is not inside a block that was taken. */
  private static void walk(ByteBuffer file, Predicate<Block> takes) {
    for (int at = 0; at + 1 < file.limit(); ) {
      Block block = file.get(at) == 0 && file.get(at + 1) != 0 ? blockAt(file, at) : null;
      at = block != null && takes.test(block) ? block.end : at + 1;
    }
  }

  private static @Nullable Block blockAt(ByteBuffer file, int start) {
    ByteBuffer in = file.slice(start, file.limit() - start).order(LITTLE_ENDIAN);
    try {
      List<Disk.Row> rows = entries(in);
      if (rows == null || !passOffsets(in)) {
        return null;
      }
      byte[] contents = new byte[in.position()];
      in.get(0, contents);
      int hash = (int) Hashes.of(contents, 0, contents.length);
      return in.get() == 0
          ? new Block(rows, (in.getInt() - hash) ^ start, start + in.position())
          : null;
    } catch (BufferUnderflowException _) {
      return null;
    }
  }

  /** They end at the first offset, which is zero and so cannot be an entry. */
  private static @Nullable List<Disk.Row> entries(ByteBuffer in) {
    var rows = new ArrayList<Disk.Row>();
    byte[] key = {};
    while (in.remaining() >= Integer.BYTES && in.getInt(in.position()) != 0) {
      int shared = RocksBytes.length(in);
      int own = RocksBytes.length(in);
      int valueBytes = RocksBytes.length(in);
      if (shared > key.length || own > MOST_KEY_BYTES || shared + own <= KEY_SUFFIX_BYTES) {
        return null;
      }
      key = Arrays.copyOf(key, shared + own);
      in.get(key, shared, own);
      byte[] value = RocksBytes.take(in, valueBytes);
      rows.add(new Disk.Row(key, value));
    }
    return rows;
  }

  /**
   * The offsets rise faster than their count, so the first number that is their count ends them.
   */
  private static boolean passOffsets(ByteBuffer in) {
    int entriesEnd = in.position();
    int last = in.getInt();
    for (int count = 1; ; count++) {
      int next = in.getInt();
      if ((next & COUNT_MASK) == count) {
        return true;
      }
      if (next <= last || next >= entriesEnd) {
        return false;
      }
      last = next;
    }
  }
}
