package io.evenkeel.store;

import static java.util.Objects.requireNonNull;

import io.evenkeel.runtime.Burst;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.runtime.DurableFiles;
import io.evenkeel.runtime.Loop;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A simulated disk. It outlives the process that uses it: each boot {@linkplain #mount mounts} it.
 * Writes and syncs take a random time, and a power loss keeps a random prefix of what is unsynced.
 */
public final class MemoryDisk {
  private final Map<Disk.Table, NavigableMap<byte[], byte[]>> visible = tables();
  private final Map<Disk.Table, NavigableMap<byte[], byte[]>> durable = tables();
  private final ArrayDeque<List<Disk.Step>> unsynced = new ArrayDeque<>();
  private Duration syncTime = Duration.ofMillis(3);
  private boolean failing;
  private boolean stalled;
  private long birthmark;
  private @Nullable Mount current;

  /** Opens the disk for a new process. Like a real store, it first syncs what it finds. */
  public Disk mount(Loop loop) {
    syncAll();
    current = new Mount(loop);
    return current;
  }

  /** Loses a random suffix of the unsynced batches, and ends the mount. */
  public void losePower(RandomGenerator random) {
    for (int lost = random.nextInt(unsynced.size() + 1); lost > 0; lost--) {
      unsynced.removeLast();
    }
    syncAll();
    copy(durable, visible);
    current = null;
  }

  /** A disk with what is synced now: a backup, to come back with later as an old disk. */
  public MemoryDisk backup() {
    var backup = new MemoryDisk();
    copy(durable, backup.durable);
    copy(durable, backup.visible);
    backup.birthmark = birthmark;
    return backup;
  }

  /** The same, made file by file. */
  public MemoryDisk copyOfFiles() {
    MemoryDisk copy = backup();
    copy.birthmark++;
    return copy;
  }

  /** Makes the disk hold that listing behind its server's back, or else nothing for its id. */
  public void tamper(int group, Listing listing, boolean holds) {
    byte[] key = Keys.listing(slotOf(group), listing.indexId(), listing.hash(), listing.id());
    var step =
        holds ? RecordStore.put(key, RecordStore.LISTING.encode(listing)) : RecordStore.delete(key);
    syncAll();
    List.of(visible, durable).forEach(tables -> apply(List.of(step), tables));
  }

  /** Gives a group another's listings too, as an earlier release's rescue could after a split. */
  public void addStrays(int group, int from) {
    syncAll();
    var records = rows(visible, Disk.Table.RECORDS);
    int slot = slotOf(group);
    GroupState state = RecordStore.STATE.decode(records.get(Keys.of(slot, Keys.STATE)));
    var shares = new TreeMap<Long, Map<Integer, Long>>();
    state.shares().forEach((indexId, owners) -> shares.put(indexId, new TreeMap<>(owners)));
    var steps = new ArrayList<Disk.Step>();
    records.forEach(
        (key, value) -> {
          if (Keys.isOfKind(key, Keys.LISTING) && Keys.slotOf(key) == slotOf(from)) {
            Listing listing = Compressor.withoutDictionaries(current).listingIn(value);
            steps.addAll(GroupRepair.rowsOf(RecordStore.LISTING::encode, slot, listing));
            GroupState.count(shares, listing, 1);
          }
        });
    var doubled =
        new GroupState(state.applied(), state.marks(), state.moved(), shares, state.depth());
    steps.add(RecordStore.put(Keys.of(slot, Keys.STATE), RecordStore.STATE.encode(doubled)));
    List.of(visible, durable).forEach(tables -> apply(steps, tables));
  }

  /** Leaves the disk as a rescue does that could not read the listing. */
  public void punchHole(int group, Listing listing) {
    tamper(group, listing, false);
    var mark = RecordStore.mark(slotOf(group), Flaw.HOLES);
    List.of(visible, durable).forEach(tables -> apply(List.of(mark), tables));
  }

  /** Leaves the disk as a rescue does that met those listings past a bad record of the log. */
  public void loseLogAndSpare(int group, Listing... listings) {
    syncAll();
    int slot = slotOf(group);
    var steps = new ArrayList<>(List.of(RecordStore.mark(slot, Flaw.UNTRUSTED)));
    for (Listing each : listings) {
      byte[] key = Keys.withId(slot, Keys.SPARE, each.indexId(), each.hash(), each.id());
      steps.add(RecordStore.put(key, RecordStore.LISTING.encode(each)));
    }
    List.of(visible, durable).forEach(tables -> apply(steps, tables));
  }

  private int slotOf(int group) {
    boolean inOwn = rows(visible, Disk.Table.RECORDS).containsKey(Keys.of(group, Keys.STATE));
    return inOwn ? group : Keys.besides(group);
  }

  /** The longest that a sync takes. */
  public void syncTime(Duration time) {
    syncTime = time;
  }

  /** Makes writes fail, as on a full disk, or work again for the next mount. */
  public void failWrites(boolean fail) {
    failing = fail;
  }

  /** Makes syncs hang, or go on. */
  public void stallSyncs(boolean stall) {
    stalled = stall;
  }

  private void syncAll() {
    while (!unsynced.isEmpty()) {
      apply(unsynced.remove(), durable);
    }
  }

  private static Map<Disk.Table, NavigableMap<byte[], byte[]>> tables() {
    var tables = new EnumMap<Disk.Table, NavigableMap<byte[], byte[]>>(Disk.Table.class);
    for (Disk.Table table : Disk.Table.values()) {
      tables.put(table, new TreeMap<>(Arrays::compareUnsigned));
    }
    return tables;
  }

  private static void copy(
      Map<Disk.Table, NavigableMap<byte[], byte[]>> from,
      Map<Disk.Table, NavigableMap<byte[], byte[]>> to) {
    from.forEach((table, rows) -> to.put(table, new TreeMap<>(rows)));
  }

  private static NavigableMap<byte[], byte[]> rows(
      Map<Disk.Table, NavigableMap<byte[], byte[]>> tables, Disk.Table table) {
    return requireNonNull(tables.get(table));
  }

  private static void apply(
      List<Disk.Step> batch, Map<Disk.Table, NavigableMap<byte[], byte[]>> to) {
    for (Disk.Step step : batch) {
      switch (step) {
        case Disk.Step.Put(var table, var key, var value) -> rows(to, table).put(key, value);
        case Disk.Step.Delete(var table, var key) -> rows(to, table).remove(key);
        case Disk.Step.DeleteRange(var table, var from, var end) ->
            rows(to, table).subMap(from, end).clear();
      }
    }
  }

  /** The files that were written beside it, one after another. */
  public final ByteArrayOutputStream beside = new ByteArrayOutputStream();

  /** What it says of its room. Writes succeed all the same. */
  public DiskSpace.Level space = DiskSpace.Level.AMPLE;

  /** What part of its room it says that any range of keys takes. */
  public double partTaken;

  /** Whether a few more groups would fill it, though its room is ample. */
  public boolean tight;

  public DiskSpace.Level spaceToGrow() {
    return tight && space == DiskSpace.Level.AMPLE ? DiskSpace.Level.LOW : space;
  }

  /** How many batches it has been given. */
  public long batches;

  private final class Mount implements Disk {
    private final Loop loop;
    private final CompletableFuture<StoreException> failure = new CompletableFuture<>();
    private final ArrayDeque<Runnable> toWrite = new ArrayDeque<>();
    private final List<Runnable> toSync = new ArrayList<>();

    Mount(Loop loop) {
      this.loop = loop;
    }

    @Override
    public long birthmark() {
      return birthmark;
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      return rows(visible, table).get(key);
    }

    @Override
    public Cursor cursor(Table table, byte[] from, byte[] to) {
      return new MemoryCursor(new TreeMap<>(rows(visible, table).subMap(from, to)));
    }

    @Override
    public void submit(Supplier<List<Step>> steps, boolean sync, Runnable done) {
      batches++;
      toWrite.add(
          () -> {
            List<Step> batch = steps.get();
            apply(batch, visible);
            unsynced.add(batch);
            if (sync) {
              syncSoon(done);
            } else {
              done.run();
            }
          });
      after(Duration.ofNanos(200_000), this::writeNext);
    }

    private void writeNext() {
      if (failing) {
        failure.complete(new StoreException("no space left on the simulated disk", null));
      } else {
        toWrite.remove().run();
      }
    }

    private void syncSoon(Runnable whenDurable) {
      toSync.add(whenDurable);
      if (toSync.size() == 1) {
        after(syncTime, this::sync);
      }
    }

    private void sync() {
      if (stalled) {
        after(Duration.ofMillis(100), this::sync);
        return;
      }
      syncAll();
      List<Runnable> done = List.copyOf(toSync);
      toSync.clear();
      try (var _ = Burst.begin()) {
        done.forEach(Runnable::run);
      }
    }

    private void after(Duration longest, Runnable task) {
      loop.schedule(
          Duration.ofNanos(loop.random().nextLong(longest.toNanos() + 1)),
          () -> {
            if (equals(current) && !failure.isDone()) {
              task.run();
            }
          });
    }

    @Override
    public DiskSpace.Level space() {
      return space;
    }

    @Override
    public double partTaken(Table table, byte[] from, byte[] to) {
      return partTaken;
    }

    @Override
    public DiskSpace.Level spaceToGrow() {
      return MemoryDisk.this.spaceToGrow();
    }

    @Override
    public void writeBeside(Path file, DurableFiles.Content content) {
      try {
        content.writeTo(beside);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public StoreException condemn(String why) {
      throw new AssertionError("a simulated disk is never damaged, yet " + why);
    }

    @Override
    public CompletableFuture<StoreException> failure() {
      return failure;
    }

    @Override
    public void close() {
      if (equals(current)) {
        current = null;
      }
    }
  }

  private static final class MemoryCursor implements Disk.Cursor {
    private final NavigableMap<byte[], byte[]> rows;
    private Iterator<Map.Entry<byte[], byte[]>> rest;

    MemoryCursor(NavigableMap<byte[], byte[]> rows) {
      this.rows = rows;
      rest = rows.entrySet().iterator();
    }

    @Override
    public void seek(byte[] key) {
      rest = rows.tailMap(key).entrySet().iterator();
    }

    @Override
    public Disk.@Nullable Row next() {
      if (!rest.hasNext()) {
        return null;
      }
      Map.Entry<byte[], byte[]> row = rest.next();
      return new Disk.Row(row.getKey(), row.getValue());
    }

    @Override
    public void close() {}
  }
}
