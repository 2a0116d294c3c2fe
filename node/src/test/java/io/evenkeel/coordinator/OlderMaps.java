package io.evenkeel.coordinator;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Lineage;
import io.evenkeel.map.MapState;
import io.evenkeel.sim.SimDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Turns a stopped coordinator's store into a backup from before its first index was created. */
public final class OlderMaps {
  private OlderMaps() {}

  /** The store must have that index in a checkpoint. */
  public static void rollBack(Path data) {
    var file = new RecordFile(new FileDisk(data));
    file.replace(
        file.read().stream()
            .map(RecordFile.Encoded::decode)
            .filter(record -> !(record instanceof Stored.Entry))
            .map(record -> record instanceof Stored.Checkpoint saved ? older(saved) : record));
  }

  static ClusterMap withUndatedPins(ClusterMap map, List<String> words) {
    var lineage = new Lineage(map.lineage().founding(), map.lineage().deleted());
    return new ClusterMap(
        map.version(), map.servers(), map.groups(), map.indexes(), words, lineage);
  }

  /** The store with one more entry, which replaces its map. */
  static byte[] endingIn(ClusterMap map, byte[] store) {
    var disk = new SimDisk();
    disk.replace(store);
    var file = new RecordFile(disk);
    var records = new ArrayList<>(file.read().stream().map(RecordFile.Encoded::decode).toList());
    var last =
        (Stored.Entry) records.stream().filter(Stored.Entry.class::isInstance).toList().getLast();
    records.add(
        new Stored.Entry(
            last.index() + 1, last.term(), new Operation.Inherit(MapState.Snapshot.of(map))));
    file.replace(records.stream());
    return disk.read();
  }

  private static Stored older(Stored.Checkpoint saved) {
    ClusterMap map = saved.state().map();
    long version = map.indexes().getFirst().id() - 1;
    var older = new ClusterMap(version, map.servers(), map.groups(), List.of(), List.of());
    return new Stored.Checkpoint(saved.position(), saved.roster(), MapState.Snapshot.of(older));
  }
}
