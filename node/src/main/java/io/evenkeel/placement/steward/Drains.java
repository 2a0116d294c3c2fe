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
import org.jspecify.annotations.Nullable;

/**
 * Gets the words ready for drains. A draining server leaves the means at once, which can put a word
 * over its limit. So beforehand the words are reviewed as they would stand without it.
 */
final class Drains {
  /** A router that still wants a drain has asked again within this time. */
  private static final long WANTED_NANOS = Duration.ofSeconds(2).toNanos();

  private static final class Wait {
    long askedAtNanos;
    boolean over;

    /** Whether a review has found a word uneven, and so has set moves going. */
    private boolean levelled;

    private boolean wasReady;

    /**
     * Moves that are under way can undo what one review finds, since the leaving server still takes
     * listings and the caps are still those of all. So they must have ended a review earlier.
     */
    void reviewed(boolean level, boolean settled) {
      levelled |= !level;
      boolean ready = level && settled;
      over = levelled ? ready && wasReady : level;
      wasReady = ready;
    }
  }

  private final Tree tree;
  private final Loop loop;
  private final Duration timeout;
  private final StuckWords stuck;

  /** By the server that is to be drained. */
  private final Map<Integer, Wait> wanted = new TreeMap<>();

  Drains(Tree tree, Loop loop, Duration timeout, StuckWords stuck) {
    this.tree = tree;
    this.loop = loop;
    this.timeout = timeout;
    this.stuck = stuck;
  }

  /**
   * Whether the server's drain may start. If not, the next reviews work towards that.
   *
   * @param state null while the bank has no figures
   */
  boolean mayStart(int server, ClusterMap map, @Nullable State state) {
    loop.requireInLoop();
    forgetUnwanted();
    if (!Health.promisesBalance(map) || !isUp(server, map)) {
      return true;
    }
    // The words may spare any one server, and yet not two.
    boolean alone = wanted.isEmpty();
    Wait wait = wanted.computeIfAbsent(server, _ -> new Wait());
    wait.askedAtNanos = loop.nowNanos();
    wait.over |= alone && state != null && sparesAnyServer(state);
    return wait.over;
  }

  boolean isIdle() {
    return wanted.isEmpty();
  }

  /** Whether each word would be within its limit without the server that has the most of it. */
  private static boolean sparesAnyServer(State state) {
    WordTally all = state.tally();
    long[] sums = new long[all.sums().length];
    Arrays.setAll(sums, slot -> all.sums()[slot] - all.max()[slot]);
    return all.servers() < 2
        || state
            .without(List.of(), new WordTally(all.servers() - 1, sums, all.max(), all.busiest()))
            .overTheirLimits()
            .isEmpty();
  }

  /** Reviews the stuck words, without the servers that are about to be drained. It never fails. */
  CompletableFuture<Void> review(State state) {
    forgetUnwanted();
    List<Integer> leaving = List.copyOf(wanted.keySet());
    List<Wait> waits = List.copyOf(wanted.values());
    if (leaving.isEmpty()) {
      return stuck.review(state);
    }
    return tree.gather(new Count(state.counted().hashes(), state.map().version(), leaving), timeout)
        .thenComposeAsync(
            gathered -> {
              Counted counted = gathered.answer();
              if (counted == null || state.anyRuns(gathered.missing())) {
                return completedFuture(null);
              }
              if (counted.tally().servers() == 0) { // The coordinators refuse such drains.
                waits.forEach(each -> each.over = true);
                return completedFuture(null);
              }
              State without = state.without(leaving, counted.tally());
              return stuck
                  .review(without)
                  .thenRun(
                      () ->
                          waits.forEach(
                              each ->
                                  each.reviewed(
                                      stuck.areAtTheirBest(without), without.isSettled())));
            },
            loop);
  }

  private void forgetUnwanted() {
    wanted.values().removeIf(each -> loop.nowNanos() - each.askedAtNanos > WANTED_NANOS);
  }

  private static boolean isUp(int server, ClusterMap map) {
    return server < map.servers().size() && map.server(server).state() == ServerInfo.State.UP;
  }
}
