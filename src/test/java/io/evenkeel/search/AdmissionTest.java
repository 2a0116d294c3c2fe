package io.evenkeel.search;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The cluster here finishes 5 searches a millisecond. */
class AdmissionTest {
  private static final int CAPACITY = 5;

  private final Admission admission = new Admission(0);
  private long nowMillis;
  private int running;
  private int shed;

  @Test
  void aBurstThatDrainsIsNotShed() {
    offer(1500, 1);
    offer(1, 2000);
    assertThat(shed).isZero();
  }

  @Test
  void aBacklogThatDrainsWithinTwoSecondsIsNotShed() {
    offer(CAPACITY - 1, 1000);
    arrive(CAPACITY * 400);
    offer(CAPACITY - 1, 5000);
    assertThat(shed).isZero();
  }

  @Test
  void lastingOverloadIsShedWithAShortQueueAndEndsAtOnce() {
    offer(2 * CAPACITY, 3000);
    shed = 0;
    offer(2 * CAPACITY, 1000);
    assertThat(shed).isBetween(CAPACITY * 950, CAPACITY * 1050);
    assertThat(running).as("a tenth of a second's work").isLessThanOrEqualTo(CAPACITY * 100);

    shed = 0;
    offer(CAPACITY - 1, 1000);
    assertThat(shed).isZero();
  }

  @Test
  void afterAnOverloadBurstsThatJustTouchTheTightLimitAreLetInAgain() {
    offer(2 * CAPACITY, 3000);
    finish(running);
    for (int frame = 0; frame < 80; frame++) {
      shed = frame == 40 ? 0 : shed;
      arrive(frame % 5 == 0 ? 480 : 380);
      nowMillis += 100;
      finish(running);
    }
    assertThat(shed).isZero();
  }

  @Test
  void aQueueThatEmptiesOnlyForAMomentIsStillCut() {
    for (int frame = 0; frame < 8; frame++) {
      for (long end = nowMillis + 400; nowMillis < end; nowMillis++) {
        arrive(CAPACITY);
      }
      finish(running);
    }
    assertThat(shed).isPositive();
  }

  private void offer(int perMilli, int millis) {
    for (long end = nowMillis + millis; nowMillis < end; nowMillis++) {
      arrive(perMilli);
      finish(CAPACITY);
    }
  }

  private void arrive(int searches) {
    for (int i = 0; i < searches; i++) {
      boolean entered = admission.tryEnter(nowMillis * 1_000_000, Long.MAX_VALUE);
      running += entered ? 1 : 0;
      shed += entered ? 0 : 1;
    }
  }

  private void finish(int searches) {
    for (int i = 0; i < searches && running > 0; i++, running--) {
      admission.leave(false);
    }
  }
}
