package io.evenkeel.placement.counts;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SheddingTest {
  private static final int USUAL_NANOS = 30_000;

  private long searches;
  private long nanos;
  private final Shedding shedding = new Shedding(new Shedding.Work(() -> searches, () -> nanos));

  @Test
  void aServerAtHalfSpeedShedsUntilItKeepsUpAndTakesItsShareBackWhenItRecovers() {
    run(10, 200_000, 2);
    assertThat(shedding.part()).isEqualTo(0.4f);

    run(10, 200_000, 1);
    assertThat(shedding.part()).isZero();
  }

  @Test
  void aSlowServerShedsNothingForAFewSearchesAndKeepsWhatItShedThroughAQuietNight() {
    run(10, 100, 2);
    assertThat(shedding.part()).isZero();

    run(10, 200_000, 2);
    run(10, 100, 2);
    run(10, 0, 2);
    assertThat(shedding.part()).isEqualTo(0.4f);
  }

  private void run(int periods, int searchesEach, double slowness) {
    for (int i = 0; i < periods; i++) {
      searches += searchesEach;
      nanos += (long) (slowness * (1 - shedding.part()) * USUAL_NANOS * searchesEach);
      shedding.measure();
      shedding.compareWith(USUAL_NANOS);
    }
  }
}
