package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.MapSource;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Starved servers keep a frame waiting for seconds, and then refuse one group. None has failed. */
class LateRefusalsTest {
  private static final int SERVERS = 12;

  private final FanOutRig rig = new FanOutRig(1, SERVERS, 0);
  private final CompletableFuture<Boolean> turn = new CompletableFuture<>();

  @BeforeEach
  void starve() {
    for (int server = 0; server < SERVERS; server++) {
      rig.confirmations.put(server, turn);
      rig.guards.put(server, (group, _, _) -> group != 0);
    }
  }

  @Test
  void aBriefRefusalAsInASplitIsWaitedOutHoweverOldTheFrameIs() {
    var answer = rig.begin(rig.shares());
    rig.world.runFor(Duration.ofSeconds(3));
    turn.complete(true);
    rig.world.runFor(Duration.ofMillis(500));
    rig.guards.clear();

    assertThat(rig.world.runUntil(answer::isDone, Duration.ofSeconds(1))).isTrue();
    rig.assertComplete(answer.join());
  }

  @Test
  void aFrameThatMustStartAgainOnANewerMapDoesNotWaitForItsSlowestServer() {
    int slowest =
        IntStream.range(0, SERVERS)
            .filter(server -> !rig.map.group(0).members().contains(server))
            .findFirst()
            .orElseThrow();
    rig.confirmations.put(slowest, new CompletableFuture<>());
    var answer = rig.begin(rig.shares());
    rig.maps.apply(new Command.Drain(0));
    rig.world.runFor(MapSource.KEPT.plusSeconds(1));
    turn.complete(true);

    assertThat(rig.world.runUntil(answer::isDone, Duration.ofSeconds(1))).isTrue();
    assertThat(answer.join().coverage().outdated()).isTrue();
    rig.assertExactlyOnce(answer.join());
  }
}
