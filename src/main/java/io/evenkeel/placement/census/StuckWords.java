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
 * word holds up no write until it is level again, and health names it meanwhile.
 */
final class StuckWords {
  private static final Logger LOG = LoggerFactory.getLogger(StuckWords.class);
  private static final int MOST_WORDS = 500;

  /** The room that a server needs under the limit for writes and moves to go on. */
  private static final int WORKING_ROOM = 2;

  private final Tree tree;
  private final Executor loop;
  private final Duration timeout;
  private Map<Long, String> unlevelable = Map.of();

  StuckWords(Tree tree, Executor loop, Duration timeout) {
    this.tree = tree;
    this.loop = loop;
    this.timeout = timeout;
  }

  /** Each such word's text, by its hash. */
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
      return completedFuture(null);
    }
    return tree.gather(new CountGroups(words), timeout)
        .thenAcceptBothAsync(
            tree.gather(new Name(words), timeout),
            (counts, named) -> {
              var found = new HashMap<Long, String>();
              Set<Long> pinned = CensusTaker.pinnedIn(map);
              Names names = named.answer() == null ? Names.NONE : named.answer();
              for (int i = 0; i < words.length; i++) {
                int slot = list.slotOf(words[i]);
                double floor =
                    pinned.contains(words[i]) ? Means.FLOOR : floors.trackedFrom(words[i]);
                int limit =
                    Deal.capAt(
                        Math.max(
                            tally.mean(slot), Math.max(Means.FLOOR, Dealer.FLOOR_PART * floor)));
                boolean stillOver = unlevelable.containsKey(words[i]) && tally.max()[slot] > limit;
                if (stillOver || !Spread.fits(holdings(counts, i, map), limit - WORKING_ROOM)) {
                  found.put(words[i], names.of(words[i]));
                }
              }
              if (!unlevelable.keySet().containsAll(found.keySet())) {
                LOG.warn(
                    "No move can level the words {}, so no write waits for them", found.values());
              }
              unlevelable = found;
            },
            loop);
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
