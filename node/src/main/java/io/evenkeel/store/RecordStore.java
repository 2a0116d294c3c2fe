package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.runtime.DurableFiles;
import io.evenkeel.runtime.HeapShare;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.MalformedException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Groups, listings and logs, laid out on a {@link Disk}. Any thread may read. */
public final class RecordStore implements RecordReader, AutoCloseable {
  /** Raised with any change to the keys or to the layout of a stored record. */
  public static final int FORMAT = 17;

  /** That of a store until the feature level is 17, and of each row with no compressed source. */
  public static final int PLAIN_FORMAT = 7;

  public static final RowCodec<Listing> LISTING = new RowCodec<>(Listing.class);
  public static final RowCodec<Entry> ENTRY = new RowCodec<>(Entry.class);
  public static final RowCodec<GroupState> STATE = new RowCodec<>(GroupState.class);
  static final Codec<Receipt> RECEIPT = Codec.of(Receipt.class);
  static final Codec<LogPoint> POINT = Codec.of(LogPoint.class);

  public static final Codec<Flaw> FLAW = Codec.of(Flaw.class);

  private final Disk disk;

  /** By group, the slot that has its state. A group with no entry uses its own number. */
  private final Map<Integer, Integer> slots = new ConcurrentHashMap<>();

  /** The bytes of the replaced listings that all groups have read, and have yet to report. */
  final AtomicLong replacedBytes = new AtomicLong();

  public final ReplacedVersions replaced =
      new ReplacedVersions(HeapShare.REPLACED_VERSIONS.mostBytes());

  public final PinnedVersions pinned = new PinnedVersions(this);

  public final FileNotes fileNotes = new FileNotes(this);

  public final DictionaryShedder shedder = new DictionaryShedder(this);

  final DictionaryTrainer trainer = new DictionaryTrainer(this);
  final Compressor compressor;

  /** It never beats until {@link #syncOn} gives one that knows the machine. */
  volatile SyncBeat beat = new SyncBeat(() -> Double.NaN, InstantSource.fixed(Instant.EPOCH));

  private final String clusterId;
  private final AtomicBoolean stampedNewest = new AtomicBoolean();

  /** Takes over the disk. It refuses one of another format or another cluster. */
  public RecordStore(Disk disk, String clusterId) {
    this.disk = disk;
    this.clusterId = clusterId;
    compressor = new Compressor(disk, trainer);
    byte[] stamp = disk.get(Disk.Table.RECORDS, Keys.stamp());
    if (stamp == null) {
      disk.writeAndSync(List.of(stamp(PLAIN_FORMAT, clusterId, new byte[0])), () -> {});
    } else {
      check(new ByteReader(stamp));
    }
    for (int slot : usedSlots()) {
      if (disk.get(Disk.Table.RECORDS, Keys.of(slot, Keys.STATE)) != null) {
        use(slot);
      } else {
        disk.write(wipe(slot), () -> {});
      }
    }
  }

  /**
   * Opens or creates a real store in the folder. A damaged one is moved aside, and a new one made.
   *
   * @param fill is given the disk before anything else uses it, to copy in what a damaged one held
   */
  public static RecordStore open(Path folder, String clusterId, Consumer<RocksDisk> fill) {
    return open(folder, clusterId, fill, RocksDisk::purge);
  }

  /**
   * A store of an earlier release is purged first, since a rescue can take an old row for a listing
   * if its tombstone has been forgotten. One with no room for that is of more use unpurged.
   */
  static RecordStore open(
      Path folder,
      String clusterId,
      Consumer<RocksDisk> fill,
      @Nullable Predicate<RocksDisk> purge) {
    RocksDisk disk = RocksDisk.open(folder);
    try {
      boolean isNew = disk.get(Disk.Table.RECORDS, Keys.stamp()) == null;
      fill.accept(disk);
      var store = new RecordStore(disk, clusterId);
      if (purge == null || disk.get(Disk.Table.RECORDS, Keys.PURGED) != null) {
        return store;
      }
      if (isNew || purge.test(disk)) {
        writeNow(disk, List.of(put(Keys.PURGED, new byte[0])));
        return store;
      }
    } catch (StoreException e) {
      disk.close();
      throw e;
    }
    disk.close();
    return open(folder, clusterId, fill, null);
  }

  private void check(ByteReader stamp) {
    int format = stamp.readInt();
    if (!reads(format)) {
      throw refusal(
          "has format %d, and this release reads only formats 1 to %d, and %d"
              .formatted(format, PLAIN_FORMAT, FORMAT));
    }
    String owner = stamp.readString();
    if (!owner.equals(clusterId)) {
      throw refusal("belongs to cluster " + owner + ", not to " + clusterId);
    }
    if (format == FORMAT) {
      DictionaryRows dictionaries = DictionaryRows.in(disk);
      dictionaries.whole().forEach(compressor::add);
      trainer.numberAbove(dictionaries.highestNumber());
      stampedNewest.set(true);
      compressor.turnOn();
    } else if (Migration.COMPATIBLE.contains(format)) {
      writeNow(disk, List.of(stamp(PLAIN_FORMAT, clusterId, new byte[0])));
    } else if (Migration.isDue(format)) {
      new Migration(this, clusterId).run(stamp.remaining() == 0 ? Keys.slot(0) : stamp.readBytes());
    }
  }

  public static boolean reads(int format) {
    return format == FORMAT
        || format == PLAIN_FORMAT
        || Migration.COMPATIBLE.contains(format)
        || Migration.isDue(format);
  }

  /** Lets log entries wait for their syncs as that says. */
  public void syncOn(SyncBeat newBeat) {
    beat = newBeat;
  }

  /** Begins to compress sources, once the level shows that no earlier release will open this. */
  public void followFeatureLevel(int level) {
    if (level >= FORMAT && !stampedNewest.getAndSet(true)) {
      disk.writeAndSync(List.of(stamp(FORMAT, clusterId, new byte[0])), compressor::turnOn);
    }
  }

  /**
   * The row that says whose store this is and in which format, and how far a migration has come.
   */
  public static Disk.Step stamp(int format, String clusterId, byte[] migratedBelow) {
    return put(Keys.stamp(), stampOf(format, clusterId, migratedBelow));
  }

  static byte[] stampOf(int format, String clusterId, byte[] migratedBelow) {
    var out = new ByteWriter();
    out.writeInt(format);
    out.writeString(clusterId);
    out.writeBytes(migratedBelow);
    return out.toByteArray();
  }

  private StoreException refusal(String why) {
    disk.close();
    return StoreException.refusal("the record store " + why);
  }

  @Override
  public @Nullable Listing get(int group, long indexId, long hash, String id) {
    return rowsAt(Keys.listing(slot(group), indexId, hash, id)).listing();
  }

  /** As {@link #get}, with one read in place of two, but with the owner and stamps of its write. */
  @Nullable Listing asWritten(int group, long indexId, long hash, String id) {
    byte[] row = disk.get(Disk.Table.RECORDS, Keys.listing(slot(group), indexId, hash, id));
    return row == null ? null : listingIn(row);
  }

  ListingRows rowsAt(byte[] key) {
    return decodeWith(at -> ListingRows.read(disk, compressor, at), key);
  }

  @Override
  public Scan scanFrom(int group, long indexId, long firstHash) {
    int slot = slot(group);
    boolean flawed = flaw(slot) != Flaw.NONE;
    Disk.Cursor cursor = cursor(Keys.slot(slot), Keys.of(slot, Keys.LISTING, indexId + 1));
    GroupState state = stateAt(cursor, slot);
    cursor.seek(Keys.of(slot, Keys.LISTING, indexId, firstHash));
    var listings = new ListingCursor(this, cursor);
    return new Scan() {
      @Override
      public LogPoint point() {
        return state == null || flawed ? LogPoint.ORIGIN : state.applied();
      }

      @Override
      public int depth() {
        return state == null ? NOT_HELD : state.depth();
      }

      @Override
      public @Nullable Listing next() {
        return state == null ? null : listings.next();
      }

      @Override
      public void close() {
        cursor.close();
      }
    };
  }

  /**
   * The ids of up to {@code limit} tombstones that have owners, by their sequence numbers, from one
   * number on.
   *
   * @param lasting whether to list those of externally versioned ids, or the others
   */
  public NavigableMap<Long, String> tombstones(
      int group, long indexId, boolean lasting, long from, int limit) {
    int kind = lasting ? Keys.LASTING_TOMBSTONE : Keys.TOMBSTONE;
    int slot = slot(group);
    var ids = new TreeMap<Long, String>();
    try (Disk.Cursor cursor =
        cursor(Keys.of(slot, kind, indexId, from), Keys.of(slot, kind, indexId + 1))) {
      for (Disk.Row row; ids.size() < limit && (row = cursor.next()) != null; ) {
        ids.put(Keys.number(row.key(), 1), new String(row.value(), UTF_8));
      }
    }
    return ids;
  }

  /** The groups of which anything is stored. */
  public List<Integer> groups() {
    return usedSlots().stream().map(Keys::groupIn).distinct().sorted().toList();
  }

  private List<Integer> usedSlots() {
    var used = new ArrayList<Integer>();
    try (Disk.Cursor cursor = cursor(Keys.slot(0), Keys.stamp())) {
      for (Disk.Row row; (row = cursor.next()) != null; ) {
        used.add(Keys.slotOf(row.key()));
        cursor.seek(Keys.slot(used.getLast() + 1));
      }
    }
    return used;
  }

  /** Where the group's rows are. */
  int slot(int group) {
    return slots.getOrDefault(group, group);
  }

  /** Sends the readers of the slot's group there. */
  void use(int slot) {
    pinned.load(slot);
    slots.put(Keys.groupIn(slot), slot);
  }

  /** Deletes everything of a group. */
  public void drop(int group, Runnable whenGone) {
    fileNotes.endCopy(group);
    List<Integer> both = List.of(group, Keys.besides(group));
    disk.submit(
        () -> {
          both.forEach(pinned::forget);
          return both.stream().flatMap(slot -> wipe(slot).stream()).toList();
        },
        false,
        whenGone);
  }

  Flaw flaw(int slot) {
    return Objects.requireNonNullElse(read(Keys.of(slot, Keys.FLAW), FLAW), Flaw.NONE);
  }

  public static Disk.Step mark(int slot, Flaw flaw) {
    byte[] key = Keys.of(slot, Keys.FLAW);
    return flaw == Flaw.NONE ? delete(key) : put(key, FLAW.encode(flaw));
  }

  public boolean isFlawed(int group) {
    return flaw(slot(group)) != Flaw.NONE;
  }

  /** Gives the entries of a group's log that its listings do not show yet, in order. */
  public void readUnapplied(int group, Consumer<Entry> reader) {
    int slot = slot(group);
    GroupState state = read(Keys.of(slot, Keys.STATE), STATE);
    if (state != null) {
      byte[] from = Keys.entry(slot, state.applied().position() + 1);
      try (Disk.Cursor log = disk.cursor(Disk.Table.LOG, from, Keys.slot(slot + 1))) {
        for (Disk.Row row; (row = log.next()) != null; ) {
          reader.accept(entryIn(row.value()));
        }
      }
    }
  }

  /** Fails the store as damaged, so that the next run starts without it. Returns what to throw. */
  public StoreException condemn(String why) {
    return disk.condemn(why);
  }

  /** Completes once the disk has got through all that it has been given so far. */
  public CompletableFuture<Void> sync() {
    var durable = new CompletableFuture<Void>();
    disk.writeAndSync(List.of(), () -> durable.complete(null));
    return durable;
  }

  /** Makes a durable copy of a real store in a new folder, which shares its files. It blocks. */
  public void checkpoint(Path folder) {
    ((RocksDisk) disk).checkpoint(folder);
  }

  /** As {@link Disk#writeBeside}. */
  public void writeBeside(Path file, DurableFiles.Content content) {
    disk.writeBeside(file, content);
  }

  public DiskSpace.Level space() {
    return disk.space();
  }

  public DiskSpace.Level spaceToGrow() {
    return disk.spaceToGrow();
  }

  public long borrowedBytes() {
    return disk.borrowedBytes();
  }

  public StoreFigures figures() {
    return disk.figures();
  }

  /** Whether the disk has failed a write for lack of room, or could fail any so. */
  public boolean hasNoRoom() {
    return disk.space() == DiskSpace.Level.EXHAUSTED
        || (disk.failure().isDone() && !disk.needsReopening().isDone());
  }

  /** What the group's listings amount to, or null if there is no copy of it. */
  public @Nullable GroupState state(int group) {
    return read(Keys.of(slot(group), Keys.STATE), STATE);
  }

  public boolean takesCopies() {
    return disk.takesCopies();
  }

  /** Completes when the disk has failed, and {@linkplain Disk#needsReopening is of no more use}. */
  public CompletableFuture<StoreException> failure() {
    return disk.needsReopening();
  }

  @Override
  public void close() {
    disk.close();
  }

  Disk disk() {
    return disk;
  }

  <T> @Nullable T read(byte[] key, Codec<T> codec) {
    byte[] value = disk.get(Disk.Table.RECORDS, key);
    return value == null ? null : decode(codec, value);
  }

  <T> @Nullable T read(byte[] key, RowCodec<T> codec) {
    byte[] value = disk.get(Disk.Table.RECORDS, key);
    return value == null ? null : decode(codec, value);
  }

  Listing listingIn(byte[] row) {
    return decodeWith(compressor::listingIn, row);
  }

  Entry entryIn(byte[] row) {
    return decodeWith(compressor::entryIn, row);
  }

  Spares spares(int slot) {
    return new Spares(disk, compressor, slot);
  }

  <T> T decode(RowCodec<T> codec, byte[] stored) {
    return decodeWith(codec::decode, stored);
  }

  <T> T decode(Codec<T> codec, byte[] stored) {
    return decodeWith(codec::decode, stored);
  }

  <T> T decodeWith(Function<byte[], T> decoder, byte[] stored) {
    try {
      return decoder.apply(stored);
    } catch (MalformedException e) {
      throw disk.condemn("it holds an unreadable record: " + e.getMessage());
    }
  }

  Disk.Cursor cursor(byte[] from, byte[] to) {
    return disk.cursor(Disk.Table.RECORDS, from, to);
  }

  /** Reads a group's state from a cursor at its start. A half-made copy has none. */
  @Nullable GroupState stateAt(Disk.Cursor cursor, int slot) {
    Disk.Row row = cursor.next();
    boolean found = row != null && Arrays.equals(row.key(), Keys.of(slot, Keys.STATE));
    return row != null && found ? decode(STATE, row.value()) : null;
  }

  /** Encodes into a buffer that starts large enough, which saves copying as it grows. */
  public static Disk.Step put(byte[] key, byte[] value) {
    return new Disk.Step.Put(Disk.Table.RECORDS, key, value);
  }

  /** Blocks until the batch is durable, and throws if the disk fails first. */
  public static void writeNow(Disk disk, List<Disk.Step> batch) {
    var durable = new CompletableFuture<Void>();
    disk.writeAndSync(batch, () -> durable.complete(null));
    if (CompletableFuture.anyOf(durable, disk.failure()).join() instanceof StoreException failure) {
      throw failure;
    }
  }

  static Disk.Step delete(byte[] key) {
    return new Disk.Step.Delete(Disk.Table.RECORDS, key);
  }

  public static List<Disk.Step> wipe(int slot) {
    return Stream.of(Disk.Table.values())
        .<Disk.Step>map(
            table -> new Disk.Step.DeleteRange(table, Keys.slot(slot), Keys.slot(slot + 1)))
        .toList();
  }

  static List<Disk.Step> dropIndex(int slot, long indexId) {
    return Stream.of(Keys.LISTING, Keys.TOMBSTONE, Keys.LASTING_TOMBSTONE)
        .map(kind -> delete(Keys.of(slot, kind, indexId), Keys.of(slot, kind, indexId + 1)))
        .toList();
  }

  static Disk.Step delete(byte[] from, byte[] to) {
    return new Disk.Step.DeleteRange(Disk.Table.RECORDS, from, to);
  }

  public static Disk.Step dropLog(int slot) {
    return new Disk.Step.DeleteRange(Disk.Table.LOG, Keys.slot(slot), Keys.slot(slot + 1));
  }

  /** The steps that make a group's listings count as being in that state, with an empty log. */
  public static List<Disk.Step> begin(int slot, GroupState state) {
    return List.of(
        put(Keys.of(slot, Keys.STATE), STATE.encode(state)),
        put(Keys.of(slot, Keys.LOG_START), POINT.encode(state.applied())));
  }
}
