package io.evenkeel.server;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.index.ServerIndexes;
import io.evenkeel.map.Replica;
import io.evenkeel.pinned.PinnedSearch;
import io.evenkeel.placement.TreeBalanceClient;
import io.evenkeel.redefine.Redefiner;
import io.evenkeel.replication.server.Replication;
import io.evenkeel.snapshot.blob.Storage;
import io.evenkeel.snapshot.work.AgreedClock;
import io.evenkeel.snapshot.work.LocalCopies;
import io.evenkeel.snapshot.work.SeenDefinitions;
import io.evenkeel.snapshot.work.Shipper;
import io.evenkeel.snapshot.work.Uploader;
import io.evenkeel.snapshot.work.Witness;
import io.evenkeel.snapshot.work.Work;
import io.evenkeel.snapshot.work.Workshop;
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
      Storage storage,
      InstantSource time) {
    var index =
        ServerIndexes.start(
            host.indexFolder(), self.server(), host.store(), host.maps(), host.headroom());
    var pinned =
        PinnedSearch.start(
            self.server(),
            host.threads().loop("views"),
            host.calls(),
            host.maps(),
            host.store(),
            index);
    var wiring =
        new ServerWiring(
            cluster,
            self,
            host,
            new ServerWiring.Index(
                index,
                index,
                new ServedShares(index, pinned),
                index::readHeld,
                index::readServed,
                index::position));
    AgreedClock agreed = AgreedClock.start(host.calls(), host.loop(), host.maps(), time);
    wiring
        .replication()
        .history()
        .start(host.loop(), () -> Shipper.dateEntry(host.maps().current(), agreed));
    wiring.replication().history().keepAfter(() -> Shipper.shippedMillis(host.maps().current()));
    wiring.findTroublesWith(
        () ->
            Troubles.of(
                host.maps().current().server(self.server()).name(),
                index.unsearchable(),
                disks.get(),
                index.memory()));
    Redefiner.start(
        new Redefiner.Parts(
            host.threads().loop("redefiner"),
            wiring.tree(),
            host.maps(),
            host.coordinators(),
            TaskBoard.serve(host.calls(), host.loop(), host.maps(), wiring.tree()),
            edition -> Publisher.count(edition, host.calls(), host.network().self()),
            cluster.placement() == ClusterConfig.Placement.TWO_CHOICE
                ? new TreeBalanceClient(wiring.tree(), host.maps())::isLevel
                : null,
            time),
        new Redefiner.Local(
            index::build,
            index::position,
            edition -> wiring.replication().cutoffs(edition.indexId(), edition.number())));
    serveSnapshots(host, wiring, storage, agreed);
    return new IndexedServer(index, wiring);
  }

  private static void serveSnapshots(
      ServerWiring.Host host, ServerWiring wiring, Storage storage, AgreedClock time) {

    Replication replication = wiring.replication();
    var copies =
        new LocalCopies(
            new LocalCopies.Source(replication::scan, replication::leasedState, host.store()),
            host.loop(),
            host.maps()::current,
            host.headroom(),
            wiring::searches);
    SeenDefinitions.serve(host.calls(), host.loop(), host.maps(), host.store(), time);
    Witness.serve(host.calls(), host.loop(), host.store().fileNotes, time::millis);
    var workshop = new Workshop(host.loop(), host.calls(), storage);
    workshop.offerByRepository(
        Work.Upload.class,
        () -> host.threads().backgroundPool("snapshot", 1),
        new Uploader(copies));
    var shipper =
        new Shipper(
            copies,
            replication.history(),
            (server, recall, permit) ->
                workshop.ask(
                    host.maps().current().server(server).address(),
                    recall,
                    Work.Shipped.class,
                    permit),
            time,
            time::dispute);
    workshop.offerByRepository(
        Work.Ship.class, () -> host.threads().backgroundPool("log-shipping", 1), shipper);
    workshop.offerByRepository(
        Work.FindWrite.class,
        () -> host.threads().backgroundPool("log-search", 1),
        (find, _, _) -> shipper.find(find));
    // Two leaders may wait for each other, so this has a thread of its own.
    workshop.offerByRepository(
        Work.Recall.class, () -> host.threads().backgroundPool("log-recall", 1), shipper::recall);
  }

  /** Stop replication first, and close the store afterwards. */
  @Override
  public void close() {
    wiring.close();
    index.close();
  }
}
