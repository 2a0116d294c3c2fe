package io.evenkeel.store;

import io.evenkeel.runtime.Burst;
import io.evenkeel.runtime.Workers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Writes batches in order, and syncs them. At most one thread writes and one syncs, and each takes
 * all that is waiting, so one fsync serves every group and a batch that needs no sync never waits
 * for one. On a quiet server the thread that wrote a batch syncs it too, which saves waking
 * another.
 *
 * <p>A batch that may wait is <em>held</em> until it is due. A later one that may not wait has it
 * written, to keep their order, but does not have it synced.
 */
final class RocksWriter implements AutoCloseable {
  private record Job(Supplier<List<Disk.Step>> steps, boolean sync, long dueNanos, Runnable done) {
    boolean isHeld(long nowNanos) {
      return dueNanos - nowNanos > 0;
    }

    /** What is left to do once it is written. */
    Job written() {
      return new Job(List::of, sync, dueNanos, done);
    }
  }

  private static final long BATCH_BYTES = 256 << 10;

  /**
   * The first batch after a lull waits this long for others to share its sync. A bulk's entries
   * come through several leaders, a few milliseconds apart, and whatever is synced together is also
   * reported, applied and indexed together. See journal/write-cost.md.
   */
  private static final long COMMIT_DELAY_NANOS = Duration.ofMillis(3).toNanos();

  /** A client that sends each write as soon as the last is answered leaves no such gap. */
  private static final long LULL_NANOS = Duration.ofMillis(20).toNanos();

  /** Jobs that are meant for the same moment are due up to so far apart. */
  private static final long SLACK_NANOS = Duration.ofMillis(1).toNanos();

  private final RocksDB db;
  private final RocksTables tables;
  private final SyncMark mark;
  private final Consumer<Exception> onFailure;
  private final RocksJanitor janitor;
  private final RocksRoom room;
  private final WriteOptions unsynced = new WriteOptions();
  private final Workers threads = new Workers("store", 2, Duration.ofMinutes(1));
  private final CompletableFuture<Void> ended = new CompletableFuture<>();

  /** See {@link Disk#screen}. */
  volatile UnaryOperator<List<Disk.Step>> screen = UnaryOperator.identity();

  // Guarded by this. While jobs wait to be written or synced, a thread has that duty.
  private List<Job> toWrite = new ArrayList<>();
  private List<Job> toSync = new ArrayList<>();
  private boolean writing;
  private boolean syncing;
  private boolean closed;
  private boolean failed;
  private long syncedNanos = System.nanoTime();

  /** The thread that is asleep until {@link #wakeNanos}, since all that waits is held. */
  private @Nullable Thread holder;

  private long wakeNanos;

  // Kept between writes, so that its memory is neither mapped anew nor out of the CPU's cache.
  private WriteBatch batch = new WriteBatch();

  RocksWriter(
      RocksDB db,
      RocksTables tables,
      SyncMark mark,
      RocksJanitor janitor,
      RocksRoom room,
      Consumer<Exception> onFailure) {
    this.db = db;
    this.tables = tables;
    this.mark = mark;
    this.janitor = janitor;
    this.room = room;
    this.onFailure = onFailure;
  }

  void add(Supplier<List<Disk.Step>> steps, boolean sync, Duration wait, Runnable done) {
    // The thread is woken outside the lock, or it would at once go to sleep on that.
    Runnable wakeUp = queue(new Job(steps, sync, System.nanoTime() + wait.toNanos(), done));
    if (wakeUp != null) {
      Burst.wake(wakeUp);
    }
  }

  /** Returns what the caller must run, if anything, for a thread to write it in time. */
  private synchronized @Nullable Runnable queue(Job job) {
    if (closed || failed) {
      return null;
    }
    toWrite.add(job);
    if (!writing) {
      writing = true;
      return () -> threads.execute(this::writeAll);
    }
    Thread asleep = holder;
    if (asleep == null || wakeNanos - job.dueNanos <= SLACK_NANOS) {
      return null;
    }
    holder = null;
    return () -> LockSupport.unpark(asleep);
  }

  private void writeAll() {
    if (endsLull()) {
      LockSupport.parkNanos(COMMIT_DELAY_NANOS);
    }
    awaitDue();
    boolean owesSync = false;
    for (List<Job> jobs = takeToWrite(); !jobs.isEmpty(); jobs = takeToWrite()) {
      if (owesSync) {
        threads.execute(this::syncAll);
      }
      owesSync = write(jobs) && passOn(jobs);
      if (!owesSync) {
        awaitDue();
      }
    }
    if (owesSync) {
      syncAll();
    }
  }

  private synchronized boolean endsLull() {
    long now = System.nanoTime();
    return toWrite.getFirst().sync
        && !toWrite.getFirst().isHeld(now)
        && !syncing
        && !closed
        && now - syncedNanos >= LULL_NANOS;
  }

  private void awaitDue() {
    for (long nanos = holdNanos(); nanos > 0; nanos = holdNanos()) {
      LockSupport.parkNanos(nanos);
    }
  }

  /** How long the caller is to sleep, which is until the first waiting job is due. */
  private synchronized long holdNanos() {
    long now = System.nanoTime();
    long nanos = toWrite.isEmpty() ? 0 : Long.MAX_VALUE;
    for (int i = 0; i < toWrite.size() && nanos > 0; i++) {
      nanos = Math.min(nanos, toWrite.get(i).dueNanos - now);
    }
    holder = nanos > 0 ? Thread.currentThread() : null;
    wakeNanos = now + nanos;
    return nanos;
  }

  /** Taking nothing ends the caller's duty. */
  private synchronized List<Job> takeToWrite() {
    List<Job> jobs = failed ? List.of() : toWrite;
    toWrite = new ArrayList<>();
    writing = !jobs.isEmpty();
    endIfIdle();
    return jobs;
  }

  private synchronized List<Job> takeToSync() {
    List<Job> jobs = failed ? List.of() : toSync;
    toSync = new ArrayList<>();
    syncing = !jobs.isEmpty();
    syncedNanos = System.nanoTime();
    endIfIdle();
    return jobs;
  }

  /**
   * Queues the written jobs that need a sync, and says whether the caller must see to it. If all of
   * them are held, they go back to the head of those that wait.
   */
  private synchronized boolean passOn(List<Job> jobs) {
    long now = System.nanoTime();
    List<Job> written = new ArrayList<>();
    boolean held = true;
    for (Job job : jobs) {
      if (job.sync) {
        written.add(job.written());
        held &= job.isHeld(now);
      }
    }
    if (held) {
      toWrite.addAll(0, written);
    } else {
      toSync.addAll(written);
    }
    boolean starts = !syncing && !toSync.isEmpty();
    syncing |= starts;
    return starts;
  }

  /** Says whether it succeeded. */
  private boolean write(List<Job> jobs) {
    try {
      long droppedBytes = 0;
      for (Job job : jobs) {
        for (Disk.Step step : screen.apply(job.steps.get())) {
          add(step);
          if (step instanceof Disk.Step.DeleteRange range && range.table() == Disk.Table.RECORDS) {
            droppedBytes += janitor.bytesIn(range.from(), range.to());
          }
        }
        if (batch.getDataSize() > BATCH_BYTES) {
          flushBatch();
        }
      }
      flushBatch();
      janitor.recordsDropped(droppedBytes);
    } catch (RocksDBException | StoreException e) {
      fail(e);
      return false;
    }
    report(jobs, /* synced= */ false);
    return true;
  }

  private static void report(List<Job> jobs, boolean synced) {
    try (var _ = Burst.begin()) {
      for (Job job : jobs) {
        if (job.sync == synced) {
          job.done.run();
        }
      }
    }
  }

  private void flushBatch() throws RocksDBException {
    room.makeFor(batch.getDataSize());
    db.write(unsynced, batch);
    if (batch.getDataSize() > 8 * BATCH_BYTES) {
      batch.close();
      batch = new WriteBatch();
    } else {
      batch.clear();
    }
  }

  private void add(Disk.Step step) throws RocksDBException {
    switch (step) {
      case Disk.Step.Put(var table, var key, var value) -> {
        batch.put(tables.of(table), key, value);
        if (table == Disk.Table.RECORDS && Keys.isOfKind(key, Keys.LISTING)) {
          batch.putLogData(RowSeal.of(key, value));
        }
      }
      case Disk.Step.Delete(var table, var key) -> batch.delete(tables.of(table), key);
      case Disk.Step.DeleteRange(var table, var from, var to) ->
          batch.deleteRange(tables.of(table), from, to);
    }
  }

  private void syncAll() {
    for (List<Job> jobs = takeToSync(); !jobs.isEmpty(); jobs = takeToSync()) {
      try {
        long written = db.getLatestSequenceNumber();
        db.syncWal();
        mark.write(written);
        report(jobs, /* synced= */ true);
      } catch (RocksDBException | IOException e) {
        fail(e);
      }
    }
  }

  private void fail(Exception cause) {
    synchronized (this) {
      failed = true;
    }
    onFailure.accept(cause);
  }

  private synchronized void endIfIdle() {
    if (closed && !writing && !syncing) {
      ended.complete(null);
    }
  }

  /** Finishes and syncs what was added before. */
  @Override
  public void close() {
    synchronized (this) {
      add(List::of, true, Duration.ZERO, () -> {});
      closed = true;
      endIfIdle();
    }
    ended.join();
    threads.close();
    batch.close();
    unsynced.close();
  }
}
