package io.evenkeel.rest.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.HttpWarmUp;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MockSearchesTest {
  private final MockSearches searches = new MockSearches();

  @Test
  void everyCombinationIsAnswered() throws IOException {
    assertThat(HttpWarmUp.run(null, searches.script(140), Duration.ofMinutes(1))).isEqualTo(140);
  }

  @Test
  void aRehearsalEndsWhenItsTimeIsUp() throws IOException {
    HttpWarmUp.Script endless = searches.script(Integer.MAX_VALUE);

    assertThat(HttpWarmUp.run(null, endless, Duration.ofMillis(200))).isLessThan(endless.count());
  }
}
