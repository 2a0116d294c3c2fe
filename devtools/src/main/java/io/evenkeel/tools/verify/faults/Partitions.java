package io.evenkeel.tools.verify.faults;

import io.evenkeel.tools.local.NodeFolder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Cut links. Clients still reach every router, so both sides of a cut keep being asked. */
final class Partitions {
  private static final int RANDOM_CUTS = 6;
  private static final int MAJORITY_SECONDS = 16;

  private Partitions() {}

  static void zoneWithRouter(Stage stage) {
    var island = new ArrayList<>(stage.anyZone());
    island.add(stage.pick("router"));
    stage.isolate(island, stage::linger);
  }

  /**
   * Two of each group's three members keep each other and a router. The third keeps the
   * coordinators, and has time to find a new partner and take writes.
   */
  static void majorityFromCoordinators(Stage stage) {
    var script = new Script(stage);
    script.insist(0, script.puts(1));
    var island = new ArrayList<>(stage.allBut(stage.anyZone(), "server"));
    island.add(stage.cluster.node("router-0"));
    var requests = new ArrayList<CompletableFuture<?>>();
    stage.isolate(
        island,
        () -> {
          for (int second = 0; second < MAJORITY_SECONDS; second++) {
            requests.add(script.scatter(1, script.puts(2)));
            requests.add(script.peek(0));
            Stage.sleep(1000);
          }
        });
    requests.forEach(CompletableFuture::join);
    script.insist(0, script.puts(2));
  }

  /** A server cannot be heard, or cannot hear. One router is spared, and may go on trusting it. */
  static void oneWay(Stage stage) {
    List<NodeFolder> server = stage.pick(1, "server");
    List<NodeFolder> rest = stage.allBut(stage.pick(1, "router"), "");
    if (stage.random.nextBoolean()) {
      stage.network.cut(server, rest, stage::linger);
    } else {
      stage.network.cut(rest, server, stage::linger);
    }
  }

  /** One-way cuts pile up and then heal one by one, so that no two nodes see the same cluster. */
  static void atRandom(Stage stage) {
    pileUp(stage, RANDOM_CUTS);
  }

  private static void pileUp(Stage stage, int cuts) {
    if (cuts == 0) {
      stage.linger();
      return;
    }
    stage.network.cut(
        stage.pick(2, "server"),
        stage.pick(3, ""),
        () -> {
          Stage.sleep(stage.random.nextInt(2000));
          pileUp(stage, cuts - 1);
        });
    Stage.sleep(stage.random.nextInt(1000));
  }
}
