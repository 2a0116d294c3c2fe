package io.evenkeel.placement.rule;

import static io.evenkeel.placement.rule.Leaders.SERVERS;
import static io.evenkeel.placement.rule.Leaders.counts;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ChoiceTest {
  private Leaders leader = new Leaders(counts(9_000, 99), counts(9_000, 100), counts(9_000, 102));
  private long position;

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

  @Test
  void aChangeIsCountedThroughAChangeOfTheListUntilAReportIncludesIt() {
    for (int i = 0; i < 10; i++) {
      place(new int[] {0}, 1);
    }
    leader.steer(-5, 1);
    leader.report(0, 0, counts(9_000, 0, 99));
    assertThat(best(SERVERS, 1)).isEqualTo(1);

    leader.report(position, 0, counts(9_000, 0, 99));
    assertThat(best(SERVERS, 1)).isZero();
  }

  @Test
  void aChangeThatIsNotLoggedIsCountedUntilItIsCancelled() {
    List<Charge> charges = List.of(charge(0, 1), charge(0, 1));
    leader.report(1_000, 0, counts(9_000, 99));
    assertThat(best(SERVERS, 1)).isEqualTo(1);

    leader.loads.cancel(charges);
    assertThat(best(SERVERS, 1)).isZero();
  }

  @Test
  void aNewIndexsListingsDoNotPileUpOnTheEmptiestServerWhileNoCapStopsThem() {
    leader = new Leaders(counts(9_000), counts(8_600), counts(9_000));
    leader.loads.watch(
        List.of(0, 1, 2), Watch.allSharing(List.of(0, 1, 2)), SERVERS.length, /* healthy= */ false);

    int[] placed = new int[SERVERS.length];
    for (int idHash = 0; idHash < 300; idHash++) {
      WordChange listing = WordChange.adding(new long[] {7});
      int server = new Choice(leader.loads).best(SERVERS, listing, idHash);
      var _ = leader.loads.charge(0, server, listing);
      placed[server]++;
    }

    assertThat(placed).containsExactly(100, 100, 100);
  }

  private int best(int[] candidates, long... words) {
    return new Choice(leader.loads).best(candidates, WordChange.adding(words));
  }

  private Charge charge(int server, long... words) {
    leader.loads.note(WordChange.adding(words));
    return leader.loads.charge(0, server, WordChange.adding(words));
  }

  private int place(int[] candidates, long... words) {
    int server = best(candidates, words);
    leader.loads.logged(charge(server, words), new Report.Progress(++position, 0));
    return server;
  }
}
