package io.evenkeel.rest.snapshot;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.Manifest;
import io.evenkeel.snapshot.SnapshotId;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries a log on when an index is restored under the name of a deleted one, with a {@linkplain
 * Archive#sequels hidden snapshot}. The old index's snapshots lead to that for later moments.
 */
record Sequels(SnapshotParts parts, RepositoryJob job) {
  private static final Logger LOG = LoggerFactory.getLogger(Sequels.class);

  /** A router of an earlier level cannot take over a restore from a sequel. */
  private static final int LEVEL = 16;

  /** An index to replay the log onto, and the uuid of its sequel if it is in one. */
  record Source(Manifest.Index index, @Nullable String sequel) {}

  /** Begins the logs of indexes that are filled and not open yet. If it cannot, they have none. */
  void take(List<IndexId> filled, Turn turn) {
    if (Shipping.intervalOf(job.repository()).isEmpty() || !areUsed()) {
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

  /** The index that last took this one's name by that time. */
  Source at(Manifest.Index index, long millis) {
    return heirsOf(index, millis).findFirst().orElse(new Source(index, null));
  }

  /** The last of that name which took a write. So a restore to a wrong moment can be done again. */
  Source latest(Manifest.Index index, Supplier<List<String>> rounds) {
    var log = new Log(parts.archive(job.repository()).blobs());
    return heirsOf(index, Long.MAX_VALUE)
        .filter(
            heir ->
                rounds.get().reversed().stream()
                    .flatMap(round -> log.read(round).of(heir.index.id()).stream())
                    .flatMap(part -> part.stretches().stream())
                    .anyMatch(stretch -> !stretch.blocks().isEmpty()))
        .findFirst()
        .orElse(new Source(index, null));
  }

  /** The newest first. */
  private Stream<Source> heirsOf(Manifest.Index index, long millis) {
    Archive archive = parts.archive(job.repository());
    List<Archive.Snapshot> sequels = areUsed() ? archive.sequels() : List.of();
    return sequels.reversed().stream()
        .filter(
            each ->
                each.problem() == null
                    && each.bases().contains(job.snapshot())
                    && each.startMillis() <= millis)
        .flatMap(
            each ->
                archive.manifest(each.id()).indexes().stream()
                    .filter(heir -> heir.id().name().equals(index.id().name()))
                    .map(heir -> new Source(heir, each.id().uuid())));
  }

  private boolean areUsed() {
    return parts.coordination().map().featureLevel() >= LEVEL;
  }
}
