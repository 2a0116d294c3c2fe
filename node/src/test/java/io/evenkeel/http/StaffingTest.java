package io.evenkeel.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StaffingTest {
  /** What each further thread adds to the cost of the same requests. */
  private static final double COST_OF_SPREADING = 0.2;

  private final Staffing staffing = new Staffing(6);

  /** Offers work that would keep a lone thread that busy. */
  private void offer(double work, int periods) {
    for (int i = 0; i < periods; i++) {
      int threads = staffing.inUse();
      staffing.review(Math.min(threads, work * (1 + COST_OF_SPREADING * (threads - 1))));
    }
  }

  @Test
  void theThreadsOfABurstAreGivenUpThoughTheyMakeWorkForThemselves() {
    offer(1.9, 20);
    assertThat(staffing.inUse()).isEqualTo(3);

    offer(0.6, 60);
    assertThat(staffing.inUse()).isEqualTo(1);
  }

  @Test
  void aSteadyLoadNeverLosesAThreadThatItWasGiven() {
    for (int tenths = 1; tenths < 30; tenths++) {
      for (int period = 0; period < 100; period++) {
        int before = staffing.inUse();
        offer(tenths / 10.0, 1);
        assertThat(staffing.inUse()).isGreaterThanOrEqualTo(before);
      }
    }
  }
}
