package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BurstTest {
  private final List<String> woken = new ArrayList<>();

  @Test
  void wakeUpsWaitForTheEndOfTheirOwnThreadsBurstAndKeepTheirOrder() {
    try (var _ = Burst.begin()) {
      Burst.wake(() -> woken.add("first"));
      CompletableFuture.runAsync(() -> Burst.wake(() -> woken.add("other thread's"))).join();
      Burst.wake(() -> woken.add("second"));
      assertThat(woken).containsExactly("other thread's");
    }
    Burst.wake(() -> woken.add("later"));

    assertThat(woken).containsExactly("other thread's", "first", "second", "later");
  }

  @Test
  void whatAWakeUpSetsOffComesAfterTheOthers() {
    try (var _ = Burst.begin()) {
      Burst.wake(() -> Burst.wake(() -> woken.add("set off")));
      Burst.wake(() -> woken.add("second"));
    }

    assertThat(woken).containsExactly("second", "set off");
  }

  @Test
  void aBurstThatThrowsLosesNoWakeUp() {
    assertThatIllegalStateException()
        .isThrownBy(
            () -> {
              try (var _ = Burst.begin()) {
                Burst.wake(() -> woken.add("held"));
                throw new IllegalStateException();
              }
            });

    assertThat(woken).containsExactly("held");
  }

  @Test
  void aLongBurstWakesOthersBetweenItsTasks() throws InterruptedException {
    try (var _ = Burst.begin()) {
      try (var _ = Burst.begin()) {
        Burst.wake(() -> woken.add("held"));
        Thread.sleep(5);
      }
      assertThat(woken).containsExactly("held");
    }
    assertThat(woken).hasSize(1);
  }
}
