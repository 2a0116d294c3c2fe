package io.evenkeel.rest.snapshot;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.SnapshotId;
import java.util.List;
import java.util.function.BiPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries a log on when an index is restored under the name of a deleted one, with a {@linkplain
 * Archive#sequels hidden snapshot}. The old index's snapshots lead to these {@link Heirs} for later
 * moments.
 */
record Sequels(SnapshotParts parts, RepositoryJob job) {
  private static final Logger LOG = LoggerFactory.getLogger(Sequels.class);

  /** A router of an earlier level cannot take over a restore from a sequel. */
  static final int LEVEL = 16;

  /** Begins the logs of indexes that are filled and not open yet. If it cannot, they have none. */
  void take(List<IndexId> filled, Turn turn) {
    if (Shipping.intervalOf(job.repository()).isEmpty()
        || parts.coordination().map().featureLevel() < LEVEL) {
      return;
    }
    Archive archive = parts.archive(job.repository());
    ClusterMap map = parts.coordination().map();
    BiPredicate<Archive.Snapshot, IndexId> hadName =
        (snapshot, index) ->
            snapshot.problem() == null
                && snapshot.indexes().stream()
                    .anyMatch(old -> old.name().equals(index.name()) && old.isOf(map));
    try {
      List<Archive.Snapshot> bases =
          turn.persist(() -> archive.read(archive.ids())).stream()
              .filter(each -> filled.stream().anyMatch(index -> hadName.test(each, index)))
              .toList();
      List<IndexId> heirs =
          filled.stream()
              .filter(index -> bases.stream().anyMatch(each -> hadName.test(each, index)))
              .toList();
      List<SnapshotId> ids = Lists.map(bases, Archive.Snapshot::id);
      if (!heirs.isEmpty()) {
        new Taking(parts, turn)
            .sequel(
                archive,
                new Archive.Start(parts.time().millis(), heirs, false, "{}", 0, ids),
                ids.contains(job.snapshot()) ? job.snapshot() : ids.getLast());
      }
    } catch (ApiException e) {
      turn.require();
      LOG.warn("{} is restored with no log: {}", job.label(), e.reason());
    }
  }
}
