package io.evenkeel.sim.cluster;

import io.evenkeel.sim.SimDisk;
import io.evenkeel.store.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Steps of a {@link BackupScript} that stop the whole cluster, and swap its disks. */
final class OldDisks {
  static final String UNLOGGED = "{'type': 'fs', 'settings': {'location': 'r'}}";

  private OldDisks() {}

  /** Those of the listings that a restore gives. */
  static List<Integer> ids(BackupScript run, Object until) {
    var _ = run.restoredUntil(until);
    return takeIds(run);
  }

  static List<Integer> givenUpIds(BackupScript run, Object until) {
    var _ = run.restoreGivenUp(until);
    return takeIds(run);
  }

  private static List<Integer> takeIds(BackupScript run) {
    List<String> ids = run.ok("GET", "/copy/_search", "").findValuesAsText("_id");
    run.ok("DELETE", "/copy", "");
    return ids.stream().map(Integer::valueOf).sorted().toList();
  }

  /** Returns what puts the copies back. */
  static Runnable copyDisks(BackupScript run) {
    var images = new ArrayList<Runnable>();
    whileStopped(run, () -> images.add(imagesOf(run)));
    run.pass(15);
    return () -> whileStopped(run, images.getFirst());
  }

  /** Returns what gives the stopped nodes their disks as they are now. */
  static Runnable imagesOf(BackupScript run) {
    var steps = new ArrayList<Runnable>();
    for (ServerProcess server : run.cluster.servers) {
      MemoryDisk copy = server.disk.backup();
      steps.add(() -> server.disk = copy.backup());
    }
    for (int i = 0; i < run.cluster.coordinators.count(); i++) {
      SimDisk disk = run.cluster.coordinators.disk(i);
      byte[] copy = disk.read();
      steps.add(() -> disk.restore(copy));
    }
    steps.add(run::wentBack);
    return () -> steps.forEach(Runnable::run);
  }

  static void whileStopped(BackupScript run, Runnable meanwhile) {
    stop(run);
    run.operator.kill();
    meanwhile.run();
    start(run, run.cluster.servers);
    run.cluster.awaitRest(SeededRun.RECOVERY_LIMIT);
  }

  static void stop(BackupScript run) {
    SimCluster cluster = run.cluster;
    cluster.routers.forEach(RouterProcess::kill);
    cluster.servers.forEach(ServerProcess::kill);
    IntStream.range(0, cluster.coordinators.count()).forEach(cluster.coordinators::kill);
  }

  static void start(BackupScript run, List<ServerProcess> servers) {
    SimCluster cluster = run.cluster;
    cluster.maps.forget();
    IntStream.range(0, cluster.coordinators.count()).forEach(cluster.coordinators::start);
    servers.forEach(ServerProcess::start);
    cluster.routers.forEach(RouterProcess::startIfDown);
  }
}
