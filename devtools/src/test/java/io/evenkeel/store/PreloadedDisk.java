package io.evenkeel.store;

import io.evenkeel.runtime.Burst;
import io.evenkeel.runtime.DurableFiles;
import io.evenkeel.runtime.Loop;
import io.evenkeel.sim.scale.Cost;
import io.evenkeel.sim.scale.Preload;
import io.evenkeel.sim.scale.Scheduler;
import io.evenkeel.sim.scale.Steps;
import io.evenkeel.sim.scale.TextPool.Text;
import io.evenkeel.tools.corpus.Advert;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The scale simulator's disk. It starts with a {@link Preload}'s listings, keeps only what changes,
 * charges for each use and never fails.
 */
public final class PreloadedDisk implements Disk {
  private sealed interface Value {}

  /** Null bytes hide a preloaded listing. */
  private record Plain(byte[] bytes) implements Value {}

  /** A live listing, whose source is the pool's own array. */
  private record Shared(Listing listing, Text text) implements Value {}

  private final Scheduler scheduler;
  private final Loop writer;
  private final Preload preload;
  private final NavigableMap<byte[], Value> records = new TreeMap<>(Arrays::compareUnsigned);
  private final NavigableMap<byte[], Value> log = new TreeMap<>(Arrays::compareUnsigned);
  private final Map<Integer, Preload.Rows> preloadedBySlot = new HashMap<>();

  /** Those that are open, and have yet to take a copy of their range. */
  private final Set<View> sharingCursors = new HashSet<>();

  private List<Runnable> toSync = new ArrayList<>();

  public PreloadedDisk(Scheduler scheduler, Loop writer, Preload preload, List<Integer> groups) {
    this.scheduler = scheduler;
    this.writer = writer;
    this.preload = preload;
    for (int group : groups) {
      if (preload.of(group).size() > 0) {
        preloadedBySlot.put(group, preload.of(group));
        RecordStore.begin(group, preload.of(group).state()).forEach(this::apply);
      }
    }
  }

  /** The texts of the group's live listings that have such an owner. */
  public List<Text> textsOf(int group, Predicate<Owner> wanted) {
    int slot = records.containsKey(Keys.of(group, Keys.STATE)) ? group : Keys.besides(group);
    var changed = records.subMap(Keys.of(slot, Keys.LISTING), Keys.of(slot, Keys.LISTING + 1));
    var found = new ArrayList<Text>();
    for (Value value : changed.values()) {
      if (value instanceof Shared(Listing listing, Text text) && wanted.test(listing.owner())) {
        found.add(text);
      }
    }
    Preload.Rows rows = preloadedBySlot.get(slot);
    boolean untouched = changed.isEmpty();
    for (int row = 0; rows != null && row < rows.size(); row++) {
      if (wanted.test(rows.owner(row))
          && (untouched || !changed.containsKey(keyOf(slot, rows, row)))) {
        found.add(rows.text(row));
      }
    }
    return found;
  }

  private byte[] keyOf(int slot, Preload.Rows rows, int row) {
    return Keys.listing(slot, preload.index.id(), rows.hash(row), Advert.id(rows.number(row)));
  }

  private NavigableMap<byte[], Value> rowsOf(Table table) {
    return table == Table.LOG ? log : records;
  }

  @Override
  public byte[] get(Table table, byte[] key) {
    scheduler.charge(Cost.DISK_GET, 1);
    Row row = Steps.uncounted(new View(table, key, successor(key))::read);
    return row == null ? null : row.value();
  }

  @Override
  public Cursor cursor(Table table, byte[] from, byte[] to) {
    scheduler.charge(Cost.DISK_GET, 1);
    var view = new View(table, from, to);
    sharingCursors.add(view);
    return view;
  }

  @Override
  public void submit(Supplier<List<Step>> steps, boolean sync, Runnable done) {
    writer.execute(
        () -> {
          List<Step> batch = steps.get();
          sharingCursors.forEach(View::takeCopy);
          sharingCursors.clear();
          long bytes = Steps.uncounted(() -> batch.stream().mapToLong(this::apply).sum());
          scheduler.charge(Cost.DISK_BATCH, 1);
          scheduler.charge(Cost.DISK_KB, bytes / 1e3);
          if (!sync) {
            done.run();
          } else if (toSync.add(done) && toSync.size() == 1) {
            writer.schedule(Duration.ofNanos(scheduler.nanos(Cost.DISK_SYNC_WAIT)), this::sync);
          }
        });
  }

  private void sync() {
    scheduler.charge(Cost.DISK_SYNC, 1);
    List<Runnable> durable = toSync;
    toSync = new ArrayList<>();
    try (var _ = Burst.begin()) {
      durable.forEach(Runnable::run);
    }
  }

  /** Returns the bytes written. */
  private int apply(Step step) {
    switch (step) {
      case Step.Put(var table, var key, var value) -> {
        rowsOf(table).put(key, Keys.isOfKind(key, Keys.LISTING) ? share(value) : new Plain(value));
        return value.length;
      }
      case Step.Delete(_, var key) when Keys.isOfKind(key, Keys.LISTING) ->
          records.put(key, new Plain(null));
      case Step.Delete(var table, var key) -> rowsOf(table).remove(key);
      case Step.DeleteRange(var table, var from, var to) -> {
        rowsOf(table).subMap(from, to).clear();
        if (table == Table.RECORDS) {
          preloadedBySlot.keySet().removeIf(each -> Arrays.equals(Keys.slot(each), from));
          int slot = Keys.slotOf(from);
          Preload.Rows rows = preloadedBySlot.get(slot);
          for (int row = 0; rows != null && row < rows.size(); row++) {
            byte[] key = keyOf(slot, rows, row);
            if (!precedes(key, from) && precedes(key, to)) {
              records.put(key, new Plain(null));
            }
          }
        }
      }
    }
    return 0;
  }

  private Value share(byte[] stored) {
    Listing own = Compressor.withoutDictionaries(this).listingIn(stored);
    if (own.deleted()) {
      return new Plain(stored);
    }
    Text text = preload.texts.withSource(own.source());
    return new Shared(own.cutTo(_ -> text.source()), text);
  }

  private static byte[] successor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  private static boolean precedes(byte[] key, byte[] other) {
    return Arrays.compareUnsigned(key, other) < 0;
  }

  @Override
  public void writeBeside(Path file, DurableFiles.Content content) {
    throw new UnsupportedOperationException("no earlier release has used this disk");
  }

  @Override
  public StoreException condemn(String why) {
    throw new AssertionError("a preloaded disk is never damaged, yet " + why);
  }

  @Override
  public CompletableFuture<StoreException> failure() {
    return new CompletableFuture<>();
  }

  @Override
  public void close() {}

  /** Merges the written rows with the preloaded ones. Each slot begins with a written row. */
  private final class View implements Cursor {
    private final byte[] from;
    private final byte[] to;
    private NavigableMap<byte[], Value> written;
    private Map<Integer, Preload.Rows> preloaded;
    private byte[] at;

    /** The preloaded row that follows, if the last one read was preloaded, or else -1. */
    private int nextRow = -1;

    View(Table table, byte[] from, byte[] to) {
      this.from = from;
      this.to = to;
      written = rowsOf(table);
      preloaded = table == Table.LOG ? Map.of() : preloadedBySlot;
      at = from;
    }

    void takeCopy() {
      written = new TreeMap<>(written.subMap(from, to));
      preloaded = Map.copyOf(preloaded);
    }

    @Override
    public void seek(byte[] key) {
      at = key;
      nextRow = -1;
    }

    @Override
    public Row next() {
      scheduler.charge(Cost.DISK_ROW, 1);
      return Steps.uncounted(this::read);
    }

    Row read() {
      while (true) {
        var entry = written.ceilingEntry(at);
        boolean inRange = entry != null && precedes(entry.getKey(), to);
        Row row = preloadedBefore(inRange ? entry.getKey() : to);
        if (row != null || !inRange) {
          return row;
        }
        seek(successor(entry.getKey()));
        byte[] value =
            switch (entry.getValue()) {
              case Plain plain -> plain.bytes;
              case Shared shared -> RecordStore.LISTING.encode(shared.listing);
            };
        if (value != null) {
          return new Row(entry.getKey(), value);
        }
      }
    }

    private Row preloadedBefore(byte[] limit) {
      int slot = at.length < Integer.BYTES ? -1 : Keys.slotOf(at);
      Preload.Rows rows = preloaded.get(slot);
      if (rows == null) {
        return null;
      }
      int row = nextRow >= 0 ? nextRow : firstRowFromHere(slot, rows);
      byte[] key = row < rows.size() ? keyOf(slot, rows, row) : limit;
      if (!precedes(key, limit)) {
        return null;
      }
      at = successor(key);
      nextRow = row + 1;
      return new Row(key, RecordStore.LISTING.encode(rows.listing(row)));
    }

    private int firstRowFromHere(int slot, Preload.Rows rows) {
      int low = 0;
      for (int high = rows.size(); low < high; ) {
        int middle = (low + high) >>> 1;
        if (precedes(keyOf(slot, rows, middle), at)) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }

    @Override
    public void close() {
      sharingCursors.remove(this);
    }
  }
}
