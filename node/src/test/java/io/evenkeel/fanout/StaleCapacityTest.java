package io.evenkeel.fanout;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hedges are weighed by the servers' capacity, so a wrong figure must not use up their budget. */
class StaleCapacityTest {
  private final FanOutRig rig = new FanOutRig(1, 12, 0);

  @ParameterizedTest
  @ValueSource(ints = {60, 600})
  void serversThatRefuseAFrameAfterAnIdleSpellAreStillCovered(int idleSeconds) {
    assertQuick();
    rig.world.runFor(Duration.ofSeconds(idleSeconds));
    rig.guards.put(0, (_, _, _) -> false);
    rig.guards.put(3, (_, _, _) -> false);
    assertQuick();
    rig.guards.clear();

    assertFrozenServersAreCovered();
  }

  @Test
  void soAreThoseThatGetManyQuickSearchesAfterASlowOne() {
    rig.map.servers().forEach(each -> rig.searchTimes.put(each.id(), Duration.ofSeconds(2)));
    rig.assertComplete(rig.search(Duration.ofSeconds(3)));
    rig.searchTimes.clear();
    rig.world.runFor(Duration.ofSeconds(60));
    rig.servers.get(1).pause();
    for (int search = 0; search < 200; search++) {
      var _ = rig.begin(10);
    }
    rig.world.runFor(Duration.ofSeconds(2));
    rig.servers.get(1).resume();
    rig.world.runFor(Duration.ofSeconds(30));

    assertFrozenServersAreCovered();
  }

  private void assertFrozenServersAreCovered() {
    for (int server = 5; server < 8; server++) {
      rig.servers.get(server).pause();
      assertQuick();
      rig.servers.get(server).resume();
      rig.world.runFor(Duration.ofSeconds(10));
    }
  }

  private void assertQuick() {
    rig.assertComplete(rig.search(Duration.ofMillis(500)));
    rig.world.runFor(Duration.ofMillis(10));
  }
}
