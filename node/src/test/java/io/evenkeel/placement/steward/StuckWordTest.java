package io.evenkeel.placement.steward;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.steering.Aim;
import io.evenkeel.placement.steering.Spread.Holding;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A word whose limit is 41, seen once a second. */
class StuckWordTest {
  private static final long SECOND = 1_000_000_000;
  private static final int LIMIT = 41;

  private final StuckWord word = new StuckWord(0);
  private long now;
  private boolean jammed;

  @Test
  void aWordThatMovesCouldLevelIsForcedAndNotExcused() {
    see(LIMIT, true, 1);
    word.judge(onThreeServers(120), 6, true);

    assertThat(word.aim()).isEqualTo(new Aim(LIMIT, LIMIT, false));
    assertThat(word.isNamed()).isFalse();
  }

  @Test
  void writesThatLandAfterTheCensusRaiseTheLimitThatItIsJudgedBy() {
    see(LIMIT, true, 1);
    word.judge(onThreeServers(3 * LIMIT), 3, true);

    assertThat(word.isNamed()).isFalse();
  }

  @Test
  void aWordInTooFewGroupsIsNamedAtOnceAndHeldNearItsBest() {
    see(90, false, 1);
    word.judge(onThreeServers(180), 6, true);

    assertThat(word.aim()).isEqualTo(new Aim(66, 65, true));
    assertThat(word.isNamed()).isTrue();

    see(65, true, 1);
    assertThat(word.aim()).isEqualTo(new Aim(61, 65, true));

    see(65, false, 30);
    assertThat(word.aim()).isEqualTo(new Aim(Aim.NOBODY, 65, true));
  }

  @Test
  void noTimeExcusesAWordThatSomeSpreadHasRoomFor() {
    jammed = true;
    for (int second = 0; second < 120; second++) {
      see(LIMIT, true, 1);
      word.judge(onThreeServers(100), 3, true);

      assertThat(word.aim()).isEqualTo(new Aim(LIMIT, LIMIT, false));
      assertThat(word.isNamed()).isFalse();
    }
  }

  @Test
  void aWordThatOnlyLacksRoomIsNotExcusedWhileOtherGroupsWritesMakeSome() {
    for (int second = 0; second < 20; second++) {
      word.holds(now += SECOND);
      word.see(LIMIT, 100 + second, LIMIT, SECOND, false, now);
      word.judge(onThreeServers(3 * LIMIT), 4, true);
    }
    assertThat(word.isNamed()).isFalse();

    see(LIMIT, true, 4);
    word.judge(onThreeServers(3 * LIMIT), 4, true);
    assertThat(word.aim().cap()).isEqualTo(45);
  }

  @Test
  void whileWritesWaitItsExcuseLastsUntilItHasRoomForMoreThanOne() {
    see(LIMIT, true, 4);
    word.judge(onThreeServers(3 * LIMIT), 4, true);
    see(LIMIT - 1, true, 1);
    word.judge(onThreeServers(3 * (LIMIT - 1)), 4, true);
    assertThat(word.aim().excused()).isTrue();

    see(LIMIT - 2, true, 1);
    assertThat(word.aim().excused()).isFalse();
  }

  @Test
  void aWriteThatHasOutwaitedOneWordDoesNotWaitAsLongForTheNext() {
    jammed = true;
    see(LIMIT, true, 1);
    word.judge(onThreeServers(3 * LIMIT), 4, true);

    assertThat(word.aim().excused()).isTrue();
  }

  @Test
  void timeInWhichNothingCouldMoveIsNotHeldAgainstIt() {
    for (int i = 0; i < 60; i++) {
      word.holds(now += SECOND);
      word.see(LIMIT, 3 * LIMIT, LIMIT, 0, false, now);
    }
    word.judge(onThreeServers(3 * LIMIT), 4, true);

    assertThat(word.isNamed()).isFalse();
  }

  @Test
  void aCommonWordThatHoldsWritesIsForcedWellUnderItsLimit() {
    word.holds(now);
    word.see(495, 2_330, 500, SECOND, false, now);
    assertThat(word.needsJudging()).isTrue();
    word.judge(List.of(new Holding(2_330, List.of(0, 1, 2, 3, 4))), 6, true);

    assertThat(word.aim()).isEqualTo(new Aim(490, 500, false));
  }

  @Test
  void movesAreForcedUntilItIsLevelAndItThenLosesItsName() {
    see(60, false, 1);
    word.judge(onThreeServers(180), 6, true);
    word.judge(List.of(new Holding(180, List.of(0, 1, 2, 3, 4))), 6, true);
    see(50, false, 30);
    assertThat(word.isNamed()).isTrue();
    assertThat(word.aim().forcesMoves()).isTrue();

    see(LIMIT, false, 1);
    assertThat(word.isNamed()).isFalse();
    assertThat(word.isOver()).isTrue();
  }

  private void see(int most, boolean holdsWrites, int seconds) {
    for (int i = 0; i < seconds; i++) {
      now += SECOND;
      if (holdsWrites) {
        word.holds(now);
      }
      word.see(most, 4L * most, LIMIT, SECOND, jammed, now);
    }
  }

  private static List<Holding> onThreeServers(int listings) {
    return List.of(new Holding(listings, List.of(0, 1, 2)));
  }
}
