package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.runtime.Futures;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All members of one group refuse it, because their indexes are behind. */
@ParameterizedClass
@ValueSource(ints = {0, 9})
class LaggingTest {
  private static final Duration LIMIT = Duration.ofSeconds(10);

  private final FanOutRig rig;
  private final List<Integer> members;

  LaggingTest(int relays) {
    rig = new FanOutRig(1, 12, relays);
    rig.router.level().raise(FeatureLevel.NEWEST);
    rig.indexId = rig.map.version() + 1; // The map would take a lower one for deleted.
    members = rig.map.group(0).members();
    members.forEach(server -> rig.guards.put(server, (group, _, _) -> group != 0));
    rig.laggingServers.addAll(members);
  }

  @Test
  void searchesGetA429AndNoPartialAnswerUntilOneHasCaughtUp() {
    for (int search = 0; search < 3; search++) {
      assertThat(catchThrowable(() -> rig.search(LIMIT)))
          .extracting(Futures::cause)
          .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.status()).isEqualTo(429));
    }
    rig.guards.remove(members.getLast());

    rig.assertComplete(rig.search(LIMIT));
  }

  @Test
  void aBriefLagIsWaitedOut() {
    rig.router.schedule(Duration.ofSeconds(1), rig.guards::clear);

    rig.assertComplete(rig.search(LIMIT));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aGroupWithDeadMembersIsStillNamed(int dead) {
    members.subList(0, dead).forEach(server -> rig.servers.get(server).crash(false));

    assertThat(rig.search(LIMIT).coverage().missing()).containsAll(rig.map.group(0).owners());
  }
}
