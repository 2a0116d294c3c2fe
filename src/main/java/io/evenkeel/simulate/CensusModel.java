package io.evenkeel.simulate;

import io.evenkeel.placement.rule.Report;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.Sketch;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.placement.steering.Tally;
import io.evenkeel.placement.steering.WordList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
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
  private int[] otherRanks = {};
  private int reports;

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
    reports++;
    var all = new Report[leaders.size()];
    Arrays.parallelSetAll(
        all,
        server -> {
          var turns = new ArrayList<>(leaders.get(server));
          Collections.rotate(turns, reports + server);
          return new Report(
              server,
              means.words().id(),
              counts.of(server, ranks),
              unsteered(server),
              means.floors(),
              included,
              turns,
              0);
        });
    return all;
  }

  private Map<Long, Integer> unsteered(int server) {
    var found = new HashMap<Long, Integer>();
    int[] held = counts.of(server, otherRanks);
    int steeredFrom = means.floors().steeredFrom(Texts.hashOf(0));
    for (int i = 0; i < held.length; i++) {
      if (held[i] >= steeredFrom) {
        found.put(Texts.hashOf(otherRanks[i]), held[i]);
      }
    }
    return found;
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
