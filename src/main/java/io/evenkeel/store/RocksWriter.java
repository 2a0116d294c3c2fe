package io.evenkeel.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Writes batches on one thread and syncs on another, so that a batch which needs no sync never
 * waits for one. Each thread takes all that is waiting, so one fsync serves every group.
 */
final class RocksWriter implements AutoCloseable {
  private record Job(List<Disk.Step> steps, boolean sync, Runnable done) {}

  private interface Work {
    void run(List<Job> jobs) throws RocksDBException, IOException;
  }

  private static final long BATCH_BYTES = 256 << 10;
  private static final Job END = new Job(List.of(), true, () -> {});

  private final RocksDB db;
  private final RocksTables tables;
  private final SyncMark mark;
  private final Consumer<Exception> onFailure;
  private final Runnable onRecordsDropped;
  private final WriteOptions unsynced = new WriteOptions();
  private final BlockingQueue<Job> toWrite = new LinkedBlockingQueue<>();
  private final BlockingQueue<Job> toSync = new LinkedBlockingQueue<>();
  private final CompletableFuture<Void> ended;

  // Kept between writes, so that its memory is neither mapped anew nor out of the CPU's cache.
  private WriteBatch batch = new WriteBatch();

  RocksWriter(
      RocksDB db,
      RocksTables tables,
      SyncMark mark,
      Runnable onRecordsDropped,
      Consumer<Exception> onFailure) {
    this.onRecordsDropped = onRecordsDropped;
    this.db = db;
    this.tables = tables;
    this.mark = mark;
    this.onFailure = onFailure;
    ended =
        CompletableFuture.allOf(
            start("store-write", toWrite, this::write).thenRun(() -> toSync.add(END)),
            start("store-sync", toSync, this::sync));
  }

  void add(List<Disk.Step> steps, boolean sync, Runnable done) {
    toWrite.add(new Job(steps, sync, done));
  }

  private CompletableFuture<Void> start(String name, BlockingQueue<Job> queue, Work work) {
    var finished = new CompletableFuture<Void>();
    Runnable body =
        () -> {
          try {
            drain(queue, work);
          } catch (RocksDBException | IOException e) {
            onFailure.accept(e);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          } finally {
            finished.complete(null);
          }
        };
    Thread.ofPlatform().name(name).daemon().start(body);
    return finished;
  }

  private static void drain(BlockingQueue<Job> queue, Work work)
      throws InterruptedException, RocksDBException, IOException {
    for (boolean last = false; !last; ) {
      var jobs = new ArrayList<Job>();
      jobs.add(queue.take());
      queue.drainTo(jobs);
      work.run(jobs);
      last = jobs.contains(END);
    }
  }

  private void write(List<Job> jobs) throws RocksDBException {
    boolean dropped = false;
    for (Job job : jobs) {
      for (Disk.Step step : job.steps) {
        add(step);
        dropped |=
            step instanceof Disk.Step.DeleteRange range && range.table() == Disk.Table.RECORDS;
      }
      if (batch.getDataSize() > BATCH_BYTES) {
        flushBatch();
      }
    }
    flushBatch();
    if (dropped) {
      onRecordsDropped.run();
    }
    for (Job job : jobs) {
      if (job.sync) {
        toSync.add(job);
      } else {
        job.done.run();
      }
    }
  }

  private void flushBatch() throws RocksDBException {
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
      case Disk.Step.Put(var table, var key, var value) -> batch.put(tables.of(table), key, value);
      case Disk.Step.Delete(var table, var key) -> batch.delete(tables.of(table), key);
      case Disk.Step.DeleteRange(var table, var from, var to) ->
          batch.deleteRange(tables.of(table), from, to);
    }
  }

  private void sync(List<Job> jobs) throws RocksDBException, IOException {
    long written = db.getLatestSequenceNumber();
    db.syncWal();
    mark.write(written);
    jobs.forEach(job -> job.done.run());
  }

  /** Finishes and syncs what was added before. */
  @Override
  public void close() {
    toWrite.add(END);
    ended.join();
    batch.close();
    unsynced.close();
  }
}
