package io.evenkeel.placement;

import com.carrotsearch.hppc.LongHashSet;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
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
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.datasketches.frequencies.FrequentLongsSketch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a server's counts equal to the listings that it serves, by applying the log. A listing
 * counts for the target of a move from the move's commit.
 */
final class ShareCounter {
  private static final Logger LOG = LoggerFactory.getLogger(ShareCounter.class);

  /** How many records a recount reads before it lets other tasks run. */
  private static final int SLICE = 200;

  private static final Duration RETRY = Duration.ofSeconds(1);

  private final int self;
  private final Loop loop;
  private final MapSource maps;
  private final RecordReader records;
  private final Supplier<SteeredWords> steered;
  private final WordCounts counts = new WordCounts();
  private @Nullable IndexInfo index;

  // Invariant: a group's counts are its scan's listings plus the changes after that scan's
  // position. Sums do not depend on order, so changes are applied while the scan is being read.
  private final Map<Integer, Long> scannedAt = new HashMap<>();
  private final Map<Integer, Long> positions = new HashMap<>();
  private final SequencedSet<Integer> toRecount = new LinkedHashSet<>();
  private RecordReader.@Nullable Scan scan;
  private final Set<Integer> leftBehind = new HashSet<>();
  private CompletableFuture<Void> exact = CompletableFuture.completedFuture(null);

  private long changes;
  private long changesAtNews;
  private long writes;
  private FrequentLongsSketch written = Sketch.open();

  ShareCounter(
      int self, Loop loop, MapSource maps, RecordReader records, Supplier<SteeredWords> steered) {
    this.self = self;
    this.loop = loop;
    this.maps = maps;
    this.records = records;
    this.steered = steered;
  }

  WordCounts counts() {
    return counts;
  }

  /** For each group, the last entry that was given to {@link #apply}. */
  Map<Integer, Long> positions() {
    return Map.copyOf(positions);
  }

  /** How many times the counts have changed. */
  long changes() {
    return changes;
  }

  /** Completes, on the loop, when no group is waiting to be recounted. */
  CompletableFuture<Void> exact() {
    return exact;
  }

  /** Whether the change can matter to this server's counts. Thread-safe. */
  boolean concerns(Change change) {
    return serves(change.before()) || serves(change.after());
  }

  void apply(int group, long position, List<Change> committed) {
    positions.put(group, position);
    followIndex();
    IndexInfo current = index;
    if (position <= scannedAt.computeIfAbsent(group, _ -> -1L) || current == null) {
      return;
    }
    Schema schema = Schema.parse(current.definition());
    for (Change change : committed) {
      if (change.latest().indexId() == current.id()) {
        apply(group, change, schema);
      }
    }
  }

  private void apply(int group, Change change, Schema schema) {
    changes++;
    // An edit keeps most of its words, and their counts are left alone.
    var lost = LongHashSet.from(wordsOf(change.before(), schema).hashes());
    PlacementWords after = wordsOf(change.after(), schema);
    long[] hashes = after.hashes();
    int[] gainedAt =
        IntStream.range(0, hashes.length).filter(i -> !lost.remove(hashes[i])).toArray();
    long[] gained = Arrays.stream(gainedAt).mapToLong(i -> hashes[i]).toArray();
    for (long word : lost.toArray()) {
      counts.remove(group, word);
    }
    counts.add(group, gained, i -> after.spelling(gainedAt[i]));
    if (serves(change.before())) {
      counts.remove(group, SteeredWords.EVERY_LISTING);
    }
    if (serves(change.after())) {
      countListing(group);
      if (!change.isMove()) {
        noteWrite(gained);
      }
    }
  }

  private void countListing(int group) {
    counts.add(group, new long[] {SteeredWords.EVERY_LISTING}, _ -> new byte[0]);
  }

  private void noteWrite(long[] gained) {
    writes++;
    SteeredWords list = steered.get();
    for (long word : gained) {
      if (list.slotOf(word) < 0) {
        written.update(word);
      }
    }
  }

  /** Takes what has happened since the last call. */
  News takeNews(WordList.Question asked) {
    Sketch nominees =
        asked.nominateFrom() > 0
            ? counts.nominees(asked.nominateFrom(), asked.words())
            : Sketch.EMPTY;
    var news = new News(changes - changesAtNews, writes, Sketch.of(written), nominees);
    changesAtNews = changes;
    writes = 0;
    written = Sketch.open();
    return news;
  }

  /**
   * Leaves out the groups that have replaced this server while it was out of sync. Their old copies
   * stay here for a while, and do not show that their listings have moved away.
   */
  void mapChanged(ClusterMap map) {
    followIndex();
    for (int id : List.copyOf(scannedAt.keySet())) {
      if (isLeftBehind(map, id) != leftBehind.contains(id)) {
        recount(id);
      }
    }
  }

  private boolean isLeftBehind(ClusterMap map, int id) {
    if (id >= map.groups().size()) {
      return false;
    }
    Group group = map.group(id);
    return !group.members().contains(self) && group.replicaOn(self) == null;
  }

  /** Starts again if the index is a different one. */
  private void followIndex() {
    IndexInfo last = index;
    IndexInfo next = maps.current().index();
    index = next;
    if ((last == null ? -1 : last.id()) != (next == null ? -1 : next.id())) {
      List.copyOf(scannedAt.keySet()).forEach(this::recount);
    }
  }

  /** Forgets the group's counts, and takes them again from the record store. */
  void recount(int group) {
    if (!toRecount.isEmpty() && toRecount.getFirst() == group) {
      closeScan();
    }
    changes += 1 + counts.clear(group);
    scannedAt.put(group, Long.MAX_VALUE);
    if (isLeftBehind(maps.current(), group)) {
      leftBehind.add(group);
      toRecount.remove(group);
      return;
    }
    leftBehind.remove(group);
    toRecount.add(group);
    if (exact.isDone()) {
      exact = new CompletableFuture<>();
      loop.execute(this::continueRecount);
    }
  }

  private void continueRecount() {
    followIndex();
    if (toRecount.isEmpty()) {
      exact.complete(null);
      return;
    }
    int group = toRecount.getFirst();
    try {
      if (readSlice(group)) {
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
  private boolean readSlice(int group) {
    IndexInfo current = index;
    if (current == null) {
      scannedAt.put(toRecount.removeFirst(), -1L);
      return true;
    }
    if (scan == null) {
      scan = records.scan(group, current.id());
      scannedAt.put(group, scan.position());
    }
    Schema schema = Schema.parse(current.definition());
    for (int i = 0; i < SLICE; i++) {
      Listing listing = scan.next();
      if (listing == null) {
        closeScan();
        toRecount.removeFirst();
        break;
      }
      if (listing.mappingVersion() > current.mappingVersion()) {
        return false;
      }
      if (serves(listing)) {
        changes++;
        PlacementWords words = wordsOf(listing, schema);
        counts.add(group, words.hashes(), words::spelling);
        countListing(group);
      }
    }
    return true;
  }

  /** The listing's words, if this server serves it. */
  private PlacementWords wordsOf(@Nullable Listing listing, Schema schema) {
    byte[] source = listing == null ? null : listing.source();
    return listing != null && source != null && serves(listing)
        ? schema.words(source, listing.mappingVersion())
        : PlacementWords.NONE;
  }

  private boolean serves(@Nullable Listing listing) {
    return listing != null && !listing.deleted() && listing.owner().server() == self;
  }

  /** Stops recounting, and lets go of the record store. */
  void close() {
    closeScan();
    toRecount.clear();
  }

  private void closeScan() {
    if (scan != null) {
      scan.close();
      scan = null;
    }
  }
}
