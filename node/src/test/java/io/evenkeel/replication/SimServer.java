package io.evenkeel.replication;

import io.evenkeel.map.Bypass;
import io.evenkeel.map.CoordinatorClient;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.server.Replication;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.sim.SimNode;
import io.evenkeel.store.MemoryDisk;
import io.evenkeel.store.RecordStore;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/** One run of a simulated server: the real replication and record store, on a simulated disk. */
public record SimServer(
    SimNode node,
    Replica self,
    RecordStore store,
    SimIndex index,
    Replication replication,
    ReluctantPlacer placer,
    AtomicReference<Double> idlePart) {

  /** Small, so that a few writes are enough to need a copy of several pieces. */
  public static final ReplicationParts.Limits LIMITS =
      new ReplicationParts.Limits(8 << 10, 1 << 20, 1 << 10, 512 << 10);

  /** A scenario sends the notices itself. */
  record Watcher(long secret) implements ExitWatch {
    @Override
    public void notifyOnExit(List<Address> neighbours) {}
  }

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
    var placer = new ReluctantPlacer(node);
    var idlePart = new AtomicReference<>(Double.NaN);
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
                (_, queries, writes) -> firstMatches(queries, writes),
                node,
                new Headroom(),
                idlePart::get,
                LIMITS));
    replication.watchExitWith(new Watcher(secretOf(self)));
    replication.start();
    return new SimServer(node, self, store, index, replication, placer, idlePart);
  }

  static long secretOf(Replica run) {
    return run.bootId() * 31 + run.server();
  }

  /** A simulated query matches the listings that have just its bytes. */
  private static DeleteQuery.Matches firstMatches(List<DeleteQuery> queries, List<WriteOp> writes) {
    var first = new HashMap<String, Integer>();
    for (int place = 0; place < queries.size(); place++) {
      byte[] plan = queries.get(place).plan();
      for (WriteOp write : writes) {
        if (plan.length == 0 || Arrays.equals(plan, write.source())) {
          first.putIfAbsent(write.id(), place);
        }
      }
    }
    return new DeleteQuery.Matches(first, queries.size());
  }
}
