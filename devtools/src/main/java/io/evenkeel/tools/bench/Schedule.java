package io.evenkeel.tools.bench;

import java.util.SplittableRandom;
import java.util.function.LongSupplier;

/** Sends one step's searches and writes when they are due. */
final class Schedule {
  /** Feeds write in batches: here, whatever fell due in the last tenth of a second. */
  private static final long BULK_EVERY_NANOS = Waits.SECOND_NANOS / 10;

  private static final int BULKS_PER_PROBE = 3;
  private static final int LEAST_IN_FLIGHT = 128;
  private static final double IN_FLIGHT_SECONDS = 0.05;

  private final Workload workload;
  private final SendSchedule pace;
  private final Part part;
  private final int sampleSize;
  private final StepTally tally;
  private final long endNanos;
  private long searchesSent;
  private long sampled;
  private long writesSent;
  private long bulks;

  Schedule(Workload workload, SendSchedule pace, Part part, int sampleSize, StepTally tally) {
    this.workload = workload;
    this.pace = pace;
    this.part = part;
    this.sampleSize = sampleSize;
    this.tally = tally;
    endNanos = tally.startNanos() + (long) (pace.seconds() * Waits.SECOND_NANOS);
  }

  void run(WriteFeed feed, SearchSender sender, LongSupplier searches) {
    switch (pace) {
      case SendSchedule.Open open -> runOpen(open, feed, sender, searches);
      case SendSchedule.Flat _ -> runFlat(feed, sender, searches);
    }
  }

  private void runOpen(
      SendSchedule.Open open, WriteFeed feed, SearchSender sender, LongSupplier searches) {
    double perSecond = open.perSecond() / part.count();
    // A little over 1% of all that the step would send.
    double slowAllowed = 1 + perSecond * open.seconds() / 80;
    var random = new SplittableRandom(part.index() + Double.doubleToLongBits(perSecond));
    long due = tally.startNanos();
    while (!(open.givesUp() && tally.hopeless(slowAllowed))) {
      due += (long) (random.nextExponential() / perSecond * Waits.SECOND_NANOS);
      writeUntil(Math.min(due, endNanos), feed);
      if (due >= endNanos) {
        Waits.until(endNanos);
        return;
      }
      boolean inSample = sampled < sampleSize * secondsAt(due) / open.seconds();
      sampled += inSample ? 1 : 0;
      Waits.until(due);
      sender.send(searches.getAsLong(), due, inSample);
      searchesSent++;
    }
  }

  private void runFlat(WriteFeed feed, SearchSender sender, LongSupplier searches) {
    while (System.nanoTime() < endNanos) {
      sender.awaitFewerThan(flatOutInFlight());
      writeUntil(System.nanoTime(), feed);
      sender.send(searches.getAsLong(), System.nanoTime(), false);
      searchesSent++;
    }
  }

  /** A fast engine answers in batches, and would idle with only the least. */
  private int flatOutInFlight() {
    double perSecond = searchesSent / Math.max(1, Waits.secondsSince(tally.startNanos()));
    return Math.max(
        Math.ceilDiv(LEAST_IN_FLIGHT, part.count()), (int) (perSecond * IN_FLIGHT_SECONDS));
  }

  private void writeUntil(long nanos, WriteFeed feed) {
    for (long due = nextBulkNanos(); due < nanos; due = nextBulkNanos()) {
      Waits.until(due);
      double steady = workload.writesPerSecond() / part.count() * secondsAt(due);
      long count = (long) (steady + workload.writesPerSearch() * searchesSent) - writesSent;
      // Many parts together probe no more often than a whole run, and each at its own turn.
      boolean probe = bulks % ((long) BULKS_PER_PROBE * part.count()) == part.index();
      feed.send(count, due, probe || writesSent == 0, tally);
      writesSent += count;
      bulks++;
    }
  }

  private long nextBulkNanos() {
    long stagger = BULK_EVERY_NANOS * part.index() / part.count();
    return tally.startNanos() + stagger + BULK_EVERY_NANOS * bulks + BULK_EVERY_NANOS / 2;
  }

  private double secondsAt(long nanos) {
    return (double) (nanos - tally.startNanos()) / Waits.SECOND_NANOS;
  }
}
