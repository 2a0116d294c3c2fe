package io.evenkeel.placement.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.FakeWaiter;
import io.evenkeel.placement.bank.Claim;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Server 0 has refused words 7 and 8, and a thousand writes wait for the first. */
class ShortagesTest {
  private final SimWorld world = new SimWorld(1);
  private final Shortages shortages = new Shortages(world.boot(new Address("leader", 1)));
  private final List<Integer> woken = new ArrayList<>();

  ShortagesTest() {
    shortages.answered(0, 0, List.of(List.of(7L, 8L)));
    for (int arrival : IntStream.range(0, 1_000).boxed().toList().reversed()) {
      shortages.await(
          0,
          7,
          new FakeWaiter(
              arrival,
              () -> {
                woken.add(arrival);
                shortages.asked(0, 1);
              }));
    }
    world.runFor(Duration.ofMillis(200));
  }

  @Test
  void onlyWritesWithThatNeedOnThatServerAreHeldBack() {
    long[] words = {6, 7};

    assertThat(shortages.unmet(0, Claim.gaining(words), 2)).containsExactly(7L);
    assertThat(shortages.unmet(0, Claim.losing(words), 2)).isEmpty();
    assertThat(shortages.unmet(1, Claim.gaining(words), 2)).isEmpty();
  }

  @Test
  void roomForAnotherWordOrOnAnotherServerWakesNobody() {
    shortages.met(0, List.of(8L));
    shortages.met(1, List.of(7L));
    shortages.answered(0, 0, List.of());

    assertThat(woken).isEmpty();
  }

  @Test
  void aLittleRoomWakesAFewOfTheOldest() {
    shortages.met(0, List.of(7L));
    shortages.answered(0, woken.size(), List.of(List.of(7L)));
    world.runFor(Duration.ofMillis(200));

    assertThat(woken).isEqualTo(IntStream.range(0, 16).boxed().toList());
  }

  @Test
  void allAreWokenWhileTheirClaimsAreGrantedEvenIfTheNewsWasLost() {
    world.runFor(Duration.ofSeconds(1));
    for (int answered = 0; answered < woken.size(); answered++) {
      shortages.answered(0, 1, List.of());
    }

    assertThat(woken).hasSize(1_000);
  }

  @Test
  void aServerThatDoesNotAnswerHoldsUpNoOthersLine() {
    shortages.asked(1, 500);
    shortages.met(0, List.of(7L));

    assertThat(woken).isNotEmpty();
  }

  @Test
  void waitersThatKeepFindingAnotherShortageAreWokenAtABoundedRate() {
    waitInVain();
    world.runFor(Duration.ofMillis(100));

    assertThat(woken).hasSizeBetween(10, 2_000);
  }

  private void waitInVain() {
    shortages.await(
        1,
        9,
        new FakeWaiter(
            0,
            () -> {
              woken.add(0);
              waitInVain();
            }));
  }
}
