package io.evenkeel.placement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans one group's batches of moves, at its leader. The paces are a group's most: see {@link
 * Turns}.
 */
public final class GroupMover {
  /** Moves a second for levelling and filling. */
  private static final int GENTLE_PACE = 30;

  /** Moves a second off a running server, which hands over only four groups at a time. */
  private static final int HANDOVER_PACE = 100;

  /** Moves a second for a word near the promise's limit, and for a lost server's listings. */
  private static final int URGENT_PACE = 200;

  /**
   * A batch relieves hot words with one in this many of a server's listings at most. Other leaders
   * cannot see those moves yet, and more of them make new hot words faster than they cure the old.
   */
  private static final int RELIEF_ONE_IN = 600;

  private static final int LEAST_RELIEF = 8;

  /** Listings analysed a second in the search for ones worth moving, per move of the pace. */
  private static final int LOOKS_PER_MOVE = 4;

  /** Records read a second, most of them only to see their owner. */
  private static final int READ_PACE = 8_000;

  /** While the cluster grows this much between censuses, placement outruns moves. */
  private static final float BULK_GROWTH = 1.05f;

  /** The growth in a second that counts as a bulk load, and how long it is measured over. */
  private static final double BULK_RATE = 0.004;

  private static final Duration BULK_SPAN = Duration.ofSeconds(4);

  private static final Duration FIRST_REST = Duration.ofSeconds(5);
  private static final Duration LONGEST_REST = Duration.ofMinutes(10);
  private static final Duration LONGEST_URGENT_REST = Duration.ofSeconds(20);

  /** How much worse than at the start of a rest a load must get to end it. */
  private static final float WAKING_RISE = 0.02f;

  /** A listing and where it should go. */
  public record Planned<M extends Movable>(M listing, int target) {}

  /** Chooses among the candidates for a listing whose server is leaving. */
  @FunctionalInterface
  public interface Replacer {
    int choose(Movable listing);
  }

  private final Loads loads;
  private long plannedAtNanos;
  private boolean yielding;
  private Handovers handovers = Handovers.NONE;
  private boolean bulkLoad;

  /** Whether writes are waiting at the {@link Gate}, which makes every hot word urgent. */
  private boolean pressed;

  private float sizeBefore;
  private long sizeBeforeNanos;

  // A whole pass over the group that finds nothing starts a rest, or an excess that no move can
  // cure would be searched for without end.
  private boolean passMoved = true;
  private Duration rest = FIRST_REST;
  private long restingSinceNanos;
  private float restingLoad = Float.NEGATIVE_INFINITY;

  public GroupMover(Loads loads, long nowNanos) {
    this.loads = loads;
    this.plannedAtNanos = nowNanos;
    this.sizeBeforeNanos = nowNanos;
  }

  /** Sets whether to level only what cannot wait, and what else is going on. */
  void heed(boolean newYielding, Handovers newHandovers) {
    yielding = newYielding;
    handovers = newHandovers;
  }

  /** Whether a word on one of these servers is too near the promise's limit to wait. */
  boolean isUrgent(int[] candidates, long nowNanos) {
    pressed = loads.isPressed(nowNanos);
    return new Round<Movable>(candidates, 0).worst > (pressed ? 0 : Excess.URGENT);
  }

  /**
   * Whether it is time to {@link #evacuate}. A running server's listings wait until every member is
   * a candidate, its successor included, or they would have to move twice.
   */
  public static boolean evacuates(List<Integer> leaving, boolean lost, boolean allAreCandidates) {
    return !leaving.isEmpty() && (lost || allAreCandidates);
  }

  /**
   * Re-places, one by one, the next listings of servers that are leaving the group.
   *
   * @param lost whether one of those servers no longer answers
   * @param scan gives the group's listings in turn, and null between passes
   */
  public <M extends Movable> List<Planned<M>> evacuate(
      List<Integer> leaving,
      boolean lost,
      Replacer replacer,
      Supplier<@Nullable M> scan,
      long nowNanos) {
    double seconds = secondsSinceLastPlan(nowNanos);
    double limit = seconds * (lost ? URGENT_PACE : HANDOVER_PACE);
    var batch = new ArrayList<Planned<M>>();
    for (int read = 0; read < seconds * READ_PACE && batch.size() < limit; read++) {
      M listing = scan.get();
      if (listing == null) {
        break;
      }
      if (leaving.contains(listing.owner())) {
        batch.add(new Planned<>(listing, replacer.choose(listing)));
      }
    }
    return batch;
  }

  /**
   * Picks moves that relieve hot words and level the totals. It reads nothing if all is level.
   *
   * @param recent the latest written listings, which are the likeliest cause of a new excess
   * @param scan gives the group's listings in turn, and null between passes
   */
  public <M extends Movable> List<Planned<M>> level(
      int[] candidates, Supplier<List<M>> recent, Supplier<@Nullable M> scan, long nowNanos) {
    watchGrowth(nowNanos);
    pressed = loads.isPressed(nowNanos);
    var round = new Round<M>(candidates, secondsSinceLastPlan(nowNanos));
    if (round.sources.length == 0) {
      rest = FIRST_REST;
      restingLoad = Float.NEGATIVE_INFINITY;
      return List.of();
    }
    float worst = round.worst;
    if (worst > 0) {
      recent.get().forEach(listing -> round.consider(listing, /* onlyIfHot= */ true));
    }
    if (pressed || !isResting(worst, nowNanos)) {
      boolean passEnded = round.search(scan);
      passMoved |= !round.batch.isEmpty();
      if (passEnded) {
        endPass(worst, nowNanos);
      }
    }
    return round.batch;
  }

  private void watchGrowth(long nowNanos) {
    long elapsed = nowNanos - sizeBeforeNanos;
    if (elapsed >= BULK_SPAN.toNanos() || sizeBefore == 0) {
      float size = loads.meanTotal();
      bulkLoad = sizeBefore > 0 && size > sizeBefore * (1 + BULK_RATE * elapsed / 1e9);
      sizeBefore = size;
      sizeBeforeNanos = nowNanos;
    }
  }

  private boolean isResting(float worst, long nowNanos) {
    boolean capped = worst > Excess.URGENT && rest.compareTo(LONGEST_URGENT_REST) > 0;
    return worst < restingLoad + WAKING_RISE
        && nowNanos - restingSinceNanos < (capped ? LONGEST_URGENT_REST : rest).toNanos();
  }

  private void endPass(float worst, long nowNanos) {
    if (!passMoved) {
      restingSinceNanos = nowNanos;
      restingLoad = worst;
      Duration doubled = rest.multipliedBy(2);
      rest = doubled.compareTo(LONGEST_REST) < 0 ? doubled : LONGEST_REST;
    }
    passMoved = false;
  }

  private double secondsSinceLastPlan(long nowNanos) {
    double seconds = Math.min(2, (nowNanos - plannedAtNanos) / 1e9);
    plannedAtNanos = nowNanos;
    return seconds;
  }

  /** The planning of one batch. */
  private final class Round<M extends Movable> {
    final List<Planned<M>> batch = new ArrayList<>();
    private final Set<Long> planned = new HashSet<>();
    private final int[] candidates;
    private final double seconds;
    private final Excess excess;
    private int reliefLeft;
    int[] sources = {};
    float worst;

    Round(int[] candidates, double seconds) {
      this.candidates = candidates;
      this.seconds = seconds;
      synchronized (loads) {
        excess = new Excess(loads, candidates, bulkLoad && !pressed, handovers);
        reliefLeft = Math.max(LEAST_RELIEF, (int) loads.meanTotal() / RELIEF_ONE_IN);
        findSources();
      }
    }

    private void findSources() {
      worst = 0;
      IntStream.Builder found = IntStream.builder();
      for (int server : candidates) {
        float load = reliefLeft > 0 ? excess.worstOn(server) : 0;
        worst = Math.max(worst, load);
        if ((pressed || loads.growth() < BULK_GROWTH) && (load > 0 || isFuller(server))) {
          found.add(server);
        }
      }
      sources = found.build().toArray();
    }

    /**
     * A gap that the next handovers will close is left to them, or its listings would move twice.
     */
    private boolean isFuller(int server) {
      return excess.isFuller(server)
          && (!(yielding || handovers.underWay()) || excess.isCrowded(server));
    }

    /** How large the batch may grow for the sake of a word with that load. */
    private double limit(float heat) {
      return seconds * (heat > (pressed ? 0 : Excess.URGENT) ? URGENT_PACE : GENTLE_PACE);
    }

    /** Reads on until the batch or the budget is used up, and says whether the pass ended. */
    boolean search(Supplier<@Nullable M> scan) {
      int looks = 0;
      for (int read = 0; read < seconds * READ_PACE && sources.length > 0; read++) {
        double limit = limit(worst);
        if (batch.size() >= limit || looks >= limit * LOOKS_PER_MOVE) {
          return false;
        }
        M listing = scan.get();
        if (listing == null) {
          return true;
        }
        looks += consider(listing, /* onlyIfHot= */ false) ? 1 : 0;
      }
      return false;
    }

    /** Plans the listing's move if that helps, and says whether its words were needed. */
    boolean consider(M listing, boolean onlyIfHot) {
      int owner = listing.owner();
      if (Arrays.binarySearch(sources, owner) < 0 || planned.contains(listing.idHash())) {
        return false;
      }
      long[] words = listing.words();
      synchronized (loads) {
        if ((onlyIfHot || !isFuller(owner)) && !loads.maySuspectAny(owner, words)) {
          return true;
        }
        int[] slots = loads.words().slotsOf(words);
        float heat = reliefLeft > 0 ? excess.worstOf(owner, slots) : 0;
        boolean wanted = heat > 0 || (!onlyIfHot && isFuller(owner));
        if (wanted && batch.size() < limit(heat)) {
          add(listing, excess.relocate(owner, slots), heat > 0);
        }
      }
      return true;
    }

    private void add(M listing, int target, boolean wasHot) {
      if (target != listing.owner()) {
        batch.add(new Planned<>(listing, target));
        planned.add(listing.idHash());
        // The usual excess is a few listings. Once they are found, the search can stop.
        if (wasHot && (--reliefLeft == 0 || batch.size() <= 4)) {
          findSources();
        }
      }
    }
  }
}
