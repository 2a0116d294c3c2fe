package io.evenkeel.placement.counts;

import com.carrotsearch.hppc.LongHashSet;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.placement.rule.Report;
import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.Sketch;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.runtime.Loop;
import io.evenkeel.schema.PlacementWords;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import io.evenkeel.store.StoreException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.datasketches.frequencies.FrequentLongsSketch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a server's counts equal to the listings that searches find on it, by applying the log. So a
 * move counts from when the map publishes it, and not from its commit.
 */
public final class ShareCounter {
  private static final Logger LOG = LoggerFactory.getLogger(ShareCounter.class);

  /** How many records a recount reads before it lets other tasks run. */
  private static final int SLICE = 200;

  private static final Duration RETRY = Duration.ofSeconds(1);

  /** Moves take this long to be published only when the coordinators cannot. */
  private static final long STALLED_NANOS = Duration.ofSeconds(5).toNanos();

  /** So many writes between two polls are sample enough to spot risers by. */
  private static final int MOST_SKETCHED = 200;

  /**
   * Where one group's counts stand.
   *
   * <p>Invariant: they are its scan's listings plus the changes after that scan's position, with
   * owners as of one generation. Sums do not depend on order, so changes are applied while the scan
   * is being read, and only the generation has to stand still.
   */
  private static final class Share {
    long scannedAt = -1;
    long position;
    long generation;

    /** Whether this server serves none of the group, whatever an old copy of it here says. */
    boolean servesNone;

    /** The latest version of each listing that moves in a later generation. */
    final Map<String, Listing> moving = new HashMap<>();

    long movingSinceNanos;
  }

  private final int self;
  private final Loop loop;
  private final MapSource maps;
  private final RecordReader records;
  private final Supplier<SteeredWords> steered;
  private final Map<Integer, Share> shares = new HashMap<>();
  private final SequencedSet<Integer> toRecount = new LinkedHashSet<>();
  private WordCounts counts = new WordCounts();
  private @Nullable IndexInfo index;
  private RecordReader.@Nullable Scan scan;
  private CompletableFuture<Void> exact = CompletableFuture.completedFuture(null);
  private Runnable listener = () -> {};
  private long recountingSinceNanos;
  private long changes;
  private long changesAtNews;
  private long sketched;
  private FrequentLongsSketch written = Sketch.open();

  public ShareCounter(
      int self, Loop loop, MapSource maps, RecordReader records, Supplier<SteeredWords> steered) {
    this.self = self;
    this.loop = loop;
    this.maps = maps;
    this.records = records;
    this.steered = steered;
  }

  public WordCounts counts() {
    return counts;
  }

  /** Completes, on the loop, when no group is waiting to be recounted. */
  public CompletableFuture<Void> exact() {
    return exact;
  }

  /** How long ago the last recount began. */
  long recountingForNanos() {
    return loop.nowNanos() - recountingSinceNanos;
  }

  void onChange(Runnable task) {
    listener = task;
  }

  /** The index whose words are counted, or 0. */
  long indexId() {
    return index == null ? 0 : index.id();
  }

  /** How many times the counts have changed. */
  long changes() {
    return changes;
  }

  /** How much of each group's log the counts include. */
  Map<Integer, Report.Progress> progress() {
    var progress = new HashMap<Integer, Report.Progress>();
    shares.forEach(
        (id, each) -> progress.put(id, new Report.Progress(each.position, each.generation)));
    return progress;
  }

  boolean movesAreStalled() {
    return shares.values().stream()
        .anyMatch(s -> !s.moving.isEmpty() && loop.nowNanos() - s.movingSinceNanos > STALLED_NANOS);
  }

  /** Whether the change can matter to this server's counts. Thread-safe. */
  public boolean concerns(Change change) {
    return concerns(change.before()) || concerns(change.after());
  }

  private boolean concerns(@Nullable Listing listing) {
    return listing != null
        && (listing.owner().server() == self || listing.owner().previous() == self);
  }

  public void apply(int group, long position, List<Change> committed) {
    followIndex();
    Share share = shareOf(group);
    share.position = position;
    publish(group, share, maps.current());
    if (position > share.scannedAt) {
      for (Change change : committed) {
        if (change.latest().indexId() == indexId()) {
          Listing after = servedOrNull(change.after(), share.generation);
          long[] gained =
              count(
                  group, servedOrNull(change.before(), share.generation), after, change.analysis());
          if (after != null && !change.isMove()) {
            sketch(gained);
          }
          if (isMoving(share, change.latest())) {
            share.moving.put(change.latest().id(), change.latest());
          }
        }
      }
    }
    listener.run();
  }

  /** Follows the index, the published moves, and which groups this server serves. */
  public void mapChanged(ClusterMap map) {
    followIndex();
    for (var each : List.copyOf(shares.entrySet())) {
      if (servesNone(map, each.getKey()) != each.getValue().servesNone) {
        recount(each.getKey());
      } else {
        publish(each.getKey(), each.getValue(), map);
      }
    }
  }

  /** Takes what has happened since the last call. */
  public News takeNews(int commonFrom) {
    List<Long> common = List.copyOf(counts.unsteered(steered.get(), commonFrom).keySet());
    var news = new News(changes - changesAtNews, sketched, Sketch.of(written), common);
    changesAtNews = changes;
    sketched = 0;
    written = Sketch.open();
    return news;
  }

  /** Forgets the group's counts, and takes them again from the record store. */
  public void recount(int group) {
    followIndex();
    if (!toRecount.isEmpty() && toRecount.getFirst() == group) {
      closeScan();
    }
    changes += 1 + counts.clear(group);
    var share = new Share();
    share.scannedAt = Long.MAX_VALUE;
    share.servesNone = servesNone(maps.current(), group);
    shares.put(group, share);
    if (share.servesNone) {
      toRecount.remove(group);
    } else if (toRecount.add(group) && exact.isDone()) {
      exact = new CompletableFuture<>();
      recountingSinceNanos = loop.nowNanos();
      loop.execute(this::continueRecount);
    }
  }

  /** Stops recounting, and lets go of the record store. */
  public void close() {
    closeScan();
    toRecount.clear();
  }

  private Share shareOf(int group) {
    return shares.computeIfAbsent(group, _ -> new Share());
  }

  /** Counts the moves that the map has published. */
  private void publish(int group, Share share, ClusterMap map) {
    long published = group < map.groups().size() ? map.group(group).generation() : 0;
    if (published > share.generation && !toRecount.contains(group)) {
      for (Listing listing : share.moving.values()) {
        count(
            group,
            servedOrNull(listing, share.generation),
            servedOrNull(listing, published),
            Change.UNANALYSED);
      }
      share.generation = published;
      share.moving.values().removeIf(listing -> listing.owner().generation() <= published);
      share.movingSinceNanos = loop.nowNanos();
      listener.run();
    }
  }

  private boolean isMoving(Share share, Listing listing) {
    if (share.moving.isEmpty()) {
      share.movingSinceNanos = loop.nowNanos();
    }
    return listing.owner().generation() > share.generation;
  }

  private @Nullable Listing servedOrNull(@Nullable Listing listing, long generation) {
    boolean served =
        listing != null && !listing.deleted() && listing.owner().at(generation) == self;
    return served ? listing : null;
  }

  /** Replaces one served listing by another. Either may be absent. Returns the words gained. */
  private long[] count(
      int group, @Nullable Listing before, @Nullable Listing after, byte[] analysis) {
    if ((before != null && after != null)
        ? before.seqNo() == after.seqNo()
        : Objects.equals(before, after)) {
      return new long[0];
    }
    changes++;
    // An edit keeps most of its words, and their counts are left alone.
    var lost = LongHashSet.from(wordsOf(before, Change.UNANALYSED).hashes());
    PlacementWords words = wordsOf(after, analysis);
    long[] hashes = words.hashes();
    int[] gainedAt = new int[hashes.length];
    long[] found = new long[hashes.length];
    int size = 0;
    for (int i = 0; i < hashes.length; i++) {
      gainedAt[size] = i;
      found[size] = hashes[i];
      size += lost.isEmpty() || !lost.remove(hashes[i]) ? 1 : 0;
    }
    long[] gained = Arrays.copyOf(found, size);
    for (long word : lost.toArray()) {
      counts.remove(group, word);
    }
    counts.add(group, gained, i -> words.spelling(gainedAt[i]));
    if (before == null) {
      counts.add(group, new long[] {SteeredWords.EVERY_LISTING}, _ -> new byte[0]);
    } else if (after == null) {
      counts.remove(group, SteeredWords.EVERY_LISTING);
    }
    return gained;
  }

  private PlacementWords wordsOf(@Nullable Listing listing, byte[] analysis) {
    byte[] source = listing == null ? null : listing.source();
    return listing != null && source != null && index != null
        ? Schema.parse(index.definition())
            .analyse(source, listing.mappingVersion(), analysis)
            .words()
        : PlacementWords.NONE;
  }

  private void sketch(long[] gained) {
    if (sketched < MOST_SKETCHED) {
      sketched++;
      SteeredWords list = steered.get();
      Arrays.stream(gained).filter(word -> list.slotOf(word) < 0).forEach(written::update);
    }
  }

  private boolean servesNone(ClusterMap map, int id) {
    if (id >= map.groups().size()) {
      return false;
    }
    Group group = map.group(id);
    return !group.owners().contains(self)
        || (!group.members().contains(self) && group.replicaOn(self) == null);
  }

  /** A new index starts empty, since no write to it is applied before the map here has it. */
  private void followIndex() {
    long last = indexId();
    index = maps.current().index();
    if (indexId() != last) {
      counts = new WordCounts();
      changes++;
      shares.values().forEach(share -> share.moving.clear());
      List.copyOf(toRecount).forEach(this::recount);
      listener.run();
    }
  }

  private void continueRecount() {
    followIndex();
    if (toRecount.isEmpty()) {
      exact.complete(null);
      mapChanged(maps.current());
      listener.run();
      return;
    }
    int group = toRecount.getFirst();
    try {
      if (readSlice(group, shareOf(group))) {
        loop.execute(this::continueRecount);
        return;
      }
    } catch (StoreException failure) {
      LOG.warn("Could not count the words of group {}; trying again", group, failure);
    }
    recount(group);
    loop.schedule(RETRY, this::continueRecount);
  }

  /** Counts the group's next records. Returns false if the map here is older than one of them. */
  private boolean readSlice(int group, Share share) {
    if (scan == null) {
      scan = records.scan(group, indexId());
      share.scannedAt = scan.position();
      share.position = scan.position();
      ClusterMap map = maps.current();
      share.generation = group < map.groups().size() ? map.group(group).generation() : 0;
    }
    for (int i = 0; i < SLICE; i++) {
      Listing listing = scan.next();
      if (listing == null || index == null) {
        return endScan();
      }
      if (listing.mappingVersion() > index.mappingVersion()) {
        return false;
      }
      count(group, null, servedOrNull(listing, share.generation), Change.UNANALYSED);
      if (concerns(listing) && isMoving(share, listing)) {
        share.moving.putIfAbsent(listing.id(), listing);
      }
    }
    return true;
  }

  private boolean endScan() {
    closeScan();
    toRecount.removeFirst();
    return true;
  }

  private void closeScan() {
    if (scan != null) {
      scan.close();
      scan = null;
    }
  }
}
