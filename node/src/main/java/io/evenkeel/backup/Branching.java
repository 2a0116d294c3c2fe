package io.evenkeel.backup;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.Damage;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.SnapshotId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps what a cluster writes to a repository on the {@link Branch} of its present history. A
 * branch goes on only if the {@link Witnesses} know its newest file. Every method blocks, and
 * throws a 503 if too few of them answer.
 */
public record Branching(SnapshotParts parts, Archive archive) {
  private static final Logger LOG = LoggerFactory.getLogger(Branching.class);

  /** A cluster that runs and has a log uses its repository well within this time. */
  private static final Duration SILENCE = Duration.ofMinutes(5);

  /**
   * The branch to write in. It is begun if there is none, or if the disks went back. Throws a 409
   * while another copy of the cluster has the repository.
   */
  Branch join() {
    ClusterMap map = parts.coordination().map();
    Branches branches = Branches.in(archive.blobs());
    List<Branch> newest = branches.newest(map);
    if (map.featureLevel() < Branch.LEVEL) {
      if (newest.isEmpty()) {
        return Branch.UNLABELLED;
      }
      throw ApiException.unanswered(
          "this cluster has used the repository at a later feature level. Finish the upgrade");
    }
    if (newest.isEmpty()) {
      return beginFirst(branches, map);
    }
    for (Branch branch : newest) {
      long lastMillis = lastMillisOf(branch);
      OptionalLong known = parts.witnesses().wentBackTo(branch, lastMillis);
      if (known.isEmpty()) {
        continue;
      }
      if (isRecent(branch.beganMillis()) && ranOn(branches.before(branch.number(), map))) {
        LOG.warn("A copy of this cluster has begun a branch in its repository, which is set aside");
        newest.forEach(each -> each.setAside(archive.blobs()));
        return join();
      }
      if (isRecent(lastMillis)) {
        branches.rivalsOf(map).stream()
            .filter(rival -> rival.number() > branch.number())
            .forEach(this::refuseIfOwn);
      }
      LOG.warn("The cluster's disks are older than a repository's log, which begins a new branch");
      return begin(
          branch.next(
              branches.numberAfter(branch), known.getAsLong(), lastMillis, parts.time().millis()));
    }
    return newest.getFirst();
  }

  /** The same, or the last one while the servers are out, for work that joins again at its end. */
  public Branch presume() {
    try {
      return join();
    } catch (ApiException e) {
      ClusterMap map = parts.coordination().map();
      if (e.status() != 503 || map.featureLevel() < Branch.LEVEL) {
        throw e;
      }
      return Branches.in(archive.blobs()).newest(map).stream()
          .findFirst()
          .orElse(Branch.UNLABELLED);
    }
  }

  /** Nobody noted the files that the cluster wrote with no label, so their branch cannot go on. */
  private Branch beginFirst(Branches branches, ClusterMap map) {
    Branch first = Branch.first(map, parts.time().millis());
    long lastMillis =
        archive.read(archive.idsWithScratch()).stream()
            .filter(snapshot -> branches.isOf(snapshot, map))
            .mapToLong(Branching::announcedFor)
            .max()
            .orElse(0);
    if (lastMillis == 0) {
      return begin(first);
    }
    lastMillis = Math.max(lastMillis, lastRoundMillis(lastMillis, map));
    return begin(first.next(branches.numberAfter(first), 0, lastMillis, first.beganMillis()));
  }

  private long lastRoundMillis(long snapshotMillis, ClusterMap map) {
    try {
      return new Log(archive.blobs())
          .newest(snapshotMillis, round -> round.isOf(map))
          .map(Log::millisOf)
          .orElse(0L);
    } catch (Damage _) {
      return Long.MAX_VALUE; // The branch then ends at the present.
    }
  }

  private Branch begin(Branch branch) {
    parts.witnesses().announce(branch, branch.beganMillis());
    branch.store(archive.blobs());
    return branch;
  }

  private boolean isRecent(long millis) {
    return parts.time().millis() - millis < SILENCE.toMillis();
  }

  /** Whether the cluster has been running ever since the branch's last file. */
  private boolean ranOn(List<Branch> labels) {
    return !labels.isEmpty()
        && labels.stream()
            .allMatch(each -> parts.witnesses().livedMillis(each) >= lastMillisOf(each));
  }

  private void refuseIfOwn(Branch rival) {
    if (parts.witnesses().know(rival, rival.beganMillis())) {
      throw new ApiException(
          409,
          "repository_conflict_exception",
          "another running copy of this cluster writes to the repository, so this one has had no log there since %s. Give this one a repository of its own, or stop the other for %d minutes"
              .formatted(Instant.ofEpochMilli(rival.givenUpMillis()), SILENCE.toMinutes()));
    }
  }

  /** The time of a branch's newest file. */
  long lastMillisOf(Branch branch) {
    return fileTimes(branch).reduce(branch.beganMillis(), Math::max);
  }

  private LongStream fileTimes(Branch branch) {
    List<SnapshotId> snapshots =
        archive.idsWithScratch().stream().filter(id -> branch.labels(id.uuid())).toList();
    return LongStream.concat(
        archive.read(snapshots).stream()
            .mapToLong(Branching::announcedFor)
            .filter(millis -> millis > 0),
        roundsOf(branch).mapToLong(Log::millisOf));
  }

  private Stream<String> roundsOf(Branch branch) {
    return new Log(archive.blobs())
        .rounds().stream().filter(round -> branch.labels(Log.uuidOf(round)));
  }

  static long announcedFor(Archive.Snapshot snapshot) {
    Archive.End end = snapshot.end();
    return end == null || end.manifest() == null ? 0 : end.millis();
  }
}
