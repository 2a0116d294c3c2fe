package io.evenkeel.placement.rule;

import com.carrotsearch.hppc.IntObjectHashMap;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One leader's picture of the servers that it watches: their reports, the words' means, and its own
 * changes in flight. Thread-safe, and its lock guards the rest of this package too.
 */
public final class Loads {
  /** A word in this share of a leader's writes is likely to be in other leaders' at that moment. */
  private static final float CONTENDED_RATE = 1 / 16f;

  /** Slow servers may shed so much that the others serve this much more than the mean. */
  private static final float MOST_EXTRA = 0.05f;

  final InFlight inFlight = new InFlight();

  private final int self;
  private final IntObjectHashMap<View> byServer = new IntObjectHashMap<>();
  private List<View> watched = List.of();
  private int servers = 1;
  private float ledPart = 1;
  private boolean promised;
  private Means means = Means.NONE;
  private Levels levels = new Levels(1);
  private float[] atCensus = {0};
  private float shedScale;
  private boolean outdated = true;

  public Loads(int self) {
    this.self = self;
  }

  public synchronized Means means() {
    return means;
  }

  /**
   * Sets whose counts matter here.
   *
   * @param upServers how many servers the means are over
   * @param healthy whether the promise applies, so that writes wait for it
   */
  public synchronized void watch(List<Integer> ids, int upServers, boolean healthy) {
    servers = Math.max(1, upServers);
    promised = healthy;
    if (ids.equals(watched.stream().map(view -> view.server).toList())) {
      return;
    }
    var next = new ArrayList<View>();
    for (int id : ids) {
      View view = byServer.get(id);
      next.add(view != null ? view : new View(id, means));
    }
    inFlight.removeIf(entry -> !next.contains(entry.view()));
    watched = next;
    byServer.clear();
    next.forEach(view -> byServer.put(view.server, view));
    rebase();
  }

  /** Takes how many groups this server leads, as a multiple of the usual number. */
  public synchronized void leading(float part) {
    ledPart = part;
  }

  /**
   * Forgets a server's report, which it no longer stands by. Its counts are taken to be the means,
   * so that nothing moves to or from it on the strength of a count that has yet to be taken.
   */
  public synchronized void forgetReport(int server) {
    View view = byServer.get(server);
    if (view != null && view.known) {
      view.assume(means);
      rebase();
    }
  }

  /** Notes that the census whose means come next is being taken now. */
  public synchronized void censusTaken() {
    atCensus = levels.average(watched);
  }

  /** Takes new means, and the list that goes with them. */
  public synchronized void steer(Means next) {
    if (next.words().id() != means.words().id()) {
      int[] oldSlots = next.words().slotsIn(means.words());
      watched.forEach(view -> view.relist(next, oldSlots));
      inFlight.relist(next.words());
      levels = new Levels(oldSlots.length);
      float[] before = atCensus;
      atCensus = levels.average(watched);
      for (int slot = 0; slot < oldSlots.length; slot++) {
        atCensus[slot] = oldSlots[slot] < 0 ? atCensus[slot] : before[oldSlots[slot]];
      }
    }
    means = next;
    if (watched.stream().anyMatch(view -> !view.known)) {
      watched.stream().filter(view -> !view.known).forEach(view -> view.assume(next));
      atCensus = levels.average(watched);
    }
    levels.censusSaw(atCensus);
    outdated = true;
  }

  /** Takes a report, unless it is by another list or from a server that is not watched. */
  public synchronized void take(Report report) {
    View view = byServer.get(report.server());
    SteeredWords words = means.words();
    if (view == null || report.listId() != words.id() || report.counts().length != words.size()) {
      return;
    }
    boolean first = !view.known;
    view.take(report, self);
    inFlight.removeIf(
        entry -> {
          Report.Progress included =
              entry.view() == view ? report.included().get(entry.group()) : null;
          return included != null && included.covers(entry.at());
        });
    outdated = true;
    if (first) {
      rebase();
    }
  }

  /** Forgets a group's moves in flight, which were not logged. */
  public synchronized void abandonMoves(int group) {
    inFlight.removeIf(entry -> entry.group() == group && entry.at().position() == 0);
  }

  /** Returns a task that forgets whatever is left of the group's changes that are in flight now. */
  public synchronized Runnable abandoning(int group) {
    Set<InFlight.Entry> doubtful = inFlight.of(group);
    return () -> {
      synchronized (this) {
        inFlight.removeIf(doubtful::contains);
      }
    };
  }

  /** A different set of reports must not pass for a change in the counts. */
  private void rebase() {
    atCensus = levels.average(watched);
    levels.censusSaw(atCensus);
    outdated = true;
  }

  /** Works out what follows from the latest reports, so that the next write need not. */
  public synchronized void digest() {
    levels();
  }

  /** The mean number of listings on a server. */
  public synchronized float meanListings() {
    return levels().mean[SteeredWords.TOTAL];
  }

  Levels levels() {
    if (outdated) {
      outdated = false;
      levels.update(means, watched, watched.size() >= servers);
      float shed = (float) watched.stream().mapToDouble(view -> view.shed).sum();
      shedScale = shed == 0 ? 0 : Math.min(1, MOST_EXTRA * watched.size() / shed);
    }
    return levels;
  }

  List<View> watched() {
    return watched;
  }

  @Nullable View view(int server) {
    return byServer.get(server);
  }

  int servers() {
    return servers;
  }

  float ledPart() {
    return ledPart;
  }

  boolean isPromised() {
    return promised;
  }

  /** The share of this leader's changes that are expected to have the word. */
  float rate(int slot) {
    return Math.max(inFlight.recentRate(slot), levels.mean[slot] * levels.perListing);
  }

  boolean isContended(int slot) {
    return rate(slot) >= CONTENDED_RATE;
  }

  /** Whether the writes being taken now have the word far more often than listings do. */
  boolean isBursting(int slot) {
    return inFlight.recentRate(slot) >= CONTENDED_RATE + 2 * levels.mean[slot] * levels.perListing;
  }

  /** What is added to a slow server's count, so that it looks level when it serves less. */
  float handicap(View view, int slot) {
    return view.shed * shedScale * levels.mean[slot];
  }

  /** Counts a change as in flight on a server, until a report includes that much of the group. */
  void charge(int group, Report.Progress at, int server, WordChange change) {
    View view = byServer.get(server);
    if (view != null) {
      inFlight.add(new InFlight.Entry(group, at, view, change));
    }
  }
}
