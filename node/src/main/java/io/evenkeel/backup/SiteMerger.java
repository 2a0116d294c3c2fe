package io.evenkeel.backup;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Lists;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.Sites;
import io.evenkeel.snapshot.blob.Blobs;
import io.evenkeel.snapshot.work.Witness.NotedHere;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the {@linkplain Sites.Site#disks names of disks} that are all this cluster's. It gets a
 * second if only copied servers answer when a label begins, or if two routers begin one each on new
 * disks. A label that a server noted on the disk that it still has is no copy's. Confined to one
 * thread.
 */
final class SiteMerger {
  private final SnapshotParts parts;

  /** Those about which every server in {@link #heard} has answered. */
  private List<Branch> askedLabels = List.of();

  private List<Replica> heard = List.of();

  SiteMerger(SnapshotParts parts) {
    this.parts = parts;
  }

  /** Does nothing unless there is a new label, or a running server that has not been heard. */
  void merge(Blobs blobs, Branches branches, Branch present) {
    ClusterMap map = parts.coordination().map();
    List<Branch> labels =
        branches.all().stream().filter(label -> label.cluster() == Branch.clusterOf(map)).toList();
    List<ServerInfo> live = map.servers().stream().filter(ServerInfo::live).toList();
    if (map.featureLevel() < Sites.LEVEL
        || labels.size() < 2
        || (labels.equals(askedLabels)
            && heard.containsAll(Lists.map(live, ServerInfo::replica)))) {
      return;
    }
    Sites sites = Sites.in(blobs);
    List<ServerInfo> answered = live;
    if (disksOf(labels.stream(), sites).size() > 1) {
      Map<Integer, NotedHere> replies =
          parts.witnesses().askDisks(Lists.map(labels, Branch::label));
      Set<String> noted =
          replies.values().stream()
              .flatMap(each -> each.labels().stream())
              .collect(Collectors.toSet());
      List<String> own =
          disksOf(
              labels.stream().filter(each -> each.equals(present) || noted.contains(each.label())),
              sites);
      own.stream().skip(1).forEach(disks -> Sites.merge(own.getFirst(), disks, blobs));
      answered = live.stream().filter(server -> replies.containsKey(server.id())).toList();
    }
    askedLabels = labels;
    heard = Lists.map(answered, ServerInfo::replica);
  }

  private static List<String> disksOf(Stream<Branch> labels, Sites sites) {
    return labels
        .flatMap(each -> sites.of(each).stream())
        .map(Sites.Site::disks)
        .distinct()
        .toList();
  }
}
