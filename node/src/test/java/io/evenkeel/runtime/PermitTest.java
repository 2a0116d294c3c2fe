package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PermitTest {
  @Test
  void aLongSuspensionTakesFewLooks() {
    long endNanos = System.nanoTime() + Duration.ofSeconds(1).toNanos();
    var looks = new AtomicInteger();
    Permit permit =
        () -> {
          looks.incrementAndGet();
          return System.nanoTime() - endNanos < 0 ? Permit.State.SUSPENDED : Permit.State.HOLDS;
        };

    permit.require();

    assertThat(System.nanoTime() - endNanos).isNotNegative();
    assertThat(looks).hasValueLessThan(20);
  }
}
