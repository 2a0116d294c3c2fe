package io.evenkeel.placement.census;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.placement.census.Questions.CountGroups;
import io.evenkeel.placement.census.Questions.CountsBy;
import io.evenkeel.placement.census.Questions.Name;
import io.evenkeel.placement.census.Questions.Names;
import io.evenkeel.placement.limits.Deal;
import io.evenkeel.placement.limits.Dealer;
import io.evenkeel.placement.steering.Floors;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.Spread;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.placement.steering.Tally;
import io.evenkeel.tree.Gathered;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the words that no move can level, among those that have held up writes for long. Such a
 * word holds up no write for as long as that is so, and health names it until it is level again.
 */
final class StuckWords {
  private static final Logger LOG = LoggerFactory.getLogger(StuckWords.class);
  private static final int MOST_WORDS = 500;

  /**
   * The room that servers need under the limit: one listing for the write that is waiting, and one
   * because no listing moves between servers that differ by only one.
   */
  private static final int WORKING_ROOM = 2;

  private final Tree tree;
  private final Executor loop;
  private final Duration timeout;
  private Map<Long, String> unlevelable = Map.of();
  private Set<Long> excused = Set.of();

  StuckWords(Tree tree, Executor loop, Duration timeout) {
    this.tree = tree;
    this.loop = loop;
    this.timeout = timeout;
  }

  /** The words that no move could level at the last review. */
  Set<Long> excused() {
    return excused;
  }

  /** The text of those, and of earlier ones that are not level yet, by their hashes. */
  Map<Long, String> unlevelable() {
    return unlevelable;
  }

  /** Judges the stuck words, and again those found before. The tally is by slot of the list. */
  CompletableFuture<Void> review(
      List<Long> stuck, SteeredWords list, Tally tally, Floors floors, ClusterMap map) {
    long[] words =
        Stream.concat(unlevelable.keySet().stream(), stuck.stream())
            .mapToLong(Long::longValue)
            .filter(word -> list.slotOf(word) >= 0)
            .distinct()
            .limit(MOST_WORDS)
            .toArray();
    if (words.length == 0) {
      unlevelable = Map.of();
      excused = Set.of();
      return completedFuture(null);
    }
    return tree.gather(new CountGroups(words), timeout)
        .thenAcceptBothAsync(
            tree.gather(new Name(words), timeout),
            (counts, named) -> {
              var found = new HashMap<Long, String>();
              var hopeless = new HashSet<Long>();
              Set<Long> pinned = CensusTaker.pinnedIn(map);
              Names names = named.answer() == null ? Names.NONE : named.answer();
              for (int i = 0; i < words.length; i++) {
                int slot = list.slotOf(words[i]);
                List<Spread.Holding> holdings = holdings(counts, i, map);
                // What a draining server still has will be in the mean once it has moved.
                double mean =
                    holdings.stream().mapToDouble(Spread.Holding::listings).sum() / tally.servers();
                double floor =
                    pinned.contains(words[i]) ? Means.FLOOR : floors.trackedFrom(words[i]);
                int limit =
                    Deal.capAt(Math.max(mean, Math.max(Means.FLOOR, Dealer.FLOOR_PART * floor)));

                if (!Spread.fits(holdings, limit - WORKING_ROOM)) {
                  hopeless.add(words[i]);
                  found.put(words[i], names.of(words[i]));
                  logIfNew(words[i], names, holdings, mean);
                } else if (unlevelable.containsKey(words[i]) && tally.max()[slot] > limit) {
                  found.put(words[i], names.of(words[i]));
                }
              }
              excused = hopeless;
              unlevelable = found;
            },
            loop);
  }

  private void logIfNew(long word, Names names, List<Spread.Holding> holdings, double mean) {
    if (!unlevelable.containsKey(word)) {
      LOG.warn(
          "No write waits for the word {}. Its mean is {}, and no moves could leave every server with under {}",
          names.of(word),
          Math.round(mean),
          Spread.best(holdings));
    }
  }

  private static List<Spread.Holding> holdings(Gathered<CountsBy> counts, int at, ClusterMap map) {
    CountsBy byGroup = counts.answer();
    return byGroup == null
        ? List.of()
        : byGroup.byId().entrySet().stream()
            .map(
                each -> new Spread.Holding(each.getValue()[at], map.group(each.getKey()).members()))
            .toList();
  }
}
