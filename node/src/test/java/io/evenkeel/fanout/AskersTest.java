package io.evenkeel.fanout;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Address;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AskersTest {
  private static final Address SPARE = new Address("spare", 1);

  private long nowNanos;
  private final Askers askers = new Askers(() -> nowNanos, Lane.CHEAP);

  @Test
  void coversAndDrillsDoNotKeepAnOldDemandAlive() {
    serve(new Demand(1000, 2));
    assertThat(askers.total()).isEqualTo(new Demand(1000, 2));

    for (int frame = 0; frame < 10; frame++) {
      nowNanos += Duration.ofMillis(50).toNanos();
      serve(Demand.NONE);
    }

    assertThat(askers.total()).isEqualTo(Demand.NONE);
  }

  private void serve(Demand demand) {
    var frame =
        new Frame(
            SPARE,
            nowNanos,
            1,
            1,
            false,
            1,
            1,
            demand,
            1,
            new Tick(0, 1),
            Jobs.plain(new byte[0]),
            new long[0],
            false);
    askers
        .serve(frame, _ -> completedFuture(Protocol.Reply.refusal(false, 1)), () -> Load.UNKNOWN)
        .join();
  }
}
