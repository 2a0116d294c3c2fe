package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An answer with an edit that is not yet due reaches no client before it is. */
class EarlyAnswersTest {
  private static final Duration EARLY = Duration.ofMillis(700);
  private static final Duration LIMIT = Duration.ofSeconds(2);

  @ParameterizedTest
  @ValueSource(ints = {0, 6, 40})
  void itsAskerKeepsIt(int otherRouters) {
    var rig = new FanOutRig(1, 12, otherRouters);
    rig.dueNanos = rig.world.nowNanos() + EARLY.toNanos();

    rig.assertComplete(rig.search(LIMIT));
    assertThat(rig.world.nowNanos()).isGreaterThanOrEqualTo(rig.dueNanos);
  }

  /** The spare's own request may find another view, which has no such edit. */
  @Test
  void soDoesASpareThatGetsItFromTheServersMemory() {
    var rig = new FanOutRig(1, 4, 6);
    rig.search(LIMIT);
    rig.plansRun = 0;
    long dueNanos = rig.world.nowNanos() + EARLY.toNanos();
    rig.dueNanos = dueNanos;
    var answer = rig.begin(rig.shares());
    rig.world.runUntil(() -> rig.plansRun == rig.servers.size(), LIMIT);
    rig.dueNanos = 0;
    rig.firstAsked().pause();

    assertThat(rig.world.runUntil(answer::isDone, LIMIT)).isTrue();
    assertThat(rig.plansRun).as("plans run, so none again").isEqualTo(rig.servers.size());
    assertThat(rig.world.nowNanos()).isGreaterThanOrEqualTo(dueNanos);
  }
}
