package io.evenkeel.rest.snapshot;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.rest.index.RestoredIndexes;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.Manifest;
import io.evenkeel.snapshot.SnapshotId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The indexes that were restored under the names of a snapshot's, and which of them stands for a
 * name at a moment. That is the last to have opened. But one that was deleted without taking a
 * write counts only until then, so that a restore to a wrong moment can be done again.
 */
final class Heirs {
  /**
   * An index to replay the log onto.
   *
   * @param sequel the uuid of the sequel that it is in, if any
   * @param firstMillis no earlier moment can be had of it
   */
  record Source(Manifest.Index index, @Nullable String sequel, long firstMillis) {}

  /** What the rounds so far say of one. */
  private static final class Heir {
    final Source source;
    long closedThroughMillis;
    long liveThroughMillis;
    boolean opened;
    boolean tookWrite;
    boolean deleted;

    Heir(Archive.Snapshot sequel, Manifest.Index index) {
      // One that was open before its sequel may have taken writes at any time since its creation.
      boolean late = RestoredIndexes.isWhole(index.definition());
      source =
          new Source(index, sequel.id().uuid(), late ? requireNonNull(sequel.end()).millis() : 0);
      tookWrite = late;
      closedThroughMillis = late ? index.id().createdMillis() : sequel.startMillis() - 1;
      liveThroughMillis = Math.max(closedThroughMillis, source.firstMillis);
    }

    void follow(Log.Part part) {
      tookWrite |= part.stretches().stream().anyMatch(each -> !each.blocks().isEmpty());
      if (!deleted && part.throughMillis() > liveThroughMillis) {
        opened = opened || RestoredIndexes.isWhole(part.definition());
        closedThroughMillis = opened ? closedThroughMillis : part.throughMillis();
        deleted = part.isLast();
        liveThroughMillis = deleted ? liveThroughMillis : part.throughMillis();
      }
    }

    /** It may count at a moment that its log does not reach, which its replay then refuses. */
    boolean countsAt(long millis) {
      return millis > closedThroughMillis && (!deleted || tookWrite || millis <= liveThroughMillis);
    }
  }

  private final List<Heir> all = new ArrayList<>();

  Heirs(Archive archive, SnapshotId snapshot, List<Manifest.Index> indexes, ClusterMap map) {
    List<Archive.Snapshot> sequels =
        map.featureLevel() >= Sequels.LEVEL ? archive.sequels() : List.of();
    for (Archive.Snapshot sequel : sequels) {
      if (sequel.problem() == null && sequel.bases().contains(snapshot)) {
        for (Manifest.Index heir : archive.manifest(sequel.id()).indexes()) {
          if (indexes.stream().anyMatch(index -> haveOneName(index, heir))) {
            all.add(new Heir(sequel, heir));
          }
        }
      }
    }
  }

  /** Goes on through these rounds, until they tell of that moment. */
  void read(Log log, List<String> rounds, long millis) {
    for (int next = 0; next < rounds.size() && !areKnownAt(millis); next++) {
      Log.Round round = log.read(rounds.get(next));
      all.forEach(heir -> round.of(heir.source.index.id()).ifPresent(heir::follow));
    }
  }

  boolean areKnownAt(long millis) {
    return all.stream()
        .allMatch(
            heir ->
                heir.deleted
                    || (heir.opened && heir.tookWrite)
                    || heir.liveThroughMillis >= millis);
  }

  /** Whether the rounds so far show the opening of each that is open in that map. */
  boolean haveOpenedAsIn(ClusterMap map) {
    return all.stream()
        .filter(heir -> !heir.opened)
        .noneMatch(
            heir ->
                map.indexes().stream()
                    .anyMatch(
                        live ->
                            IndexId.of(live).equals(heir.source.index.id())
                                && RestoredIndexes.isWhole(live.definition())));
  }

  boolean include(IndexId index) {
    return all.stream().anyMatch(heir -> heir.source.index.id().equals(index));
  }

  Source at(Manifest.Index index, long millis) {
    return newest(index, heir -> heir.countsAt(millis));
  }

  /** The same, among those whose opening the log shows. */
  Source shippedAt(Manifest.Index index, long millis) {
    return newest(index, heir -> heir.opened && heir.countsAt(millis));
  }

  private Source newest(Manifest.Index index, Predicate<Heir> counts) {
    return all.stream()
        .filter(heir -> haveOneName(index, heir.source.index) && counts.test(heir))
        .map(heir -> heir.source)
        .max(Comparator.comparingLong(source -> source.index.id().number()))
        .orElse(new Source(index, null, 0));
  }

  private static boolean haveOneName(Manifest.Index one, Manifest.Index other) {
    return one.id().name().equals(other.id().name());
  }
}
