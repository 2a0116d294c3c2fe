package io.evenkeel.rescue;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.evenkeel.store.BlobFile;
import io.evenkeel.store.Disk;
import io.evenkeel.store.Keys;
import io.evenkeel.store.RecordStore;
import io.evenkeel.store.RocksBytes;
import io.evenkeel.store.RocksFolder;
import io.evenkeel.store.RocksLogFile;
import io.evenkeel.store.RowSeal;
import io.evenkeel.wire.MalformedException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a damaged store's files without RocksDB, which stops at a log's first bad record and needs
 * a sound manifest and sound ends of files. It gives every row that passes a checksum, in no order:
 * also those that were later replaced or deleted, and those of both tables.
 */
final class RocksScraps {
  private static final Logger LOG = LoggerFactory.getLogger(RocksScraps.class);
  private static final int BATCH_HEAD_BYTES = Long.BYTES + Integer.BYTES;

  /** Told of each put and delete of one key in a table or a log, wherever its value is. */
  interface Steps {
    Steps IGNORED = (_, _, _) -> {};

    void step(byte[] key, long sequence, boolean put);
  }

  private final Consumer<Disk.Row> rows;
  private final Steps steps;

  /** That of one log's next step. After damage it is too low, but still in order. */
  private long sequence;

  private RocksScraps(Consumer<Disk.Row> rows, Steps steps) {
    this.rows = rows;
    this.steps = steps;
  }

  static void read(RocksFolder folder, Consumer<Disk.Row> rows, Steps steps) throws IOException {
    for (Path file : folder.files()) {
      String name = file.getFileName().toString();
      try (Arena arena = Arena.ofConfined()) {
        if (name.endsWith(".log")) {
          var log = new RocksScraps(rows, steps);
          RocksLogFile.soundWrites(
              contents(file, arena), log::readBatch, log::readFragment, log::readDamage);
        } else if (name.endsWith(".sst")) {
          TableFile.soundRows(contents(file, arena), rows, steps);
        } else if (name.endsWith(".blob")) {
          BlobFile.soundRows(contents(file, arena), rows);
        }
      } catch (IOException e) {
        LOG.error("Nothing can be read of {}: {}", file, e.toString());
      }
    }
  }

  /** It is read, since a mapping would crash on a bad sector. */
  private static ByteBuffer contents(Path path, Arena arena) throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      ByteBuffer bytes = arena.allocate(file.size()).asByteBuffer();
      RocksFolder.copyReadable(file, bytes::put);
      return bytes.clear().order(LITTLE_ENDIAN);
    }
  }

  /**
   * A batch is a sequence number, a count, and steps. A step is a tag, the table if it is not the
   * first, and one or two strings of bytes.
   */
  private void readBatch(ByteBuffer batch) {
    if (batch.limit() >= BATCH_HEAD_BYTES) {
      sequence = batch.order(LITTLE_ENDIAN).getLong(0);
      readSteps(batch.position(BATCH_HEAD_BYTES));
    }
  }

  /** Reads on from the first listing that is under its own key, or piece of a dictionary. */
  private void readFragment(ByteBuffer fragment) {
    IntStream.range(0, fragment.limit())
        .filter(at -> fragment.get(at) == 1 && isAKnownRow(fragment.position(at + 1)))
        .findFirst()
        .ifPresent(at -> readSteps(fragment.position(at)));
  }

  private void readDamage(ByteBuffer damage) {
    RowSeal.soundRows(
        damage,
        row -> {
          steps.step(row.key(), sequence++, true);
          rows.accept(row);
        });
  }

  private static boolean isAKnownRow(ByteBuffer bytes) {
    try {
      byte[] key = RocksBytes.take(bytes, RocksBytes.length(bytes));
      byte[] value = RocksBytes.take(bytes, RocksBytes.length(bytes));
      return Keys.isOfKind(key, Keys.LISTING)
          ? Arrays.equals(
              key, Keys.listing(Keys.slotOf(key), RecordStore.LISTING.decodeAsStored(value)))
          : Keys.isDictionary(key);
    } catch (BufferUnderflowException | MalformedException _) {
      return false;
    }
  }

  private void readSteps(ByteBuffer batch) {
    try {
      while (batch.hasRemaining()) {
        int tag = batch.get();
        if (tag == 4 || tag == 5 || tag == 14) {
          var _ = RocksBytes.length(batch);
        }
        byte[] key = RocksBytes.take(batch, RocksBytes.length(batch));
        if (tag == 0 || tag == 1) {
          steps.step(key, sequence, tag == 1);
        }
        if (tag == 1 || tag == 5) {
          rows.accept(new Disk.Row(key, RocksBytes.take(batch, RocksBytes.length(batch))));
        } else if (tag == 14 || tag == 15) {
          var _ = RocksBytes.take(batch, RocksBytes.length(batch));
        }
        sequence += tag == RowSeal.LOG_DATA ? 0 : 1;
      }
    } catch (BufferUnderflowException _) {
      // The rest of the batch was in a bad record.
    }
  }
}
