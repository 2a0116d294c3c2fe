package io.evenkeel.tools.verify.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CounterTest {
  @ParameterizedTest
  @CsvSource({
    "as acknowledged, 2, 2, true",
    "with the unknown one, 3, 3, true",
    "an acknowledged write is gone, 1, 1, false",
    "one has overwritten another, 2, 3, false",
    "one write has added twice, 3, 2, false",
    "one was written twice or a refused one applied, 4, 4, false"
  })
  void aLostOrDoubledIncrementIsCaught(String story, long count, long version, boolean allowed) {
    var counter = new Counter("1");
    counter.sending(5);
    IntStream.of(201, 200, 429, 503, 500).forEach(counter::answered);

    assertThat(counter.allows(counter.acknowledged(), count, version)).as(story).isEqualTo(allowed);
  }
}
