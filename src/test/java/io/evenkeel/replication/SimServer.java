package io.evenkeel.replication;

import io.evenkeel.map.Bypass;
import io.evenkeel.map.CoordinatorClient;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.server.Replication;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.sim.SimNode;
import io.evenkeel.store.MemoryDisk;
import io.evenkeel.store.RecordStore;

/** One run of a simulated server: the real replication and record store, on a simulated disk. */
public record SimServer(
    SimNode node,
    Replica self,
    RecordStore store,
    SimIndex index,
    Replication replication,
    ReluctantPlacer placer) {

  /** Small, so that a few writes are enough to need a copy of several pieces. */
  public static final ReplicationParts.Limits LIMITS =
      new ReplicationParts.Limits(8 << 10, 1 << 20, 1 << 10);

  /** Starts a run that has been registered as {@code self}. */
  public static SimServer start(
      SimNode node,
      Replica self,
      MemoryDisk disk,
      MapSource maps,
      CoordinatorClient coordinators,
      Bypass bypass) {
    var store = new RecordStore(disk.mount(node), "simulated");
    var index = new SimIndex(node, store, maps);
    var placer = new ReluctantPlacer();
    var replication =
        new Replication(
            self,
            new ReplicationParts(
                node,
                node.network(),
                node.calls(),
                maps,
                coordinators,
                bypass,
                store,
                index,
                index,
                placer,
                node,
                new Headroom(),
                LIMITS));
    replication.start();
    return new SimServer(node, self, store, index, replication, placer);
  }
}
