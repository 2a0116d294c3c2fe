package io.evenkeel.snapshot;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.snapshot.blob.Blobs;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The branches in a repository, in order of number. Each is stored before any file of it, so list
 * them after the files that they are to place.
 *
 * @param rivals the labels that a copy of a cluster began while the cluster itself ran on. No log
 *     leads to them
 */
public record Branches(List<Branch> all, List<Branch> rivals) {
  public static Branches in(Blobs blobs) {
    Set<String> files = blobs.list(Branch.FOLDER).keySet();
    List<Branch> all =
        files.stream()
            .flatMap(file -> Branch.storedAs(file).stream())
            .sorted(Comparator.comparingInt(Branch::number).thenComparingLong(Branch::beganMillis))
            .toList();
    return new Branches(
        all, all.stream().filter(each -> files.contains(each.rivalFile())).toList());
  }

  public Optional<Branch> of(SnapshotId snapshot) {
    return labelling(snapshot.uuid());
  }

  /** For the file of a round. */
  public Optional<Branch> of(String file) {
    return labelling(Log.uuidOf(file));
  }

  private Optional<Branch> labelling(String uuid) {
    return all.stream().filter(branch -> branch.labels(uuid)).findFirst();
  }

  public int numberOf(SnapshotId snapshot) {
    return of(snapshot).map(this::numberOf).orElse(0);
  }

  /** For the file of a round, or of global changes. */
  public int numberOf(String file) {
    return of(file).map(this::numberOf).orElse(0);
  }

  /** A rival's is negative and its own, so that its files are never read with any other's. */
  private int numberOf(Branch branch) {
    return rivals.contains(branch)
        ? branch.label().hashCode() | Integer.MIN_VALUE
        : branch.number();
  }

  public boolean isRivals(String file) {
    return numberOf(file) < 0;
  }

  /** Its own line, without rivals. */
  public List<Branch> ofCluster(long cluster) {
    return all.stream()
        .filter(each -> each.cluster() == cluster && !rivals.contains(each))
        .toList();
  }

  public List<Branch> rivalsOf(ClusterMap map) {
    return rivals.stream().filter(each -> each.cluster() == Branch.clusterOf(map)).toList();
  }

  public boolean isRivals(SnapshotId snapshot) {
    return numberOf(snapshot) < 0;
  }

  /** The cluster's last branch, under each of its labels. */
  public List<Branch> newest(ClusterMap map) {
    List<Branch> own = ofCluster(Branch.clusterOf(map));
    return own.stream().filter(branch -> branch.number() == own.getLast().number()).toList();
  }

  /** The number for the branch that is to follow that one. */
  public int numberAfter(Branch last) {
    return 1
        + all.stream()
            .filter(each -> each.cluster() == last.cluster())
            .mapToInt(Branch::number)
            .reduce(last.number(), Math::max);
  }

  /** Whether that cluster took the snapshot, though its map may have forgotten the indexes. */
  public boolean isOf(Archive.Snapshot snapshot, ClusterMap map) {
    return !isRivals(snapshot.id())
        && (snapshot.indexes().stream().anyMatch(index -> index.isOf(map))
            || of(snapshot.id())
                .filter(branch -> branch.cluster() == Branch.clusterOf(map))
                .isPresent());
  }
}
