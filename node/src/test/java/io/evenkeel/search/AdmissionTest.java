package io.evenkeel.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.fanout.Credits;
import io.evenkeel.fanout.Lane;
import org.junit.jupiter.api.Test;

/** The cluster here finishes 5 searches a millisecond. */
class AdmissionTest {
  private static final int CAPACITY = 5;

  private long nowMillis;
  private Admission admission = admission(CAPACITY * 1000, 0, 0);
  private int running;
  private int shed;

  @Test
  void aBurstThatDrainsIsNotShed() {
    offer(1500, 1);
    offer(1, 2000);
    assertThat(shed).isZero();
  }

  @Test
  void whileNoServerAnswersItHoldsOnlyAPoolAndThenAsManyAsBefore() {
    for (int i = 0; i < 100; i++) {
      admission.found(false);
    }
    arrive(1500);
    assertThat(running).isEqualTo(256);

    finish(running);
    for (int i = 0; i < 100; i++) {
      admission.found(true);
    }
    offer(1, 5000);
    shed = 0;
    arrive(1500);
    assertThat(shed).isZero();
  }

  @Test
  void oneIndexThatNobodyAnswersForLimitsNoOther() {
    for (int i = 0; i < 1000; i++) {
      admission.found(i % 2 == 0);
    }
    arrive(1500);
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
  void norIsOneThatBuildsUpWhileTheServersPause() {
    offer(CAPACITY - 1, 1000);
    for (; running < CAPACITY * 400; nowMillis++) {
      arrive(CAPACITY - 1);
      assertThat(shed).isZero();
    }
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

  @Test
  void aBacklogThatNeverDrainsIsCut() {
    arrive(CAPACITY * 300);
    offer(CAPACITY, 5000);
    assertThat(running).isLessThanOrEqualTo(CAPACITY * 100);
  }

  @Test
  void aFivefoldOverloadIsSeenLongBeforeItFillsTheQueue() {
    offer(CAPACITY - 2, 1000);
    for (int millis = 0; millis < 1000; millis++) {
      offer(5 * CAPACITY, 1);
      assertThat(running).isLessThanOrEqualTo(CAPACITY * 250);
    }
  }

  @Test
  void anOverloadIsCutThoughItsQueueEmptiesNowAndThen() {
    int longest = 0;
    for (int frame = 0; frame < 8; frame++) {
      for (long end = nowMillis + 400; nowMillis < end; nowMillis++) {
        arrive(CAPACITY + 2);
      }
      assertThat(running).isLessThanOrEqualTo(CAPACITY * 500);
      longest = running;
      finish(running);
    }
    assertThat(longest).isLessThanOrEqualTo(CAPACITY * 100);
  }

  @Test
  void aRouterThatIsItselfTheBottleneckKeepsAShortQueueToo() {
    admission = admission(10 * CAPACITY * 1000, 0, 0);
    offer(2 * CAPACITY, 3000);
    shed = 0;
    offer(2 * CAPACITY, 1000);
    assertThat(shed).isBetween(CAPACITY * 950, CAPACITY * 1050);
    assertThat(running).isLessThanOrEqualTo(CAPACITY * 150);
  }

  @Test
  void aRouterWithATenthOfTheDemandGetsATenthOfTheQueue() {
    admission = admission(CAPACITY * 1000, 9, 18_000);
    for (int millis = 0; millis < 3000; millis++, nowMillis++) {
      arrive(2);
      finish(millis % 2);
    }
    assertThat(running).isBetween(CAPACITY * 9, CAPACITY * 11);
  }

  @Test
  void anOverloadThatLeavesTheServersHalfIdleLetsMoreIn() {
    admission =
        new Admission(
            Lane.CHEAP, Credits.of(() -> nowMillis * 1_000_000, CAPACITY * 1000, 0.5f), 0);
    offer(2 * CAPACITY, 3000);

    assertThat(running).as("what it answers in 150 ms").isBetween(CAPACITY * 140, CAPACITY * 150);
  }

  @Test
  void anOverloadOfStarvedServersStillFillsAFrame() {
    admission = admission(20, 0, 0);

    for (int search = 0; search < 3000; search++, nowMillis += 10) {
      finish(search % 5 == 0 ? 1 : 0);
      arrive(1);
    }

    assertThat(running).isEqualTo(Lane.CHEAP.leastInHand());
  }

  @Test
  void aSlightOverloadEndsInAShortQueueToo() {
    offer(CAPACITY + 1, 4000);
    for (int look = 0; look < 50; look++) {
      offer(CAPACITY + 1, 100);
      assertThat(running).isLessThanOrEqualTo(CAPACITY * 100);
    }
  }

  @Test
  void aFloodThroughAnotherRouterLeavesThisOneAnEqualPart() {
    admission = admission(CAPACITY * 1000, 1, 100_000);
    for (int millis = 0; millis < 2000; millis++, nowMillis++) {
      arrive(2);
      finish(millis < 200 ? 0 : 2);
    }
    assertThat(shed).isZero();
  }

  @Test
  void aPoolOfWaitingClientsIsNotShedHoweverSlowItsSearches() {
    admission = admission(100, 0, 0);
    arrive(250);
    for (int answers = 0; answers < 1000; answers++, nowMillis += 10) {
      finish(1);
      arrive(1);
    }
    assertThat(shed).isZero();
  }

  @Test
  void aPoolThatWouldWaitPastItsDeadlineIsShedAtOnce() {
    admission = admission(2, 0, 0);
    arrive(200);

    assertThat(running).as("10 to 20 seconds' work").isBetween(20, 40);
  }

  @Test
  void theRoutersOwnSearchesTakeNoClientsPlace() {
    admission = admission(1, 0, 0);
    admission.rehearse(64);
    arrive(64 + 1);
    assertThat(shed).isZero();

    nowMillis++;
    finish(1);
    assertThat(admission.wasSharedSince(0)).isFalse();
  }

  @Test
  void oneRefusalShrinksNoPoolWhileTheServersHaveTimeToSpare() {
    admission = admission(100, 0, 0);
    for (; shed < 10; nowMillis += 20) {
      arrive(1);
    }
    for (; nowMillis < 8000; nowMillis += 20) {
      finish(1);
      arrive(1);
    }

    assertThat(shed).isEqualTo(10);
  }

  @Test
  void anOverloadOfLongAgoShedsNoBurst() {
    admission = admission(CAPACITY * 1000, 49, 1_000_000);
    nowMillis += 3000;
    arrive(1500);
    assertThat(shed).isZero();
  }

  @Test
  void norDoesASlowSearchOfLongAgo() {
    admission = admission(3, 0, 0);
    nowMillis += 3000;
    arrive(1500);
    assertThat(shed).isZero();
  }

  private Admission admission(int capacity, int otherRouters, int othersDemand) {
    return new Admission(
        Lane.CHEAP,
        Credits.of(() -> nowMillis * 1_000_000, capacity, otherRouters, othersDemand),
        0);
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
      admission.leave(nowMillis * 1_000_000, false);
    }
  }
}
