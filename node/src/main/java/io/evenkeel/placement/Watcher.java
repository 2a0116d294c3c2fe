package io.evenkeel.placement;

import io.evenkeel.placement.counts.CountReporter.Update;
import io.evenkeel.placement.rule.Loads;
import io.evenkeel.placement.rule.Report;
import io.evenkeel.placement.rule.Watch;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a leader's {@link Loads} in step with the map and with the reports that it is sent, and
 * decides when changes must claim their room. That is whenever it costs them only a short wait, and
 * so from the moment that a server is back in sync and has its room from the bank, although it is
 * still filling.
 */
final class Watcher {
  private static final Logger LOG = LoggerFactory.getLogger(Watcher.class);

  /** Writes wait this long for a server to count its words, unless it is filling. */
  private static final Duration RECOUNT_PATIENCE = Duration.ofSeconds(3);

  /** If filling servers lack more of all listings, the others are over many of their caps. */
  private static final double MOST_LACKING = 0.03;

  /** Moves make up for so many listings within a second or two, whatever their part of all. */
  private static final int SOON_MOVED = 2_000;

  /** Moves leave so many listings between servers, however few they have. */
  private static final int UNLEVELLED = 19;

  /** Servers that fill elsewhere can lower the means noticeably once they are one in this many. */
  private static final int NOTICED_ONE_IN = 50;

  private final Loop loop;
  private final Runnable onPromised;
  private final Set<Integer> seenFull = new HashSet<>();

  /** Those of them that have filled again since they were away, though they are still marked. */
  private final Set<Integer> refilled = new HashSet<>();

  private final Loads loads;
  private final Map<Integer, Update> latest = new HashMap<>();

  private @Nullable Watch watch;
  private LongPredicate isDeleted = _ -> false;

  private boolean promised;
  private Loop.@Nullable Timer patience;
  private boolean outOfPatience;

  /** It runs {@code onPromised} whenever changes begin to claim their room again. */
  Watcher(Loop loop, Loads loads, Runnable onPromised) {
    this.loop = loop;
    this.onPromised = onPromised;

    this.loads = loads;
  }

  void mapChanged(Watch next) {
    loop.requireInLoop();
    if (next.equals(watch)) {
      return;
    }
    watch = next;
    next.watched().stream().filter(id -> !next.filling().contains(id)).forEach(seenFull::add);

    updateWatch();
    takeAll();
  }

  /**
   * Takes deleted indexes out of all totals at once. Otherwise the last server to report a deletion
   * would look full, and be given too few of the next listings.
   */
  void indexesChanged(LongPredicate deleted) {
    loop.requireInLoop();
    isDeleted = deleted;
    takeAll();
  }

  /** Returns whether it is the server's first report since it began to count its words again. */
  boolean receive(Update update) {
    loop.requireInLoop();
    Update before = latest.put(update.server(), update);
    boolean recounted = before != null && before.report() == null;
    updateWatch();
    take(update);
    var sizes = new HashMap<Long, Integer>();
    latest
        .values()
        .forEach(
            each -> each.listings().forEach((index, size) -> sizes.merge(index, size, Math::max)));
    loads.indexSizes(sizes);
    return recounted;
  }

  /** Takes the reports that came before the list or the map that they go with. */
  void takeAll() {
    loop.requireInLoop();
    latest.values().forEach(this::take);
  }

  private void take(Update update) {
    Report report = update.report();
    if (report != null) {
      int deleted =
          update.listings().entrySet().stream()
              .filter(index -> isDeleted.test(index.getKey()))
              .mapToInt(Map.Entry::getValue)
              .sum();
      loads.take(report.without(deleted));
    } else {
      loads.forgetReport(update.server());
    }
  }

  private void updateWatch() {
    if (watch == null) {
      return;
    }
    keepPatience(watch.healthy() && watch.watched().stream().anyMatch(this::isCounting));
    if (promised
        != (watch.healthy()
            && !outOfPatience
            && watchedFilling(watch).noneMatch(this::wouldRefuseClaims)
            && (refilled.containsAll(watch.filling())
                || (isNearlyFull(watch) && !isCrowdedByFilling(watch))))) {
      promised = !promised;
      if (promised) {
        LOG.info("Writes are held to the promise of balance");
        onPromised.run();
      } else {
        LOG.info("No write waits for balance now: a server is away, filling or counting its words");
      }
    }
    if (!watch.healthy()) {
      refilled.clear();
    } else if (promised) {
      watchedFilling(watch)
          .filter(id -> seenFull.contains(id) && listingsOn(id) != null)
          .forEach(refilled::add);
    }
    refilled.retainAll(watch.filling());
    loads.watch(watch.watched(), watch.roles(), watch.sharing(), promised);
  }

  private static Stream<Integer> watchedFilling(Watch now) {
    return now.filling().isEmpty()
        ? Stream.empty()
        : now.watched().stream().filter(now.filling()::contains);
  }

  private @Nullable Integer listingsOn(int server) {
    Update update = latest.get(server);
    Report report = update == null ? null : update.report();
    return report == null ? null : report.counts()[SteeredWords.TOTAL];
  }

  /**
   * A leader in a large cluster sees few of the filling servers. What they lack shows in how far
   * its other partners are above the bank's mean.
   */
  private boolean isCrowdedByFilling(Watch now) {
    if (Watch.coversAll(now.sharing()) || now.filling().size() * NOTICED_ONE_IN < now.sharing()) {
      return false;
    }
    double mean = loads.means().bySlot()[SteeredWords.TOTAL];
    double partners =
        now.watched().stream()
            .filter(id -> !now.filling().contains(id) && now.isSharing(id))
            .flatMap(id -> Stream.ofNullable(listingsOn(id)))
            .mapToInt(Integer::intValue)
            .average()
            .orElse(0);
    return partners - mean > MOST_LACKING * mean + UNLEVELLED;
  }

  private boolean isCounting(int server) {
    Update update = latest.get(server);
    return update != null && update.report() == null;
  }

  private boolean wouldRefuseClaims(int server) {
    Update update = latest.get(server);
    return update != null && (update.report() == null || !update.funded());
  }

  private void keepPatience(boolean needed) {
    if (needed && patience == null) {
      patience =
          loop.schedule(
              RECOUNT_PATIENCE,
              () -> {
                outOfPatience = true;
                updateWatch();
              });
    } else if (!needed && patience != null) {
      patience.cancel();
      patience = null;
      outOfPatience = false;
    }
  }

  /**
   * A filling server that has no report is taken to be full if it has been so, or has its groups.
   */
  private boolean isNearlyFull(Watch now) {
    if (watchedFilling(now).findAny().isEmpty()) {
      return true;
    }
    var totals = new HashMap<Integer, Integer>();
    for (int server : now.watched()) {
      Integer listings = listingsOn(server);
      if (listings != null) {
        totals.put(server, listings);
      } else if (!seenFull.contains(server) && !now.laidOut()) {
        return false;
      }
    }
    totals.keySet().removeIf(id -> !now.isSharing(id));
    double mean = totals.values().stream().mapToInt(Integer::intValue).average().orElse(0);
    double lacking =
        watchedFilling(now)
            .map(totals::get)
            .mapToDouble(total -> total == null ? 0 : Math.max(0, mean - total))
            .sum();
    return lacking <= Math.max(MOST_LACKING * mean * totals.size(), now.laidOut() ? SOON_MOVED : 0);
  }
}
