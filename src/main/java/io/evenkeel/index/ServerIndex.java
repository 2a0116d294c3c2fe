package io.evenkeel.index;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.store.Change;
import io.evenkeel.store.ChangeListener;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.RecordReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;

/** One server's search index. It knows a group from the first time that the group is reset. */
public final class ServerIndex implements ChangeListener, IndexProgress, AutoCloseable {
  private static final long BACKLOG_LIMIT_BYTES = 48L << 20;
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  private final Clock clock;
  private final Backlog backlog;
  private final Lag lag = new Lag();
  private final Indexer indexer;
  private final List<Runnable> progressTasks = new CopyOnWriteArrayList<>();
  private volatile Snapshot snapshot = Snapshot.nothing(Long.MAX_VALUE);

  private ServerIndex(Indexer.Parts parts) {
    clock = parts.clock();
    backlog = parts.backlog();
    indexer = new Indexer(parts, lag, this::publish, this::acquire);
  }

  /**
   * Starts indexing into the folder, which it may empty at any time, for the server {@code self}.
   */
  public static ServerIndex start(
      Path folder,
      String clusterId,
      int self,
      RecordReader records,
      MapSource maps,
      Headroom headroom) {
    var backlog = new Backlog(BACKLOG_LIMIT_BYTES);
    return start(
        new Indexer.Parts(
            folder, clusterId, self, records, maps, backlog, System::nanoTime, headroom));
  }

  static ServerIndex start(Indexer.Parts parts) {
    var index = new ServerIndex(parts);
    index.indexer.start();
    parts.maps().subscribe(Runnable::run, _ -> index.indexer.wake());
    return index;
  }

  /**
   * The wanted shares as of that map, with everything that is searchable now. Whether this server
   * is in sync is not checked here. Opening the same shares again is cheap.
   */
  public View open(ClusterMap asOf, List<Share> wanted) {
    Snapshot acquired = acquireFor(Snapshot.indexIdOf(asOf));
    try {
      return new View(acquired, acquired.scope(asOf, wanted, backlog), indexer::suspect);
    } catch (RuntimeException e) {
      acquired.release();
      throw e;
    }
  }

  /** Reads the listings that this server serves. Their segments must not escape. */
  public <T> T readServed(Function<ServedListings, T> reading) {
    Snapshot acquired = acquire();
    try {
      return reading.apply(acquired.served());
    } finally {
      acquired.release();
    }
  }

  /** Reads all the listings that this server holds. Their segments must not escape. */
  public void readHeld(Consumer<HeldListings> reading) {
    Snapshot acquired = acquire();
    try {
      reading.accept(acquired.held(backlog));
    } finally {
      acquired.release();
    }
  }

  @Override
  public void applied(int group, LogPoint point, List<Change> changes) {
    backlog.add(group, point, changes, clock.nowNanos());
    indexer.wake();
  }

  @Override
  public void reset(int group) {
    backlog.reset(group);
    indexer.wake();
  }

  @Override
  public long searchablePosition(int group) {
    Mark mark = snapshot.mark(group, backlog);
    return mark == null ? NOT_READY : mark.position();
  }

  @Override
  public boolean keepsUp() {
    return lag.keepsUp(backlog, clock.nowNanos());
  }

  @Override
  public boolean isFailing() {
    return indexer.isFailing();
  }

  /** Has the indexer look at its clock. Returns whether it was folding when it last did. */
  boolean poke() {
    indexer.wake();
    return indexer.isFolding();
  }

  @Override
  public void onProgress(Runnable task) {
    progressTasks.add(task);
  }

  /** Close it before the record store. */
  @Override
  public void close() {
    indexer.close();
    replace(Snapshot.nothing(Long.MAX_VALUE));
  }

  /** The current snapshot, after waiting for one of an index that has just been created. */
  private Snapshot acquireFor(long indexId) {
    indexer.searched();
    Snapshot acquired = acquire();
    long started = System.nanoTime();
    while (acquired.indexId() < indexId && System.nanoTime() - started < LONGEST_WAIT.toNanos()) {
      acquired.release();
      indexer.wake();
      LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
      acquired = acquire();
    }
    return acquired;
  }

  private Snapshot acquire() {
    Snapshot current = snapshot;
    while (!current.tryAcquire()) {
      current = snapshot;
    }
    return current;
  }

  private void publish(Snapshot newer) {
    replace(newer);
    progressTasks.forEach(Runnable::run);
  }

  private void replace(Snapshot newer) {
    Snapshot old = snapshot;
    snapshot = newer;
    old.release();
  }
}
