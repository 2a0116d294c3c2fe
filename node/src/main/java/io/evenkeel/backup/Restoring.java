package io.evenkeel.backup;

import static java.util.Objects.requireNonNull;

import io.evenkeel.http.Errors;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.snapshot.Batches;
import io.evenkeel.snapshot.Damage;
import io.evenkeel.snapshot.Manifest;
import io.evenkeel.snapshot.Replay;
import io.evenkeel.snapshot.SideBySide;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.work.Work;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The job that fills the indexes which a restore has created, through all the routers, and then
 * opens them together. It outwaits every failure but damage.
 */
public final class Restoring {

  private static final Logger LOG = LoggerFactory.getLogger(Restoring.class);

  private static final Duration SAVE_EVERY = Duration.ofSeconds(10);

  /**
   * How far it has got: the indexes below that id are whole, and so many of its batches, with so
   * many items.
   */
  record Cursor(int lanes, long indexId, int batches, long items) {}

  private final SnapshotParts parts;
  private final Turn turn;
  private final RestoreTargets restored;
  private final List<IndexInfo> targets;
  private final Map<Integer, Long> doneAhead = new HashMap<>();
  private Cursor cursor;
  private long savedNanos = Platform.nanoTime();
  private long earlierItems;
  private long allItems;

  Restoring(SnapshotParts parts, Turn turn) {
    this.parts = parts;
    this.turn = turn;
    restored = parts.restored();
    targets = restored.of(turn.job().id());
    cursor =
        turn.job()
            .saved(Cursor.class)
            .orElse(new Cursor(parts.coordination().map().groups().size(), 0, 0, 0));
  }

  void run() {
    RepositoryJob job = turn.job();
    BiPredicate<ApiException, Duration> stopped =
        (_, _) -> restored.of(job.id()).size() < Math.max(1, targets.size());
    turn.giveUpWhen(stopped);
    try {
      requireAllCreated();
      Map<SnapshotId, Manifest> manifests = new HashMap<>();
      for (SnapshotId id :
          Stream.concat(Stream.of(job.snapshot()), targets.stream().map(this::snapshotOf))
              .distinct()
              .toList()) {
        manifests.put(id, turn.persist(() -> parts.archive(job.repository()).manifest(id)));
      }
      allItems = targets.stream().mapToLong(target -> sourceOf(target, manifests).items()).sum();
      for (IndexInfo target : targets) {
        Manifest.Index source = sourceOf(target, manifests);
        if (target.id() >= cursor.indexId) {
          fill(target, source);
        }
        earlierItems += source.items();
      }
      turn.giveUpWhen(stopped.or(Taking::isHopeless));
      new Sequels(parts, turn).begin(targets);
      turn.giveUpWhen(stopped);
      turn.persistIn(() -> refresh(Lists.map(targets, IndexInfo::name)));
      var sharers =
          new Sharers(
              requireNonNull(manifests.get(job.snapshot())),
              targets.stream().collect(Collectors.toMap(IndexInfo::name, RestoreNote::of)));
      turn.persistIn(() -> restored.open(targets, sharers::of, turn));
      var _ = parts.coordination().spread();
    } catch (RuntimeException e) {
      String reason = whyUnrestored(parts, job, e);
      turn.persistIn(() -> restored.fail(job.id(), reason, turn));
      throw e;
    } finally {
      if (turn.state() == Permit.State.HOLDS && !job.repository().readOnly()) {
        new Moments(parts, job).discard();
      }
    }
  }

  /** A router that takes the job over may find that the first had not got that far. */
  private void requireAllCreated() {
    if (targets.stream().anyMatch(target -> RestoreNote.of(target).together() != targets.size())) {
      throw ApiException.notFound(
          "another index of the same restore was deleted, or its router failed before creating it");
    }
  }

  /**
   * Why a restore has failed. Another cluster may delete its snapshot at any time, and so may a
   * request that looked for restores just before it began. What it then misses is not damage.
   */
  public static String whyUnrestored(
      SnapshotParts parts, RepositoryJob job, RuntimeException failure) {
    try {
      if (parts.archive(job.repository()).find(job.snapshot()).isEmpty()) {
        return new Damage(job.snapshot().name(), "has been deleted").reason();
      }
    } catch (ApiException e) {
      LOG.debug("{} cannot be looked for", job.label(), e);
    }
    return Errors.explain(failure).reason();
  }

  private SnapshotId snapshotOf(IndexInfo target) {
    String sequel = RestoreNote.of(target).sequel();
    return sequel == null ? turn.job().snapshot() : new SnapshotId(SnapshotId.SCRATCH, sequel);
  }

  private Manifest.Index sourceOf(IndexInfo target, Map<SnapshotId, Manifest> manifests) {
    String name = RestoreNote.of(target).index();
    return requireNonNull(manifests.get(snapshotOf(target))).indexes().stream()
        .filter(index -> index.id().name().equals(name))
        .findAny()
        .orElseThrow();
  }

  private void fill(IndexInfo target, Manifest.Index stored) {
    RestoreNote note = RestoreNote.of(target);
    long untilMillis = note.untilMillis();
    var goal = new Replay.Goal(untilMillis, note.lastRound());
    Manifest.Index source =
        untilMillis == 0
            ? stored
            : turn.persist(
                () -> new Moments(parts, turn.job()).fold(snapshotOf(target), stored, goal, turn));
    // Another router may have cut the same moment into other batches.
    if (target.id() > cursor.indexId || untilMillis != 0) {
      cursor = new Cursor(cursor.lanes, target.id(), 0, 0);
    }
    List<Batches.Batch> batches = Batches.of(source.items(), source.itemBytes(), cursor.lanes);
    SideBySide.each(
        IntStream.range(cursor.batches, batches.size()).boxed().toList(),
        parts.batchesAtOnce(),
        number ->
            advance(number, load(target, source, batches.get(number), number))
                .ifPresent(turn::save));
    if (cursor.items < stored.items() || cursor.items > source.items()) {
      throw new Damage(
          source.id().name(),
          "has %d listings and tombstones, and should have %d"
              .formatted(cursor.items, stored.items()));
    }
  }

  private long load(IndexInfo target, Manifest.Index source, Batches.Batch batch, int number) {
    var _ = restored.current(targets); // Deleting any of them stops the restore.
    List<Work.Slice> slices =
        batch.ranges().stream()
            .flatMap(
                range ->
                    source.piecesIn(range).stream()
                        .map(piece -> new Work.Slice(range.within(piece.range()), piece.layers())))
            .toList();
    var load = new Work.Load(turn.job().repository(), target.id(), slices);
    // In a wide cluster a router keeps to the same lanes, whose layers' contents it has cached.
    int router = batch.stride() >= parts.batchesAtOnce() ? batch.firstLane() : number;
    return parts.askSomeRouter(router, load, Work.Counted.class, turn).items();
  }

  /** Notes that a batch is written. Returns the cursor if it is time to save it. */
  private synchronized Optional<Cursor> advance(int batch, long items) {
    doneAhead.put(batch, items);
    for (Long next; (next = doneAhead.remove(cursor.batches)) != null; ) {
      cursor = new Cursor(cursor.lanes, cursor.indexId, cursor.batches + 1, cursor.items + next);
    }
    turn.report(Math.min(allItems, earlierItems + cursor.items), allItems);
    if (Platform.nanoTime() - savedNanos < SAVE_EVERY.toNanos()) {
      return Optional.empty();
    }
    savedNanos = Platform.nanoTime();
    return Optional.of(cursor);
  }

  private void refresh(List<String> names) {
    List<String> missing = parts.documents().refreshAll(names).join();
    if (!missing.isEmpty()) {
      throw ApiException.unanswered(missing + " have yet to make the listings searchable");
    }
    parts.searches().refreshStatistics().join();
  }
}
