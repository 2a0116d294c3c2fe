package io.evenkeel.backup;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.GlobalLog;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.Timeline.Revision;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where {@link Shipping} writes: a {@link Branch}, with the snapshots on it and its last round.
 * Confined to one thread.
 */
final class LogTarget {
  /** Says that the disks or the repository went back, so that shipping must begin afresh. */
  static final class Outdated extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final SnapshotParts parts;
  private final Turn turn;
  private final SiteMerger sites;

  /** It is joined once the cluster has a snapshot here. */
  private Branch branch = Branch.UNLABELLED;

  /** The time of the newest file that the branch is known to have. */
  private long announcedMillis;

  /** The file of the round that the next one goes on from. */
  private @Nullable String lastRound;

  private @Nullable String lastUuid;
  private Set<String> recordFiles = Set.of();
  private @Nullable Branches listedBranches;
  private @Nullable Branches joinedAmong;
  private int listedAtLevel;
  private List<Archive.Snapshot> all = List.of();
  private List<Archive.Snapshot> own = List.of();
  private List<Archive.Snapshot> snapshots = List.of();
  private Set<Revision> shippedGlobal = Set.of();

  LogTarget(SnapshotParts parts, Turn turn) {
    this.parts = parts;
    this.turn = turn;
    sites = new SiteMerger(parts);
  }

  /** Every snapshot in the repository, the oldest first. */
  List<Archive.Snapshot> all() {
    return all;
  }

  /** Those that have succeeded, less this cluster's on other branches. */
  List<Archive.Snapshot> snapshots() {
    return snapshots;
  }

  /** Looks at the snapshots again. It first carries over any log that an earlier branch has. */
  void list(Archive archive) {
    ClusterMap map = parts.coordination().map();
    Set<String> files = archive.recordFiles();
    if (files.equals(recordFiles)
        && map.featureLevel() == listedAtLevel
        && Branches.in(archive.blobs()).equals(listedBranches)) {
      return;
    }
    all = archive.read(archive.idsWithScratch());
    Branches branches = Branches.in(archive.blobs());
    own = all.stream().filter(each -> branches.isOf(each, map)).toList();
    if (!own.isEmpty() && (branch.equals(Branch.UNLABELLED) || !branches.equals(joinedAmong))) {
      join(new Branching(parts, archive));
      joinedAmong = branches;
      if (!branch.equals(Branch.UNLABELLED)) {
        list(archive); // Joining may have begun a label, or set one aside.
        return;
      }
    }
    Stranded stranded = Stranded.among(all, branches, branch, map);
    if (!stranded.indexes().isEmpty()) {
      stranded.carryOver(parts, turn);
      list(archive);
      return;
    }
    snapshots =
        all.stream()
            .filter(
                each -> each.problem() == null && branches.numberOf(each.id()) == branch.number())
            .toList();
    announcedMillis =
        own.stream()
            .filter(each -> branch.labels(each.id().uuid()))
            .mapToLong(Branching::announcedFor)
            .reduce(announcedMillis, Math::max);
    recordFiles = files;
    listedBranches = branches;
    listedAtLevel = map.featureLevel();
  }

  private void join(Branching branching) {
    Branch joined = branch.equals(Branch.UNLABELLED) ? branching.takeOver() : branching.join();
    if (joined.number() != branch.number() && !snapshots.isEmpty()) {
      throw new Outdated();
    }
    announcedMillis = branching.lastMillisOf(joined);
    branch = joined;
  }

  /** Goes on from an earlier turn's round, unless that is on another branch. */
  boolean resumeFrom(Archive archive, String round) {
    lastRound = Branches.in(archive.blobs()).numberOf(round) == branch.number() ? round : null;
    return lastRound != null;
  }

  /**
   * Stores a round's pieces, named by the milliseconds from that one on, after whatever is new in
   * the global state.
   */
  void append(Archive archive, List<Log.Round> pieces, List<Revision> global, long firstMillis) {
    BranchWitnesses witnesses = parts.witnesses();
    if (!witnesses.know(branch, announcedMillis)
        || (lastRound != null && archive.blobs().read(lastRound, 0, 1) == null)) {
      throw new Outdated();
    }
    long lastMillis = firstMillis + pieces.size() - 1;
    witnesses.announce(branch, lastMillis);
    announcedMillis = lastMillis;
    sites.merge(archive.blobs(), requireNonNull(listedBranches), branch);
    store(archive, wantedOf(global), firstMillis);
    for (int i = 0; i < pieces.size(); i++) {
      turn.require();
      lastRound = new Log(archive.blobs()).append(nextUuid(), firstMillis + i, pieces.get(i));
    }
  }

  /** They count up from a random one, so a copy of this router's memory repeats them. */
  private String nextUuid() {
    lastUuid =
        lastUuid != null && branch.labels(lastUuid) ? Branch.after(lastUuid) : branch.unique();
    return lastUuid;
  }

  /** Stores whatever is new in the global state, at a time when no index has a round. */
  void appendGlobal(Archive archive, List<Revision> global, long millis) {
    List<Revision> wanted = wantedOf(global);
    if (!shippedGlobal.containsAll(wanted)) {
      if (!parts.witnesses().know(branch, announcedMillis)) {
        throw new Outdated();
      }
      store(archive, wanted, millis);
    }
  }

  /** Those of the names in this cluster's snapshots, and the rest if one has the global state. */
  private List<Revision> wantedOf(List<Revision> global) {
    Set<String> names = storedIndexes().map(IndexId::name).collect(Collectors.toSet());
    boolean hasState =
        own.stream()
            .anyMatch(each -> each.problem() == null && requireNonNull(each.start()).globalState());
    return global.stream()
        .filter(each -> each.indexName().map(names::contains).orElse(hasState))
        .toList();
  }

  private Stream<IndexId> storedIndexes() {
    return own.stream()
        .filter(each -> each.problem() == null)
        .flatMap(each -> each.indexes().stream());
  }

  private void store(Archive archive, List<Revision> wanted, long millis) {
    List<Revision> news = wanted.stream().filter(each -> !shippedGlobal.contains(each)).toList();
    if (!news.isEmpty()) {
      Stream<IndexId> live = parts.coordination().map().indexes().stream().map(IndexId::of);
      turn.require();
      new GlobalLog(archive.blobs())
          .append(branch, millis, Stream.concat(storedIndexes(), live).distinct().toList(), news);
      shippedGlobal = Set.copyOf(wanted);
    }
  }
}
