package io.evenkeel.placement.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.placement.bank.Claim;
import io.evenkeel.placement.bank.Servers;
import io.evenkeel.placement.steering.Caps;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Leaders that never ask, and log whatever their passes allow, on three servers with one word. */
class PassesTest {
  private static final Claim GAIN = Claim.gaining(new long[] {1});
  private static final Claim LOSS = GAIN.reversed();
  private static final int LEADERS = 2;

  private static final class Cluster {
    final Servers servers;
    final SimWorld world;
    final List<Desk> desks = new ArrayList<>();
    final List<Passes> leaders = new ArrayList<>();

    /** With all that has been logged. */
    final int[] truth = {200, 200, 200};

    private final LocalCoordinator maps;
    private final List<SimNode> deskNodes = new ArrayList<>();
    private final Map<Integer, Address> ledBy = new HashMap<>();

    /** By server, the changes that have landed and are not counted yet. */
    private final List<List<Runnable>> uncounted =
        Stream.<List<Runnable>>generate(ArrayList::new).limit(3).toList();

    private long position;
    private int runs;
    private boolean exact = true;

    Cluster(long seed) {
      servers = new Servers(seed, new int[] {0, 200}, new int[] {0, 200}, new int[] {0, 200});
      world = servers.world;
      maps = new LocalCoordinator(FirstAssignment.example(3, LEADERS, 3, 1), servers.node(0));
      for (int id = 0; id < truth.length; id++) {
        openDesk(id);
      }
      for (int group = 0; group < LEADERS; group++) {
        leaders.add(newLeader(group));
      }
      servers.onRoom = () -> desks.forEach(Desk::roomChanged);
      servers.settle();
    }

    private void openDesk(int id) {
      SimNode node = world.boot(maps.current().server(id).address());
      deskNodes.add(id, node);
      desks.add(id, new Desk(id, node, node, servers.ledgers.get(id), () -> exact));
      desks.get(id).serve(node.calls(), node);
      desks.get(id).ledBy(Map.copyOf(ledBy));
    }

    /** The old one's writes are still being counted, and it gives nothing back. */
    Passes newLeader(int group) {
      SimNode node = world.boot(new Address("leader", ++runs));
      ledBy.put(group, node.self());
      desks.forEach(desk -> desk.ledBy(Map.copyOf(ledBy)));
      SteeredWords list = SteeredWords.NONE.revised(GAIN.gained(), new long[0]);
      return new Passes(node, node, maps, () -> list, runs);
    }

    /** It counts all that it has, and knows nothing of its loans. */
    void restart(int id) {
      List.copyOf(uncounted.get(id)).forEach(Runnable::run);
      uncounted.get(id).clear();
      deskNodes.remove(id).crash(/* silently= */ false);
      desks.remove(id);
      servers.restart(id);
      ServerInfo old = maps.current().server(id);
      maps.apply(
          new Command.RegisterServer(
              old.name(), old.address(), old.machine(), old.zone(), old.bootId() + 1));
      openDesk(id);
    }

    /** Returns whether it had a pass. It lands at once, and is counted after that time. */
    boolean write(int group, int server, Claim change, Duration delay) {
      Passes.Pass pass = leaders.get(group).issue(server, change, group, 0);
      if (pass != null) {
        leaders.get(group).logged(pass, ++position);
        truth[server] += change.gained().length - change.lost().length;
        var counted = new CompletableFuture<Void>();
        desks.get(server).landed(group, position, List.of(), counted);
        Runnable count =
            () -> {
              servers.count(server, change);
              counted.complete(null);
            };
        uncounted.get(server).add(count);
        world.after(
            delay,
            () -> {
              if (uncounted.get(server).remove(count)) {
                count.run();
              }
            });
      }
      return pass != null;
    }

    /** An entry of nobody's group lands while the server counts again, which recalls its loans. */
    void recall(int server) {
      exact = false;
      desks.get(server).landed(LEADERS, 0, List.of(), CompletableFuture.completedFuture(null));
      exact = true;
    }

    double ratio() {
      IntSummaryStatistics counts = Arrays.stream(truth).summaryStatistics();
      return counts.getMax() / Math.max(Means.FLOOR, counts.getAverage());
    }
  }

  @Test
  void onALevelClusterUnderOneWriteInFiftyHasToAsk() {
    var cluster = new Cluster(1);
    var random = new SplittableRandom(1);
    int asked = 0;

    for (int write = 0; write < 3_000; write++) {
      Claim change = write / 3 % 2 == 0 ? GAIN : LOSS;
      asked +=
          cluster.write(random.nextInt(LEADERS), write % 3, change, Duration.ofMillis(30)) ? 0 : 1;
      cluster.world.runFor(Duration.ofMillis(16));
    }

    assertThat(asked).isLessThan(60);
  }

  @Test
  void aLeaderThatFallsSilentGivesItsRoomBack() {
    var cluster = new Cluster(1);
    cluster.write(0, 0, GAIN, Duration.ZERO);
    cluster.world.runFor(Duration.ofSeconds(1));
    assertThat(cluster.desks.getFirst().isLending()).isTrue();

    cluster.world.runFor(Duration.ofSeconds(8));
    cluster.world.isolate(new Address("leader", 1));
    assertThat(cluster.write(0, 0, GAIN, Duration.ZERO)).isFalse();
    cluster.world.runFor(Duration.ofSeconds(12));

    assertThat(cluster.desks.getFirst().isLending()).isFalse();
  }

  @Test
  void aRecalledLoanIsRenewedOnlyIfItWasUsed() {
    var cluster = new Cluster(1);
    cluster.write(0, 0, GAIN, Duration.ZERO);
    cluster.write(1, 0, GAIN, Duration.ZERO);
    cluster.world.runFor(Duration.ofSeconds(1));
    assertThat(cluster.write(0, 0, GAIN, Duration.ZERO)).isTrue();
    cluster.world.runFor(Duration.ofMillis(100));

    cluster.recall(0);
    cluster.world.runFor(Duration.ofSeconds(2));

    assertThat(cluster.write(0, 0, GAIN, Duration.ZERO)).isTrue();
    assertThat(cluster.write(1, 0, GAIN, Duration.ZERO)).isFalse();
    cluster.world.runFor(Duration.ofMillis(100));
    assertThat(cluster.write(1, 0, GAIN, Duration.ZERO)).isTrue();
  }

  @Test
  void aLoanEndsWithItsServersRun() {
    var cluster = new Cluster(1);
    cluster.write(0, 1, GAIN, Duration.ZERO);
    cluster.world.runFor(Duration.ofSeconds(1));
    assertThat(cluster.write(0, 1, GAIN, Duration.ZERO)).isTrue();

    cluster.restart(1);

    assertThat(cluster.write(0, 1, GAIN, Duration.ZERO)).isFalse();
  }

  /** They pile the word on one server and take it off the others, and now and then undo that. */
  @ParameterizedTest
  @CsvSource({
    "1, false",
    "2, false",
    "3, false",
    "4, false",
    "5, false",
    "6, false",
    "7, true",
    "8, true",
    "9, true",
    "10, true",
    "11, true",
    "12, true"
  })
  void thePromiseHoldsThoughMessagesAreLostRepeatedAndLate(long seed, boolean nodesFail) {
    var cluster = new Cluster(seed);
    cluster.world.weather(
        new SimWorld.Weather(Duration.ofMillis(5), 0.1, Duration.ofMillis(500), 0.01, 0.1));
    var random = new SplittableRandom(seed);
    double worst = 0;

    for (int step = 0; step < 60_000; step++) {
      if (nodesFail && random.nextInt(300) == 0) {
        failSomething(cluster, random);
      }
      boolean undoes = step / 3_000 % 4 == 3 && cluster.truth[0] > cluster.truth[1];
      int server = random.nextInt(3);
      Duration uncounted = Duration.ofMillis(random.nextInt(50) == 0 ? 2_000 : random.nextInt(300));
      cluster.write(
          random.nextInt(LEADERS), server, (server == 0) != undoes ? GAIN : LOSS, uncounted);
      cluster.world.runFor(Duration.ofMillis(random.nextInt(20)));
      worst = Math.max(worst, cluster.ratio());
    }

    assertThat(worst).isBetween(1.24, Caps.LIMIT + 1e-9);
  }

  /** A replaced root goes on beside its successor. */
  private static void failSomething(Cluster cluster, SplittableRandom random) {
    if (random.nextInt(4) == 0) {
      int group = random.nextInt(LEADERS);
      cluster.leaders.set(group, cluster.newLeader(group));
      return;
    }
    if (random.nextBoolean()) {
      cluster.restart(random.nextInt(3));
    }
    cluster.servers.open(random.nextInt(3));
  }
}
