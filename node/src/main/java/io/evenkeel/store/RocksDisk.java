package io.evenkeel.store;

import static java.util.Objects.requireNonNull;

import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.runtime.DurableFiles;
import io.evenkeel.runtime.SystemThreads;
import io.evenkeel.runtime.Workers;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The disk of a real server: one RocksDB, in a folder of its own. */
public final class RocksDisk implements Disk {
  private interface Reading<T extends @Nullable Object> {
    T read() throws RocksDBException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(RocksDisk.class);

  private static final int SPARE_CORES = SystemThreads.CORES / 4;

  /** They have no lower priority, since a load takes every core and needs their work. */
  private final Workers helpers = new Workers("store-zstd", 1 + SPARE_CORES, Duration.ofSeconds(5));

  private final RocksFolder folder;
  private final SyncMark mark;
  private final RocksSettings settings;
  private final RocksDB db;
  private final RocksTables tables = new RocksTables(new ArrayList<>());
  private final RocksWriter writer;
  private final RocksJanitor janitor;
  private final Reserves reserves;
  private final RocksRoom room;
  private final long birthmark;
  private final CompletableFuture<StoreException> failure = new CompletableFuture<>();
  private final CompletableFuture<StoreException> reopening = new CompletableFuture<>();
  private final Set<RocksCursor> cursors = ConcurrentHashMap.newKeySet();

  // Using the database after it is closed crashes the process, so reads hold this shared.
  private final StampedLock closing = new StampedLock();
  private boolean closed;

  private RocksDisk(RocksFolder folder) throws IOException, RocksDBException {
    this.folder = folder;
    long logBytes = folder.logBytes();
    mark = new SyncMark(folder.path());
    settings = new RocksSettings(mark.read().isPresent());
    reserves = new Reserves(folder.path());
    Runnable repay = () -> {};
    try {
      folder.check(settings, mark);
      repay = reserves.lendToOpen(logBytes);
      String path = folder.path().toString();
      db = RocksDB.open(settings.database(), path, settings.tables(), tables.handles());
    } catch (IOException | RocksDBException e) {
      settings.close();
      mark.close();
      throw e;
    } finally {
      repay.run();
    }
    reserves.beginRun();
    room = new RocksRoom(folder.path(), reserves.forWrites, db, tables);
    janitor = new RocksJanitor(db, tables, folder, reserves, room, this::failed, this::readFailed);
    writer = new RocksWriter(db, tables, mark, janitor, room, this::failed);
    // Opening has synced all that it replayed. An empty write brings the mark up to that.
    writer.add(List::of, true, Duration.ZERO, () -> {});
    try {
      folder.noteManifest(db, mark);
      birthmark = folder.birthNanos();
    } catch (IOException | RocksDBException e) {
      close();
      throw e;
    }
  }

  /**
   * Opens or creates the store. A damaged one is moved to a folder beside it, and an empty one
   * takes its place, for a rescue to fill.
   */
  public static RocksDisk open(Path path) {
    var folder = new RocksFolder(path);
    try {
      RocksSettings.loadLibrary(path);
      DurableFiles.createFolder(path);
      try {
        return new Reserves(path).openDespiteOthers(() -> new RocksDisk(folder));
      } catch (RocksDBException e) {
        if (!RocksFolder.isDamage(e)) {
          throw e;
        }
        folder.setAside(String.valueOf(e.getMessage()));
        return new RocksDisk(folder);
      }
    } catch (AccessDeniedException | FileAlreadyExistsException e) {
      throw StoreException.refusal("cannot open the record store in " + path + ": " + e);
    } catch (IOException | RocksDBException e) {
      throw new StoreException("cannot open the record store in " + path + ": " + e, e);
    }
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return this.<byte @Nullable []>whileOpen(() -> db.get(tables.of(table), key));
  }

  @Override
  public Cursor cursor(Table table, byte[] from, byte[] to) {
    Cursor cursor = whileOpen(() -> new RocksCursor(table, to));
    cursor.seek(from);
    return cursor;
  }

  @Override
  public void submit(Supplier<List<Step>> batch, boolean sync, Runnable done) {
    writer.add(batch, sync, Duration.ZERO, done);
  }

  @Override
  public void syncWithin(Duration wait, Supplier<List<Step>> batch, Runnable whenDurable) {
    writer.add(batch, true, wait, whenDurable);
  }

  @Override
  public void screen(UnaryOperator<List<Step>> screen) {
    writer.screen = screen;
  }

  @Override
  public long birthmark() {
    return birthmark;
  }

  @Override
  public CompletableFuture<StoreException> failure() {
    return failure;
  }

  @Override
  public CompletableFuture<StoreException> needsReopening() {
    return reopening;
  }

  @Override
  public void close() {
    helpers.close();
    writer.close();
    janitor.close();
    long stamp = closing.writeLock();
    try {
      if (!closed) {
        closed = true;
        cursors.forEach(RocksCursor::release);
        tables.handles().forEach(ColumnFamilyHandle::close);
        db.close();
        settings.close();
        mark.close();
      }
    } catch (IOException e) {
      failed(e);
    } finally {
      closing.unlockWrite(stamp);
    }
  }

  private <T extends @Nullable Object> T whileOpen(Reading<T> reading) {
    RocksDBException cause;
    long stamp = closing.readLock();
    try {
      if (closed) {
        throw new StoreException("the record store is closed", null);
      }
      return reading.read();
    } catch (RocksDBException e) {
      cause = e;
    } finally {
      closing.unlockRead(stamp);
    }
    throw readFailed(cause);
  }

  /**
   * Blocks until no file has a row that was replaced or deleted. If it fails, which is most likely
   * a write's fault, it returns false and the store must be opened again.
   */
  boolean purge() {
    try {
      janitor.purge();
      return true;
    } catch (RocksDBException e) {
      LOG.warn(
          "The record store is used as it is, and rewritten at a later start: {}",
          failed(e).getMessage());
      return false;
    }
  }

  @Override
  public void writeBeside(Path file, DurableFiles.Content content) {
    try {
      Path path = folder.path().toAbsolutePath().resolveSibling(file);
      DurableFiles.createFolder(requireNonNull(path.getParent()));
      DurableFiles.write(path, content, true);
    } catch (IOException e) {
      throw failed(e);
    }
  }

  @Override
  public DiskSpace.Level space() {
    return whileOpen(room::level);
  }

  @Override
  public DiskSpace.Level spaceToGrow() {
    return whileOpen(room::levelToGrow);
  }

  @Override
  public boolean isNearlyFull() {
    return whileOpen(room::isNearlyFull);
  }

  @Override
  public double partTaken(Table table, byte[] from, byte[] to) {
    return whileOpen(() -> room.partTaken(table, from, to));
  }

  @Override
  public void madeRoom() {
    janitor.recordsDropped(RocksJanitor.WORTHWHILE_BYTES);
  }

  @Override
  public long borrowedBytes() {
    return room.borrowedBytes();
  }

  /** With a damaged store beside it, a copy that fails is what gets that store deleted. */
  @Override
  public boolean takesCopies() {
    try {
      return !space().isFull() || !folder.asides().isEmpty();
    } catch (IOException e) {
      throw failed(e);
    }
  }

  @Override
  public void wroteInBulk() {
    janitor.flushSoon();
  }

  @Override
  public void replaced(long bytes) {
    janitor.recordsReplaced(bytes);
  }

  @Override
  public void inBackground(Runnable task) {
    helpers.execute(task);
  }

  @Override
  public void ifCoresAreSpare(Runnable task) {
    if (SPARE_CORES > 0) {
      helpers.execute(task);
    }
  }

  @Override
  public StoreFigures figures() {
    return janitor.figures();
  }

  /** Blocks until nothing is in the write-ahead log alone. */
  public void flush() {
    try {
      janitor.flush();
    } catch (RocksDBException e) {
      throw failed(e);
    }
  }

  /** It is part of a start, and flushes the logs as opening does, so it borrows the same room. */
  void checkpoint(Path target) {
    var _ =
        whileOpen(
            () -> {
              try (Checkpoint checkpoint = Checkpoint.create(db)) {
                Runnable repay = reserves.lendToOpen(folder.logBytes());
                try {
                  checkpoint.createCheckpoint(target.toString());
                } finally {
                  repay.run();
                }
                reserves.beginRun();
                IOUtils.fsync(
                    requireNonNull(target.toAbsolutePath().getParent()), /* isDir= */ true);
                return target;
              } catch (IOException | RocksDBException e) {
                throw failed(e); // A failed read would count as a sign of damage.
              }
            });
  }

  /** Does now what is otherwise done every few seconds. */
  void tidy() throws RocksDBException {
    janitor.tidy();
    janitor.measure();
  }

  /** Checks as much of the files now as is otherwise checked in a second. */
  void checkFiles() {
    try {
      janitor.checkFiles();
    } catch (RocksDBException | IOException e) {
      readFailed(e);
    }
  }

  @Override
  public StoreException condemn(String why) {
    return fail(new StoreException("the record store is damaged: " + why, null), true, true);
  }

  /** Only a run's first failure is counted, since others follow from it. */
  private synchronized StoreException readFailed(Exception cause) {
    return failure.isDone() || !folder.readFoundDamage(cause) ? failed(cause) : failed(cause, true);
  }

  private StoreException failed(Exception cause) {
    return failed(cause, RocksFolder.isDamage(cause));
  }

  private StoreException failed(Exception cause, boolean damaged) {
    return fail(
        new StoreException("the record store failed: " + cause.getMessage(), cause),
        damaged,
        false);
  }

  private StoreException fail(StoreException problem, boolean damaged, boolean condemned) {
    if (damaged) {
      try {
        folder.markDamaged(String.valueOf(problem.getMessage()), condemned);
      } catch (IOException e) {
        problem.addSuppressed(e);
      }
    }
    boolean first = failure.complete(problem);
    if (!lacksRoom(problem.getCause())) {
      reopening.complete(problem);
    } else if (first) {
      LOG.warn("Until there is room, the server only reads: {}", problem.getMessage());
      reopenOnceThereIsRoom(problem);
    }
    return problem;
  }

  private static boolean lacksRoom(@Nullable Throwable cause) {
    Status status = cause instanceof RocksDBException rocks ? rocks.getStatus() : null;
    return status != null && status.getSubCode() == Status.SubCode.NoSpace;
  }

  /** The reserve does not count: whatever took the last write's room would take that too. */
  private void reopenOnceThereIsRoom(StoreException problem) {
    try {
      // Opening makes room by deleting a store that was set aside.
      if (folder.asides().isEmpty() && !DiskSpace.of(folder.path()).has(folder.bytesToOpen())) {
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
            .execute(() -> reopenOnceThereIsRoom(problem));
        return;
      }
    } catch (IOException e) {
      problem.addSuppressed(e);
    }
    reopening.complete(problem);
  }

  private final class RocksCursor implements Cursor {
    private final Slice end;
    private final ReadOptions options;
    private final RocksIterator iterator;

    /**
     * Where the next read starts. Seeking reads the disk, so it is left to the thread that reads.
     */
    private byte @Nullable [] sought;

    RocksCursor(Table table, byte[] to) {
      end = new Slice(to);
      options = new ReadOptions().setIterateUpperBound(end).setFillCache(false);
      iterator = db.newIterator(tables.of(table), options);
      cursors.add(this);
    }

    @Override
    public void seek(byte[] key) {
      sought = key;
    }

    @Override
    public @Nullable Row next() {
      return RocksDisk.this.<@Nullable Row>whileOpen(this::advance);
    }

    private @Nullable Row advance() throws RocksDBException {
      if (sought != null) {
        iterator.seek(sought);
        sought = null;
      }
      if (!iterator.isValid()) {
        iterator.status();
        return null;
      }
      var row = new Row(iterator.key(), iterator.value());
      iterator.next();
      return row;
    }

    @Override
    public void close() {
      long stamp = closing.readLock();
      try {
        release();
      } finally {
        closing.unlockRead(stamp);
      }
    }

    void release() {
      if (cursors.remove(this)) {
        iterator.close();
        options.close();
        end.close();
      }
    }
  }
}
