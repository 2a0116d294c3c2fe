package io.evenkeel.index;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ShapeCache;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.runtime.Platform;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Change;
import io.evenkeel.store.ChangeListener;
import io.evenkeel.store.Cut;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.RecordReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's search indexes, one for each {@link Edition} of each index of the map. Each has its
 * own thread and folder, so one that is being loaded or rebuilt does not keep the others from
 * answering. Thread-safe.
 */
public final class ServerIndexes implements ChangeListener, IndexProgress, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ServerIndexes.class);
  private static final long BACKLOG_BYTES = 48L << 20;

  /** A new index is empty, so it is ready long before this unless something is wrong. */
  private static final long NEW_NANOS = Duration.ofSeconds(2).toNanos();

  /** While the cluster has no index, an empty one of this id keeps track of the logs' positions. */
  private static final Edition NO_INDEX = new Edition(0, 0);

  /** An edition that was searched is kept this long, for the searches that name an older map. */
  private static final Duration AFTERLIFE = MapSource.KEPT.plusSeconds(1);

  private final Indexer.Parts parts;
  private final ShapeCache<List<Group>> servedGroups = new ShapeCache<>(this::groupsServedIn);
  private final ShapeCache<List<Integer>> ownedGroups = new ShapeCache<>(this::groupsOwnedIn);
  private final List<Runnable> progressTasks = new CopyOnWriteArrayList<>();
  private final Set<Integer> groups = new HashSet<>();
  private final Set<Edition> retiring = new HashSet<>();
  private final ExecutorService janitor =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("index-janitor").factory());

  /** The folders that are being deleted, once their indexers have stopped, which may take long. */
  private final Map<Edition, CompletableFuture<?>> discards = new HashMap<>();

  /** Ends when the folders that were out of date at the start are gone. */
  private CompletableFuture<?> swept = completedFuture(null);

  private volatile Map<Edition, Feed> feeds = Map.of();

  /** Of those, the ones that the newest map has searches use, by index id. */
  private volatile Map<Long, Feed> searched = Map.of();

  /** The indexes that {@link #feeds} is for, or null until a map with groups has come. */
  private volatile @Nullable List<IndexInfo> followed;

  /** The map had these when the server started. They are not new, and may take long to be ready. */
  private volatile Set<Long> firstIds = Set.of();

  private Cut settled = Cut.NONE;
  private boolean closed;

  private ServerIndexes(Indexer.Parts parts) {
    this.parts = parts;
  }

  /**
   * Starts indexing into the folder, which it may empty at any time, for the server {@code self}.
   */
  public static ServerIndexes start(
      Path folder, int self, RecordReader records, MapSource maps, Headroom headroom) {
    var never = new AtomicLong(Platform.nanoTime() - Duration.ofDays(1).toNanos());
    return start(
        new Indexer.Parts(
            folder,
            self,
            records,
            maps,
            new Backlog.Room(BACKLOG_BYTES),
            Platform::nanoTime,
            headroom,
            never,
            new MemoryGauge()));
  }

  static ServerIndexes start(Indexer.Parts parts) {
    var indexes = new ServerIndexes(parts);
    parts.maps().subscribe(Runnable::run, _ -> indexes.poke());
    indexes.poke();
    return indexes;
  }

  /** The wanted shares as of that map, with everything that is searchable now. */
  public View open(long indexId, ClusterMap asOf, List<Share> wanted) {
    return open(indexId, asOf, wanted, Cut.NONE);
  }

  /**
   * The same, but each listing is as it was before its first edit after the cut, as far as {@link
   * View#shown} says. Whether this server is in sync is not checked here. Opening the same shares
   * again is cheap.
   */
  public View open(long indexId, ClusterMap asOf, List<Share> wanted, Cut cut) {
    IndexInfo info = asOf.index(indexId);
    Edition edition = info == null ? null : Edition.searched(info);
    // A router of another release may be able to read a definition that this server cannot.
    ServerIndex index =
        edition == null || edition.number() == Schema.UNREADABLE_EDITION ? null : index(edition);
    return index == null ? View.refusing(wanted) : index.open(asOf, wanted, cut);
  }

  /** Blocks for the moment that an index which has just been created takes to be ready. */
  public void awaitNew(long indexId) {
    Feed feed = searched().get(indexId);
    while (feed != null && isNew(indexId, feed) && !feed.isReady()) {
      Platform.parkNanos(Duration.ofMillis(1).toNanos());
    }
  }

  private boolean isNew(long indexId, Feed feed) {
    return parts.clock().nowNanos() - feed.startedNanos < NEW_NANOS && !firstIds.contains(indexId);
  }

  private List<Group> groupsServedIn(ClusterMap map) {
    return map.groups().stream().filter(each -> map.serves(parts.self(), each)).toList();
  }

  /** What this server is taken to answer for, and cannot. Searches wait for a new index. */
  public Unsearchable unsearchable() {
    ClusterMap map = parts.maps().current();
    List<Group> own = servedGroups.in(map);
    List<Unsearchable.Copy> copies = new ArrayList<>();
    List<Unsearchable.PagedOut> pagedOut = new ArrayList<>();
    searched.forEach(
        (indexId, feed) -> {
          for (int owner : feed.index.ownersBeyondMemory()) {
            pagedOut.add(new Unsearchable.PagedOut(parts.self(), indexId, owner));
          }
          for (Group group : own) {
            // The map has a split a moment before the store does.
            int held =
                map.ranges().lineOf(group.id()).stream()
                    .filter(feed::has)
                    .findFirst()
                    .orElse(group.id());
            if (feed.searchablePosition(held) == NOT_READY && !isNew(indexId, feed)) {
              copies.add(new Unsearchable.Copy(parts.self(), indexId, group.id()));
            }
          }
        });
    return new Unsearchable(copies, pagedOut);
  }

  /** Whether an index is closed, or cannot grow much, for want of memory. */
  public boolean lacksMemory() {
    return parts.memory().level() != DiskSpace.Level.AMPLE
        || feeds.values().stream().anyMatch(feed -> feed.index.lacksMemory());
  }

  @Override
  public DiskSpace.Level memory() {
    DiskSpace.Level level = parts.memory().level();
    return level == DiskSpace.Level.AMPLE && lacksMemory() ? DiskSpace.Level.LOW : level;
  }

  /** Reads the shares of an index that this server counts. Their segments must not escape. */
  public <T> T readServed(Edition edition, Counters counters, Function<ServedListings, T> reading) {
    ServerIndex index = index(edition);
    return index == null
        ? reading.apply(new ServedListings(List.of(), 0))
        : index.readServed(counters, parts.self(), ownedGroups.in(counters.map()), reading);
  }

  private List<Integer> groupsOwnedIn(ClusterMap map) {
    return map.groups().stream()
        .filter(each -> each.owners().contains(parts.self()))
        .map(Group::id)
        .toList();
  }

  /** How far this server has got with an edition that is being built. */
  public Build build(Edition edition) {
    Feed next = feed(edition);
    Feed old = searched.get(edition.indexId());
    return next == null || old == null
        ? Build.NOT_BEGUN
        : Build.of(
            next,
            old,
            parts.self(),
            parts.maps().current(),
            parts.folder().toFile().getUsableSpace());
  }

  /**
   * How far an edition has read a group's log. While it is being built, it gets past no listing
   * that it cannot read.
   */
  public long position(Edition edition, int group) {
    Feed feed = feed(edition);
    return feed == null ? NOT_READY : feed.searchablePosition(group);
  }

  /**
   * Reads all the listings that this server holds, of those of the editions that it has. Their
   * segments must not escape.
   */
  public void readHeld(Collection<Edition> editions, Consumer<Map<Edition, HeldListings>> reading) {
    var wanted = new LinkedHashMap<>(current());
    wanted.keySet().retainAll(editions);
    readHeld(wanted.entrySet().iterator(), new HashMap<>(), reading);
  }

  private static void readHeld(
      Iterator<Map.Entry<Edition, Feed>> rest,
      Map<Edition, HeldListings> lent,
      Consumer<Map<Edition, HeldListings>> reading) {
    if (rest.hasNext()) {
      Map.Entry<Edition, Feed> next = rest.next();
      next.getValue()
          .readHeld(
              held -> {
                lent.put(next.getKey(), held);
                readHeld(rest, lent, reading);
              });
    } else {
      reading.accept(lent);
    }
  }

  @Nullable Feed feed(Edition edition) {
    return current().get(edition);
  }

  @Nullable ServerIndex index(Edition edition) {
    Feed feed = feed(edition);
    return feed == null ? null : feed.index;
  }

  @Override
  public synchronized void applied(int group, LogPoint point, List<Change> changes) {
    boolean awaited = false;
    for (Feed feed : current().values()) {
      awaited |= feed.applied(group, point, changes);
    }
    if (!awaited) {
      progressed();
    }
  }

  @Override
  public synchronized void reset(int group) {
    current().values().forEach(feed -> feed.reset(group));
    groups.add(group);
  }

  @Override
  public synchronized void split(int group, int depth, int child) {
    current().values().forEach(feed -> feed.split(group, depth, child));
    groups.add(child);
  }

  @Override
  public long searchablePosition(int group) {
    return searchablePosition(group, searched.keySet());
  }

  @Override
  public long searchablePosition(int group, Collection<Long> indexIds) {
    for (long id : indexIds) {
      Feed feed = searched.get(id);
      if (feed != null && feed.searchablePosition(group) == NOT_READY) {
        return NOT_READY;
      }
    }
    return leastPosition(group, true);
  }

  @Override
  public long readyPosition(int group) {
    return leastPosition(group, false);
  }

  private long leastPosition(int group, boolean ofAll) {
    long least = Long.MAX_VALUE;
    for (Feed feed : feeds.values()) {
      long position = ofAll || holdsWrites(feed) ? feed.searchablePosition(group) : NOT_READY;
      least = position == NOT_READY ? least : Math.min(least, position);
    }
    return least == Long.MAX_VALUE ? NOT_READY : least;
  }

  @Override
  public long searchablePosition(int group, long indexId, long mapVersion) {
    // A search can outlast the map that it names. Its view was then opened long ago.
    ClusterMap asOf = parts.maps().at(mapVersion);
    IndexInfo index = asOf == null ? null : asOf.index(indexId);
    Feed feed = index == null ? searched.get(indexId) : feeds.get(Edition.searched(index));
    return feed == null ? NOT_READY : feed.searchablePosition(group);
  }

  /** How far a log shows in a view of the edition. Later entries may have nothing for its index. */
  public long reached(Edition edition, View.Progress progress) {
    Feed feed = feeds.get(edition);
    return feed == null ? progress.position() : feed.reached(progress.copy(), progress.position());
  }

  @Override
  public long furthestSearched(int group, long indexId) {
    long furthest = NOT_READY;
    for (var each : feeds.entrySet()) {
      if (each.getKey().indexId() == indexId && each.getValue().everSearched) {
        furthest = Math.max(furthest, each.getValue().searchablePosition(group));
      }
    }
    return furthest;
  }

  @Override
  public int oldestWritableMapping(IndexInfo index) {
    return Schema.parse(index.definition()).oldestWritable(index.mappingVersion());
  }

  @Override
  public boolean keepsUp() {
    for (Feed feed : feeds.values()) {
      if (!feed.index.keepsUp() && holdsWrites(feed)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean hasRoom(int group) {
    return searched.values().stream().allMatch(feed -> feed.index.hasRoom(group));
  }

  /**
   * An edition that is not searched may slow writes, which are of every index, but not stop them.
   */
  private boolean holdsWrites(Feed feed) {
    return !feed.index.isFarBehind() || searched.containsValue(feed);
  }

  @Override
  public Set<Long> broken() {
    return searched.entrySet().stream()
        .filter(each -> each.getValue().index.isBroken())
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  @Override
  public long buildingSteps() {
    return searched.values().stream().mapToLong(each -> each.index.buildingSteps()).sum();
  }

  @Override
  public synchronized void keepReplacedAfter(Cut cut) {
    settled = cut;
    feeds.values().forEach(feed -> feed.index.keepReplacedAfter(cut));
  }

  @Override
  public void onProgress(Runnable task) {
    progressTasks.add(task);
  }

  private void progressed() {
    progressTasks.forEach(Runnable::run);
  }

  private void poke() {
    current().values().forEach(feed -> feed.index.poke());
  }

  /** The feeds for the newest map, whose subscribers may not have been told of it yet. */
  private Map<Edition, Feed> current() {
    if (!parts.maps().current().indexes().equals(followed)) {
      follow();
    }
    return feeds;
  }

  private Map<Long, Feed> searched() {
    current();
    return searched;
  }

  private synchronized void follow() {
    ClusterMap map = parts.maps().current();
    // Until the map has arrived, nothing says which of the indexes on disk are out of date.
    if (closed || !map.laidOut()) {
      return;
    }
    List<Edition> wanted = map.indexes().isEmpty() ? List.of(NO_INDEX) : Edition.all(map);
    if (followed == null) {
      swept = after(swept, () -> sweep(Set.copyOf(wanted)));
    }
    Map<Edition, Feed> before = feeds;
    Map<Edition, Feed> all = new HashMap<>(before);
    wanted.forEach(edition -> all.computeIfAbsent(edition, this::begin));
    Map<Long, Feed> wasSearched = searched;
    // The JDK's immutable maps have another order in each process, so no seed would replay.
    feeds = Collections.unmodifiableMap(all);
    searched =
        wanted.stream()
            .filter(edition -> edition.equals(NO_INDEX) || edition.isSearched(map))
            .collect(
                Collectors.toMap(Edition::indexId, edition -> requireNonNull(all.get(edition))));
    searched.values().forEach(feed -> feed.everSearched = true);
    before.forEach(
        (edition, feed) -> {
          if (!wanted.contains(edition) && retiring.add(edition)) {
            retire(
                edition,
                wasSearched.containsValue(feed) && searched.containsKey(edition.indexId()));
          }
        });
    if (followed == null) {
      firstIds = searched.keySet();
    }
    followed = map.indexes();
    progressed();
  }

  /**
   * It reads the store itself, which may hold listings of the index already if a group was copied.
   */
  private Feed begin(Edition edition) {
    var feed = new Feed(edition, parts);
    feed.index.keepReplacedAfter(settled);
    groups.forEach(feed::reset);
    feed.index.onProgress(this::progressed);
    // Only once nothing can delete its folder under it.
    feed.started = after(discards.getOrDefault(edition, swept), feed.index::start);
    return feed;
  }

  private void retire(Edition edition, boolean replaced) {
    if (replaced) {
      var _ =
          Platform.after(AFTERLIFE)
              .thenRunAsync(() -> remove(edition), Platform.threads(Thread::startVirtualThread));
    } else {
      remove(edition);
    }
  }

  private synchronized void remove(Edition edition) {
    if (!closed) {
      Map<Edition, Feed> rest = new HashMap<>(feeds);
      Feed feed = requireNonNull(rest.remove(edition));
      feeds = Collections.unmodifiableMap(rest);
      retiring.remove(edition);
      discards.values().removeIf(CompletableFuture::isDone);
      discards.put(edition, after(feed.started, () -> discard(edition, feed)));
      progressed();
    }
  }

  private CompletableFuture<?> after(CompletableFuture<?> earlier, Runnable task) {
    var ended = new CompletableFuture<Void>();
    Platform.threads(janitor)
        .execute(
            () -> {
              try {
                earlier.join();
                task.run();
              } finally {
                ended.complete(null);
              }
            });
    return ended;
  }

  private void discard(Edition edition, Feed feed) {
    feed.index.close();
    try {
      LocalIndex.delete(parts.folder(), edition);
    } catch (IOException e) {
      LOG.warn(
          "Could not delete the files of index {}; the next start will", edition.folderName(), e);
    }
  }

  private void sweep(Set<Edition> kept) {
    try {
      LocalIndex.keepOnly(parts.folder(), kept);
    } catch (IOException e) {
      LOG.warn("Could not delete the files of earlier indexes", e);
    }
  }

  /** Close it before the record store. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    janitor.close();
    feeds.values().forEach(feed -> feed.index.close());
  }
}
