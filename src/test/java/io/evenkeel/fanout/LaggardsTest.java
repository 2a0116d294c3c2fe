package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LaggardsTest {
  private static final int SERVERS = 12;

  private final Laggards laggards = new Laggards();

  @Test
  void atMostAQuarterAreSetAsideAndTheWorstFirst() {
    IntStream.range(0, 5).forEach(server -> owe(server, 3, server));
    assertThat(setAsideAt(100)).containsExactly(0, 1, 2);
  }

  @Test
  void nobodyIsSetAsideWhenMostAreSlow() {
    IntStream.range(0, 7).forEach(server -> owe(server, 10, server));
    assertThat(setAsideAt(5000)).isEmpty();
  }

  @Test
  void neitherOneSlowFrameNorAShortQueueMakesALaggard() {
    owe(0, 1, 0);
    owe(1, 10, 950);
    assertThat(setAsideAt(1000)).isEmpty();
  }

  @Test
  void aLaggardIsBackWhenItOwesNothing() {
    owe(0, 3, 0);
    assertThat(setAsideAt(100)).containsExactly(0);
    laggards.ended(0, 0);
    laggards.ended(0, 0);
    assertThat(setAsideAt(110)).containsExactly(0);
    laggards.ended(0, 0);
    assertThat(setAsideAt(120)).isEmpty();
  }

  @Test
  void aLostFrameIsNotOwedOnceALaterOneIsAnswered() {
    IntStream.range(0, 3).forEach(millis -> owe(0, 1, millis));
    assertThat(setAsideAt(100)).containsExactly(0);
    laggards.ended(0, 1);
    assertThat(setAsideAt(110)).containsExactly(0);
    laggards.ended(0, 2);
    assertThat(setAsideAt(120)).isEmpty();
  }

  private void owe(int server, int frames, long sinceMillis) {
    IntStream.range(0, frames).forEach(_ -> laggards.asked(server, sinceMillis));
  }

  private List<Integer> setAsideAt(long nowMillis) {
    laggards.review(SERVERS, 60, nowMillis);
    return IntStream.range(0, SERVERS).filter(laggards::contains).boxed().toList();
  }
}
