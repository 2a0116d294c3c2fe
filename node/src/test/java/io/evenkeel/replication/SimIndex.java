package io.evenkeel.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Ranges;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.runtime.Loop;
import io.evenkeel.store.Change;
import io.evenkeel.store.ChangeListener;
import io.evenkeel.store.Cut;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.RecordReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A stand-in for the search index: it makes changes searchable a little after they are applied. */
public final class SimIndex implements ChangeListener, IndexProgress {
  private static final Duration LONGEST_STEP = Duration.ofMillis(10);
  private static final Duration CRAWL_STEP = Duration.ofMillis(400);

  /**
   * What a search at a cut finds of a group, without tombstones.
   *
   * @param shown up to where it shows each copy's edits
   */
  public record View(List<Listing> listings, Cut shown, boolean hidesAnEdit) {}

  /** The version, or the tombstone, that a write at that position replaced. */
  private record Replaced(long position, Listing listing) {}

  private static final class Held {
    final Map<ListingId, Listing> listings =
        new TreeMap<>(Comparator.comparingLong(ListingId::indexId).thenComparing(ListingId::id));
    final List<Change> waiting = new ArrayList<>();
    final List<Replaced> replaced = new ArrayList<>();
    boolean reset = true;
    int depth;
    long applied;
    long searchable = NOT_READY;

    /** The edits up to here cannot be left out. */
    long forgotten;

    void forgetUpTo(long position) {
      forgotten = Math.max(forgotten, Math.min(position, searchable));
      replaced.removeIf(each -> each.position <= forgotten);
    }

    List<Listing> replacedAfter(long position) {
      return replaced.stream()
          .filter(each -> each.position > position && each.position <= searchable)
          .map(Replaced::listing)
          .toList();
    }
  }

  private final Loop loop;
  private final RecordReader store;
  private final MapSource maps;
  private final Map<Integer, Held> groups = new TreeMap<>();
  private final List<Runnable> watchers = new ArrayList<>();
  private boolean stalled;
  private boolean admitsStall;
  private boolean crawling;
  private boolean full;
  private boolean failing;
  private DiskSpace.Level memory = DiskSpace.Level.AMPLE;
  private boolean anotherIsUnready;
  private boolean redefined;
  private boolean forgetful;
  private int opening = -1;
  private int hesitations;
  private Duration lag = Duration.ZERO;
  private Cut keptAfter = Cut.NONE;

  public SimIndex(Loop loop, RecordReader store, MapSource maps) {
    this.loop = loop;
    this.store = store;
    this.maps = maps;
    loop.every(
        CRAWL_STEP,
        () -> {
          if (crawling) {
            refresh();
          }
        });
  }

  /** What a search of the group would find now, in either role, without tombstones. */
  public List<Listing> searchable(int group) {
    return searchable(group, indexIds().getFirst());
  }

  public List<Listing> searchable(int group, long indexId) {
    Held held = groups.get(group);
    return held == null
        ? List.of()
        : held.listings.values().stream()
            .filter(listing -> !listing.deleted() && listing.indexId() == indexId)
            .toList();
  }

  /** The same for the hashes that the group has in those ranges, from the copies that have them. */
  public List<Listing> searchable(int group, long indexId, Ranges ranges) {
    return copiesOf(group, ranges).stream()
        .flatMap(id -> searchable(id, indexId).stream())
        .filter(listing -> ranges.groupOf(listing.hash()) == group)
        .toList();
  }

  /** The same without the edits after the cut, as far as it remembers what they replaced. */
  public View open(int group, long indexId, Ranges ranges, Cut cut) {
    var found = new ArrayList<Listing>();
    var shown = new TreeMap<Integer, Long>();
    boolean hides = false;
    for (int copy : copiesOf(group, ranges)) {
      Held held = groups.get(copy);
      shown.put(copy, Math.min(Math.max(cut.of(copy), held.forgotten), held.searchable));
      List<Listing> replaced = held.replacedAfter(shown.get(copy));
      var then = new LinkedHashMap<>(held.listings);
      replaced.reversed().forEach(listing -> then.put(listing.fullId(), listing));
      found.addAll(then.values());
      hides |= !replaced.isEmpty();
    }
    found.removeIf(
        each ->
            each.deleted() || each.indexId() != indexId || ranges.groupOf(each.hash()) != group);
    return new View(found, copy -> shown.getOrDefault(copy, Long.MAX_VALUE), hides);
  }

  private List<Integer> copiesOf(int group, Ranges ranges) {
    return ranges.cover(
        group, id -> groups.containsKey(id) ? (Integer) id : null, id -> groups.get(id).depth);
  }

  @Override
  public void keepReplacedAfter(Cut cut) {
    keptAfter = cut;
  }

  /** Forgets what each edit has replaced as soon as it is searchable, or stops doing so. */
  public void beForgetful(boolean forgets) {
    forgetful = forgets;
  }

  /** Can no longer leave out any edit that is searchable now. */
  public void forgetReplaced() {
    groups.values().forEach(held -> held.forgetUpTo(Long.MAX_VALUE));
  }

  /** Stops making changes searchable, and says so through {@link #keepsUp} or else hides it. */
  public void stall(boolean admitted) {
    stalled = true;
    admitsStall = admitted;
  }

  /** Takes every change so much later from now on, so that under a stream it never catches up. */
  public void lagBy(Duration lag) {
    this.lag = lag;
  }

  /** A hidden stall that ends by itself, and leaves any other in force. */
  public void hesitate(Duration time) {
    hesitations++;
    loop.schedule(
        time,
        () -> {
          hesitations--;
          refresh();
        });
  }

  /** As an admitted stall, but it keeps reporting that it is at work. */
  public void crawl() {
    stall(true);
    crawling = true;
  }

  /** As {@link #crawl}, with no room for more changes. */
  public void fillUp() {
    crawl();
    full = true;
  }

  @Override
  public boolean hasRoom(int group) {
    return !full;
  }

  /** Answers for no group, and so holds no write up, until it is resumed. */
  public void fail() {
    failing = true;
  }

  public void setMemory(DiskSpace.Level level) {
    memory = level;
  }

  @Override
  public DiskSpace.Level memory() {
    return memory;
  }

  /** Ends a failure, but no stall. */
  public void mend() {
    failing = false;
  }

  /** Behaves as if the server had one more index, which is ready for no group until resumed. */
  public void addUnreadyIndex() {
    anotherIsUnready = true;
  }

  /** Is not ready for that group until resumed. */
  public void keepOpening(int group) {
    opening = group;
  }

  /** Behaves as if searches that name another map used a second edition, which never stalls. */
  public void addEdition() {
    redefined = true;
  }

  @Override
  public long furthestSearched(int group, long indexId) {
    return redefined ? requireNonNull(groups.get(group)).applied : readyPosition(group);
  }

  @Override
  public Set<Long> broken() {
    return failing ? Set.copyOf(indexIds()) : Set.of();
  }

  public void resume() {
    full = false;
    failing = false;
    anotherIsUnready = false;
    opening = -1;
    crawling = false;
    stalled = false;
    stepSoon();
  }

  @Override
  public void applied(int group, LogPoint point, List<Change> changes) {
    if (lag.isZero()) {
      take(group, point.position(), changes);
    } else {
      loop.schedule(lag, () -> take(group, point.position(), changes));
    }
  }

  private void take(int group, long position, List<Change> changes) {
    Held held = requireNonNull(groups.get(group));
    if (!held.reset && position > held.applied) {
      assertThat(position).as("the next position of group " + group).isEqualTo(held.applied + 1);
      held.applied = position;
      held.waiting.addAll(changes);
      changes.stream()
          .filter(change -> change.before() != null && change.after() != null && !change.isMove())
          .forEach(change -> held.replaced.add(new Replaced(position, change.before())));
      stepSoon();
    }
  }

  @Override
  public void reset(int group) {
    groups.put(group, new Held());
    stepSoon();
  }

  /** As the real index does, it keeps what it has of a group that is ready. */
  @Override
  public void split(int group, int depth, int child) {
    Held whole = groups.get(group);
    if (whole == null || whole.reset || whole.depth != depth) {
      ChangeListener.super.split(group, depth, child);
      return;
    }
    Ranges halves = maps.current().ranges().atDepth(depth + 1);
    for (int id : List.of(group, child)) {
      var half = new Held();
      half.listings.putAll(whole.listings);
      half.listings.values().removeIf(listing -> halves.groupOf(listing.hash()) != id);
      half.waiting.addAll(whole.waiting);
      half.waiting.removeIf(change -> halves.groupOf(change.latest().hash()) != id);
      half.replaced.addAll(whole.replaced);
      half.replaced.removeIf(each -> halves.groupOf(each.listing.hash()) != id);
      half.forgotten = whole.forgotten;
      half.reset = false;
      half.depth = depth + 1;
      half.applied = whole.applied;
      half.searchable = whole.searchable;
      groups.put(id, half);
    }
  }

  private void refresh() {
    if (!stalled && hesitations == 0) {
      groups.forEach(this::refresh);
    }
    if (!stalled || crawling) {
      watchers.forEach(Runnable::run);
    }
  }

  private void refresh(int group, Held held) {
    if (held.reset) {
      held.reset = false;
      for (long indexId : indexIds()) {
        try (var scan = store.scan(group, indexId)) {
          held.applied = scan.position();
          held.forgotten = held.applied;
          held.depth =
              scan.depth() == RecordReader.Scan.NOT_HELD
                  ? maps.current().ranges().depth(group)
                  : scan.depth();
          for (Listing listing; (listing = scan.next()) != null; ) {
            held.listings.put(listing.fullId(), listing);
          }
        }
      }
    }
    for (Change change : held.waiting) {
      held.listings.compute(change.latest().fullId(), (_, _) -> change.after());
    }
    held.waiting.clear();
    held.searchable = held.applied;
    held.forgetUpTo(forgetful ? Long.MAX_VALUE : keptAfter.of(group));
  }

  private List<Long> indexIds() {
    List<IndexInfo> indexes = maps.current().indexes();
    return indexes.isEmpty() ? List.of(0L) : indexes.stream().map(IndexInfo::id).toList();
  }

  @Override
  public long searchablePosition(int group) {
    return anotherIsUnready ? NOT_READY : readyPosition(group);
  }

  @Override
  public long searchablePosition(int group, Collection<Long> indexIds) {
    return indexIds.size() > 1 ? searchablePosition(group) : readyPosition(group);
  }

  @Override
  public long searchablePosition(int group, long indexId, long mapVersion) {
    return readyPosition(group);
  }

  @Override
  public long readyPosition(int group) {
    Held held = groups.get(group);
    return held == null || failing || group == opening ? NOT_READY : held.searchable;
  }

  @Override
  public boolean keepsUp() {
    return !stalled || !admitsStall;
  }

  /** As the real index does, within a few milliseconds of each change. */
  void stepSoon() {
    loop.schedule(Duration.ofNanos(loop.random().nextLong(LONGEST_STEP.toNanos())), this::refresh);
  }

  @Override
  public void onProgress(Runnable task) {
    watchers.add(task);
  }
}
