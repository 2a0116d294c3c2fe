package io.evenkeel.tools.verify.faults;

import io.evenkeel.tools.local.NodeFolder;
import io.evenkeel.tools.verify.history.BlockKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.IOUtils;

/**
 * Faults in a set order, most of them reported by users of other engines. They only act; the
 * checker judges.
 */
final class Scenarios {
  private Scenarios() {}

  /** An old externally versioned edit is replayed after a delete and a full restart. */
  static void replayAfterDelete(Stage stage) {
    var script = new Script(stage);
    script.insist(0, script.puts(1));
    script.insist(0, script.deletes(2));
    stage.crash(stage.all(""));
    stage.awaitGreen();
    script.insist(1, script.puts(1));
    script.read();
  }

  /** A replica misses a delete, returns, and must then stand in for each of the others. */
  static void missedDelete(Stage stage) {
    var script = new Script(stage);
    script.insist(0, script.puts(1));
    int zone = stage.random.nextInt(3);
    Stage.kill(stage.zone(zone));
    script.insist(0, script.deletes(2));
    for (int other = 1; other <= 2; other++) {
      stage.cluster.startAll();
      script.read();
      stage.awaitGreen();
      Stage.kill(stage.zone(zone + other));
      script.read();
    }
    stage.cluster.startAll();
  }

  /** A leader and a router are cut off from the rest, but not from clients. */
  static void cutOffLeader(Stage stage) {
    var script = new Script(stage);
    script.insist(0, script.puts(1));
    script.read();
    var requests = new ArrayList<CompletableFuture<?>>();
    stage.isolate(
        List.of(stage.pick("server"), stage.cluster.node("router-0")),
        () -> {
          script.insist(1, script.puts(2));
          requests.add(script.peek(0));
          requests.add(script.scatter(0, script.puts(3)));
          Stage.sleep(5000);
        });
    requests.forEach(CompletableFuture::join);
    script.insist(0, script.puts(3));
    script.read();
  }

  /** A replica restarts just after a bulk, and its leader is killed before it has caught up. */
  static void restartThenLeader(Stage stage) {
    var script = new Script(stage);
    List<NodeFolder> servers = stage.pickNeighbours();
    script.insist(0, script.puts(1));
    servers.getFirst().kill();
    stage.cluster.startAll();
    Stage.sleep(stage.random.nextInt(1000));
    servers.getLast().kill();
    script.read();
    stage.linger();
    stage.cluster.startAll();
    script.read();
  }

  /**
   * The very last write reaches one server alone, and everything then crashes. That server loses
   * its disk, so the write must not have been acknowledged.
   */
  static void brokenLastWrite(Stage stage) throws IOException {
    var script = new Script(stage);
    script.insist(0, script.puts(1));
    stage.workload.hush(true);
    Stage.sleep(500);
    NodeFolder leader = stage.pick("server");
    stage.allBut(List.of(leader), "server").forEach(NodeFolder::pause);
    CompletableFuture<?> last = script.scatter(0, script.puts(2));
    Stage.sleep(1000);
    Stage.kill(stage.all("server"));
    IOUtils.rm(leader.data());
    stage.cluster.startAll();
    last.join();
    stage.awaitGreen();
    script.read();
    stage.crash(stage.anyZone());
    script.read();
    stage.workload.hush(false);
    script.insist(0, script.puts(3));
  }

  /**
   * A coordinator restarts, and the moment that health is green another zone dies. Writes must
   * resume while it is still down, which takes the restarted coordinator's vote.
   */
  static void coordinatorThenZone(Stage stage) {
    var script = new Script(stage);
    int zone = stage.random.nextInt(3);
    stage.crash(List.of(stage.cluster.node("coordinator-" + zone)));
    stage.awaitGreen();
    Stage.kill(stage.zone(zone + stage.random.nextInt(1, 3)));
    script.insist(0, script.puts(1));
    stage.cluster.startAll();
  }

  /**
   * Fields are added while a router is cut off. It is sent listings that have them, and a search of
   * one that is 2 s old, and is let back while they wait.
   */
  static void trailingRouter(Stage stage) {
    var searched = new Script(stage, BlockKind.DYNAMIC);
    var written = List.of(new Script(stage, BlockKind.LAX), new Script(stage, BlockKind.STRICT));
    var requests = new ArrayList<CompletableFuture<?>>();
    stage.isolate(
        List.of(stage.cluster.node("router-0")),
        () -> {
          searched.insist(1, searched.puts(1));
          written.forEach(script -> script.declare(1));
          Stage.sleep(2100);
          requests.add(searched.peek(0));
          written.forEach(script -> requests.add(script.send(0, script.puts(1))));
          Stage.sleep(stage.random.nextInt(1000));
        });
    requests.forEach(CompletableFuture::join);
    Stage.sleep(2100);
    written.forEach(Script::read);
  }

  /** A router freezes with a bulk in hand, and wakes after it was resent and then deleted. */
  static void resentBulk(Stage stage) {
    var script = new Script(stage);
    var originals = new ArrayList<CompletableFuture<?>>();
    originals.add(script.send(0, script.puts(1)));
    Stage.freeze(
        List.of(stage.cluster.node("router-0")),
        () -> {
          // The first may have got through before the freeze. This one cannot.
          originals.add(script.send(0, script.puts(1)));
          script.insist(1, script.puts(1));
          script.insist(1, script.deletes(2));
          stage.linger();
        });
    originals.forEach(CompletableFuture::join);
    script.read();
  }
}
