package io.evenkeel.tools.verify.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.tools.verify.history.Event.Count;
import io.evenkeel.tools.verify.history.Event.Coverage;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AvailabilityTest extends MadeUpHistories {
  /** {@code bin/try-upgrade} reads these columns. */
  @Test
  void searchesThatNoRouterTookAreCountedApartFromFailures() {
    var availability = new Availability();
    var coverage = new Coverage(0, true, List.of());

    availability.add(
        Stream.of(200, 503, 429, Event.NO_REPLY, Event.NOT_SENT, Event.NOT_SENT)
            .<Event>map(status -> new Count(call(0, status), "b", 0, coverage, false, Map.of()))
            .toList(),
        List.of());

    assertThat(availability.lines().subList(0, 2))
        .map(line -> line.replaceAll(" +", " "))
        .containsExactly(
            "Fault Times Searches Incomplete Failed No router Slowest ms Stall ms",
            "(no fault) 0 6 0 3 2 10 0");
  }
}
