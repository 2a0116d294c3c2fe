package io.evenkeel.backup;

import io.evenkeel.http.Errors;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Hold;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.blob.Blobs;
import io.evenkeel.snapshot.blob.Repository;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries a log on when an index is restored under the name of a deleted one, with a {@linkplain
 * Archive#sequels hidden snapshot}. The old index's snapshots lead to these {@link Heirs} for later
 * moments.
 */
record Sequels(SnapshotParts parts, Turn turn) {
  private static final Logger LOG = LoggerFactory.getLogger(Sequels.class);

  /** A router of an earlier level cannot take over a restore from a sequel. */
  static final int LEVEL = 16;

  private static final Duration RETRY = Duration.ofSeconds(5);

  /** What a job of that kind saves. */
  record Owed(List<IndexId> indexes) {}

  /** The indexes whose sequels in a repository are yet to be taken, as this router knows. */
  static List<IndexId> awaited(RepositoryJobs jobs, Repository repository) {
    return jobs.known(RepositoryJob.Kind.SEQUEL).stream()
        .filter(job -> job.repository().name().equals(repository.name()))
        .flatMap(job -> indexesOf(job).stream())
        .toList();
  }

  private static List<IndexId> indexesOf(RepositoryJob job) {
    return job.saved(Owed.class).orElseThrow().indexes;
  }

  /**
   * Begins the logs of a restore's indexes, which are filled and not open yet. It leaves a job to
   * do that if its repository takes no writes, and in every other that may log the same names.
   */
  void begin(List<IndexInfo> filled) {
    boolean atLevel = parts.coordination().map().featureLevel() >= LEVEL;
    List<IndexId> all = Lists.map(filled, IndexId::of);
    boolean inPlace =
        filled.stream().anyMatch(index -> RestoreNote.of(index).index().equals(index.name()));
    for (RepositoryJob log : parts.jobs().known(RepositoryJob.Kind.LOG)) {
      boolean atOnce =
          atLevel && log.repository().withoutLog().equals(turn.job().repository().withoutLog());
      if (atOnce ? !tryToTake(all) : inPlace) {
        RepositoryJob late =
            RepositoryJob.of(RepositoryJob.Kind.SEQUEL, log.repository(), new SnapshotId("", ""))
                .withId(turn.job().id())
                .saving(new Owed(all));
        if (atLevel) {
          turn.persistIn(() -> parts.jobs().start(late, turn, () -> {}));
        } else {
          String key = log.repository().name() + "/" + Lists.map(filled, IndexInfo::name);
          turn.persistIn(() -> deferred().set(key, deferred().latest().get(key), late, turn));
        }
      }
    }
  }

  /** Starts the jobs of restores during an upgrade, once every router can read them. */
  void startDeferred() {
    if (parts.coordination().map().featureLevel() >= LEVEL
        && parts.coordination().isCoordinated()) {
      deferred()
          .known()
          .forEach(
              (key, job) -> {
                var _ = parts.jobs().start(job, turn, () -> {});
                var _ = deferred().set(key, job, null, turn);
              });
    }
  }

  private RouterMap.Entries<RepositoryJob> deferred() {
    return parts.coordination().entries("deferred/", RepositoryJob.class);
  }

  private boolean tryToTake(List<IndexId> filled) {
    try {
      take(turn.job().repository(), filled);
      return true;
    } catch (ApiException e) {
      turn.require();
      LOG.warn("{} is restored with no log so far: {}", turn.job().label(), e.reason());
      return false;
    }
  }

  /** Runs a job that {@link #begin} left, for as long as its repository takes a log. */
  void takeLate() {
    // Each try begins by looking at the repository's settings and snapshots again.
    turn.giveUpWhen((trouble, _) -> trouble.type().equals(Blobs.FAILURE));
    for (; turn.state() == Permit.State.HOLDS; Platform.parkNanos(RETRY.toNanos())) {
      try {
        parts.jobs().known(RepositoryJob.Kind.LOG).stream()
            .map(RepositoryJob::repository)
            .filter(logged -> logged.name().equals(turn.job().repository().name()))
            .forEach(logged -> take(logged, indexesOf(turn.job())));
        return;
      } catch (RuntimeException e) {
        turn.note(Errors.explain(e));
      }
    }
  }

  private void take(Repository repository, List<IndexId> restored) {
    Archive archive = parts.archive(repository);
    ClusterMap map = parts.coordination().map();
    List<IndexId> filled =
        restored.stream()
            .filter(index -> !map.hasDeleted(index.number()) || Hold.isOn(index.number(), map))
            .toList();
    List<Archive.Snapshot> snapshots = turn.persist(() -> archive.read(archive.ids()));
    Branches branches = turn.persist(() -> Branches.in(archive.blobs()));
    List<Archive.Snapshot> own =
        snapshots.stream()
            .filter(each -> each.problem() == null && branches.isOf(each, map))
            .toList();
    if (own.isEmpty()) {
      return;
    }
    Branch branch = turn.persist(() -> new Branching(parts, archive).join());
    BiPredicate<Archive.Snapshot, IndexId> hadName =
        (snapshot, index) ->
            snapshot.indexes().stream()
                .anyMatch(
                    old ->
                        old.name().equals(index.name())
                            && (old.number() < index.number()
                                || branches.numberOf(snapshot.id()) < branch.number()));
    List<Archive.Snapshot> bases =
        own.stream()
            .filter(each -> filled.stream().anyMatch(index -> hadName.test(each, index)))
            .toList();
    List<IndexId> heirs =
        filled.stream()
            .filter(index -> bases.stream().anyMatch(each -> hadName.test(each, index)))
            .toList();
    List<SnapshotId> ids = Lists.map(bases, Archive.Snapshot::id);
    if (!heirs.isEmpty()) {
      new Taking(parts, turn, repository)
          .sequel(
              branch,
              new Archive.Start(parts.time().millis(), heirs, false, "{}", 0, ids),
              ids.contains(turn.job().snapshot()) ? turn.job().snapshot() : ids.getLast(),
              _ -> Map.of());
    }
  }
}
