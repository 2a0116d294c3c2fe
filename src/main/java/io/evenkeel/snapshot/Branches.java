package io.evenkeel.snapshot;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.snapshot.blob.Blobs;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The branches in a repository, in order of number. Each is stored before any file of it, so list
 * them after the files that they are to place.
 */
public record Branches(List<Branch> all) {
  public static Branches in(Blobs blobs) {
    return new Branches(
        blobs.list(Branch.FOLDER).keySet().stream()
            .flatMap(file -> Branch.storedAs(file).stream())
            .sorted(Comparator.comparingInt(Branch::number).thenComparingLong(Branch::beganMillis))
            .toList());
  }

  public Optional<Branch> of(SnapshotId snapshot) {
    return labelling(snapshot.uuid());
  }

  private Optional<Branch> labelling(String uuid) {
    return all.stream().filter(branch -> branch.labels(uuid)).findFirst();
  }

  public int numberOf(SnapshotId snapshot) {
    return of(snapshot).map(Branch::number).orElse(0);
  }

  /** For the file of a round, or of global changes. */
  public int numberOf(String file) {
    return labelling(Log.uuidOf(file)).map(Branch::number).orElse(0);
  }

  public List<Branch> ofCluster(long cluster) {
    return all.stream().filter(branch -> branch.cluster() == cluster).toList();
  }

  /** The cluster's last branch, under each of its labels. */
  public List<Branch> newest(ClusterMap map) {
    List<Branch> own = ofCluster(Branch.clusterOf(map));
    return own.stream().filter(branch -> branch.number() == own.getLast().number()).toList();
  }

  /** Whether that cluster took the snapshot, though its map may have forgotten the indexes. */
  public boolean isOf(Archive.Snapshot snapshot, ClusterMap map) {
    return snapshot.indexes().stream().anyMatch(index -> index.isOf(map))
        || of(snapshot.id())
            .filter(branch -> branch.cluster() == Branch.clusterOf(map))
            .isPresent();
  }
}
