package io.evenkeel.placement.counts;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.placement.bank.Beat;
import io.evenkeel.placement.rule.Report;
import io.evenkeel.placement.rule.Watch;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Network;
import io.evenkeel.wire.Since;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reports this server's counts to the leaders that watch it, as often as they change enough to
 * matter.
 */
public final class CountReporter {
  /** A report goes out once one listing in this many has changed. */
  private static final int CHANGED_ONE_IN = 500;

  private static final int FEW_CHANGES = 20;

  private static final long LEAST_GAP_NANOS = Duration.ofMillis(10).toNanos();
  private static final long USUAL_GAP_NANOS = Duration.ofMillis(100).toNanos();

  /** So a server sends at most 100 reports a second, however many watch it. */
  private static final long NANOS_PER_WATCHER = Duration.ofMillis(10).toNanos();

  /**
   * It sends a fifth as many for a few changes, unless it is full of a stuck word. Otherwise the
   * reports on a small index cost more than its writes.
   */
  private static final int UNHURRIED_TIMES = 5;

  /** Writes had better wait for a recount that takes less than this. */
  private static final long BRIEF_RECOUNT_NANOS = Duration.ofMillis(500).toNanos();

  /** A report goes out this often anyway, for smaller changes and in case one was lost. */
  private static final Duration PERIOD = Duration.ofSeconds(5);

  /**
   * A report on its way.
   *
   * @param report null while the server is counting its words again
   * @param listings the report's total, by the id of the index
   * @param funded whether the bank has yet given this run its caps and credit
   */
  public record Update(
      int server, @Nullable Report report, Map<Long, Integer> listings, @Since(17) Boolean funded)
      implements Message {
    public Update {
      funded = !Boolean.FALSE.equals(funded);
    }

    @Override
    public boolean bulky() {
      return true;
    }
  }

  private final int self;
  private final Beat reports;
  private final Network network;
  private final ShareCounter counter;
  private final Supplier<Means> means;

  private List<Integer> leaders = List.of();
  private List<Address> watchers = List.of();

  private long changesSent;

  /** Null unless the last update had a report. */
  private @Nullable Report sent;

  private boolean funded;
  private volatile boolean canWait;

  public CountReporter(
      int self, Loop loop, Network network, ShareCounter counter, Supplier<Means> means) {

    this.self = self;

    this.network = network;
    this.counter = counter;
    this.means = means;
    reports = new Beat(loop, PERIOD.toNanos(), this::send);
  }

  public void mapChanged(ClusterMap map, Watch watch) {
    List<Address> next = watch.watchers().stream().map(id -> map.server(id).address()).toList();
    if (!next.equals(watchers) || !watch.leaders().equals(leaders)) {
      watchers = next;
      leaders = watch.leaders();
      sendSoon();
    }
  }

  /** Hears that the bank has given this run its caps and credit. */
  public void funded() {
    if (!funded) {
      funded = true;
      sendSoon();
    }
  }

  /** Sends a message to all who get the reports. */
  public void tellWatchers(Message message) {
    watchers.forEach(watcher -> network.send(watcher, message));
  }

  /** Sends a report as soon as it may. */
  public void sendSoon() {
    reports.after(LEAST_GAP_NANOS);
  }

  private long gapNanos() {
    boolean hurried = counter.changes() - changesSent > FEW_CHANGES || isFullOfAStuckWord();
    return Math.max(
        USUAL_GAP_NANOS, NANOS_PER_WATCHER * watchers.size() * (hurried ? 1 : UNHURRIED_TIMES));
  }

  private boolean isFullOfAStuckWord() {
    // One listing less, so that the move which ends it is reported promptly too.
    return means.get().aims().entrySet().stream()
        .anyMatch(aim -> counter.counts().count(aim.getKey()) >= aim.getValue().full() - 1);
  }

  /** Whether a few more changes would not bring a report forward. Any thread may ask. */
  public boolean canWait() {
    return canWait;
  }

  /** Hears that the counts or the stuck words have changed. */
  public void countsChanged() {
    long enough = counter.counts().count(SteeredWords.EVERY_LISTING) / CHANGED_ONE_IN;
    canWait = counter.changes() - changesSent + FEW_CHANGES < enough && !means.get().forcesMoves();
    if (!counter.exact().isDone()) {
      return;
    }
    if (sent == null) {
      sendSoon();
    } else if (counter.changes() - changesSent > enough || misstatesAForcedWord(sent)) {
      reports.after(gapNanos());
    }
  }

  /** A forced move turns on single listings, and a leader makes none until it hears of its last. */
  private boolean misstatesAForcedWord(Report last) {
    Means now = means.get();
    return last.isBy(now.words())
        && now.aims().entrySet().stream()
            .filter(aim -> aim.getValue().forcesMoves())
            .map(Map.Entry::getKey)
            .anyMatch(
                word -> {
                  int slot = now.words().slotOf(word);
                  return slot >= 0 && last.counts()[slot] != counter.counts().count(word);
                });
  }

  private void send() {
    if (!counter.exact().isDone() && counter.recountingForNanos() < BRIEF_RECOUNT_NANOS) {
      reports.after(USUAL_GAP_NANOS);
      return;
    }
    sent = counter.exact().isDone() ? report() : null;
    tellWatchers(new Update(self, sent, counter.listings(), funded));

    changesSent = counter.changes();
  }

  private Report report() {
    SteeredWords words = means.get().words();
    return new Report(
        self, words.id(), counter.counts().counts(words), counter.progress(), leaders);
  }
}
