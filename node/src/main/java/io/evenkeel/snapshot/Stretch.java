package io.evenkeel.snapshot;

import io.evenkeel.snapshot.blob.Blobs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The writes to one range of one index between two marks, in order.
 *
 * @param throughMillis no write after {@code to} was acknowledged by then
 * @param blurredUntilMillis 0 if it has every write with its time. Otherwise no moment among them
 *     can be had until then: a scan found only each id's last, or the clocks disagreed
 * @param name that of the files which have its blocks
 */
public record Stretch(
    HashRange range,
    Mark from,
    Mark to,
    long throughMillis,
    long blurredUntilMillis,
    String name,
    List<Block> blocks) {
  /** A write, and when a server applied it. */
  public record Write(long millis, Item item) {}

  record Writes(List<Write> writes) {}

  static final ValueFormat<Writes> WRITES = ValueFormat.of(Writes.class);

  /** Whether the index had been deleted, so that no write can follow. */
  public boolean isLast() {
    return throughMillis == Long.MAX_VALUE;
  }

  public void read(Blobs blobs, Consumer<Write> reader) {
    Block.read(blobs, name, blocks, WRITES, block -> block.writes.forEach(reader));
  }

  /** Writes several stretches, one after another, into one row of files. */
  public static final class Writer {
    private static final int BLOCK_BYTES = 256 << 10;

    private final String name;
    private final Block.Writer files;
    private final List<Write> block = new ArrayList<>();
    private final List<Block> blocks = new ArrayList<>();
    private long blockBytes;
    private long latestMillis;
    private long doubtedUntilMillis;

    public Writer(Blobs blobs, long roundMillis) {
      name = Log.changesOf(roundMillis) + "." + SnapshotId.unique();
      files = new Block.Writer(blobs, name);
    }

    public void add(Write write) {
      block.add(write);
      latestMillis = Math.max(latestMillis, write.millis);
      blockBytes += write.item.bytes();
      if (blockBytes >= BLOCK_BYTES) {
        endBlock();
      }
    }

    /** Says that the time of a write in the present stretch is unknown, and no later than that. */
    public void doubt(long untilMillis) {
      doubtedUntilMillis = Math.max(doubtedUntilMillis, untilMillis);
    }

    /** The latest time of a write in the present stretch, or 0. */
    public long latestMillis() {
      return latestMillis;
    }

    private void endBlock() {
      if (!block.isEmpty()) {
        blocks.add(files.add(WRITES, new Writes(block)));
        block.clear();
        blockBytes = 0;
      }
    }

    /** The stretch of the writes since the last call. It can be read after {@link #flush}. */
    public Stretch end(
        HashRange range, Mark from, Mark to, long throughMillis, long blurredUntilMillis) {
      endBlock();
      List<Block> own = List.copyOf(blocks);
      blocks.clear();
      long blurred = Math.max(blurredUntilMillis, doubtedUntilMillis);
      latestMillis = 0;
      doubtedUntilMillis = 0;
      return own.isEmpty()
          ? new Stretch(range, from, to, throughMillis, 0, "", own)
          : new Stretch(range, from, to, throughMillis, blurred, name, own);
    }

    public void flush() {
      files.flush();
    }
  }
}
