package io.evenkeel.placement.rule;

import static io.evenkeel.placement.rule.Leaders.SERVERS;
import static io.evenkeel.placement.rule.Leaders.counts;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GateTest {
  private static final long[] NONE = {};
  private static final long[] WORD = {1};
  private static final long[] NEW_WORD = {77};

  private Leaders leader = level(100);
  private long position;

  @Test
  void editsThatPileAWordOnOneServerStopAtItsLimit() {
    assertThat(editsTaken(0, WORD)).isEqualTo(29);
  }

  @Test
  void allLeadersTogetherStayWithinTheLimitWhateverTheSlack() {
    for (int count = 100; count < 150; count++) {
      int taken = 0;
      for (int rank = 0; rank < 6; rank++) {
        leader = level(100);
        var turns = new ArrayList<>(List.of(1, 2, 3, 4, 5));
        turns.add(rank, 0);
        leader.turns = turns;
        leader.report(0, 0, counts(1_000, count), counts(1_000, 100), counts(1_000, 100));
        taken += editsTaken(0, WORD);
      }
      double mean = (count + 200) / 3.0;
      assertThat(taken).isLessThanOrEqualTo((int) Math.max(0, 1.3 * mean - count));
      assertThat(taken > 0).as("some leader goes on").isEqualTo(count + 1 <= Gate.LIMIT * mean);
    }
  }

  @Test
  void deletesThatSpareOneServerStopBeforeTheMeanLeavesItAbove() {
    int taken = 0;
    while (taken < 1_000 && admit(1 + taken % 2, WordChange.removing(WORD))) {
      taken++;
    }

    assertThat(taken).isPositive();
    assertThat(100 / ((300 - taken) / 3.0)).isLessThan(1.3);
  }

  @Test
  void aReportMakesRoomOnlyForTheWritesThatItIncludes() {
    assertThat(editsTaken(0, WORD)).isEqualTo(29);

    leader.report(0, 0, counts(10_000, 100));
    assertThat(editsTaken(0, WORD)).isZero();

    leader.report(position, 0, counts(10_000, 100)); // Moves have taken them away again.
    assertThat(editsTaken(0, WORD)).isEqualTo(29);
  }

  @Test
  void writesInFlightOutliveAChangeOfTheList() {
    editsTaken(0, WORD);

    leader.steer(-5, 1);

    assertThat(editsTaken(0, WORD)).isZero();
  }

  @Test
  void onlyTheWritesThatWorsenAFullServerWaitAndTheyNameTheWord() {
    leader = new Leaders(counts(9_000, 160, 90), counts(9_000, 100, 90), counts(9_000, 100, 90));

    assertThat(admit(0, WordChange.editing(WORD, NONE))).isFalse();
    assertThat(admit(1, WordChange.removing(WORD))).isFalse();
    assertThat(leader.gate.obstacles(SERVERS, WordChange.adding(new long[] {1, 2})))
        .containsOnly(1L);
    assertThat(admit(0, WordChange.editing(new long[] {2}, WORD))).isTrue();
    assertThat(admit(1, WordChange.editing(WORD, NONE))).isTrue();
  }

  @Test
  void aWordThatIsNotSteeredCannotPassTheLimitOfATrackedOne() {
    int taken = editsTaken(0, NEW_WORD);

    assertThat(taken).isPositive();
    assertThat(leader.loads.means().floors().steeredFrom(0) + taken)
        .isLessThanOrEqualTo((int) (1.3 * 32));
  }

  @Test
  void aWordThatNoMoveCanLevelHoldsUpNoWrite() {
    leader.loads.steer(leader.loads.means().withUnlevelable(Set.of(1L)));

    assertThat(editsTaken(0, WORD)).isEqualTo(1_000);
  }

  @Test
  void nothingWaitsWhileAPartnerIsAway() {
    leader.loads.watch(List.of(0, 1, 2), 3, false);

    assertThat(editsTaken(0, WORD)).isEqualTo(1_000);
  }

  @Test
  void writesWaitForTheFirstReportsOfNewlyWatchedServers() {
    leader.loads.watch(List.of(), 3, true);
    leader.loads.watch(List.of(0, 1, 2), 3, true);
    assertThat(editsTaken(0, WORD)).isZero();

    leader.report(0, 0, counts(0, 0), counts(0, 0), counts(0, 0));
    assertThat(editsTaken(0, WORD)).isEqualTo(38);
  }

  @Test
  void aRareWordsSmallExcessOutweighsACommonWordsLargeOne() {
    leader = new Leaders(counts(9_000, 46, 950), counts(9_000, 37, 1_060), counts(9_000, 37, 990));

    assertThat(place(new int[] {0, 1}, 1, 2)).isEqualTo(1);
  }

  @Test
  void aBurstIsSpreadBeforeAnyReportShowsIt() {
    leader = new Leaders(counts(9_000, 995), counts(9_000, 1_000), counts(9_000, 1_005));
    int[] placed = new int[SERVERS.length];

    for (int i = 0; i < 60; i++) {
      placed[place(SERVERS, 1)]++;
    }

    assertThat(placed).containsExactly(25, 20, 15);
  }

  private static Leaders level(int count) {
    return new Leaders(counts(10_000, count), counts(10_000, count), counts(10_000, count));
  }

  private int place(int[] candidates, long... words) {
    var at = new Report.Progress(++position, 0);
    return leader.gate.place(0, at, candidates, WordChange.adding(words));
  }

  private int editsTaken(int server, long[] gained) {
    int taken = 0;
    while (taken < 1_000 && admit(server, WordChange.editing(gained, NONE))) {
      taken++;
    }
    return taken;
  }

  private boolean admit(int server, WordChange change) {
    return leader.gate.admit(0, new Report.Progress(++position, 0), server, server, change);
  }
}
