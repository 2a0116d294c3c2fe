package io.evenkeel.backup;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.GlobalLog;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Timeline;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the indexes that took the names of a snapshot's, though they may be deleted by now too.
 * Confined to one thread.
 */
final class Successors {
  private final SnapshotParts parts;
  private final Archive archive;
  private final Archive.Snapshot snapshot;
  private final Map<Integer, Timeline> byBranch = new HashMap<>();

  Successors(SnapshotParts parts, Archive archive, Archive.Snapshot snapshot) {
    this.parts = parts;
    this.archive = archive;
    this.snapshot = snapshot;
  }

  /** The other index that was open under a deleted one's name at that time, on that branch. */
  Optional<IndexId> of(IndexId deleted, int branch, long millis) {
    ClusterMap map = parts.coordination().map();
    // No timeline has the times before an upgrade.
    return map.indexes().stream()
        .filter(
            live ->
                live.name().equals(deleted.name())
                    && live.createdMillis() < millis
                    && RestoreNote.isWhole(live.definition())
                    && deleted.isOf(map))
        .map(IndexId::of)
        .findAny()
        .or(() -> byBranch.computeIfAbsent(branch, this::read).holderOf(deleted.name(), millis))
        .filter(holder -> !holder.equals(deleted));
  }

  /** The servers add what has not been shipped, if they are on that branch. */
  private Timeline read(int branch) {
    ClusterMap map = parts.coordination().map();
    var timeline = new Timeline();
    new GlobalLog(archive.blobs()).after(snapshot, branch, true).forEach(timeline::add);
    Branches branches = Branches.in(archive.blobs());
    if (branches.isOf(snapshot, map)
        && branches.newest(map).stream().allMatch(newest -> newest.number() == branch)) {
      var seen = new DefinitionHistory(parts.calls());
      seen.learn(map);
      seen.global().forEach(timeline::add);
    }
    return timeline;
  }
}
