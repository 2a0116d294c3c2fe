package io.evenkeel.coordinator;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapState;
import java.nio.file.Path;
import java.util.List;

/** Turns a stopped coordinator's store into a backup from before its first index was created. */
public final class OlderMaps {
  private OlderMaps() {}

  /** The store must have that index in a checkpoint. */
  public static void rollBack(Path data) {
    var file = new RecordFile(new FileDisk(data));
    file.replace(
        file.read().stream()
            .filter(record -> !(record instanceof Stored.Entry))
            .map(record -> record instanceof Stored.Checkpoint saved ? older(saved) : record)
            .toList());
  }

  private static Stored older(Stored.Checkpoint saved) {
    ClusterMap map = saved.state().map();
    long version = map.indexes().getFirst().id() - 1;
    var older = new ClusterMap(version, map.servers(), map.groups(), List.of(), List.of());
    return new Stored.Checkpoint(saved.position(), saved.roster(), MapState.Snapshot.of(older));
  }
}
