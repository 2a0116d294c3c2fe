package io.evenkeel.rest;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.CoordinatorCalls.Standing;
import io.evenkeel.map.Health;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RivalLeadersTest {
  private static final Health GREEN = new Health(Health.Status.GREEN, List.of(), 1, 1, 0, 0);

  private RivalLeaders rivals = RivalLeaders.NONE;

  private Health poll(long second, String... leaders) {
    List<Standing> standings =
        Stream.of(leaders)
            .map(
                name ->
                    new Standing(
                        name, true, Standing.LEADS, List.of(), List.of(), List.of(), List.of()))
            .toList();
    rivals = rivals.after(standings, SECONDS.toNanos(second));
    return rivals.addTo(GREEN);
  }

  @Test
  void healthIsRedWhileTwoLeadForLongerThanAnElectionExplains() {
    assertThat(poll(10, "a")).isEqualTo(GREEN);
    assertThat(poll(20, "a", "b")).isEqualTo(GREEN);

    Health lasting = poll(23, "a", "b");
    assertThat(lasting.status()).isEqualTo(Health.Status.RED);
    assertThat(lasting.problems()).singleElement().asString().contains("a, b");

    assertThat(poll(24, "b")).isEqualTo(GREEN);
  }
}
