package io.evenkeel.placement.steward;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Health;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.placement.report.Questions.Count;
import io.evenkeel.placement.report.Questions.Counted;
import io.evenkeel.placement.steering.WordTally;
import io.evenkeel.placement.steward.StuckWords.State;
import io.evenkeel.runtime.Loop;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Gets the words ready for drains. A draining server leaves the means at once, which can put a word
 * over its limit. So beforehand the words are reviewed as they would stand without it.
 */
final class Drains {
  /** A router that still wants a drain has asked again within this time. */
  private static final long WANTED_NANOS = Duration.ofSeconds(2).toNanos();

  private final Tree tree;
  private final Loop loop;
  private final Duration timeout;
  private final StuckWords stuck;

  /** When each server's drain was last asked about. */
  private final Map<Integer, Long> wanted = new TreeMap<>();

  /** The servers without which the last review found every word level or named. */
  private List<Integer> ready = List.of();

  Drains(Tree tree, Loop loop, Duration timeout, StuckWords stuck) {
    this.tree = tree;
    this.loop = loop;
    this.timeout = timeout;
    this.stuck = stuck;
  }

  /** Whether the server's drain may start. If not, the next reviews work towards that. */
  boolean mayStart(int server, State state) {
    ClusterMap map = state.map();
    boolean promised = Health.of(map, 0).withFilling(map).status() == Health.Status.GREEN;
    if (!promised
        || !isUp(server, map)
        || (!wanted.containsKey(server) && sparesAnyServer(state))) {
      return true;
    }
    wanted.put(server, loop.nowNanos());
    return ready.contains(server);
  }

  /** Whether each word would be within its limit without the server that has the most of it. */
  private static boolean sparesAnyServer(State state) {
    WordTally all = state.tally();
    long[] sums = new long[all.sums().length];
    Arrays.setAll(sums, slot -> all.sums()[slot] - all.max()[slot]);
    return all.servers() < 2
        || state
            .with(new WordTally(all.servers() - 1, sums, all.max(), all.busiest()))
            .overTheirLimits()
            .isEmpty();
  }

  /** Reviews the stuck words, without the servers that are about to be drained. It never fails. */
  CompletableFuture<Void> review(State state) {
    wanted.values().removeIf(asked -> loop.nowNanos() - asked > WANTED_NANOS);
    List<Integer> leaving = List.copyOf(wanted.keySet());
    if (leaving.isEmpty()) {
      ready = leaving;
      return stuck.review(state);
    }
    return tree.gather(new Count(state.counted().hashes(), state.map().version(), leaving), timeout)
        .thenComposeAsync(
            gathered -> {
              Counted counted = gathered.answer();
              if (counted == null
                  || counted.tally().servers() == 0
                  || state.anyRuns(gathered.missing())) {
                return completedFuture(null);
              }
              State without = state.with(counted.tally());
              return stuck
                  .review(without)
                  .thenRun(() -> ready = stuck.areLevelOrNamed(without) ? leaving : List.of());
            },
            loop);
  }

  private static boolean isUp(int server, ClusterMap map) {
    return server < map.servers().size() && map.server(server).state() == ServerInfo.State.UP;
  }
}
