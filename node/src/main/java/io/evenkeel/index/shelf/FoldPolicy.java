package io.evenkeel.index.shelf;

import io.evenkeel.index.base.Layout;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.runtime.HeapShare;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses what to fold. Each segment costs every search a little, and each fold costs a lot once.
 * So there is one rule: a base is folded together with all the smaller segments as soon as they,
 * and its own dead slots, come to one <em>ratio</em>th of it. The faster listings arrive, the lower
 * the ratio.
 *
 * @param deltaListings how many listings a delta takes at least before it is folded
 * @param calmRatio the ratio while few listings arrive
 * @param layout that of the bases
 */
public record FoldPolicy(int deltaListings, double calmRatio, Layout layout) {
  /**
   * Takes a tenth off a server's index, in memory and on disk. It is off because covers, and so
   * hedges, then cost about a third more. Turn it on if memory is shorter than cores. See
   * journal/lean-bases.md.
   */
  private static final boolean LEANEST_STANDBY = Boolean.getBoolean("evenkeel.leanestStandby");

  /** Every search reads these, so they are kept to one base and the delta. */
  private static final FoldPolicy SERVED = new FoldPolicy(384, 24, Layout.QUICK);

  /**
   * These are read only to cover for a neighbour. They are two thirds of a server's memory, which a
   * lower ratio would let dead slots swell by more than a ninth.
   */
  private static final FoldPolicy STANDBY =
      new FoldPolicy(512, 12, LEANEST_STANDBY ? Layout.LEANEST : Layout.LEAN);

  /** In a bulk load, eight bases of a size make one of the next. */
  private static final double LEAST_RATIO = 1 / 7.0;

  /** However fast listings arrive, a base is folded once a third of its slots are dead. */
  private static final double LEAST_RATIO_TO_DEAD = 2;

  static final int MOST_IN_SMALL_BASE = Segment.MAX_SLOTS / 4;

  /** A load that nobody searches lets this many small bases gather, unless they fill one. */
  private static final int MOST_GATHERED = 32;

  /** Up to this many slots filled or killed a second are calm. */
  private static final double CALM_RATE = 100;

  private static final int CALM_BACKUP_LISTINGS = 1024;

  /** A delta has room for so many listings of the usual length, and then some. */
  private static final int MOST_ABSORBED = 9_000;

  /** The most {@link Segment#heapToFold} of one fold. */
  static final long MOST_HEAP_BYTES =
      Math.max(HeapShare.FOLDS.mostBytes(), FoldJob.LEAST_HEAP_BYTES);

  /** This keeps the places within a section to an int. */
  private static final long MOST_BYTES = 1L << 30;

  private static final Comparator<LiveSegment> SMALLEST_FIRST =
      Comparator.comparingInt(LiveSegment::liveCount);

  /** Each server's differs by up to a quarter, so that servers loaded together fold apart. */
  public static FoldPolicy of(boolean served, int server) {
    FoldPolicy usual = served ? SERVED : STANDBY;
    double spread = 0.75 + 0.5 * (server * 0.618034 % 1);
    return new FoldPolicy(
        (int) (usual.deltaListings * spread), usual.calmRatio * spread, usual.layout);
  }

  double ratio(double changesPerSecond) {
    return Math.max(LEAST_RATIO, calmRatio * calmness(changesPerSecond));
  }

  /** How many listings a backup waits for. Much of a small one's cost is its dictionary. */
  static int listingsToBackUp(double changesPerSecond) {
    return (int) (CALM_BACKUP_LISTINGS / calmness(changesPerSecond));
  }

  /** 1 while writes are calm, and a quarter at twice that rate. */
  private static double calmness(double changesPerSecond) {
    double part = CALM_RATE / Math.max(CALM_RATE, changesPerSecond);
    return part * part;
  }

  /**
   * Whether a delta is to be folded: it stays open until the rule joins it with some base. A base
   * that a full delta left waits for the next full one, or for the largest. Listings cost a search
   * as much in that base as in the delta.
   */
  boolean isDue(LiveSegment delta, List<LiveSegment> bases, double changesPerSecond) {
    if (delta.segment().size() < deltaListings || bases.isEmpty()) {
      return delta.segment().size() >= deltaListings;
    }
    List<LiveSegment> deltas = List.of(delta);
    List<LiveSegment> chosen = choose(deltas, bases, ratio(changesPerSecond), Segment.MAX_SLOTS);
    return chosen.size() > 1
        && (chosen.getLast().liveCount() <= MOST_ABSORBED
            || chosen.size() == fitting(deltas, bases, Segment.MAX_SLOTS).size());
  }

  /**
   * Whether the smallest of some bases, which are largest first, is to be emptied into the delta.
   * Loads and restarts leave such a base. Each search would read it, and it would be folded with
   * every few hundred new listings, until they were enough to join the next base.
   */
  boolean absorbsSmallest(LiveSegment delta, List<LiveSegment> bases, double changesPerSecond) {
    if (bases.size() < 2
        || changesPerSecond > CALM_RATE
        || delta.segment().size() < deltaListings / 2) {
      return false;
    }
    int together = delta.segment().size() + bases.getLast().liveCount();
    return together <= MOST_ABSORBED
        && calmRatio * together < bases.get(bases.size() - 2).liveCount();
  }

  /**
   * The segments to fold now, if any.
   *
   * @param deltas which must all be folded, and are few
   * @param mostListings the most that may be folded
   */
  static List<LiveSegment> choose(
      List<LiveSegment> deltas, List<LiveSegment> bases, double ratio, int mostListings) {
    List<LiveSegment> all = fitting(deltas, bases, mostListings);
    int chosen = deltas.size();
    long listings = deltas.stream().mapToInt(LiveSegment::liveCount).sum();
    for (int i = chosen; i < all.size(); i++) {
      LiveSegment base = all.get(i);
      chosen = base.liveCount() <= ratio * Math.max(listings, dead(base)) ? i + 1 : chosen;
      listings += base.liveCount();
    }
    return chosen > 0 ? all.subList(0, chosen) : wasteful(bases, ratio, mostListings);
  }

  /**
   * The same while listings pour in and nobody searches. Segments then cost nothing, so each
   * listing is folded twice: with its delta, and once enough have gathered for a full base.
   */
  static List<LiveSegment> chooseInLoad(
      List<LiveSegment> deltas, List<LiveSegment> bases, int mostListings) {
    if (!deltas.isEmpty()) {
      return deltas;
    }
    List<LiveSegment> small =
        bases.stream().filter(base -> base.liveCount() <= MOST_IN_SMALL_BASE).toList();
    List<LiveSegment> all = fitting(List.of(), small, mostListings);
    // Bases that are full with fewer than these would be folded again and again.
    boolean full = all.size() < small.size() && all.size() >= 4;
    return full || all.size() >= MOST_GATHERED ? all : wasteful(bases, LEAST_RATIO, mostListings);
  }

  /** The deltas, and then as many of the smallest bases as one fold can take. */
  private static List<LiveSegment> fitting(
      List<LiveSegment> deltas, List<LiveSegment> bases, int mostListings) {
    List<LiveSegment> all = new ArrayList<>(deltas);
    long listings = deltas.stream().mapToInt(LiveSegment::liveCount).sum();
    long heap = deltas.stream().mapToLong(FoldPolicy::heapToFold).sum();
    long bytes = 0;
    for (LiveSegment base : bases.stream().sorted(SMALLEST_FIRST).toList()) {
      listings += base.liveCount();
      heap += heapToFold(base);
      bytes += base.segment().bytes();
      if (listings > mostListings || heap > MOST_HEAP_BYTES || bytes > MOST_BYTES) {
        break;
      }
      all.add(base);
    }
    return all;
  }

  /**
   * A base that is too large to fold with others is folded alone, to drop its dead slots. It waits
   * for twice as many as the rule asks, since a delta may come to fill them.
   */
  private static List<LiveSegment> wasteful(List<LiveSegment> bases, double ratio, int most) {
    return bases.stream()
        .sorted(SMALLEST_FIRST)
        .filter(base -> base.liveCount() <= most)
        .filter(base -> base.liveCount() <= Math.max(ratio / 2, LEAST_RATIO_TO_DEAD) * dead(base))
        .limit(1)
        .toList();
  }

  private static int dead(LiveSegment live) {
    return live.segment().size() - live.liveCount();
  }

  /** Segments share most of their terms, so for several this is far more than it comes to. */
  static long heapToFold(LiveSegment live) {
    return live.segment().heapToFold();
  }
}
