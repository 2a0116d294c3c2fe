package io.evenkeel.snapshot.work;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapState;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.ClientMessage;
import io.evenkeel.replication.ScanPage;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.ThreadLoop;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.HashRange;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Item;
import io.evenkeel.snapshot.Layer;
import io.evenkeel.snapshot.LayerReader;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.Manifest;
import io.evenkeel.snapshot.Mark;
import io.evenkeel.snapshot.MemoryBlobs;
import io.evenkeel.snapshot.Piece;
import io.evenkeel.snapshot.Replay;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.Stretch;
import io.evenkeel.snapshot.blob.Repository;
import io.evenkeel.store.Edit;
import io.evenkeel.store.Entry;
import io.evenkeel.store.GroupState;
import io.evenkeel.store.KeptEntries;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.Marks;
import io.evenkeel.store.Owner;
import io.evenkeel.store.RecordReader;
import io.evenkeel.wire.Hashes;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One group's listings in memory, under the real code of a server's part in snapshots and logs. */
final class OneGroup implements RecordReader, AutoCloseable {
  static final IndexId INDEX = new IndexId("jobs", 1, 0);

  private static final Replica SELF = new Replica(0, 1);
  private static final Repository REPOSITORY = new Repository("r", "fs", Map.of());

  private record Logged(GroupState before, Entry entry, long bytes) {}

  final MemoryBlobs blobs = new MemoryBlobs();
  final Archive archive = new Archive(blobs);
  final NavigableMap<Long, Listing> listings = new TreeMap<>(Long::compareUnsigned);
  long millis = 1_800_000_000_000L;
  long keptBytes = Long.MAX_VALUE;
  long epoch = 1;
  long nextSeqNo;
  Runnable betweenPages = () -> {};

  /** The listings in a page, given how many were asked for. It sets the writes within a scan. */
  IntUnaryOperator pageSize = _ -> 100;

  private final ThreadLoop loop = new ThreadLoop("replication");
  private final InstantSource time = () -> Instant.ofEpochMilli(millis);
  private final Random random;
  private final Deque<Logged> logged = new ArrayDeque<>();
  private KeptEntries kept = new KeptEntries();
  private long position;
  private final LocalCopies copies;

  OneGroup(long seed) {
    random = new Random(seed);
    var group = new Group(0, 1, 0, List.of(0), List.of(SELF), List.of(0), 1, List.of(0), 0);
    var state =
        new MapState(
            2,
            MapState.Snapshot.of(
                new ClusterMap(
                    1,
                    List.of(),
                    List.of(group),
                    List.of(new IndexInfo(1, "jobs", "{}", 1, 0)),
                    List.of())));
    copies =
        new LocalCopies(
            new LocalCopies.Source(this::page, _ -> state(), this),
            loop,
            state::map,
            new Headroom(),
            () -> 0);
  }

  /** Adds, edits or deletes so many listings, a millisecond apart. */
  void write(int count) {
    for (int i = 0; i < count; i++) {
      String id = "id-" + random.nextInt(600);
      byte[] source =
          random.nextInt(5) == 0 ? null : ("" + random.nextLong()).repeat(30).getBytes(UTF_8);
      var listing =
          new Listing(
              1,
              Hashes.of(id),
              id,
              source,
              7,
              random.nextBoolean(),
              nextSeqNo,
              epoch,
              1,
              Owner.of(0));
      millis++;
      listings.put(listing.hash(), listing);
      GroupState before = state();
      nextSeqNo++;
      log(before, List.of(new Edit.Write(listing, false)), 128 + Item.of(listing).bytes());
      keepAtMost(keptBytes);
    }
  }

  void beginEpoch() {
    GroupState before = state();
    epoch++;
    log(before, List.of(), 0);
  }

  private void log(GroupState before, List<Edit> edits, long bytes) {
    position++;
    logged.add(
        new Logged(
            before, new Entry(state().applied(), state().marks(), edits, null, millis), bytes));
    kept.add(before, logged.getLast().entry);
  }

  /** Makes the history forget its oldest entries. */
  void keepAtMost(long bytes) {
    int had = logged.size();
    while (logged.stream().mapToLong(Logged::bytes).sum() > bytes) {
      logged.removeFirst();
    }
    if (logged.size() < had) {
      kept = new KeptEntries();
      logged.forEach(each -> kept.add(each.before, each.entry));
    }
  }

  private GroupState state() {
    var marks = new Marks(1, List.of(new Marks.Counter(1, nextSeqNo)), 0, 0, 0L);
    return new GroupState(new LogPoint(epoch, position), marks, 0, Map.of());
  }

  private CompletableFuture<ScanPage> page(ClientMessage.ScanGroup request) {
    betweenPages.run();
    List<Listing> page =
        listings.tailMap(request.fromHash()).values().stream()
            .limit(pageSize.applyAsInt(request.limit()))
            .toList();
    return completedFuture(
        new ScanPage(page, page.isEmpty() ? null : listings.higherKey(page.getLast().hash())));
  }

  @Override
  public Listing get(int group, long indexId, long hash, String id) {
    return listings.get(hash);
  }

  /**
   * Writes go on between its pages, taken to be of 20, as they do between those of {@link #page}.
   */
  @Override
  public Scan scanFrom(int group, long indexId, long firstHash) {
    List<Listing> frozen = List.copyOf(listings.tailMap(firstHash).values());
    LogPoint point = state().applied();
    return new Scan() {
      private int next;

      @Override
      public LogPoint point() {
        return point;
      }

      @Override
      public Listing next() {
        if (next % pageSize.applyAsInt(20) == 0) {
          betweenPages.run();
        }
        return next < frozen.size() ? frozen.get(next++) : null;
      }

      @Override
      public void close() {}
    };
  }

  SnapshotId begin(String name) {
    SnapshotId id = SnapshotId.create(name);
    archive.begin(
        id,
        new Archive.Start(
            ++millis, List.of(INDEX), true, "{}", 1, List.copyOf(archive.newest().values())));
    return id;
  }

  Piece upload(SnapshotId id, List<Layer> base) {
    return new Uploader(copies)
        .run(new Work.Upload(REPOSITORY, id, 1, HashRange.ALL, base), blobs, Permit.ALWAYS)
        .piece();
  }

  void finish(SnapshotId id, Piece piece) {
    archive.finish(
        id,
        archive.store(
            id,
            new Manifest(List.of(new Manifest.Index(INDEX, "{}", List.of(piece))), List.of()),
            Map.of(),
            millis));
  }

  SnapshotId snapshot(String name) {
    List<Layer> base =
        archive.newest().values().stream()
            .flatMap(last -> pieceOf(last).worthKeeping().stream())
            .toList();
    SnapshotId id = begin(name);
    finish(id, upload(id, base));
    return id;
  }

  Manifest.Index indexOf(SnapshotId id) {
    return archive.manifest(id).indexes().getFirst();
  }

  Piece pieceOf(SnapshotId id) {
    return indexOf(id).pieces().getFirst();
  }

  /** Ships one round, and returns where the next begins. */
  Mark ship(Mark from) {
    var ship =
        new Work.Ship(
            REPOSITORY,
            blobs.files.firstKey(),
            ++millis,
            List.of(new Work.Tail(1, HashRange.ALL, from)));
    List<Stretch> stretches =
        new Shipper(
                copies,
                kept.history(),
                (_, _, _) -> new Work.Shipped(List.of()),
                time,
                Optional::empty)
            .run(ship, blobs, Permit.ALWAYS)
            .stretches();
    new Log(blobs)
        .append(
            Branch.UNLABELLED,
            ship.roundMillis(),
            new Log.Round(List.of(new Log.Part(INDEX, "{}", stretches))));
    return stretches.getFirst().to();
  }

  Set<String> contents() {
    return describe(listings.values().stream().map(Item::of));
  }

  Set<String> restore(Piece piece) {
    var reader = new LayerReader();
    return describe(
        IntStream.range(0, 5)
            .mapToObj(i -> HashRange.ofParts(i, i + 1, 5))
            .flatMap(range -> reader.read(blobs, piece.layers(), range).stream()));
  }

  Set<String> restore(SnapshotId id, long untilMillis) {
    var log = new Log(blobs);
    var stretches = new ArrayList<Stretch>();
    var replay = new Replay(indexOf(id), Replay.Goal.at(untilMillis));
    var _ = replay.run(log, log.rounds(), stretches::addAll).orElseThrow(replay::shortfall);
    return restore(
        new Compactor()
            .run(
                new Work.Fold(REPOSITORY, "scratch/", pieceOf(id), stretches, untilMillis),
                blobs,
                Permit.ALWAYS)
            .piece());
  }

  /** Fails if an id comes twice. */
  private static Set<String> describe(Stream<Item> items) {
    return Set.of(
        items
            .map(
                item ->
                    item.id()
                        + " "
                        + item.version()
                        + " "
                        + item.external()
                        + " "
                        + Arrays.hashCode(item.source()))
            .toArray(String[]::new));
  }

  @Override
  public void close() {
    loop.close();
  }
}
