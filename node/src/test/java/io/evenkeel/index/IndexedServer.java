package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Growth;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.Lineage;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Ranges;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Partial;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.Owner;
import io.evenkeel.store.RecordReader;
import io.evenkeel.wire.Hashes;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Server 0's index, with a stand-in for its record store, its log and its map. */
final class IndexedServer implements RecordReader, MapSource, AutoCloseable {
  static final int GROUPS = 4;
  static final List<Integer> SERVERS = List.of(0, 1, 2);

  static final List<Share> OWN = sharesOf(List.of(0));

  /** Runs on an indexer's thread, with the id of its index. */
  volatile LongConsumer beforeScan = _ -> {};

  private final Path folder;
  private final Map<String, Listing> listings = new HashMap<>();
  private final long[] positions = new long[8 * GROUPS];
  private volatile ClusterMap map;
  private volatile long skippedNanos;
  private volatile LongSupplier machineClock = System::nanoTime;
  private Consumer<ClusterMap> mapListener = _ -> {};
  private long backlogLimitBytes = 1 << 26;
  private ServerIndexes index;
  private long epoch = 1;
  private int wholeScans;

  IndexedServer(Path folder, String mappings) {
    this.folder = folder;
    var inSync = SERVERS.stream().map(server -> new Replica(server, 1)).toList();
    var groups =
        IntStream.range(0, GROUPS)
            .mapToObj(id -> new Group(id, 1, 0, SERVERS, inSync, SERVERS, 1, SERVERS, 0))
            .toList();
    var servers =
        SERVERS.stream()
            .map(
                id ->
                    new ServerInfo(
                        id,
                        "server-" + id,
                        new Address("server", id),
                        "machine-" + id,
                        "zone",
                        1,
                        ServerInfo.State.UP,
                        false))
            .toList();
    map = new ClusterMap(1, servers, groups, List.of(indexInfo(1, mappings)), List.of());
  }

  static IndexInfo indexInfo(long id, String mappings) {
    String definition = Schema.define(("{\"mappings\":" + mappings + "}").getBytes(UTF_8));
    return new IndexInfo(id, "jobs", definition, 1, 0);
  }

  IndexedServer limitBacklog(long bytes) {
    backlogLimitBytes = bytes;
    return this;
  }

  IndexedServer start() {
    return start(map.groups().size());
  }

  /** Starts the index, and tells it of only the first groups. */
  IndexedServer start(int openedGroups) {
    index =
        ServerIndexes.start(
            new Indexer.Parts(
                folder,
                0,
                this,
                this,
                new Backlog.Room(backlogLimitBytes),
                () -> machineClock.getAsLong() + skippedNanos,
                new Headroom(),
                new AtomicLong(System.nanoTime() - Duration.ofDays(1).toNanos()),
                new MemoryGauge()));
    IntStream.range(0, openedGroups).forEach(index::reset);
    return this;
  }

  /** Stops the index. Writes go on reaching the store. */
  @Override
  public void close() {
    if (index != null) {
      index.close();
      index = null;
    }
  }

  ServerIndex index() {
    return index.index(Edition.searched(info()));
  }

  ServerIndexes indexes() {
    return index;
  }

  /** The index that is written and searched: the newest. */
  IndexInfo info() {
    return map.indexes().getLast();
  }

  Schema schema() {
    return Schema.parse(info().definition());
  }

  synchronized List<Listing> live() {
    return listings.values().stream().filter(listing -> !listing.deleted()).toList();
  }

  synchronized Listing listing(String id) {
    return listings.get(id);
  }

  static int groupOf(String id) {
    return Ranges.equal(GROUPS).groupOf(Hashes.of(id));
  }

  /** Its group after any splits. */
  int holderOf(String id) {
    return map.ranges().groupOf(Hashes.of(id));
  }

  /** Splits the next group, in the map and the store. */
  synchronized void split() {
    Ranges before = map.ranges();
    int whole = before.nextToSplit();
    positions[before.count()] = positions[whole];
    splitElsewhere();
    if (index != null) {
      index.split(whole, before.depth(whole), before.count());
    }
  }

  /** Splits it in the map alone. */
  void splitElsewhere() {
    var groups = new ArrayList<>(map.groups());
    groups.add(map.group(map.ranges().nextToSplit()).half(groups.size()));
    publish(groups);
  }

  private void publish(List<Group> groups) {
    var growth = new Growth(GROUPS, groups.size());
    publish(
        new ClusterMap(
            map.version() + 1,
            map.servers(),
            groups,
            map.indexes(),
            List.of(),
            Lineage.NONE,
            Map.of(),
            growth));
  }

  /** Writes a listing, or deletes it if the source is null. An edit stays with its owner. */
  synchronized void write(String id, byte[] source, int ownerIfNew) {
    Listing before = listings.get(id);
    Owner owner = before == null ? Owner.of(ownerIfNew) : before.owner();
    long seqNo = positions[holderOf(id)] + 1;
    var after =
        new Listing(
            info().id(), Hashes.of(id), id, source, 1, false, seqNo, 1 + seqNo / 7, 1, owner);
    commit(holderOf(id), List.of(new Change(before, after)));
  }

  /** Stores a listing with no log entry, and no word to the index. */
  synchronized void plant(Listing listing) {
    listings.put(listing.id(), listing);
  }

  synchronized long position(int group) {
    return positions[group];
  }

  /** Logs that a group which is not the id's own has forgotten its copy of a listing. */
  synchronized void forgetStray(int group, String id) {
    var point = new LogPoint(epoch, ++positions[group]);
    index.applied(group, point, List.of(new Change(listings.get(id), null)));
  }

  /** Logs a batch of moves, by id and target, for the group's next generation. */
  synchronized void move(int group, Map<String, Integer> targets) {
    long generation = map.group(group).generation() + 1;
    List<Change> changes = new ArrayList<>();
    targets.forEach(
        (id, target) -> {
          Listing before = listings.get(id);
          changes.add(
              new Change(before, before.withOwner(before.owner().movedTo(target, generation))));
        });
    commit(group, changes);
  }

  /** Logs an entry that has nothing for the index, and so is kept from its indexer. */
  synchronized void commitNothing(int group) {
    index.applied(group, new LogPoint(epoch, ++positions[group]), List.of());
  }

  private synchronized void commit(int group, List<Change> changes) {
    changes.forEach(change -> listings.put(change.after().id(), change.after()));
    positions[group]++;
    if (index != null) {
      // An empty entry is there to make the indexer go round, so it must not be held back.
      (changes.isEmpty() ? index() : index)
          .applied(group, new LogPoint(epoch, positions[group]), changes);
    }
  }

  /** How many groups have been scanned whole since the last call. */
  synchronized int takeWholeScans() {
    int scans = wholeScans;
    wholeScans = 0;
    return scans;
  }

  /** Replaces a group's listings whole, as a copy or a drop does. */
  synchronized void replaceGroup(int group, List<Listing> copied, long position) {
    listings.keySet().removeIf(id -> holderOf(id) == group);
    copied.forEach(listing -> listings.put(listing.id(), listing));
    positions[group] = position;
    epoch++;
    if (index != null) {
      index.reset(group);
    }
  }

  void publishNextGeneration(int group) {
    var groups = new ArrayList<>(map.groups());
    groups.set(group, map.group(group).withGeneration(map.group(group).generation() + 1));
    publish(groups);
  }

  synchronized void replaceIndex(IndexInfo info) {
    listings.clear();
    publishIndex(info);
  }

  /** Later writes go to it. */
  void addIndex(IndexInfo info) {
    var both = Stream.concat(map.indexes().stream(), Stream.of(info)).toList();
    publish(new ClusterMap(map.version() + 1, map.servers(), map.groups(), both, List.of()));
  }

  void publishIndex(IndexInfo info) {
    publish(
        new ClusterMap(
            map.version() + 1,
            map.servers(),
            map.groups(),
            Stream.ofNullable(info).toList(),
            List.of()));
  }

  private void publish(ClusterMap newer) {
    map = newer;
    mapListener.accept(newer);
  }

  /** From now on, the index's clock moves only when it is told to. */
  void stopClock() {
    long now = System.nanoTime();
    machineClock = () -> now;
  }

  /** Moves the index's clock forward. */
  synchronized void skip(Duration time) {
    skippedNanos += time.toNanos();
    index().poke();
  }

  /** Waits until all that is due has been folded. */
  void fold() {
    refresh();
    skip(Duration.ofSeconds(30));
    // The indexer has been round at least once by the time that a later write is searchable.
    for (int round = 0; round < 2; round++) {
      commit(0, List.of());
      refresh();
    }
    await(() -> !index().poke());
  }

  static Partial search(View view, Plan plan) {
    return Kernel.search(view.segments(), plan);
  }

  /** Waits until every write so far is searchable. */
  void refresh() {
    await(this::allSearchable);
  }

  synchronized boolean allSearchable() {
    return IntStream.range(0, map.groups().size())
        .allMatch(g -> index().searchablePosition(g) == positions[g]);
  }

  static void await(BooleanSupplier condition) {
    long started = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - started > Duration.ofMinutes(2).toNanos()) {
        throw new AssertionError("the index never got there");
      }
      LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
    }
  }

  static List<Share> sharesOf(List<Integer> owners) {
    List<Share> shares = new ArrayList<>();
    for (int group = 0; group < GROUPS; group++) {
      for (int owner : owners) {
        shares.add(new Share(group, owner));
      }
    }
    return shares;
  }

  /** Searches the current map, and fails if a group is refused. */
  Partial search(List<Share> shares, Plan plan) {
    try (View view = index.open(info().id(), map, shares)) {
      if (!view.refused().isEmpty()) {
        throw new AssertionError("refused " + view.refused());
      }
      return search(view, plan);
    }
  }

  @Override
  public synchronized Listing get(int group, long indexId, long hash, String id) {
    return listings.get(id);
  }

  @Override
  public Scan scanFrom(int group, long indexId, long firstHash) {
    beforeScan.accept(indexId);
    synchronized (this) {
      wholeScans++;
      return scanOf(group, indexId);
    }
  }

  private Scan scanOf(int group, long indexId) {
    var point = new LogPoint(epoch, positions[group]);
    Iterator<Listing> rest =
        listings.values().stream()
            .filter(listing -> listing.indexId() == indexId && holderOf(listing.id()) == group)
            .sorted((a, b) -> Long.compareUnsigned(a.hash(), b.hash()))
            .toList()
            .iterator();
    int depth = map.ranges().depth(group);
    return new Scan() {
      @Override
      public int depth() {
        return depth;
      }

      @Override
      public LogPoint point() {
        return point;
      }

      @Override
      public Listing next() {
        return rest.hasNext() ? rest.next() : null;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public ClusterMap current() {
    return map;
  }

  @Override
  public ClusterMap at(long version) {
    return version == map.version() ? map : null;
  }

  @Override
  public CompletableFuture<ClusterMap> atLeast(long version) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void subscribe(Executor executor, Consumer<ClusterMap> listener) {
    mapListener = listener;
  }

  @Override
  public void heard(Address from, long version) {
    throw new UnsupportedOperationException();
  }
}
