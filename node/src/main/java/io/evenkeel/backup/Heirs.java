package io.evenkeel.backup;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.Manifest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The indexes that were restored under the names of a snapshot's, and which of them stands for a
 * name at a moment. That is the last to have opened. But one that was deleted without taking a
 * write counts only until then, so that a restore to a wrong moment can be done again.
 *
 * <p>An index that came back with old disks is its own heir, on a later {@link Branch}.
 */
final class Heirs {
  /**
   * An index to replay the log onto.
   *
   * @param sequel the uuid of the sequel that it is in, if any
   * @param firstMillis no earlier moment can be had of it
   */
  record Source(Manifest.Index index, @Nullable String sequel, int branch, long firstMillis) {}

  /** What the rounds so far say of one. */
  private static final class Heir {
    final Source source;

    /** What its sequel notes of one that was {@link Stranded}. */
    final Stranded.@Nullable Writes carried;

    long closedThroughMillis;
    long liveThroughMillis;
    boolean opened;
    boolean tookWrite;
    boolean deleted;

    Heir(Archive.Snapshot sequel, Branch branch, Manifest.Index index, @Nullable String note) {
      carried = note == null ? null : Stranded.Writes.valueOf(note);
      // One that was open before its sequel may have taken writes at any time since its creation.
      boolean late = RestoreNote.isWhole(index.definition());
      source =
          new Source(
              index,
              sequel.id().uuid(),
              branch.number(),
              late ? requireNonNull(sequel.end()).millis() : 0);
      tookWrite = late && (carried == null || carried == Stranded.Writes.SOME);
      closedThroughMillis =
          Math.max(
              branch.givenUpMillis(), late ? index.id().createdMillis() : sequel.startMillis() - 1);
      liveThroughMillis = Math.max(closedThroughMillis, source.firstMillis);
    }

    void follow(Log.Part part) {
      tookWrite |= part.hasWrites();
      if (!deleted && part.throughMillis() > liveThroughMillis) {
        if (!Log.isForgotten(part.definition())) {
          opened = opened || RestoreNote.isWhole(part.definition());
          closedThroughMillis = opened ? closedThroughMillis : part.throughMillis();
        }
        deleted = part.isLast();
        liveThroughMillis = deleted ? liveThroughMillis : part.throughMillis();
      }
    }

    /** It may count at a moment that its log does not reach, which its replay then refuses. */
    boolean countsAt(long millis) {
      return millis > closedThroughMillis
          && (!deleted || tookWrite || carried != null || millis <= liveThroughMillis);
    }

    boolean isKnownAt(long millis) {
      return deleted || (opened && tookWrite) || liveThroughMillis >= millis;
    }

    /** Whether it is more than what old disks brought back. */
    boolean isInUse() {
      return opened && countsAt(Long.MAX_VALUE) && (carried == null || tookWrite);
    }
  }

  private final List<Heir> all = new ArrayList<>();

  /** The branches of the snapshot's cluster. */
  private final List<Branch> line;

  private final int firstBranch;

  Heirs(Archive archive, Archive.Snapshot snapshot, List<Manifest.Index> indexes, ClusterMap map) {
    List<Archive.Snapshot> sequels =
        map.featureLevel() >= Sequels.LEVEL
            ? archive.sequels().stream()
                .filter(each -> each.problem() == null && each.bases().contains(snapshot.id()))
                .toList()
            : List.of();
    Branches branches = Branches.in(archive.blobs());
    firstBranch = branches.numberOf(snapshot.id());
    // A snapshot of an earlier level does not name its cluster.
    line =
        Stream.concat(Stream.of(snapshot), sequels.stream())
            .flatMap(each -> branches.of(each.id()).stream())
            .map(Branch::cluster)
            .findFirst()
            .or(() -> Optional.of(Branch.clusterOf(map)).filter(_ -> branches.isOf(snapshot, map)))
            .filter(_ -> !branches.isRivals(snapshot.id()))
            .map(branches::ofCluster)
            .orElse(List.of());
    for (Archive.Snapshot sequel : sequels) {
      Branch branch = branches.of(sequel.id()).orElse(Branch.UNLABELLED);
      if (branches.isRivals(sequel.id())) {
        continue;
      }
      Map<String, String> notes = archive.bodies(sequel.id());
      for (Manifest.Index heir : archive.manifest(sequel.id()).indexes()) {
        if (indexes.stream().anyMatch(index -> haveOneName(index, heir))) {
          all.add(new Heir(sequel, branch, heir, notes.get(heir.id().name())));
        }
      }
    }
  }

  /** Goes on through these rounds, until they tell of that moment. */
  void read(Log log, List<String> rounds, long millis) {
    Branches branches = Branches.in(log.blobs());
    for (String file : rounds) {
      if (all.stream().allMatch(heir -> heir.isKnownAt(millis))) {
        return;
      }
      Log.Round round = log.read(file);
      all.stream()
          .filter(heir -> heir.source.branch == branches.numberOf(file))
          .forEach(heir -> round.of(heir.source.index.id()).ifPresent(heir::follow));
    }
  }

  /** Whether no round that is yet to come could tell more of that moment. */
  boolean areKnownAt(long millis) {
    return stillShipped().allMatch(heir -> heir.isKnownAt(millis));
  }

  private Stream<Heir> stillShipped() {
    return all.stream().filter(heir -> branchesAfter(heir.source).isEmpty());
  }

  List<Branch> branchesAfter(Source source) {
    return line.stream().filter(branch -> branch.number() > source.branch).toList();
  }

  /** Those that have begun since the snapshot's. */
  List<Branch> laterBranches() {
    return line.stream().filter(branch -> branch.number() > firstBranch).toList();
  }

  /**
   * The branch that {@code latest} is on. It passes over old disks on which the indexes have not
   * been used, and so rolls forward.
   */
  int latestBranch() {
    return all.stream()
        .filter(Heir::isInUse)
        .mapToInt(heir -> heir.source.branch)
        .reduce(firstBranch, Math::max);
  }

  /** When that branch ended, or never. */
  long latestGivenUpMillis() {
    return line.stream()
        .filter(branch -> branch.number() > latestBranch())
        .mapToLong(Branch::givenUpMillis)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Whether an index may have been used on a later branch than that, while there was no log. */
  boolean mayBeUsedLater() {
    return all.stream()
        .anyMatch(
            heir -> heir.carried == Stranded.Writes.UNKNOWN && heir.source.branch > latestBranch());
  }

  /** Whether the rounds so far show the opening of each that is open in that map. */
  boolean haveOpenedAsIn(ClusterMap map) {
    return stillShipped()
        .filter(heir -> !heir.opened)
        .noneMatch(
            heir ->
                map.indexes().stream()
                    .anyMatch(
                        live ->
                            IndexId.of(live).equals(heir.source.index.id())
                                && RestoreNote.isWhole(live.definition())));
  }

  boolean include(IndexId index) {
    return all.stream().anyMatch(heir -> heir.source.index.id().equals(index));
  }

  Source at(Manifest.Index index, long millis) {
    return newest(index, heir -> heir.countsAt(millis));
  }

  /** The same, among those whose opening the log shows, up to the {@link #latestBranch}. */
  Source shippedAt(Manifest.Index index, long millis) {
    return newest(
        index,
        heir -> heir.opened && heir.countsAt(millis) && heir.source.branch <= latestBranch());
  }

  private Source newest(Manifest.Index index, Predicate<Heir> counts) {
    return all.stream()
        .filter(heir -> haveOneName(index, heir.source.index) && counts.test(heir))
        .map(heir -> heir.source)
        .max(
            Comparator.comparingInt(Source::branch)
                .thenComparingLong(source -> source.index.id().number()))
        .orElse(new Source(index, null, firstBranch, 0));
  }

  private static boolean haveOneName(Manifest.Index one, Manifest.Index other) {
    return one.id().name().equals(other.id().name());
  }
}
