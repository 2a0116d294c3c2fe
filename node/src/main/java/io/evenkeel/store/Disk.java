package io.evenkeel.store;

import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.runtime.DurableFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sorted keys and values, written in atomic batches. Batches take effect in the order given, and a
 * crash keeps a prefix of them that includes every synced one. Any thread may use it.
 */
public interface Disk extends AutoCloseable {
  /** A space of keys. Log entries are short-lived, so they are kept apart from the rest. */
  enum Table {
    RECORDS,
    LOG
  }

  /** One key and its value. */
  record Row(byte[] key, byte[] value) {}

  /** Reads a table as it was when the cursor was opened, in order of unsigned bytes. */
  interface Cursor extends AutoCloseable {
    /** Makes {@link #next} go on from the first key at or after this one. */
    void seek(byte[] key);

    @Nullable Row next();

    @Override
    void close();
  }

  /** One step of a batch. */
  sealed interface Step {
    /** Whether it writes or deletes that key. */
    default boolean touches(Table in, byte[] key) {
      return switch (this) {
        case Put put -> put.table == in && Arrays.equals(put.key, key);
        case Delete delete -> delete.table == in && Arrays.equals(delete.key, key);
        case DeleteRange range ->
            range.table == in
                && Arrays.compareUnsigned(range.from, key) <= 0
                && Arrays.compareUnsigned(key, range.to) < 0;
      };
    }

    record Put(Table table, byte[] key, byte[] value) implements Step {}

    record Delete(Table table, byte[] key) implements Step {}

    /** Deletes from one key up to, and not including, another. */
    record DeleteRange(Table table, byte[] from, byte[] to) implements Step {}
  }

  byte @Nullable [] get(Table table, byte[] key);

  /** Opens a cursor from one key up to, and not including, another. */
  Cursor cursor(Table table, byte[] from, byte[] to);

  /**
   * Makes a batch and writes it, both on the disk's own thread.
   *
   * @param batch may read the disk, which shows every batch whose task has run
   * @param sync whether the task waits until the batch would survive a power loss, or only until
   *     reads show it
   * @param done runs on some thread
   */
  void submit(Supplier<List<Step>> batch, boolean sync, Runnable done);

  /** As {@link #submit} with a sync, which may wait that long for other batches to share it. */
  default void syncWithin(Duration wait, Supplier<List<Step>> batch, Runnable whenDurable) {
    submit(batch, true, whenDurable);
  }

  default void write(List<Step> batch, Runnable whenVisible) {
    submit(() -> batch, false, whenVisible);
  }

  default void writeAndSync(List<Step> batch, Runnable whenDurable) {
    submit(() -> batch, true, whenDurable);
  }

  /**
   * Writes a durable file, at a path from the folder that holds this disk's own. It blocks, and
   * fails the disk if it cannot.
   */
  void writeBeside(Path file, DurableFiles.Content content);

  /** Fails the disk as damaged, because what it holds makes no sense. Returns what to throw. */
  StoreException condemn(String why);

  /** Completes when a read or write fails. No write is finished after that. */
  CompletableFuture<StoreException> failure();

  /**
   * Completes when a disk that has failed should be closed, and opened again. One that only lacks
   * room is of more use open until there is some, since it can still be read.
   */
  default CompletableFuture<StoreException> needsReopening() {
    return failure();
  }

  /**
   * Notes that large batches were written which have each listing only once. A disk on which one
   * bad byte can cost a whole batch should soon store them otherwise.
   */
  default void wroteInBulk() {}

  /** Notes that records of about that size are being replaced or deleted, one by one. */
  default void replaced(long bytes) {}

  /** Runs a task that may block, and that no request waits for. A simulated disk drops it. */
  default void inBackground(Runnable task) {}

  /**
   * From now on, writes what that makes of each batch, in their order and on the disk's thread. It
   * is for {@linkplain #inBackground background tasks}, so a simulated disk has no use for it.
   */
  default void screen(UnaryOperator<List<Step>> screen) {}

  /** Runs a task that only takes work off the disk's thread, unless the cores are few. */
  default void ifCoresAreSpare(Runnable task) {}

  /**
   * A number that a restart keeps, and a copy that was made file by file does not. An image of the
   * whole device keeps it.
   */
  default long birthmark() {
    return 0;
  }

  default StoreFigures figures() {
    return StoreFigures.NONE;
  }

  default DiskSpace.Level space() {
    return DiskSpace.Level.AMPLE;
  }

  /**
   * The level for splits and handovers, which can wait. Unlike {@link #space}, it is ample only if
   * a few more groups would not fill the disk.
   */
  default DiskSpace.Level spaceToGrow() {
    return space();
  }

  /** Whether what is only kept in case must go now, or writes would soon be refused. */
  default boolean isNearlyFull() {
    return space().isFull();
  }

  /** About how much of the room that {@link #space} goes by a range of keys takes, from 0 to 1. */
  default double partTaken(Table table, byte[] from, byte[] to) {
    return 0;
  }

  /** Notes that a large range was deleted, whose room must not wait for further writes. */
  default void madeRoom() {}

  /** The room that the last {@link #space} counted as free, since a rewrite will give it back. */
  default long borrowedBytes() {
    return 0;
  }

  /** Whether a whole copy of a group should be written to it. */
  default boolean takesCopies() {
    return !space().isFull();
  }

  @Override
  void close();
}
