package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ColdStandby;
import io.evenkeel.map.Group;
import io.evenkeel.testing.SmallHeap;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Who covers with {@link ColdStandby}, which holds for a whole process. */
final class ColdCoversTest {
  private static final Duration LIMIT = Duration.ofSeconds(1);

  enum Failure {
    OWNER_DEAD,
    OWNER_FROZEN,
    OWNER_SLOW,
    OWNER_SLOW_AND_WARM_DEAD,
    OWNER_DEAD_AND_WARM_LAGS_BRIEFLY,
    WARM_LAGS_FOR_GOOD,
    WARM_DEAD_TOO,
    WARM_FROZEN_TOO,
    WARM_REFUSES_TOO
  }

  @ParameterizedTest
  @EnumSource
  void aColdMemberIsAskedOnlyForWhatNoOtherCanAnswer(Failure failure) throws IOException {
    SmallHeap.assertRuns(256, ColdCoversTest.class, failure);
  }

  public static void main(String[] args) {
    System.setProperty("evenkeel.coldStandby", "true");
    for (int relays : List.of(0, 16)) {
      check(new FanOutRig(1, 12, relays), Failure.valueOf(args[0]));
    }
  }

  private static void check(FanOutRig rig, Failure failure) {
    int owner = 3;
    Group group = rig.map.groupsOf(owner).getFirst();
    int warm = ColdStandby.warmMember(group, owner);
    switch (failure) {
      case OWNER_FROZEN -> rig.servers.get(owner).pause();
      case OWNER_SLOW, OWNER_SLOW_AND_WARM_DEAD ->
          rig.searchTimes.put(owner, Duration.ofMillis(200));
      default -> rig.servers.get(owner).crash(false);
    }
    switch (failure) {
      case WARM_DEAD_TOO, OWNER_SLOW_AND_WARM_DEAD -> rig.servers.get(warm).crash(false);
      case WARM_FROZEN_TOO -> rig.servers.get(warm).pause();
      case WARM_REFUSES_TOO -> rig.guards.put(warm, (asked, _, _) -> asked != group.id());
      case OWNER_DEAD_AND_WARM_LAGS_BRIEFLY, WARM_LAGS_FOR_GOOD -> {
        long until =
            failure == Failure.WARM_LAGS_FOR_GOOD
                ? Long.MAX_VALUE
                : rig.world.nowNanos() + Duration.ofMillis(200).toNanos();
        rig.laggingServers.add(warm);
        rig.guards.put(warm, (asked, _, _) -> asked != group.id() || rig.world.nowNanos() > until);
      }
      default -> {}
    }

    for (int search = 0; search < 20; search++) {
      rig.assertComplete(rig.search(LIMIT));
    }

    assertThat(rig.covers).isPositive();
    assertThat(rig.asked.stream().anyMatch(cover -> isCold(rig, cover)))
        .isEqualTo(failure.name().startsWith("WARM"));
  }

  private static boolean isCold(FanOutRig rig, Cover cover) {
    return ColdStandby.isCold(
        cover.server(), rig.map.group(cover.share().group()), cover.share().owner());
  }
}
