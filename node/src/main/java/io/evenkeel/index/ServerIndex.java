package io.evenkeel.index;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.Clock;
import io.evenkeel.store.Change;
import io.evenkeel.store.ChangeListener;
import io.evenkeel.store.Cut;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.store.LogPoint;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One index's listings on one server, as searches see them. It is given only that index's changes.
 * It knows a group from the first time that the group is reset.
 */
final class ServerIndex implements ChangeListener, IndexProgress, AutoCloseable {
  private final long id;
  private final Edition edition;
  private final Indexer.Parts parts;
  private final Clock clock;
  private final Backlog backlog;
  private final IndexingLag lag = new IndexingLag();
  private final Indexer indexer;
  private final List<Runnable> progressTasks = new CopyOnWriteArrayList<>();
  private volatile Snapshot snapshot;

  ServerIndex(Edition edition, Indexer.Parts parts) {
    this.edition = edition;
    this.parts = parts;
    id = edition.indexId();
    clock = parts.clock();
    backlog = new Backlog(parts.backlogs());
    snapshot = Snapshot.nothing(id);
    indexer = new Indexer(edition, parts, backlog, lag, this::publish, this::acquire);
  }

  void start() {
    indexer.start();
  }

  public View open(ClusterMap asOf, List<Share> wanted) {
    return open(asOf, wanted, Cut.NONE);
  }

  /** As {@link ServerIndexes#open}. */
  public View open(ClusterMap asOf, List<Share> wanted, Cut cut) {
    indexer.searched();
    Snapshot acquired = acquire();
    try {
      return new View(acquired, acquired.scope(asOf, wanted, cut, backlog), indexer::suspect);
    } catch (RuntimeException e) {
      acquired.release();
      throw e;
    }
  }

  /**
   * Reads the listings whose copies here name this server as their owner. Their segments must not
   * escape.
   */
  public <T> T readServed(Function<ServedListings, T> reading) {
    Snapshot acquired = acquire();
    try {
      return reading.apply(acquired.served());
    } finally {
      acquired.release();
    }
  }

  /** The same for the shares that a server counts in some groups, as a search sees them. */
  <T> T readServed(
      Counters counters, int server, List<Integer> groups, Function<ServedListings, T> reading) {
    Snapshot acquired = acquire();
    try {
      return reading.apply(
          acquired.served(counters.map(), counters.sharesOf(server, groups), server, backlog));
    } finally {
      acquired.release();
    }
  }

  /** Reads all the listings that this server holds. Their segments must not escape. */
  public void readHeld(Consumer<HeldListings> reading) {
    Snapshot acquired = acquire();
    try {
      reading.accept(acquired.held(backlog));
    } finally {
      acquired.release();
    }
  }

  @Override
  public void applied(int group, LogPoint point, List<Change> changes) {
    if (isNeededBySearches(group)) {
      backlog.addRegardless(group, point, changes, clock.nowNanos());
    } else {
      backlog.add(group, point, changes, clock.nowNanos());
    }
    indexer.wake();
  }

  @Override
  public boolean hasRoom(int group) {
    return backlog.hasRoom() || !isNeededBySearches(group);
  }

  /** All members get the same changes, so none could cover for a group that those had reset. */
  private boolean isNeededBySearches(int group) {
    ClusterMap map = parts.maps().current();
    return edition.isSearched(map)
        && group < map.groups().size()
        && map.serves(parts.self(), map.group(group))
        && searchablePosition(group) != NOT_READY;
  }

  /** Notes an entry that has nothing for this index, without waking its thread. */
  void skipped(int group, long position) {
    backlog.skipped(group, position);
  }

  @Override
  public void reset(int group) {
    backlog.reset(group);
    indexer.wake();
  }

  @Override
  public void split(int group, int depth, int child) {
    backlog.split(new Backlog.Split(group, depth, child), clock.nowNanos());
    indexer.wake();
  }

  @Override
  public long searchablePosition(int group) {
    GroupProgress mark = snapshot.mark(group, backlog);
    return mark == null ? NOT_READY : mark.position();
  }

  @Override
  public boolean keepsUp() {
    return lag.keepsUp(backlog, clock.nowNanos());
  }

  boolean isFarBehind() {
    return IndexingLag.isFarBehind(backlog, clock.nowNanos());
  }

  boolean isBroken() {
    return indexer.isBroken();
  }

  @Override
  public long buildingSteps() {
    return indexer.buildingSteps();
  }

  boolean isFailing() {
    return indexer.isFailing();
  }

  /** Whether the memory of all the server's indexes is full. */
  boolean isMemoryFull() {
    return parts.memory().level().isFull();
  }

  /** The servers whose listings are in bases that memory has no room to page in. */
  Set<Integer> ownersBeyondMemory() {
    Snapshot acquired = acquire();
    try {
      return acquired.ownersBeyondMemory();
    } finally {
      acquired.release();
    }
  }

  boolean lacksMemory() {
    return indexer.lacksMemory();
  }

  Analysis.@Nullable Unreadable unreadable() {
    return indexer.unreadable();
  }

  /** Has the indexer look at its clock. Returns whether it was folding when it last did. */
  boolean poke() {
    indexer.wake();
    return indexer.isFolding();
  }

  @Override
  public void keepReplacedAfter(Cut cut) {
    indexer.keepReplacedAfter(cut);
  }

  @Override
  public void onProgress(Runnable task) {
    progressTasks.add(task);
  }

  /** Close it before the record store. */
  @Override
  public void close() {
    indexer.close();
    backlog.close();
    replace(Snapshot.nothing(id));
  }

  private Snapshot acquire() {
    Snapshot current = snapshot;
    while (!current.tryAcquire()) {
      current = snapshot;
    }
    return current;
  }

  private void publish(Snapshot newer) {
    replace(newer);
    progressTasks.forEach(Runnable::run);
  }

  private void replace(Snapshot newer) {
    Snapshot old = snapshot;
    snapshot = newer;
    old.release();
  }
}
