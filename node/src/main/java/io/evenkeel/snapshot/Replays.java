package io.evenkeel.snapshot;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** Follows several indexes through the log together, so that all stop at the same round. */
public final class Replays {
  private final List<Replay> all;
  private final ToIntFunction<IndexId> branchOf;
  private final Map<Branch, Long> lastRounds = new LinkedHashMap<>();
  private long latestMillis;
  private boolean oneHasStopped;

  /** The end of the last round that had every index, and the time that it gives. */
  private Replay.Goal last = Replay.Goal.at(0);

  /** The name of the last file of the round before that one. */
  private long previousMillis;

  /** Whether that round had writes without times too. */
  private boolean previousWasBlurred;

  /** Each index follows only the {@link Branch} whose number the function gives. */
  public Replays(List<Manifest.Index> indexes, ToIntFunction<IndexId> branchOf, Replay.Goal goal) {
    this.branchOf = branchOf;
    all = Lists.map(indexes, index -> new Replay(index, goal));
  }

  public List<Replay> all() {
    return all;
  }

  /** Goes on through these rounds, up to the first in which every index reaches the moment. */
  public void read(Log log, List<String> rounds) {
    Branches branches = Branches.in(log.blobs());
    for (int next = 0; next < rounds.size() && !haveArrived(); next++) {
      int branch = branches.numberOf(rounds.get(next));
      var round =
          new Log.Round(
              log.read(rounds.get(next)).parts().stream()
                  .filter(part -> branchOf.applyAsInt(part.index()) == branch)
                  .toList());
      if (all.stream().anyMatch(each -> round.of(each.base().id()).isPresent())) {
        boolean wasBlurred = areWithinScan();
        String file = rounds.get(next);
        branches.of(file).ifPresent(label -> lastRounds.put(label, Log.millisOf(file)));
        for (Replay each : all) {
          each.follow(rounds.get(next), round, _ -> {});
        }
        oneHasStopped =
            all.stream()
                .anyMatch(each -> !each.hasArrived() && round.of(each.base().id()).isEmpty());
        if (!areWithinScan()) {
          latestMillis = slowest().throughMillis();
        }
        if (!oneHasStopped) {
          noteLast(rounds.get(next), wasBlurred);
        }
      }
    }
  }

  private void noteLast(String file, boolean wasBlurred) {
    long lastMillis = last.lastRound() == null ? 0 : Log.millisOf(last.lastRound());
    if (Log.millisOf(file) - lastMillis >= Log.ROUND_GAP_MILLIS) {
      previousMillis = lastMillis;
      previousWasBlurred = wasBlurred;
    }
    last = new Replay.Goal(slowest().throughMillis(), file);
  }

  /** The time of the last round so far under each label. */
  public Map<Branch, Long> lastRounds() {
    return lastRounds;
  }

  public boolean haveArrived() {
    return all.stream().allMatch(Replay::hasArrived);
  }

  /** Whether each that has not arrived passes the test, and has met no gap. */
  public boolean waitOnlyFor(Predicate<IndexId> test) {
    return all.stream()
        .allMatch(each -> each.hasArrived() || (!each.isAtGap() && test.test(each.base().id())));
  }

  /** The latest moment so far that all can be restored to, or 0. */
  public long latestMillis() {
    return latestMillis;
  }

  /**
   * The end of the rounds so far. That is the {@linkplain #latestMillis latest moment}, unless
   * wrong clocks have dated it before some of their writes, or before the end of the snapshot. A
   * round that follows one named after that end began when the snapshot was over.
   */
  public Replay.Goal end(long snapshotEndMillis) {
    boolean misdated =
        latestMillis < snapshotEndMillis
            || areWithinScan()
            || all.stream().anyMatch(each -> each.hasWritesBeyond(latestMillis));
    boolean pastSnapshot = last.millis() >= snapshotEndMillis || previousMillis > snapshotEndMillis;
    return misdated && pastSnapshot ? last : Replay.Goal.at(latestMillis);
  }

  /** Whether the last round alone has writes without times, so that the next should end exactly. */
  public boolean awaitExactEnd() {
    return areWithinScan() && !previousWasBlurred;
  }

  /** Whether the rounds so far end among writes that have no times, as those that a scan found. */
  private boolean areWithinScan() {
    long reached = all.stream().mapToLong(Replay::throughMillis).min().orElse(0);
    return all.stream().anyMatch(each -> each.blurredUntilMillis() > reached);
  }

  /** Whether the log goes on after a snapshot's end, where one of the indexes cannot follow it. */
  public boolean areCutShort(long endMillis) {
    return (oneHasStopped && all.stream().anyMatch(each -> each.throughMillis() > endMillis))
        || all.stream().anyMatch(Replay::isAtGap);
  }

  /** A 400 that says which index gets no further, and why. */
  public ApiException shortfall() {
    return slowest().shortfall();
  }

  private Replay slowest() {
    return all.stream().min(Comparator.comparingLong(Replay::throughMillis)).orElseThrow();
  }
}
