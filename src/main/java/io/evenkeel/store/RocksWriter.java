package io.evenkeel.store;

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
    void run(List<Job> jobs) throws RocksDBException;
  }

  private static final Job END = new Job(List.of(), true, () -> {});

  private final RocksDB db;
  private final RocksTables tables;
  private final Consumer<RocksDBException> onFailure;
  private final WriteOptions unsynced = new WriteOptions();
  private final BlockingQueue<Job> toWrite = new LinkedBlockingQueue<>();
  private final BlockingQueue<Job> toSync = new LinkedBlockingQueue<>();
  private final CompletableFuture<Void> ended;

  RocksWriter(RocksDB db, RocksTables tables, Consumer<RocksDBException> onFailure) {
    this.db = db;
    this.tables = tables;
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
          } catch (RocksDBException e) {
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
      throws InterruptedException, RocksDBException {
    for (boolean last = false; !last; ) {
      var jobs = new ArrayList<Job>();
      jobs.add(queue.take());
      queue.drainTo(jobs);
      work.run(jobs);
      last = jobs.contains(END);
    }
  }

  private void write(List<Job> jobs) throws RocksDBException {
    try (var batch = new WriteBatch()) {
      for (Job job : jobs) {
        for (Disk.Step step : job.steps) {
          addTo(batch, step);
        }
      }
      db.write(unsynced, batch);
    }
    for (Job job : jobs) {
      if (job.sync) {
        toSync.add(job);
      } else {
        job.done.run();
      }
    }
  }

  private void addTo(WriteBatch batch, Disk.Step step) throws RocksDBException {
    switch (step) {
      case Disk.Step.Put(var table, var key, var value) -> batch.put(tables.of(table), key, value);
      case Disk.Step.Delete(var table, var key) -> batch.delete(tables.of(table), key);
      case Disk.Step.DeleteRange(var table, var from, var to) ->
          batch.deleteRange(tables.of(table), from, to);
    }
  }

  private void sync(List<Job> jobs) throws RocksDBException {
    db.syncWal();
    jobs.forEach(job -> job.done.run());
  }

  /** Finishes and syncs what was added before. */
  @Override
  public void close() {
    toWrite.add(END);
    ended.join();
    unsynced.close();
  }
}
