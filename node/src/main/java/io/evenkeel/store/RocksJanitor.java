package io.evenkeel.store;

import static java.util.Objects.requireNonNull;

import io.evenkeel.runtime.Background;
import io.evenkeel.runtime.DiskSpace;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * Gets back the space of replaced and deleted values, drives the {@link FileRounds}, and keeps the
 * {@link SyncMark} on disk.
 *
 * <p>RocksDB's own blob collection rewrites the oldest files at every compaction, garbage or not,
 * whatever room the disk has. So it is off, except for the compactions started here.
 *
 * <p>RocksDB counts a blob as garbage only once a compaction has dropped its key. Keys are so small
 * that most listings can be replaced before it starts one, so those are started here too.
 */
final class RocksJanitor implements AutoCloseable {
  private interface Chore {
    void run() throws RocksDBException, IOException;
  }

  static final long WORTHWHILE_BYTES = 4 << 20;

  /** Collecting starts when one byte in this many is garbage, and goes on until one in the next. */
  private static final int START_ONE_IN = 4;

  private static final int STOP_ONE_IN = 8;

  /** The same for both after a drop, which is rare and is often made to get space back. */
  private static final int DROPPED_ONE_IN = 32;

  /** Keys are rewritten at most once for each such part of the store that has been replaced. */
  private static final int REPLACED_ONE_IN = 16;

  private final RocksDB db;
  private final Path folder;
  private final Reserves reserves;
  private final RocksRoom room;
  private final RocksTables tables;
  private final ColumnFamilyHandle records;
  private final FileRounds rounds;
  private final LiveRows liveRows;
  private final AtomicLong droppedBytes = new AtomicLong();

  /** At most so much garbage is hidden behind keys that no compaction has met. */
  private final AtomicLong replacedBytes = new AtomicLong();

  private final AtomicBoolean flushWanted = new AtomicBoolean();

  /** One for each chore, so that checks never wait for a compaction. */
  private final ScheduledExecutorService background =
      Executors.newScheduledThreadPool(4, Background.threads("store-janitor"));

  /** Passes failures on: they start threads, which must not inherit a low priority. */
  private final ScheduledExecutorService prompt =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-failures").daemon().factory());

  private int toleratedOneIn = START_ONE_IN;
  private long compactedSequence;
  private volatile boolean stopping;
  private volatile StoreFigures figures = StoreFigures.NONE;

  RocksJanitor(
      RocksDB db,
      RocksTables tables,
      RocksFolder folder,
      Reserves reserves,
      RocksRoom room,
      Consumer<Exception> onFailure,
      Consumer<Exception> onFailedRead)
      throws RocksDBException {
    this.db = db;
    liveRows = new LiveRows(db, tables);
    this.reserves = reserves;
    this.room = room;
    this.folder = folder.path();
    this.tables = tables;
    records = tables.of(Disk.Table.RECORDS);
    replacedBytes.set(blobBytes()); // The count of earlier runs is lost.
    prompt.execute(() -> {}); // Starts its thread, at this one's priority.
    every(Duration.ofSeconds(10), this::tidy, onFailure);
    every(Duration.ofSeconds(1), this::flushIfWanted, onFailure);
    every(Duration.ofSeconds(5), this::measure, onFailure);
    rounds = new FileRounds(db, folder);
    every(FileRounds.PERIOD, this::checkFiles, onFailedRead);
  }

  private void every(Duration period, Chore chore, Consumer<Exception> onFailure) {
    Runnable task =
        () -> {
          try {
            chore.run();
          } catch (RocksDBException | IOException e) {
            if (!stopping) {
              prompt.execute(() -> onFailure.accept(e));
            }
          }
        };
    var _ =
        background.scheduleWithFixedDelay(
            task, period.toNanos(), period.toNanos(), TimeUnit.NANOSECONDS);
  }

  /**
   * Roughly how much of a range of records is in use, counted only as far as it matters. Every copy
   * begins by deleting its group's range, which mostly holds nothing and must set off no work.
   */
  long bytesIn(byte[] from, byte[] to) {
    long bytes = 0;
    try (var end = new Slice(to);
        var options = new ReadOptions().setIterateUpperBound(end).setFillCache(false);
        RocksIterator rows = db.newIterator(records, options)) {
      for (rows.seek(from); rows.isValid() && bytes < WORTHWHILE_BYTES; rows.next()) {
        bytes += rows.key().length + rows.value().length;
      }
    }
    return bytes;
  }

  /** Notes that ranges of records were deleted, whose space must not wait for further writes. */
  void recordsDropped(long bytes) {
    droppedBytes.addAndGet(bytes);
  }

  /** As {@link Disk#replaced}. */
  void recordsReplaced(long bytes) {
    replacedBytes.addAndGet(bytes);
  }

  /** Up to a few seconds old, since asking RocksDB takes its lock. */
  StoreFigures figures() {
    return figures;
  }

  void measure() throws RocksDBException {
    String micros = db.getMapProperty("rocksdb.dbstats").get("db.user_write_stall_micros");
    figures =
        new StoreFigures(Long.parseLong(requireNonNull(micros)) / 1e6, blobBytes(), garbageBytes());
  }

  void checkFiles() throws RocksDBException, IOException {
    synchronized (rounds) {
      rounds.step();
    }
  }

  void flushSoon() {
    flushWanted.set(true);
  }

  void flush() throws RocksDBException {
    try (var waiting = new FlushOptions().setWaitForFlush(true)) {
      db.flush(waiting, tables.handles());
    }
  }

  private synchronized void flushIfWanted() throws RocksDBException {
    if (flushWanted.getAndSet(false)) {
      flush();
    }
  }

  synchronized void tidy() throws RocksDBException {
    flushIfWanted();
    reserves.fill();
    // What is written to a full disk is deletes, which are meant to make room.
    boolean deleted =
        DiskSpace.of(folder).level().isFull() && db.getLatestSequenceNumber() != compactedSequence;
    if (deleted || droppedBytes.get() >= WORTHWHILE_BYTES) {
      compactWhatFits();
    } else if (mayHideGarbage()) {
      compactRecordsIfTheyFit();
    }
    long garbage = garbageBytes();
    if (garbage > Math.max(WORTHWHILE_BYTES, blobBytes() / toleratedOneIn)) {
      toleratedOneIn = Math.max(toleratedOneIn, STOP_ONE_IN);
      rewriteWhatFits(blobBytes() - garbage);
    } else {
      toleratedOneIn = START_ONE_IN;
    }
  }

  /** Whether compacting the keys could show enough garbage to collect. */
  private boolean mayHideGarbage() throws RocksDBException {
    long hidden = replacedBytes.get();
    long blobs = blobBytes();
    return hidden >= Math.max(WORTHWHILE_BYTES, (blobs + tableBytes(records)) / REPLACED_ONE_IN)
        && hidden + garbageBytes() > blobs / START_ONE_IN;
  }

  private boolean compactRecordsIfTheyFit() throws RocksDBException {
    long replaced = replacedBytes.get();
    boolean fits = compactIfItFits(records);
    if (fits) {
      replacedBytes.addAndGet(-replaced);
    }
    return fits;
  }

  /** Only a compaction frees deleted rows, and finds out which blobs they held. */
  private void compactWhatFits() throws RocksDBException {
    long sequence = db.getLatestSequenceNumber();
    long dropped = droppedBytes.get();
    // The log's table is first, since it is mostly entries that have died.
    compactIfItFits(tables.of(Disk.Table.LOG));
    if (compactRecordsIfTheyFit()) {
      compactedSequence = sequence;
      droppedBytes.addAndGet(-dropped);
      toleratedOneIn = DROPPED_ONE_IN;
    }
  }

  private boolean compactIfItFits(ColumnFamilyHandle table) throws RocksDBException {
    long bytes = tableBytes(table);
    long limit = roomToRewrite() - bufferedBytes(table);
    if (!hasRoomToRewrite(bytes) && limit >= 0) {
      bytes = bufferedBytes(table) + liveRows.bytes(table, limit);
    }
    if (!hasRoomToRewrite(bytes)) {
      return false;
    }
    Runnable end = room.beginRewrite(bytes);
    db.compactRange(table);
    end.run();
    return true;
  }

  private void rewriteWhatFits(long liveBytes) throws RocksDBException {
    long[] sums = blobSums();
    for (int files = quarterOf(sums); files > 0; files--) {
      long bytes = Math.min(sums[files - 1], liveBytes) + tableBytes(records);
      if (hasRoomToRewrite(bytes)) {
        Runnable end = room.beginRewrite(bytes);
        rewriteOldestBlobs(files, sums.length);
        end.run();
        return;
      }
    }
  }

  /** Rewrites every file, so that none has a row that was replaced or deleted. */
  synchronized void purge() throws RocksDBException {
    for (ColumnFamilyHandle table : tables.handles()) {
      compactWhole(table);
    }
    List<String> old = blobFiles();
    for (int left = old.size(); left > 0 && !Collections.disjoint(old, blobFiles()); left--) {
      long[] sums = blobSums();
      rewriteOldestBlobs(quarterOf(sums), sums.length);
    }
  }

  private List<String> blobFiles() throws RocksDBException {
    return db.getLiveFiles(false).files.stream().filter(name -> name.endsWith(".blob")).toList();
  }

  private long blobBytes() throws RocksDBException {
    return db.getLongProperty(records, "rocksdb.live-blob-file-size");
  }

  private long garbageBytes() throws RocksDBException {
    return db.getLongProperty(records, "rocksdb.live-blob-file-garbage-size");
  }

  /**
   * Half of what is free is left to other servers on the disk. If next to nothing is, something
   * else is filling it and would take the reserve too. A disk that is short of room first waits to
   * get back what the last rewrite took.
   */
  private long roomToRewrite() throws RocksDBException {
    DiskSpace space = DiskSpace.of(folder);
    boolean waits =
        space.level() != DiskSpace.Level.AMPLE && room.pinnedBytes() >= WORTHWHILE_BYTES;
    if (waits || !space.has(WORTHWHILE_BYTES)) {
      return -1;
    }
    return space.sizeBytes() == 0
        ? Long.MAX_VALUE
        : space.freeBytes() / 2 + reserves.forWrites.heldBytes();
  }

  private boolean hasRoomToRewrite(long bytes) throws RocksDBException {
    return bytes <= roomToRewrite();
  }

  private long tableBytes(ColumnFamilyHandle table) throws RocksDBException {
    return db.getLongProperty(table, "rocksdb.live-sst-files-size") + bufferedBytes(table);
  }

  private long bufferedBytes(ColumnFamilyHandle table) throws RocksDBException {
    return db.getLongProperty(table, "rocksdb.cur-size-all-mem-tables");
  }

  /** The size of the oldest blob file, of the oldest two, and so on. */
  private long[] blobSums() throws RocksDBException {
    long[] sizes =
        blobFiles().stream()
            .sorted(
                Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
            .mapToLong(name -> new File(db.getName(), name).length())
            .toArray();
    Arrays.parallelPrefix(sizes, Long::sum);
    return sizes;
  }

  /** The files with a quarter of the bytes, or else one, which bounds the spare disk needed. */
  private static int quarterOf(long[] sums) {
    long files = Arrays.stream(sums).filter(sum -> sum <= sums[sums.length - 1] / 4).count();
    return (int) Math.min(sums.length, Math.max(1, files));
  }

  private void rewriteOldestBlobs(int files, int outOf) throws RocksDBException {
    // RocksDB multiplies this by the number of files, and rounds down.
    collect(Math.min(1, (files + 0.5) / outOf));
    compactWhole(records);
    collect(0);
  }

  private void compactWhole(ColumnFamilyHandle table) throws RocksDBException {
    try (var everything =
        new CompactRangeOptions()
            .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized)) {
      db.compactRange(table, null, null, everything);
    }
  }

  private void collect(double partOfFiles) throws RocksDBException {
    db.setOptions(
        records,
        MutableColumnFamilyOptions.builder()
            .setEnableBlobGarbageCollection(partOfFiles > 0)
            .setBlobGarbageCollectionAgeCutoff(partOfFiles)
            .build());
  }

  /** Gives up any compaction that is under way. The database takes no more writes after that. */
  @Override
  public void close() {
    if (!stopping) {
      stopping = true;
      db.cancelAllBackgroundWork(/* wait= */ false);
    }
    background.close();
    prompt.close();
  }
}
