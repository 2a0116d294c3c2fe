package io.evenkeel.placement.steward;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.MemberSwap;
import io.evenkeel.map.Trios;
import io.evenkeel.placement.steward.SwapSearch.Word;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the members of groups, for tracked words whose groups reach too few servers. Each change
 * copies two groups, so it waits until a word's counts are steady, and changes nothing unless that
 * leads to a level word, or in a cluster of trios to a more level one. Otherwise it <b>gives up</b>
 * on the word, and looks again each minute.
 */
final class Regrouping {
  private static final Logger LOG = LoggerFactory.getLogger(Regrouping.class);
  private static final long STEADY_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int STEADY_ONE_IN = 50;
  private static final long RETRY_NANOS = Duration.ofMinutes(1).toNanos();
  private static final int SWAPS_AT_ONCE = 2;

  /** Later swaps spare so many words for so long, or two words could undo each other's for ever. */
  private static final int MOST_KEPT = 32;

  private static final long KEPT_NANOS = Duration.ofHours(6).toNanos();

  /** A word's limit when it was last looked at, and when the next look is due. */
  private record Look(int limit, long dueNanos, boolean givenUp) {}

  private record Kept(Word word, int groups, long sinceNanos) {}

  private final Loop loop;
  private final Function<Set<Integer>, CompletableFuture<Set<Integer>>> withAmpleDisks;
  private final Consumer<Command> coordinators;
  private final Map<Long, Look> looks = new HashMap<>();
  private final LinkedHashMap<Long, Kept> kept = new LinkedHashMap<>();
  private final Map<Integer, Long> lowSinceNanos = new HashMap<>();
  private CompletableFuture<?> changing = completedFuture(null);

  /** {@code withAmpleDisks} tells which of some servers can take another group. */
  Regrouping(
      Loop loop,
      Function<Set<Integer>, CompletableFuture<Set<Integer>>> withAmpleDisks,
      Consumer<Command> coordinators) {
    this.loop = loop;
    this.withAmpleDisks = withAmpleDisks;
    this.coordinators = coordinators;
  }

  boolean hasGivenUp(long word) {
    Look look = looks.get(word);
    return look != null && look.givenUp;
  }

  /** Forgets all but these words. */
  void retain(LongPredicate words) {
    looks.keySet().removeIf(word -> !words.test(word));
  }

  /** Takes words that no spread levels, by key. No group of the map may be changing hands. */
  void see(Map<Long, Word> words, ClusterMap map) {
    loop.requireInLoop();
    long now = loop.nowNanos();
    kept.values()
        .removeIf(each -> now - each.sinceNanos > KEPT_NANOS || each.groups != map.groups().size());
    lowSinceNanos.values().removeIf(since -> now - since > RETRY_NANOS);
    IntPredicate hasRoom = server -> !lowSinceNanos.containsKey(server);
    List<Word> spared = kept.values().stream().map(Kept::word).toList();
    var search = new SwapSearch(map, hasRoom, spared);
    boolean inTrios = Trios.of(map).areWanted();
    Function<Word, List<MemberSwap>> next =
        inTrios ? word -> Widening.round(map, hasRoom, spared, word) : search::level;
    // The words of one paragraph have the same counts.
    var found = new HashMap<Word, List<MemberSwap>>();
    words.forEach(
        (key, word) -> {
          if (word.overfillsAGroup(map)) {
            looks.put(key, new Look(word.limit(), now, true));
          } else if (isDue(key, word)
              && changing.isDone()
              && (found.containsKey(word) || (inTrios ? found.isEmpty() : !search.isSpent()))) {
            List<MemberSwap> swaps = found.computeIfAbsent(word, next);
            if (swaps.isEmpty()) {
              looks.put(key, new Look(word.limit(), now + RETRY_NANOS, true));
            } else {
              changing = start(key, word, swaps, inTrios ? swaps.size() : SWAPS_AT_ONCE, map);
            }
          }
        });
  }

  private boolean isDue(long key, Word word) {
    Look look = looks.get(key);
    if (look == null || Math.abs(word.limit() - look.limit) > look.limit / STEADY_ONE_IN) {
      look = new Look(word.limit(), loop.nowNanos() + STEADY_NANOS, hasGivenUp(key));
      looks.put(key, look);
    }
    return loop.nowNanos() - look.dueNanos >= 0;
  }

  /** It completes once the map has had time to show the change. */
  private CompletableFuture<?> start(
      long key, Word word, List<MemberSwap> swaps, int atOnce, ClusterMap map) {
    var servers = new TreeSet<Integer>();
    swaps.forEach(swap -> servers.addAll(List.of(swap.leaver(), swap.joiner())));
    return withAmpleDisks
        .apply(Set.copyOf(servers))
        .thenComposeAsync(
            ample -> {
              servers.removeAll(ample);
              servers.forEach(low -> lowSinceNanos.put(low, loop.nowNanos()));
              if (servers.isEmpty()) {
                looks.put(key, new Look(word.limit(), loop.nowNanos(), false));
                kept.putLast(key, new Kept(word, map.groups().size(), loop.nowNanos()));
                if (kept.size() > MOST_KEPT) {
                  kept.pollFirstEntry();
                }
                submit(swaps.stream().limit(atOnce).toList(), map);
              }
              return loop.after(Duration.ofNanos(STEADY_NANOS));
            },
            loop);
  }

  private void submit(List<MemberSwap> swaps, ClusterMap map) {
    LOG.info("A word's groups reach too few servers, so members change places: {}", swaps);
    MemberSwap.commands(swaps, map).forEach(coordinators);
  }
}
