package io.evenkeel.index;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.store.Change;
import io.evenkeel.store.ChangeListener;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.store.RecordReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.apache.lucene.index.IndexReader;

/** One server's search index. It knows a group from the first time that the group is reset. */
public final class ServerIndex implements ChangeListener, IndexProgress, AutoCloseable {
  private static final long BACKLOG_LIMIT_BYTES = 48L << 20;
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  private final int self;
  private final Clock clock;
  private final Backlog backlog;
  private final Pace pace;
  private final Indexer indexer;
  private final Warmer warmer = new Warmer(this::acquire);
  private final List<Runnable> progressTasks = new CopyOnWriteArrayList<>();
  private volatile Snapshot snapshot = Snapshot.nothing(Long.MAX_VALUE);

  private ServerIndex(Indexer.Parts parts) {
    self = parts.self();
    clock = parts.clock();
    backlog = parts.backlog();
    pace = new Pace(clock.nowNanos());
    indexer = new Indexer(parts, pace, this::publish, this::progressed);
  }

  /**
   * Starts indexing into the folder, which it may empty at any time, for the server {@code self}.
   */
  public static ServerIndex start(
      Path folder, int self, RecordReader records, MapSource maps, Headroom headroom) {
    var backlog = new Backlog(BACKLOG_LIMIT_BYTES);
    return start(
        new Indexer.Parts(folder, self, records, maps, backlog, System::nanoTime, headroom));
  }

  static ServerIndex start(Indexer.Parts parts) {
    var index = new ServerIndex(parts);
    index.indexer.start();
    index.warmer.start();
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
      return new View(acquired, acquired.scope(asOf, wanted, self, backlog), indexer::suspect);
    } catch (RuntimeException e) {
      acquired.release();
      throw e;
    }
  }

  /**
   * Reads the serving index, which is empty if the cluster has none. The reader must not escape.
   */
  public <T> T readServing(Function<IndexReader, T> reading) {
    Snapshot acquired = acquire();
    try {
      return reading.apply(acquired.serving().reader());
    } finally {
      acquired.release();
    }
  }

  @Override
  public void applied(int group, long position, List<Change> changes) {
    backlog.add(group, position, changes, clock.nowNanos());
    indexer.changed();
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
    return pace.keepsUp(backlog, clock.nowNanos());
  }

  @Override
  public void hurry() {
    indexer.searched();
    publishSoon();
  }

  /** Asks for the next snapshot at once, be it a deferred one. */
  void publishSoon() {
    pace.hurry();
    indexer.wake();
  }

  @Override
  public boolean defersRefresh() {
    return snapshot.deferred();
  }

  @Override
  public void onProgress(Runnable task) {
    progressTasks.add(task);
  }

  /** Commits, so that the next start has less to do. Close it before the record store. */
  @Override
  public void close() {
    warmer.close();
    indexer.close();
    replace(Snapshot.nothing(Long.MAX_VALUE));
  }

  /**
   * The current snapshot, after waiting for one that can answer if that is only a moment away: the
   * index has just been created, or a refresh was deferred.
   */
  private Snapshot acquireFor(long indexId) {
    indexer.searched();
    Snapshot acquired = acquire();
    long started = System.nanoTime();
    while ((acquired.deferred() || acquired.indexId() < indexId)
        && System.nanoTime() - started < LONGEST_WAIT.toNanos()) {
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
    progressed();
  }

  private void replace(Snapshot newer) {
    Snapshot old = snapshot;
    snapshot = newer;
    old.release();
  }

  private void progressed() {
    progressTasks.forEach(Runnable::run);
  }
}
