package io.evenkeel.rescue;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.store.GroupState;
import io.evenkeel.store.KeptMap;
import io.evenkeel.store.RocksFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * A store that was set aside and is in the way: its {@link Rescue} has not ended, or it takes more
 * of the disk than is free.
 *
 * @param map the newest that can be read of it
 * @param states by group, the furthest that its files say it had got
 */
public record DamagedStore(Path path, ClusterMap map, Map<Integer, GroupState> states) {
  /** Those of that server beside its folder. It reads all their files, and writes none. */
  public static List<DamagedStore> beside(
      Path folder, String clusterId, String server, long freeBytes) throws IOException {
    var found = new ArrayList<DamagedStore>();
    for (RocksFolder aside : new RocksFolder(folder).asides()) {
      if (!aside.isUnrescued() && aside.bytes() <= freeBytes) {
        continue;
      }
      var gleaning = new Gleaning(aside);
      KeptMap.Kept kept = Objects.requireNonNullElse(gleaning.kept(), KeptMap.LOST);
      if (gleaning.mayBeOf(clusterId) && kept.suits(server)) {
        var states = new TreeMap<Integer, GroupState>();
        gleaning.groups().forEach(group -> states.put(group, gleaning.state(group)));
        found.add(new DamagedStore(aside.path(), kept.map(), states));
      }
    }
    return found;
  }

  public void delete() throws IOException {
    new RocksFolder(path).delete();
  }
}
