package io.evenkeel.simulate;

import io.evenkeel.placement.limits.Deal;
import io.evenkeel.placement.limits.Dealer;
import io.evenkeel.placement.limits.Ledger;
import io.evenkeel.placement.limits.Round;
import io.evenkeel.placement.limits.Stake;
import io.evenkeel.placement.rule.Report;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.Sketch;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.placement.steering.Tally;
import io.evenkeel.placement.steering.WordList;
import io.evenkeel.schema.WordKeys;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Stands in for the tree and for the servers' reports, from the true counts. */
final class CensusModel {
  /** Every counted word's hash, in the order that the steered list requires. */
  private static final long[] ALL_WORDS =
      IntStream.range(0, Texts.COUNTED).mapToLong(Texts::hashOf).sorted().toArray();

  private final Counts counts;
  private final WordList list = new WordList(SteeredWords.NONE);
  private Means means = Means.NONE;
  private int[] ranks = {Texts.EVERY};
  private int[] otherRanks = IntStream.range(0, Texts.EVERY).toArray();
  private long rounds;

  CensusModel(Counts counts) {
    this.counts = counts;
  }

  /** The true counts of all words, whether or not they are steered, in the list's order. */
  static Tally ofAllWords(Tally byRank) {
    return select(byRank, ALL_WORDS);
  }

  static int[] trackedIn(Tally ofAllWords) {
    return ofAllWords.tracked(ALL_WORDS, Set.of());
  }

  Means means() {
    return means;
  }

  /**
   * Takes a census.
   *
   * @param frozen whether no word may join the list
   * @param due whether the list is revised even if no riser is waiting
   */
  void take(Tally byRank, News news, boolean frozen, boolean due, long nowNanos) {
    boolean urgent = list.hear(news, Set.of(), nowNanos);
    if (frozen || !(urgent || due)) {
      Tally tally = select(byRank, means.words().hashes());
      float[] bySlot = new float[ranks.length];
      for (int slot = 0; slot < bySlot.length; slot++) {
        bySlot[slot] = (float) tally.mean(slot);
      }
      means = Means.of(means.words(), bySlot, Set.of());
      return;
    }
    List<Long> common =
        IntStream.range(0, Texts.COUNTED)
            .filter(rank -> byRank.max()[rank] >= means.floors().steeredFrom(Texts.hashOf(rank)))
            .mapToObj(Texts::hashOf)
            .toList();
    SteeredWords counted = list.withNewcomers(new News(0, 0, Sketch.EMPTY, common), Set.of());
    means = list.update(counted, select(byRank, counted.hashes()), Set.of());
    ranks = Arrays.stream(means.words().hashes()).mapToInt(Texts::rankOf).toArray();
    otherRanks =
        IntStream.range(0, Texts.COUNTED)
            .filter(rank -> means.words().slotOf(Texts.hashOf(rank)) < 0)
            .toArray();
  }

  /** Every server's report, given the leaders of each one's groups. */
  Report[] reports(List<List<Integer>> leaders, Map<Integer, Report.Progress> included) {
    var all = new Report[leaders.size()];
    Arrays.parallelSetAll(
        all,
        server ->
            new Report(
                server,
                means.words().id(),
                counts.of(server, ranks),
                included,
                leaders.get(server)));
    return all;
  }

  /** Takes the stakes of the servers that are up, and deals by the list of the last census. */
  void deal(List<Ledger> ledgers, int[] up, long[] passed) {
    SteeredWords words = means.words();
    var round = new Round(0, ++rounds);
    Stake[] stakes = new Stake[ledgers.size()];
    Arrays.parallelSetAll(
        stakes, id -> ledgers.get(id).stake(round, id, words, group -> passed[group]));
    Stake all = Arrays.stream(up).mapToObj(id -> stakes[id]).reduce(Stake.NONE, Stake::merge);
    Deal deal = new Dealer(all, words, means, round).deal(List.of());
    ledgers.parallelStream().forEach(ledger -> ledger.take(deal, words));
  }

  /** One server's counts, for its ledger. They are only ever asked for by the present list. */
  Ledger.Counts countsOn(int server) {
    return new Ledger.Counts() {
      @Override
      public int count(long word) {
        return counts.of(server, Texts.rankOf(word));
      }

      @Override
      public int[] counts(SteeredWords words) {
        return counts.of(server, ranks);
      }

      @Override
      public int[] mostOutside(SteeredWords words) {
        int[] bySpace = new int[WordKeys.SPACES];
        bySpace[0] = Arrays.stream(counts.of(server, otherRanks)).max().orElse(0);
        return bySpace;
      }
    };
  }

  /** Picks words out of a tally by rank. One too rare to be counted has a count of 0. */
  private static Tally select(Tally byRank, long[] words) {
    int size = words.length;
    var picked = new Tally(byRank.servers(), new long[size], new int[size], new int[size]);
    for (int i = 0; i < size; i++) {
      int rank = Texts.rankOf(words[i]);
      if (rank < Texts.COUNTED) {
        picked.sums()[i] = byRank.sums()[rank];
        picked.max()[i] = byRank.max()[rank];
      }
    }
    return picked;
  }
}
