package io.evenkeel.placement.counts;

import com.carrotsearch.hppc.LongHashSet;
import io.evenkeel.index.Edition;
import io.evenkeel.index.HeldListings;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.placement.bank.Claim;
import io.evenkeel.placement.bank.Ledger;
import io.evenkeel.placement.rule.Report;
import io.evenkeel.placement.steering.CountedEdition;
import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.schema.PlacementWords;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.store.RecordReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a server's counts equal to the listings that searches find on it, by applying the log. So a
 * move counts from when the map publishes it, and not from its commit.
 */
public final class ShareCounter {
  /** Lends out those of the editions' search indexes that exist. */
  public interface Holdings {
    void read(Collection<Edition> editions, Consumer<Map<Edition, HeldListings>> reading);

    /** Opens what adds their words to the counts. */
    default GroupTally tally(WordCounts counts, OffHeap scratch) {
      return new IndexTally(counts, scratch);
    }

    default WordFinder finder(MapSource maps) {
      return new PostingsFinder(this, maps);
    }
  }

  private final int self;
  private final Loop loop;
  private final MapSource maps;
  private final Newcomers newcomers;
  private final AnalysisQueue backlog;
  private final Map<Integer, CountProgress> shares = new HashMap<>();
  private final Recounts recounts;
  private final WordCounts counts;
  private final Ledger ledger;

  /** The map whose indexes are counted. */
  private ClusterMap counted = ClusterMap.EMPTY;

  /** Their editions, by index id. */
  private Map<Long, List<CountedEdition>> editions = Map.of();

  private Runnable listener = () -> {};
  private long changes;
  private IntConsumer onSpaceCleared = _ -> {};

  /** The last map whose moves were followed in all groups. */
  private ClusterMap published = ClusterMap.EMPTY;

  private long departedBy;
  private Function<Change, long @Nullable []> deletedWords = _ -> null;

  /** {@code analysts} are the threads that may spend long on a listing. */
  public ShareCounter(
      int self,
      Loop loop,
      Executor analysts,
      MapSource maps,
      RecordReader records,
      Holdings holdings,
      OffHeap scratch,
      Supplier<SteeredWords> steered) {
    counts = new WordCounts(scratch);
    ledger = new Ledger(counts);
    this.self = self;
    this.loop = loop;
    this.maps = maps;
    recounts =
        new Recounts(
            loop,
            new Recounts.Parts(self, records, holdings, counts, scratch),
            new AfterRecounts());
    newcomers = new Newcomers(self, steered);
    backlog = new AnalysisQueue(loop, analysts, this::count);
  }

  public WordCounts counts() {
    return counts;
  }

  /** The room that these counts leave. */
  public Ledger ledger() {
    return ledger;
  }

  /** Completes, on the loop, when no group is waiting to be recounted. */
  public CompletableFuture<Void> exact() {
    return recounts.ended();
  }

  /** Completes, on the loop, when the changes that have come so far are in the counts. */
  public CompletableFuture<Void> caughtUp() {
    return backlog.cleared();
  }

  /** The same, but it does not wait for long. */
  public CompletableFuture<Void> nearlyCaughtUp() {
    CompletableFuture<Void> all = caughtUp();
    return all.isDone() ? all : all.acceptEither(loop.after(AnalysisQueue.PATIENCE), _ -> {});
  }

  /** The newest version of the map whose moves have all left the counts. */
  public long departedBy() {
    loop.requireInLoop();
    if (backlog.parts().noneMatch(this::hasDepartures)) {
      departedBy = published.version();
    }
    return departedBy;
  }

  private boolean hasDepartures(AnalysisQueue.Part part) {
    long generation = generationIn(published, part.group);
    return part.moves()
        .map(move -> move.latest().owner())
        .anyMatch(owner -> owner.previous() == self && owner.generation() <= generation);
  }

  /** How long ago the last recount began. */
  long recountingForNanos() {
    return recounts.ageNanos();
  }

  public void onChange(Runnable task) {
    listener = task;
  }

  /** Says who may know the words of a listing that a change deletes, which spares its analysis. */
  public void findDeletedWordsWith(Function<Change, long @Nullable []> finder) {
    deletedWords = finder;
  }

  /** Names to the task each word space that is counted no more. */
  public void onSpaceCleared(IntConsumer task) {
    onSpaceCleared = task;
  }

  /** How many times the counts have changed. */
  public long changes() {
    return changes;
  }

  /** How much of each group's log the counts include. */
  Map<Integer, Report.Progress> progress() {
    loop.requireInLoop();
    var progress = new HashMap<Integer, Report.Progress>();
    shares.forEach(
        (id, each) -> progress.put(id, new Report.Progress(each.position, each.generation)));
    backlog.holdBack(progress);
    return progress;
  }

  /** How many listings are counted, by the id of their index. */
  Map<Long, Integer> listings() {
    loop.requireInLoop();
    var listings = new HashMap<Long, Integer>();
    for (CountProgress share : shares.values()) {
      for (var index : share.listings) {
        listings.merge(index.key, index.value, Integer::sum);
      }
    }
    return listings;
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

  /** Completes, on the loop, when the counts have the changes, or a recount is to cover them. */
  public CompletableFuture<Void> apply(int group, long position, List<Change> committed) {
    followIndexes();
    CountProgress share = shareOf(group);
    share.position = position;
    if (recounts.include(group)) {
      var done = new CompletableFuture<Void>();
      recounts.keep(share, new CountProgress.Entry(position, committed, done));
      return done;
    }
    publish(group, share, maps.current());
    CompletableFuture<Void> done = submit(group, position, committed);
    listener.run();
    return done;
  }

  /** Takes the place of {@link #apply} for changes that were not kept. */
  void missed(int group, long position) {
    shareOf(group).position = position;
    startRecount(group);
  }

  private CompletableFuture<Void> submit(int group, long position, List<Change> committed) {
    CountProgress share = shareOf(group);
    var byIndex = new TreeMap<Long, List<AnalysisQueue.Worded>>();
    for (Change change : committed) {
      long indexId = change.latest().indexId();
      for (CountedEdition edition : editions.getOrDefault(indexId, List.of())) {
        if (!share.servesNone && position > share.countedAt.get(edition.wordSpace())) {
          byIndex
              .computeIfAbsent(indexId, _ -> new ArrayList<>())
              .add(worded(change, edition, share.generation));
        }
      }
    }
    return CompletableFuture.allOf(
        byIndex.entrySet().stream()
            .map(each -> new AnalysisQueue.Part(group, position, each.getKey(), each.getValue()))
            .map(backlog::add)
            .toArray(CompletableFuture[]::new));
  }

  private AnalysisQueue.Worded worded(Change change, CountedEdition edition, long generation) {
    Schema schema = edition.schema();
    byte[] analysis = edition.searched() ? change.analysis() : Change.UNANALYSED;
    byte[] ofBefore = change.isMove() ? analysis : Change.UNANALYSED;
    Words before = wordsOf(change.before(), schema, ofBefore, generation);
    // After a redefinition, a leader may know the words that an earlier edition gave the listing.
    if (before != null && change.latest().deleted() && schema.edition() == 0) {
      before.know(deletedWords.apply(change));
    }
    Words after = wordsOf(change.after(), schema, analysis, generation);
    return new AnalysisQueue.Worded(
        change, edition, before, change.isMove() && before != null ? before : after);
  }

  /** Null unless the listing is served here in that generation or a later one. */
  private @Nullable Words wordsOf(
      @Nullable Listing listing, Schema schema, byte[] analysis, long generation) {
    boolean served =
        listing != null
            && !listing.deleted()
            && (listing.owner().server() == self || listing.owner().at(generation) == self);
    return listing != null && served ? new Words(schema, listing, analysis) : null;
  }

  private void count(AnalysisQueue.Part part) {
    CountProgress share = shareOf(part.group);
    for (AnalysisQueue.Worded each : part.changes) {
      Change change = each.change();
      Listing latest = change.latest();
      Words after = servedOrNull(change.after(), each.after(), share.generation);
      Words before = servedOrNull(change.before(), each.before(), share.generation);
      Claim difference = count(part.group, each.edition(), before, after);
      if (change.isMove()) {
        ledger.moved(difference, part.group, latest.owner().generation());
      } else {
        ledger.written(difference, part.group, latest.owner().generation());
        if (after != null) {
          newcomers.written(difference.gained(), counted.servers().size());
        }
      }
      if (latest.owner().generation() > share.generation) {
        share.noteMoving(new CountProgress.Version(latest, each.edition(), each.after()));
      }
    }
    listener.run();
  }

  /** Follows the indexes, the published moves, and which groups this server serves. */
  public void mapChanged(ClusterMap map) {
    loop.requireInLoop();
    followIndexes();
    for (var each : List.copyOf(shares.entrySet())) {
      if (servesNone(map, each.getKey()) != each.getValue().servesNone) {
        startRecount(each.getKey());
      } else {
        publish(each.getKey(), each.getValue(), map);
      }
    }
    published = map.version() > published.version() ? map : published;
  }

  /** Takes what has happened since the last call. */
  public News takeNews() {
    return newcomers.take(counts.count(SteeredWords.EVERY_LISTING));
  }

  /** Forgets the group's counts, which was replaced whole, and takes them again. */
  public void recount(int group) {
    loop.requireInLoop();
    shareOf(group).position = 0;
    startRecount(group);
  }

  private void startRecount(int group) {
    followIndexes();
    changes += 1 + counts.clear(group);
    backlog.drop(part -> part.group == group);
    CountProgress old = shareOf(group);
    old.dropWaiting();
    var share = new CountProgress();
    share.position = old.position;
    share.leastIndexed = share.position;
    share.servesNone = servesNone(maps.current(), group);
    shares.put(group, share);
    if (share.servesNone) {
      recounts.remove(group);
    } else {
      recounts.add(group, share);
    }
  }

  /** Stops recounting. */
  public void close() {
    loop.requireInLoop();
    recounts.clear();
    backlog.drop(_ -> true);
  }

  private CountProgress shareOf(int group) {
    return shares.computeIfAbsent(group, _ -> new CountProgress());
  }

  /** Counts the moves that the map has published. */
  private void publish(int group, CountProgress share, ClusterMap map) {
    long newest = generationIn(map, group);
    if (newest > share.generation && !recounts.include(group)) {
      for (CountProgress.Version each : share.moving.values()) {
        Listing listing = each.listing();
        Claim difference =
            count(
                group,
                each.edition(),
                servedOrNull(listing, each.words(), share.generation),
                servedOrNull(listing, each.words(), newest));
        ledger.moved(difference, group, listing.owner().generation());
      }
      share.generation = newest;
      share.moving.values().removeIf(each -> each.listing().owner().generation() <= newest);
      listener.run();
    }
  }

  /** By group, the generations that searches see in that map. */
  public static IntToLongFunction generationsIn(ClusterMap map) {
    return group -> generationIn(map, group);
  }

  private static long generationIn(ClusterMap map, int group) {
    return group < map.groups().size() ? map.group(group).generation() : 0;
  }

  private @Nullable Words servedOrNull(
      @Nullable Listing listing, @Nullable Words words, long generation) {
    return listing != null && listing.owner().at(generation) == self ? words : null;
  }

  /** Replaces one served listing by another. Either may be absent. Returns the difference. */
  private Claim count(
      int group, CountedEdition edition, @Nullable Words before, @Nullable Words after) {
    if (Objects.equals(before, after)) {
      return Claim.NOTHING;
    }
    changes++;
    // An edit keeps most of its words, and their counts are left alone.
    long[] had = before == null ? PlacementWords.NONE.hashes() : before.keys();
    var lost = after == null ? new LongHashSet() : LongHashSet.from(had);
    PlacementWords words = after == null ? PlacementWords.NONE : after.get();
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
    var difference = new Claim(gained, after == null ? had : lost.toArray());
    counts.remove(group, difference.lost());
    counts.add(group, gained, i -> words.spelling(gainedAt[i]));
    if ((before == null || after == null) && edition.searched()) {
      int step = before == null ? 1 : -1;
      counts.addListings(group, step);
      shareOf(group).listings.addTo(edition.indexId(), step);
    }
    return difference;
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
    if (counted.indexes().equals(before)) {
      return;
    }

    editions =
        CountedEdition.of(counted.indexes()).stream()
            .collect(Collectors.groupingBy(CountedEdition::indexId));
    for (int space : CountedEdition.spacesEnded(before, counted.indexes())) {
      counts.clearSpace(space);
      onSpaceCleared.accept(space);
    }
    for (IndexInfo index : before) {
      IndexInfo now = counted.index(index.id());
      if (now == null) {
        forget(index);
      } else if (CountedEdition.differ(index, now)) {
        List.copyOf(shares.keySet()).forEach(this::startRecount);
      }
    }
  }

  private void forget(IndexInfo deleted) {
    backlog.drop(part -> part.indexId == deleted.id());
    shares.forEach(
        (group, share) -> {
          int listings = share.listings.remove(deleted.id());
          counts.addListings(group, -listings);
          changes += 1 + listings;
          share.moving.keySet().removeIf(moving -> moving.id().indexId() == deleted.id());
        });
    listener.run();
  }

  private final class AfterRecounts implements Recounts.Counter {
    @Override
    public ClusterMap followedMap() {
      followIndexes();
      return counted;
    }

    @Override
    public void allRecounted() {
      mapChanged(maps.current());
      listener.run();
    }

    /** Goes on with the changes that came meanwhile. */
    @Override
    public void recounted(int group) {
      CountProgress share = shareOf(group);
      changes += Arrays.stream(share.listings.values().toArray()).sum();
      for (CountProgress.Entry entry : share.takeWaiting()) {
        Futures.relay(submit(group, entry.position(), entry.changes()), entry.done());
      }
    }
  }
}
