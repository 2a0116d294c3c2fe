package io.evenkeel.sim.scale;

import io.evenkeel.index.Edition;
import io.evenkeel.index.HeldListings;
import io.evenkeel.index.Rests;
import io.evenkeel.map.MapSource;
import io.evenkeel.placement.counts.GroupTally;
import io.evenkeel.placement.counts.OffHeap;
import io.evenkeel.placement.counts.ShareCounter;
import io.evenkeel.placement.counts.StandInTally;
import io.evenkeel.placement.counts.WordCounts;
import io.evenkeel.placement.counts.WordFinder;
import io.evenkeel.runtime.Loop;
import io.evenkeel.store.Change;
import io.evenkeel.store.ChangeListener;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.PreloadedDisk;
import io.evenkeel.store.RecordReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Follows a record store as the search index does, at its cost, and keeps nothing. */
final class StandInIndex implements ChangeListener, IndexProgress, ShareCounter.Holdings {
  /** About a second's work. */
  private static final int MOST_BEHIND = 10_000;

  private static final int RECONCILED_AT_ONCE = 200;

  private static final class Group {
    long applied;
    long searchable = NOT_READY;
    int toReconcile;
  }

  /** The writes and moves that the store has applied since these were last reset. */
  long writes;

  long moves;

  private final Scheduler scheduler;
  private final Loop indexer;
  private final Executor folds;
  private final Preload preload;
  private final PreloadedDisk disk;
  private final RecordReader store;
  private final Rests rests;
  private final MapSource maps;
  private final Map<Integer, Group> groups = new TreeMap<>();
  private final List<Runnable> watchers = new ArrayList<>();
  private final List<Integer> indexedBefore;
  private boolean reconciling;
  private int behind;

  /** The groups that were {@code indexedBefore} cost nothing to open. */
  StandInIndex(
      Node node,
      Preload preload,
      PreloadedDisk disk,
      RecordReader store,
      Rests rests,
      MapSource maps,
      List<Integer> indexedBefore) {
    this.preload = preload;
    this.disk = disk;
    this.store = store;
    this.rests = rests;
    this.maps = maps;
    this.indexedBefore = new ArrayList<>(indexedBefore);
    scheduler = node.machine.scheduler;
    indexer = node.loop("indexer");
    folds = node.backgroundPool("folds", 1);
    if (scheduler.nanos(Cost.INDEX_PAUSE) > 0) {
      indexer.execute(this::pauseLater);
    }
  }

  private void pauseLater() {
    double gapNanos = indexer.random().nextExponential() * scheduler.nanos(Cost.INDEX_PAUSE_GAP);
    indexer.schedule(
        Duration.ofNanos((long) gapNanos),
        () -> {
          scheduler.charge(Cost.INDEX_PAUSE, indexer.random().nextExponential());
          pauseLater();
        });
  }

  @Override
  public void applied(int id, LogPoint point, List<Change> changes) {
    Group group = groups.get(id);
    behind += changes.size();
    moves += changes.stream().filter(Change::isMove).count();
    writes += changes.stream().filter(each -> each.after() != null && !each.isMove()).count();
    indexer.execute(
        () -> {
          for (Change change : changes) {
            if (change.after() != null && !change.after().deleted()) {
              index(1, change.isMove() || change.analysis().length > 0);
            }
          }
          behind -= changes.size();
          group.applied = Math.max(group.applied, point.position());
          show(group);
        });
  }

  /** It has no postings, so leaders read the store. */
  @Override
  public WordFinder finder(MapSource unused) {
    return (_, _, _, _) -> null;
  }

  private void index(int listings, boolean analysed) {
    scheduler.charge(Cost.ANALYSE_LISTING, analysed ? 0 : listings);
    scheduler.charge(Cost.INDEX_LISTING, listings);
    folds.execute(() -> scheduler.charge(Cost.FOLD_LISTING, listings));
  }

  private void show(Group group) {
    group.searchable = group.toReconcile == 0 ? group.applied : NOT_READY;
    watchers.forEach(Runnable::run);
  }

  @Override
  public void reset(int id) {
    var group = new Group();
    groups.put(id, group);
    group.applied = storedPosition(id);
    if (!indexedBefore.remove(Integer.valueOf(id))) {
      group.toReconcile = Steps.uncounted(() -> disk.textsOf(id, _ -> true).size());
    }
    indexer.execute(() -> show(group));
    if (!reconciling) {
      reconciling = true;
      indexer.execute(this::reconcile);
    }
  }

  @Override
  public void split(int id, int depth, int child) {
    Group whole = groups.get(id);
    if (whole.toReconcile > 0) {
      ChangeListener.super.split(id, depth, child);
      return;
    }
    var half = new Group();
    half.applied = storedPosition(child);
    half.searchable = whole.searchable;
    groups.put(child, half);
    indexer.execute(() -> show(half));
  }

  /** Rests between slices, for longer on a busy machine. */
  private void reconcile() {
    Group group =
        groups.values().stream().filter(each -> each.toReconcile > 0).findFirst().orElse(null);
    reconciling = group != null;
    if (reconciling) {
      long startNanos = indexer.nowNanos();
      int listings = Math.min(group.toReconcile, RECONCILED_AT_ONCE);
      scheduler.charge(Cost.DISK_ROW, listings);
      index(listings, false);
      group.toReconcile -= listings;
      show(group);
      rests.worked(indexer.nowNanos() - startNanos, indexer.nowNanos());
      List<Integer> waiting =
          groups.keySet().stream().filter(id -> groups.get(id).toReconcile > 0).toList();
      long restNanos = rests.untilDueNanos(waiting, maps.current(), indexer.nowNanos());
      indexer.schedule(Duration.ofNanos(Math.max(0, restNanos)), this::reconcile);
    }
  }

  private long storedPosition(int group) {
    try (var scan = store.scan(group, preload.index.id())) {
      return scan.position();
    }
  }

  @Override
  public long searchablePosition(int id) {
    Group group = groups.get(id);
    return group == null ? NOT_READY : group.searchable;
  }

  @Override
  public boolean keepsUp() {
    return behind < MOST_BEHIND;
  }

  @Override
  public void onProgress(Runnable task) {
    watchers.add(task);
  }

  /** Gives the store's positions, since that is where {@link #tally} counts. */
  @Override
  public void read(Collection<Edition> editions, Consumer<Map<Edition, HeldListings>> reading) {
    var positions = new HashMap<Integer, Long>();
    groups.keySet().stream()
        .filter(id -> searchablePosition(id) != NOT_READY)
        .forEach(id -> positions.put(id, storedPosition(id)));
    long indexId = preload.index.id();
    reading.accept(
        Map.of(new Edition(indexId, 0), new HeldListings(indexId, List.of(), positions)));
  }

  @Override
  public GroupTally tally(WordCounts counts, OffHeap scratch) {
    return new StandInTally(counts, disk, preload.texts);
  }
}
