package io.evenkeel.server;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.index.ServerIndexes;
import io.evenkeel.map.Replica;
import io.evenkeel.redefine.Redefiner;
import io.evenkeel.statistics.Publisher;
import io.evenkeel.tasks.TaskBoard;
import io.evenkeel.vitals.DiskReport;
import io.evenkeel.vitals.Troubles;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Supplier;

/**
 * A registered server's parts around its real search index, as they run in a process or a
 * simulator.
 */
public record IndexedServer(ServerIndexes index, ServerWiring wiring) implements AutoCloseable {
  /** The server takes no part in its groups until its wiring is started. */
  public static IndexedServer of(
      ClusterConfig cluster,
      Replica self,
      ServerWiring.Host host,
      Supplier<List<DiskReport>> disks,
      InstantSource time) {
    var index =
        ServerIndexes.start(
            host.folder().resolve("index"),
            cluster.clusterId(),
            self.server(),
            host.store(),
            host.maps(),
            host.headroom());
    var wiring =
        new ServerWiring(
            cluster,
            self,
            host,
            new ServerWiring.Index(
                index,
                index,
                new ServedShares(index),
                index::readHeld,
                index::readServed,
                index::position));
    wiring.findTroublesWith(() -> new Troubles(index.unsearchable(), disks.get()));
    Redefiner.start(
        new Redefiner.Parts(
            host.threads().loop("redefiner"),
            wiring.tree(),
            host.maps(),
            host.coordinators(),
            TaskBoard.serve(host.calls(), host.loop(), host.maps(), wiring.tree()),
            edition -> Publisher.count(edition, host.calls(), host.network().self()),
            time),
        new Redefiner.Local(
            index::build,
            index::position,
            edition -> wiring.replication().cutoffs(edition.indexId(), edition.number())));
    return new IndexedServer(index, wiring);
  }

  /** Stop replication first, and close the store afterwards. */
  @Override
  public void close() {
    wiring.close();
    index.close();
  }
}
