package io.evenkeel.placement.rule;

import com.carrotsearch.hppc.IntObjectHashMap;
import io.evenkeel.map.BalanceRoles.Role;
import io.evenkeel.placement.bank.Claim;
import io.evenkeel.placement.steering.Aim;
import io.evenkeel.placement.steering.Influx;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One leader's picture of the servers that it watches: their reports, the words' means, and its own
 * changes in flight. Thread-safe, and its lock guards the rest of this package too.
 */
public final class Loads {
  /** A word in this share of a leader's writes is likely to be in other leaders' at that moment. */
  private static final float CONTENDED_RATE = 1 / 16f;

  private final RecentWords recent = new RecentWords();
  private final int self;
  private final IntObjectHashMap<ServerView> byServer = new IntObjectHashMap<>();
  private List<ServerView> watched = List.of();

  /** Those of them that are in the means. */
  private List<ServerView> sharing = List.of();

  private Map<Integer, Role> roles = Map.of();
  private int servers = 1;
  private Map<Long, Integer> indexSizes = Map.of();

  private volatile boolean promised;
  private Means means = Means.NONE;
  private Levels levels = new Levels(1);

  private boolean outdated = true;
  private final Influx growth = new Influx();

  // The list before this one, by which reports may still be on their way, and each slot's there.
  private SteeredWords formerList = SteeredWords.NONE;
  private int[] formerSlots = {0};

  public Loads(int self) {
    this.self = self;
  }

  public synchronized Means means() {
    return means;
  }

  /**
   * Sets whose counts matter here.
   *
   * @param held the roles of those, and of any others whose room must be claimed
   * @param inMeans how many servers the means are over
   * @param healthy whether the promise applies, so that writes wait for it
   */
  public synchronized void watch(
      List<Integer> ids, Map<Integer, Role> held, int inMeans, boolean healthy) {
    servers = Math.max(1, inMeans);
    promised = healthy;
    if (ids.equals(watched.stream().map(view -> view.server).toList()) && held.equals(roles)) {
      return;
    }
    roles = held;
    var next = new ArrayList<ServerView>();
    for (int id : ids) {
      ServerView view = byServer.get(id);
      next.add(view != null ? view : new ServerView(id, means));
    }

    watched = next;
    sharing = next.stream().filter(view -> held.get(view.server) == Role.SHARING).toList();
    byServer.clear();
    next.forEach(view -> byServer.put(view.server, view));
    outdated = true;
  }

  /**
   * Forgets a server's report, which it no longer stands by. Its counts are taken to be the means,
   * so that nothing moves to or from it on the strength of a count that has yet to be taken.
   */
  public synchronized void forgetReport(int server) {
    ServerView view = byServer.get(server);
    if (view != null && view.known) {
      view.assume(means);
      outdated = true;
    }
  }

  /** Takes new means, and the list that goes with them. */
  public synchronized void steer(Means next) {
    if (next.words().id() != means.words().id()) {
      int[] oldSlots = next.words().slotsIn(means.words());
      watched.forEach(view -> view.relist(next, oldSlots));
      recent.relist(next.words());
      formerList = means.words();
      formerSlots = oldSlots;
      levels = new Levels(oldSlots.length);
    }
    means = next;
    watched.stream().filter(view -> !view.known).forEach(view -> view.assume(next));
    outdated = true;
  }

  /** Takes a report, unless it is by an unknown list or from a server that is not watched. */
  public synchronized void take(Report report) {
    ServerView view = byServer.get(report.server());
    if (view == null) {
      return;
    }
    int[] counts = report.counts();
    if (!report.isBy(means.words())) {
      if (!view.known || !report.isBy(formerList)) {
        return;
      }
      counts = view.counts.clone();
      for (int slot = 0; slot < counts.length; slot++) {
        counts[slot] = formerSlots[slot] < 0 ? counts[slot] : report.counts()[formerSlots[slot]];
      }
    }

    view.take(report, counts, self);
    outdated = true;
  }

  /** Counts a change as in flight, until it is cancelled or is logged and reported. */
  public synchronized Charge charge(int group, int server, WordChange change) {
    var charge = new Charge(group, server, change);
    ServerView view = byServer.get(server);
    if (view != null) {
      view.add(charge);
    }
    return charge;
  }

  public synchronized void logged(Charge charge, Report.Progress at) {
    charge.at = at;
  }

  public synchronized void cancel(List<Charge> charges) {
    if (!charges.isEmpty()) {
      forget(Set.copyOf(charges)::contains);
    }
  }

  /** Notes a change as one of this leader's latest. */
  public synchronized void note(WordChange change) {
    recent.note(change);
  }

  /** Counts a planned move as in flight, until reports include that generation. */
  synchronized void chargeMove(int group, long generation, int from, int to, WordChange arrival) {
    var at = new Report.Progress(0, generation);
    logged(charge(group, to, arrival), at);
    logged(charge(group, from, WordChange.removing(arrival.claim.gained())), at);
    note(arrival);
  }

  /** Forgets a group's moves in flight, which were not logged. */
  public synchronized void abandonMoves(int group) {
    forget(charge -> charge.group == group && charge.at != null && charge.at.position() == 0);
  }

  /** Returns a task that forgets whatever is left of the group's changes that are in flight now. */
  public synchronized Runnable abandoning(int group) {
    List<Charge> doubtful =
        watched.stream()
            .flatMap(ServerView::charges)
            .filter(charge -> charge.group == group)
            .toList();
    return () -> cancel(doubtful);
  }

  private void forget(Predicate<Charge> which) {
    watched.forEach(view -> view.removeIf(which));
  }

  /** The mean number of listings on a server. */
  public synchronized float meanListings() {
    return levels().mean[SteeredWords.TOTAL];
  }

  /** Takes the most listings that a watched server has of each index, by its id. */
  public synchronized void indexSizes(Map<Long, Integer> sizes) {
    indexSizes = sizes;
  }

  /**
   * About how many listings of a change's index a server has. Its words can tell sooner than
   * reports.
   */
  public synchronized float listingsOf(long indexId, WordChange change) {
    float[] bySlot = means.bySlot();
    float most = indexSizes.getOrDefault(indexId, 0);
    for (int slot : change.resolve(means.words()).gained) {
      most = slot == SteeredWords.TOTAL ? most : Math.max(most, bySlot[slot]);
    }
    return most;
  }

  Levels levels() {
    if (outdated) {
      outdated = false;
      levels.update(means, sharing, sharing.size() >= servers);
    }
    return levels;
  }

  List<ServerView> watched() {
    return watched;
  }

  @Nullable ServerView view(int server) {
    return byServer.get(server);
  }

  /** Whether the promise applies, so that changes must claim their room. */
  public boolean isPromised() {
    return promised;
  }

  /** The same for one server. */
  public synchronized boolean binds(int server) {
    return promised && roles.containsKey(server);
  }

  /**
   * The part of a write's claim that the server must grant. A leaving server's listings are in no
   * mean, so it may lose any.
   */
  public synchronized Claim owedTo(int server, Claim claim) {
    Role role = promised ? roles.get(server) : null;
    if (role == null) {
      return Claim.NOTHING;
    }
    return role == Role.LEAVING ? Claim.gaining(claim.gained()) : claim;
  }

  /**
   * Whether nothing would keep such listings from piling up on the emptiest server: they claim no
   * room, and none of their words is steered yet.
   */
  synchronized boolean isBlindTo(WordChange listing) {
    return !promised
        && Arrays.stream(listing.claim.gained())
            .anyMatch(word -> word != SteeredWords.EVERY_LISTING)
        && Arrays.stream(listing.resolve(means.words()).gained)
            .allMatch(slot -> slot == SteeredWords.TOTAL);
  }

  /** Whether a watched server is full of a stuck word. In a large cluster some server always is. */
  public synchronized boolean hasFullServer() {
    Levels now = levels();
    for (int slot : now.aimed) {
      Aim aim = now.aims[slot];
      if (aim != null && watched.stream().anyMatch(view -> view.counts[slot] >= aim.full())) {
        return true;
      }
    }
    return false;
  }

  /** Whether the server is likely to grant room for a listing with these words. */
  boolean mayFit(ServerView view, int[] slots) {
    for (int slot : slots) {
      if (room(view, slot) <= 0) {
        return false;
      }
    }
    return true;
  }

  /** How many more listings with the word the server is likely to take. */
  int room(ServerView view, int slot) {
    return promised && slot != SteeredWords.TOTAL
        ? levels().cap(slot) - view.counts[slot] - view.gains[slot]
        : Integer.MAX_VALUE;
  }

  /** Whether the writes being taken now have the word far more often than listings do. */
  boolean isBursting(int slot) {
    return recent.rate(slot) >= CONTENDED_RATE + 2 * levels.mean[slot] / levels.listings[slot];
  }

  /** Whether the latest changes were all new listings, whose placing levels their words. */
  boolean isAdding() {
    return promised && recent.onlyAdd();
  }

  /** Whether many of a new listing's words are bursting, as those of near-copies do. */
  public synchronized boolean isInBurst(WordChange listing) {
    int[] slots = listing.resolve(means.words()).gained;

    return Arrays.stream(slots).filter(this::isBursting).count() > slots.length / 4;
  }

  /** Whether this leader has a part in fast {@link Influx}. */
  public synchronized boolean isLoading(long nowNanos) {
    // The bank's means stand still while it is behind, and moves would only put it further behind.
    Duration within = Duration.ofSeconds(sharing.size() >= servers ? 2 : 15);
    return growth.isFast(levels().mean[SteeredWords.TOTAL], within, nowNanos) && isAdding();
  }
}
