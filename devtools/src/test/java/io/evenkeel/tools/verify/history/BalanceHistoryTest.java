package io.evenkeel.tools.verify.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.tools.verify.history.Event.Health;
import org.junit.jupiter.api.Test;

/** How the checker judges the ratios that health reported. */
class BalanceHistoryTest extends MadeUpHistories {
  @Test
  void balanceIsJudgedWheneverTheClusterIsHealthy() {
    assertThat(broken(green(0, 1.3), away(1))).isEmpty();
    assertThat(broken(green(0, 1.31))).containsExactly(Promise.BALANCED);
    assertThat(broken(new Health(0, true, "a", 1.1, 1.31, 0, false, false)))
        .containsExactly(Promise.BALANCED);
  }

  @Test
  void anExcessThatAServerFindsOnItsReturnIsAViolationOfItsOwn() {
    var lacksItsCounts = new Health(3_000_000, true, "a", 1.1, 0, 0, true, true);

    assertThat(broken(away(0), filling(1, 2), filling(2, 1.4))).containsExactly(Promise.RETURNED);
    assertThat(broken(away(0), filling(1, 2), filling(3_000_001, 1.4)))
        .containsExactly(Promise.RETURNED);
    assertThat(broken(away(0), lacksItsCounts, filling(3_000_001, 2)))
        .containsExactly(Promise.RETURNED);
  }

  @Test
  void aReturnExplainsNoExcessOnceTheWordsWereLevelOrTheFillingHasEnded() {
    assertThat(broken(away(0), filling(1, 2), filling(2, 1.3), filling(3, 1.31)))
        .containsExactly(Promise.RETURNED, Promise.BALANCED);
    assertThat(broken(away(0), filling(1, 1.2), filling(2, 1.4))).containsExactly(Promise.BALANCED);
    assertThat(broken(away(0), filling(1, 1.3), green(2, 1.31))).containsExactly(Promise.BALANCED);
    assertThat(broken(away(0), green(1, 1.31))).containsExactly(Promise.BALANCED);
  }

  @Test
  void aReturnExplainsNoExcessThatGrowsAfterItsFirstSecond() {
    assertThat(broken(away(0), filling(1, 1.4), filling(1_000_001, 2), filling(2_000_000, 2)))
        .containsExactly(Promise.RETURNED);
    assertThat(broken(away(0), filling(1, 1.4), filling(1_000_002, 1.41)))
        .containsExactly(Promise.RETURNED, Promise.BALANCED);
  }

  @Test
  void aReturnExplainsNoExcessAfterThreeSeconds() {
    var lacksCounts = new Health(2, true, "a", 1.1, 0, 0, true, true);

    assertThat(broken(away(0), filling(1, 2), filling(3_000_002, 1.4)))
        .containsExactly(Promise.RETURNED, Promise.BALANCED);
    assertThat(broken(away(0), filling(1, 2), lacksCounts, filling(3_000_002, 1.4)))
        .containsExactly(Promise.RETURNED, Promise.BALANCED);
  }

  @Test
  void anExcessThatOutlastsFifteenHealthySecondsIsCaught() {
    Health late = green(15_000_001, 1.4);

    assertThat(broken(green(0, 1.4), late)).containsExactly(Promise.BALANCED, Promise.LEVELLED);
    assertThat(broken(green(0, 1.4), green(1, 1.2), late)).containsExactly(Promise.BALANCED);
    assertThat(broken(away(0), filling(1, 1.4), filling(15_000_002, 1.4)))
        .containsExactly(Promise.RETURNED, Promise.BALANCED, Promise.LEVELLED);
  }

  private static Health green(long time, double ratio) {
    return new Health(time, true, "a", ratio, 0, 0, false, false);
  }

  private static Health filling(long time, double ratio) {
    return new Health(time, true, "a", ratio, 0, 0, true, false);
  }

  private static Health away(long time) {
    return new Health(time, false, "a", 2, 0, 0, false, true);
  }
}
