package io.evenkeel.placement.counts;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.LongLongHashMap;
import io.evenkeel.index.Edition;
import io.evenkeel.index.HeldListings;
import io.evenkeel.index.segment.Identity;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.placement.limits.Claim;
import io.evenkeel.placement.limits.Ledger;
import io.evenkeel.placement.rule.Report;
import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.Sketch;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.runtime.Loop;
import io.evenkeel.schema.PlacementWords;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.Owner;
import io.evenkeel.store.RecordReader;
import io.evenkeel.store.StoreException;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import org.apache.datasketches.frequencies.FrequentLongsSketch;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a server's counts equal to the listings that searches find on it, by applying the log. So a
 * move counts from when the map publishes it, and not from its commit.
 */
public final class ShareCounter implements Ledger.Counts {
  private static final Logger LOG = LoggerFactory.getLogger(ShareCounter.class);

  /** How often a recount looks whether the search index has caught up. */
  private static final Duration RETRY = Duration.ofMillis(50);

  private static final long MOST_WAITING_BYTES = Inflow.MOST_BYTES / 2;

  private static final int LOOKED_AGAIN_ONE_IN = 2000;
  private static final int MOST_POLLS_BETWEEN_LOOKS = 10;

  /** So many writes between two polls are sample enough to spot risers by. */
  private static final int MOST_SKETCHED = 200;

  /**
   * Where one group's counts stand.
   *
   * <p>Invariant: they are each search index's listings at one position plus the changes after it,
   * with owners as of one generation.
   */
  private static final class Share {
    /** By index id. An index that was created since the last recount has none. */
    final LongLongHashMap countedAt = new LongLongHashMap();

    long position;
    long generation;

    /** Whether this server serves none of the group, whatever an old copy of it here says. */
    boolean servesNone;

    /** The latest version of each listing that moves in a later generation. */
    final Map<ListingId, Listing> moving = new HashMap<>();

    /** How many listings of each index are counted. */
    final LongIntHashMap listings = new LongIntHashMap();

    /** The changes that have come while the group waits to be recounted, by position. */
    final Map<Long, List<Change>> waiting = new TreeMap<>();

    long waitingBytes;

    /** The index must show this position, since changes up to it may not be among those waiting. */
    long leastIndexed;

    /** Drops the waiting changes, so that the recount has to cover them. */
    void dropWaiting() {
      leastIndexed = Math.max(leastIndexed, position);
      waiting.clear();
      waitingBytes = 0;
    }
  }

  /** Lends out the search indexes, by id. */
  public interface Holdings {
    void read(Consumer<Map<Long, HeldListings>> reading);
  }

  private final int self;
  private final Loop loop;
  private final MapSource maps;
  private final RecordReader records;
  private final Holdings holdings;
  private final Supplier<SteeredWords> steered;
  private final Map<Integer, Share> shares = new HashMap<>();
  private final SequencedSet<Integer> toRecount = new LinkedHashSet<>();
  private final Scratch scratch;
  private final WordCounts counts;
  private final Ledger ledger = new Ledger(this);

  /** The map whose indexes are counted. */
  private ClusterMap counted = ClusterMap.EMPTY;

  private CompletableFuture<Void> exact = CompletableFuture.completedFuture(null);
  private Runnable listener = () -> {};
  private long recountingSinceNanos;
  private long changes;
  private long changesAtNews;

  // The unsteered words that were common at the last look.
  private List<Long> common = List.of();
  private long changesAtLook;
  private long listAtLook;
  private int pollsSinceLook;

  private long sketched;
  private FrequentLongsSketch written = Sketch.open();

  public ShareCounter(
      int self,
      Loop loop,
      MapSource maps,
      RecordReader records,
      Holdings holdings,
      Scratch scratch,
      Supplier<SteeredWords> steered) {
    this.holdings = holdings;
    this.scratch = scratch;
    counts = new WordCounts(scratch);
    this.self = self;
    this.loop = loop;
    this.maps = maps;
    this.records = records;
    this.steered = steered;
  }

  public WordCounts counts() {
    return counts;
  }

  /** The room that these counts leave. */
  public Ledger ledger() {
    return ledger;
  }

  @Override
  public int count(long word) {
    return counts.count(word);
  }

  @Override
  public int[] counts(SteeredWords list) {
    return counts.counts(list);
  }

  @Override
  public int[] mostOutside(SteeredWords list) {
    return counts.mostOutside(list);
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

  /** Whether the change can matter to this server's counts. Thread-safe. */
  public boolean concerns(Change change) {
    return concerns(change.before()) || concerns(change.after());
  }

  private boolean concerns(@Nullable Listing listing) {
    return listing != null && concerns(listing.owner());
  }

  private boolean concerns(Owner owner) {
    return owner.server() == self || owner.previous() == self;
  }

  public void apply(int group, long position, List<Change> committed) {
    followIndexes();
    Share share = shareOf(group);
    share.position = position;
    if (toRecount.contains(group)) {
      share.waiting.put(position, committed);
      share.waitingBytes += Change.bytes(committed);
      if (shares.values().stream().mapToLong(each -> each.waitingBytes).sum()
          > MOST_WAITING_BYTES) {
        share.dropWaiting();
      }
      return;
    }
    publish(group, share, maps.current());
    count(group, share, position, committed);
    listener.run();
  }

  /** Takes the place of {@link #apply} for changes that were not kept. */
  void missed(int group, long position) {
    shareOf(group).position = position;
    startRecount(group);
  }

  private void count(int group, Share share, long position, List<Change> committed) {
    for (Change change : committed) {
      long indexId = change.latest().indexId();
      if (!share.servesNone
          && position > share.countedAt.get(indexId)
          && counted.index(indexId) != null) {
        Listing after = servedOrNull(change.after(), share.generation);
        Claim difference =
            count(group, servedOrNull(change.before(), share.generation), after, change.analysis());
        if (change.isMove()) {
          ledger.moved(difference, group, change.latest().owner().generation());
        } else if (after != null) {
          sketch(difference.gained());
        }
        if (isMoving(share, change.latest())) {
          share.moving.put(change.latest().fullId(), change.latest());
        }
      }
    }
  }

  /** Follows the indexes, the published moves, and which groups this server serves. */
  public void mapChanged(ClusterMap map) {
    followIndexes();
    for (var each : List.copyOf(shares.entrySet())) {
      if (servesNone(map, each.getKey()) != each.getValue().servesNone) {
        startRecount(each.getKey());
      } else {
        publish(each.getKey(), each.getValue(), map);
      }
    }
  }

  /** Takes what has happened since the last call. */
  public News takeNews(LongToIntFunction commonFrom) {
    // Looking at every word takes milliseconds, and a few changes bring none far past the mark.
    long few = counts.count(SteeredWords.EVERY_LISTING) / LOOKED_AGAIN_ONE_IN;
    long listId = steered.get().id();
    if (changes - changesAtLook >= few
        || listId != listAtLook
        || ++pollsSinceLook >= MOST_POLLS_BETWEEN_LOOKS) {
      common = counts.unsteered(steered.get(), commonFrom);
      changesAtLook = changes;
      listAtLook = listId;
      pollsSinceLook = 0;
    }
    var news = new News(changes - changesAtNews, sketched, Sketch.of(written), common);
    changesAtNews = changes;
    sketched = 0;
    written = Sketch.open();
    return news;
  }

  /** Forgets the group's counts, which was replaced whole, and takes them again. */
  public void recount(int group) {
    shares.remove(group);
    startRecount(group);
  }

  private void startRecount(int group) {
    followIndexes();
    changes += 1 + counts.clear(group);
    var share = new Share();

    share.position = shareOf(group).position;
    share.leastIndexed = share.position;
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

  /** Stops recounting. */
  public void close() {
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
        Claim difference =
            count(
                group,
                servedOrNull(listing, share.generation),
                servedOrNull(listing, published),
                Change.UNANALYSED);
        ledger.moved(difference, group, listing.owner().generation());
      }
      share.generation = published;
      share.moving.values().removeIf(listing -> listing.owner().generation() <= published);

      listener.run();
    }
  }

  private static boolean isMoving(Share share, Listing listing) {

    return listing.owner().generation() > share.generation;
  }

  private @Nullable Listing servedOrNull(@Nullable Listing listing, long generation) {
    boolean served =
        listing != null && !listing.deleted() && listing.owner().at(generation) == self;
    return served ? listing : null;
  }

  /** Replaces one served listing by another. Either may be absent. Returns the difference. */
  private Claim count(
      int group, @Nullable Listing before, @Nullable Listing after, byte[] analysis) {
    if ((before != null && after != null)
        ? before.seqNo() == after.seqNo()
        : Objects.equals(before, after)) {
      return Claim.NOTHING;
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
    var difference = new Claim(gained, lost.toArray());
    for (long word : difference.lost()) {
      counts.remove(group, word);
    }
    counts.add(group, gained, i -> words.spelling(gainedAt[i]));
    if (before == null || after == null) {
      int step = before == null ? 1 : -1;
      counts.addListings(group, step);
      shareOf(group).listings.addTo(Objects.requireNonNullElse(after, before).indexId(), step);
    }
    return difference;
  }

  private PlacementWords wordsOf(@Nullable Listing listing, byte[] analysis) {
    byte[] source = listing == null ? null : listing.source();
    IndexInfo index = listing == null ? null : counted.index(listing.indexId());
    if (listing == null || source == null || index == null) {
      return PlacementWords.NONE;
    }
    Schema schema = Schema.parse(index.definition());
    return schema.analyse(source, listing.mappingVersion(), analysis).words(schema.wordSpace());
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
  private void followIndexes() {
    List<IndexInfo> before = counted.indexes();
    counted = maps.current();
    for (IndexInfo index : before) {
      if (counted.index(index.id()) == null) {
        forget(index);
      } else if (!counted.indexes().contains(index)
          && !Edition.searched(index).isSearched(counted)) {
        List.copyOf(shares.keySet())
            .forEach(this::startRecount); // Its listings have other words now.
      }
    }
  }

  private void forget(IndexInfo deleted) {
    int space = Schema.parse(deleted.definition()).wordSpace();
    counts.clearSpace(space);
    ledger.clearSpace(space);
    shares.forEach(
        (group, share) -> {
          int listings = share.listings.remove(deleted.id());
          counts.addListings(group, -listings);
          changes += 1 + listings;
          share.moving.keySet().removeIf(moving -> moving.indexId() == deleted.id());
        });
    listener.run();
  }

  private void continueRecount() {
    followIndexes();
    try (var tally = new IndexTally(counts, scratch)) {
      holdings.read(lent -> recountFrom(lent, tally));
    } catch (StoreException | InternalError failure) {
      LOG.warn("Could not count the words of some groups; trying again", failure);
      toRecount.forEach(
          group -> {
            counts.clear(group);
            shareOf(group).listings.clear();
          });
    }
    if (toRecount.isEmpty()) {
      exact.complete(null);
      mapChanged(maps.current());
      listener.run();
    } else {
      loop.schedule(RETRY, this::continueRecount);
    }
  }

  /**
   * Counts each waiting group that every index has caught up with. It waits until all of them are
   * reconciled, since a tally first has to learn the segments' terms, and counts are of no use
   * before they are whole.
   */
  private void recountFrom(Map<Long, HeldListings> lent, IndexTally tally) {
    var schemas = new IdentityHashMap<HeldListings, Schema>();
    for (IndexInfo index : counted.indexes()) {
      HeldListings held = lent.get(index.id());
      if (held == null) {
        return;
      }
      schemas.put(held, Schema.parse(index.definition()));
    }
    boolean reconciled =
        schemas.keySet().stream()
            .allMatch(held -> held.positions().keySet().containsAll(toRecount));
    List<Integer> done = new ArrayList<>();
    for (int group : toRecount) {
      Share share = shareOf(group);
      long generation = group < counted.groups().size() ? counted.group(group).generation() : 0;
      share.moving.clear();
      if (!reconciled) {
        // Reconciling can take minutes, and will cover all of these.
        share.dropWaiting();
      } else if (schemas.keySet().stream()
          .allMatch(
              held ->
                  positionOf(held, group) >= share.leastIndexed
                      && findMoving(group, generation, held))) {
        share.generation = generation;
        schemas.forEach(
            (held, schema) -> {
              int listings =
                  tally.add(
                      group,
                      held.segments(),
                      schema,
                      role -> role.group() == group && role.owner().at(generation) == self);
              changes += listings;
              share.listings.put(held.indexId(), listings);
              share.countedAt.put(held.indexId(), positionOf(held, group));
            });
        done.add(group);
      }
    }
    for (int group : done) {
      catchUp(
          group,
          schemas.keySet().stream().mapToLong(held -> positionOf(held, group)).min().orElse(0));
    }
  }

  private static long positionOf(HeldListings held, int group) {
    return Objects.requireNonNull(held.positions().get(group));
  }

  /** Notes the group's moving listings. Returns false if one has changed since it was indexed. */
  private boolean findMoving(int group, long generation, HeldListings held) {
    Share share = shareOf(group);

    var buffer = new BytesRefBuilder();
    boolean[] current = {true};
    for (LiveSegment live : held.segments()) {
      IndexTally.forEachSlot(
          live,
          role ->
              role.group() == group
                  && role.owner().generation() > generation
                  && concerns(role.owner()),
          slot -> {
            String id = live.segment().id(slot, buffer).utf8ToString();
            Listing stored = records.get(group, held.indexId(), Hashes.of(id), id);
            if (stored == null
                || stored.deleted()
                || Identity.stamp(stored) != live.segment().stamp(slot)) {
              current[0] = false;
            } else {
              share.moving.put(stored.fullId(), stored);
            }
          });
    }
    return current[0];
  }

  /** Goes on from counts that are as of that position, with the changes that came meanwhile. */
  private void catchUp(int group, long position) {
    Share share = shareOf(group);
    toRecount.remove(group);

    share.position = Math.max(share.position, position);
    share.waiting.forEach((at, committed) -> count(group, share, at, committed));
    share.dropWaiting();
  }
}
