package io.evenkeel.placement;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows of one server's counts: its last report, and the leader's own choices that
 * the report may not include yet.
 *
 * <p>A report covers everything that the server had applied when it sent the one before. So a
 * choice is kept through the first report that follows it, and forgotten at the second.
 */
final class View {
  /** The last report. It may be shared, and is never changed. */
  int[] reported;

  /** The report plus the weighted choices of the last two periods. */
  final int[] estimate;

  /** The weighted choices since the last report. */
  private final int[] sinceReport;

  /** False while the counts are only assumed to be the means. */
  boolean known;

  /** The report when the last census passed, and when the census behind the means passed. */
  int[] atCensus;

  int[] atMeans;

  private int[] suspects = {};
  private @Nullable Means suspectsBy;

  /** A filter of the suspects' hashes, by their low 14 bits. */
  private final long[] suspectBits = new long[256];

  /** A server of which nothing is known, taken to be at the mean. */
  View(Means means) {
    reported = means.rounded.clone();
    atCensus = means.rounded;
    atMeans = means.rounded;
    estimate = reported.clone();
    sinceReport = new int[reported.length];
  }

  /** The same view for another list, given each new slot's old one, or -1. */
  View relisted(Means means, int[] oldSlots) {
    var next = new View(means);
    next.atCensus = means.rounded.clone();
    for (int slot = 0; slot < oldSlots.length; slot++) {
      int old = oldSlots[slot];
      if (old >= 0) {
        next.reported[slot] = reported[old];
        next.atCensus[slot] = atCensus[old];
        next.estimate[slot] = estimate[old];
        next.sinceReport[slot] = sinceReport[old];
      }
    }
    next.known = known;
    return next;
  }

  void report(int[] counts) {
    for (int slot = 0; slot < estimate.length; slot++) {
      estimate[slot] = counts[slot] + sinceReport[slot];
    }
    Arrays.fill(sinceReport, 0);
    reported = counts;
    suspectsBy = null;
    if (!known) {
      atCensus = counts;
      atMeans = counts;
      known = true;
    }
  }

  void add(int slot, int weight) {
    estimate[slot] += weight;
    sinceReport[slot] += weight;
  }

  /** The slots whose reported counts are hot by these means. Usually there are none. */
  int[] suspects(Means means) {
    if (!means.equals(suspectsBy)) {
      IntStream.Builder found = IntStream.builder();
      Arrays.fill(suspectBits, 0);
      for (int slot = 1; slot < reported.length; slot++) {
        if (reported[slot] > means.coolUpTo[slot]) {
          found.add(slot);
          long word = means.words().hashes()[slot];
          suspectBits[cellOf(word)] |= 1L << word;
        }
      }
      suspects = found.build().toArray();
      suspectsBy = means;
    }
    return suspects;
  }

  boolean maySuspectAny(Means means, long[] words) {
    if (suspects(means).length == 0) {
      return false;
    }
    long any = 0;
    for (long word : words) {
      any |= suspectBits[cellOf(word)] >>> word;
    }
    return (any & 1) != 0;
  }

  private static int cellOf(long word) {
    return (int) (word >>> 6) & 255;
  }

  int total() {
    return reported[SteeredWords.TOTAL];
  }

  /** The count to assume of a move's source: weighted guesses must never start a move. */
  int atLeast(int slot) {
    return Math.min(reported[slot], estimate[slot]);
  }

  /** The count to assume of a move's target. */
  int atMost(int slot) {
    return Math.max(reported[slot], estimate[slot]);
  }
}
