package io.evenkeel.index;

import io.evenkeel.index.base.NoMemoryException;
import io.evenkeel.index.shelf.NoRoomException;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Burst;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.runtime.Platform;
import io.evenkeel.store.Cut;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import io.evenkeel.store.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that writes the index. In turn it indexes changes, reconciles groups and publishes
 * snapshots. After any failure it answers no group, opens the index again and reconciles it.
 */
final class Indexer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Indexer.class);
  private static final long SLICE_NANOS = Duration.ofMillis(10).toNanos();
  private static final long NAP_NANOS = Duration.ofSeconds(1).toNanos();

  /** Folds are started when one ends, when a delta is full, and otherwise this often. */
  private static final long MAINTAIN_NANOS = Duration.ofMillis(250).toNanos();

  /** While a segment is kept only for the edits that are not settled, it looks this often. */
  private static final long FORGET_NANOS = Duration.ofMillis(20).toNanos();

  private static final long SETTLE_NANOS = MapSource.KEPT.plusSeconds(1).toNanos();
  private static final long UNSEARCHED_NANOS = Duration.ofSeconds(15).toNanos();
  private static final long FORGIVE_NANOS = Duration.ofMinutes(1).toNanos();
  private static final int FAILURES_BEFORE_EMPTYING = 3;

  /**
   * What all of a server's indexers share.
   *
   * @param searchedAtNanos when the last search of any index began, since they all use the same
   *     cores
   */
  record Parts(
      Path folder,
      int self,
      RecordReader records,
      MapSource maps,
      Backlog.Room backlogs,
      Clock clock,
      Headroom headroom,
      AtomicLong searchedAtNanos,
      MemoryGauge memory) {}

  private final Edition edition;
  private final Parts parts;
  private final Backlog backlog;
  private final Clock clock;
  private final IndexingLag lag;
  private final Rests rests;
  private final KernelWarmUp rehearsal;
  private final Patrol patrol;
  private final Consumer<Snapshot> publisher;
  private volatile @Nullable Thread thread;
  private volatile CompletableFuture<?> ended = CompletableFuture.completedFuture(null);
  private volatile Cut settled = Cut.NONE;
  private volatile boolean closed;
  private volatile boolean broken;
  private volatile boolean foldEnded;
  private volatile boolean folding;
  private volatile boolean lacksMemory;
  private volatile Analysis.@Nullable Unreadable unreadable;

  private @Nullable StoreFollower follower;
  private final AtomicLong buildingSteps = new AtomicLong();

  /** Set while the index is closed for want of memory. */
  private @Nullable Reopening reopening;

  /** What the index took for each slot when it was last open, or 0. */
  private double bytesPerSlot;

  private ClusterMap settling = ClusterMap.EMPTY;
  private long maintainAtNanos;
  private long settleAtNanos;
  private long retryAtNanos;
  private volatile int failures;
  private boolean startsCold;
  private volatile boolean startsNeeded;

  Indexer(
      Edition edition,
      Parts parts,
      Backlog backlog,
      IndexingLag lag,
      Consumer<Snapshot> publisher,
      Supplier<Snapshot> published) {
    rehearsal = new KernelWarmUp(published, () -> closed || startsNeeded || isSearched());
    this.parts = parts;
    this.edition = edition;
    this.backlog = backlog;
    this.clock = parts.clock();
    this.lag = lag;
    this.rests = new Rests(parts.self(), edition.indexId(), parts.headroom(), clock.nowNanos());
    this.publisher = publisher;
    retryAtNanos = clock.nowNanos();
    patrol = new Patrol(published, retryAtNanos);
    settleAtNanos = retryAtNanos;
    maintainAtNanos = retryAtNanos;
  }

  void start() {
    var end = new CompletableFuture<Void>();
    ended = end;
    Platform.threads(Thread.ofPlatform().name("indexer").daemon()::start)
        .execute(
            () -> {
              try {
                run();
              } finally {
                end.complete(null);
              }
            });
  }

  void wake() {
    Burst.wake(() -> LockSupport.unpark(thread));
  }

  void keepReplacedAfter(Cut cut) {
    settled = cut;
  }

  /** Says that a search is starting, which ends any rehearsal. */
  void searched() {
    parts.searchedAtNanos().set(clock.nowNanos());
  }

  private boolean isSearched() {
    return clock.nowNanos() - parts.searchedAtNanos().get() < NAP_NANOS;
  }

  /** Asks for the files' checksums to be verified. */
  void suspect() {
    patrol.suspect();
    wake();
  }

  boolean isFolding() {
    return folding;
  }

  /**
   * The listing that the build stands at, unless the store has a later form that is yet to be read.
   */
  Analysis.@Nullable Unreadable unreadable() {
    Analysis.Unreadable met = unreadable;
    if (met == null) {
      return null;
    }
    Listing stored =
        parts.records().get(met.group, edition.indexId(), met.listing.hash(), met.listing.id());
    return stored != null && Arrays.equals(stored.source(), met.listing.source()) ? met : null;
  }

  /** Whether the index cannot be opened, or a fold waits, for want of memory. */
  boolean lacksMemory() {
    return lacksMemory;
  }

  /** Whether it has failed, and not had every group ready since. */
  boolean isBroken() {
    return broken;
  }

  long buildingSteps() {
    return buildingSteps.get();
  }

  /** Whether it has failed several times, and not yet worked for long. */
  boolean isFailing() {
    return failures >= FAILURES_BEFORE_EMPTYING;
  }

  private void run() {
    thread = Thread.currentThread();
    while (!closed) {
      try {
        Platform.parkNanos(Math.min(work(), NAP_NANOS));
      } catch (IOException | RuntimeException | InternalError e) {
        failed(e);
      }
    }
  }

  /** Does one round, and returns how long the next can wait. */
  private long work() throws IOException {
    StoreFollower current = follower();
    if (current == null) {
      return waitToOpen();
    }
    current.index().follow(parts.maps().current());
    indexChanges(current);
    current.recent().forgetSome(clock.nowNanos());
    publishIfChanged(current);
    long rest = reconcile(current);
    maintain(current);
    publishIfChanged(current);
    folding = current.index().isFolding();
    lacksMemory = current.index().lacksMemory();
    unreadable = current.unreadable();
    if (broken && current.unready().isEmpty()) {
      broken = false;
    }
    if (backlog.peek() != null) {
      return 0;
    }
    return current.recent().holdsSpentSegment() ? Math.min(rest, FORGET_NANOS) : rest;
  }

  private long waitToOpen() {
    Reopening waiting = reopening;
    if (backlog.peek() != null) {
      for (var entry = backlog.peek(); entry != null; entry = backlog.peek()) {
        if (waiting != null) {
          waiting.missed(entry);
        }
        backlog.done(); // Every group will be reconciled.
      }
      publishNothing();
    }
    if (waiting == null) {
      return NAP_NANOS;
    }
    waiting.count(clock.nowNanos() + SLICE_NANOS);
    return waiting.isCounting() ? SLICE_NANOS / 10 : NAP_NANOS;
  }

  private @Nullable StoreFollower follower() throws IOException {
    if (follower == null && clock.nowNanos() - retryAtNanos >= 0) {
      if (reopening != null && !reopening.isDue()) {
        retryAtNanos = clock.nowNanos() + NAP_NANOS;
        return null;
      }
      if (isFailing()) {
        LocalIndex.delete(parts.folder(), edition);
      }
      var index = new LocalIndex(parts.folder(), edition, parts.self(), this::folded, clock);
      follower = new StoreFollower(parts.self(), index, parts.records(), backlog);
      follower.recent().keepAfter(group -> settled.of(group));
      stopReopening();
    }
    return follower;
  }

  private void folded() {
    foldEnded = true;
    wake();
  }

  private void indexChanges(StoreFollower current) throws IOException {
    long started = clock.nowNanos();
    long bytes = 0;
    for (var entry = backlog.peek();
        entry != null && clock.nowNanos() - started < SLICE_NANOS;
        entry = backlog.peek()) {
      current.apply(entry, parts.maps().current());
      bytes += entry.bytes();
      backlog.done();
    }
    current.flush();
    if (bytes > 0) {
      lag.indexed(bytes, clock.nowNanos() - started);
    }
  }

  /**
   * Does a slice of reconciling, or else of auditing, if one is due, and returns how long the next
   * can wait.
   */
  private long reconcile(StoreFollower current) throws IOException {
    ClusterMap map = parts.maps().current();

    List<Integer> waiting = current.unready();
    if (waiting.isEmpty()) {
      buildingSteps.set(0);
    }
    if (waiting.isEmpty() && !current.hasUnaudited()) {
      return Long.MAX_VALUE;
    }
    long started = clock.nowNanos();
    // No search or write waits for an edition that is not searched, whatever state its groups are
    // in.
    List<Integer> needed = edition.isSearched(map) ? waiting : List.of();
    boolean resuming = needed.stream().anyMatch(current::isResuming);
    long rest = resuming ? 0 : rests.untilDueNanos(needed, map, started);
    // A fold that falls behind would hold up the changes of the groups that are being searched.
    // Deltas are larger than the bases that they become, so short memory waits for folds too.
    Level memory = parts.memory().level();
    if (rest > 0
        || current.index().isBehind()
        || (memory.isFull() && current.index().isFolding() && !resuming)) {
      return rest > 0 ? rest : Long.MAX_VALUE;
    }
    long cpuBefore = Platform.threadCpuNanos();
    long deadline = started + SLICE_NANOS;
    boolean worked =
        waiting.isEmpty()
            ? current.audit(map, clock, deadline)
            : current.reconcile(map, memory != Level.EXHAUSTED, clock, deadline);
    rests.worked(Platform.threadCpuNanos() - cpuBefore, clock.nowNanos());
    if (worked && !waiting.isEmpty()) {
      buildingSteps.incrementAndGet();
    }
    return worked ? 0 : Long.MAX_VALUE;
  }

  private void maintain(StoreFollower current) throws IOException {
    long now = clock.nowNanos();
    if (foldEnded || now - maintainAtNanos >= 0) {
      foldEnded = false;
      maintainAtNanos = now + MAINTAIN_NANOS;
      current.index().setSearched(now - parts.searchedAtNanos().get() < UNSEARCHED_NANOS);
      current.index().maintain();
      weigh(current.index());
    }
    lag.foldsBehind(current.index().isBehind());
    if (now - settleAtNanos >= 0) {
      current.dropGroupsThatLeft(settling);
      settling = parts.maps().current();
      settleAtNanos = now + SETTLE_NANOS;
      failures = now - retryAtNanos >= FORGIVE_NANOS ? 0 : failures;
    }
    if (patrol.foundDamage(now)) {
      throw new IOException("a file of the search index is damaged");
    }
  }

  private void weigh(LocalIndex index) throws NoMemoryException {
    long needed = index.neededBytes();
    bytesPerSlot = (double) needed / Math.max(1, index.slots());
    if (!parts.memory().need(edition, needed, clock.nowNanos())) {
      throw new NoMemoryException(needed);
    }
  }

  private void publishIfChanged(StoreFollower current) {
    if (rehearsal.isRunning() && !isCovered()) {
      startsNeeded = true; // The rehearsal would take half of the core that reconciling needs.
    }
    current.withhold(startsCold && !startsNeeded && rehearsal.isRunning());
    if (current.takeChanged()) {
      Snapshot snapshot = current.snapshot();
      boolean large = snapshot.served().count() >= KernelWarmUp.LEAST_LISTINGS;
      publisher.accept(snapshot);
      if (large && !rehearsal.hasStarted()) {
        // A server that starts with its listings leaves its shares to others while it rehearses.
        startsCold |= !current.hasAnyReady();
        startsNeeded = !isCovered();
        rehearsal.start(this::wake);
      }
    }
  }

  /**
   * Whether others answer for all of this server's groups, so that no request waits for it. One
   * that is in sync before its index is ready was needed, and its peers may be no further.
   */
  private boolean isCovered() {
    ClusterMap map = parts.maps().current();
    return backlog.groups().stream()
        .filter(group -> group < map.groups().size())
        .map(map::group)
        .allMatch(
            group ->
                map.serving(group).size() >= 2 && !(startsCold && map.serves(parts.self(), group)));
  }

  private void publishNothing() {
    publisher.accept(Snapshot.nothing(edition.indexId()));
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this thread writes it.
  private void failed(Throwable cause) {
    boolean forMemory =
        cause instanceof NoMemoryException
            || (cause instanceof NoRoomException
                && follower != null
                && follower.index().lacksMemory());
    if (!forMemory) {
      LOG.error(
          "indexing failed; the search index will be checked against the record store", cause);
      stopReopening();
    } else if (reopening == null) {
      LOG.warn("{}, so other servers answer for this one until it has", cause.getMessage());
      reopening = new Reopening(edition, parts, backlog, follower == null ? 0 : bytesPerSlot);
    }
    lacksMemory = forMemory;
    broken = true;
    retryAtNanos = clock.nowNanos() + Math.min(failures, 30) * NAP_NANOS;
    if (cause instanceof StoreException
        || cause instanceof NoRoomException
        || cause instanceof NoMemoryException) {
      retryAtNanos += NAP_NANOS;
    } else {
      failures++;
    }
    publishNothing();
    closeFollower();
  }

  private void closeFollower() {
    if (follower != null) {
      follower.close();
      follower = null;
    }
    parts.memory().need(edition, 0, clock.nowNanos());
  }

  private void stopReopening() {
    if (reopening != null) {
      reopening.close();
      reopening = null;
    }
  }

  @Override
  public void close() {
    closed = true;
    wake();
    ended.join();
    stopReopening();
    closeFollower();
  }
}
