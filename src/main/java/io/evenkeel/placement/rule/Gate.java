package io.evenkeel.placement.rule;

import static io.evenkeel.placement.steering.SteeredWords.TOTAL;

import io.evenkeel.placement.steering.Means;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Places a leader's writes, and holds them to the promise. Thread-safe.
 *
 * <p>There is one rule. <b>A change waits unless every word would be within its limit on every
 * server, even if the worst of what is in flight landed first.</b> The worst is whatever adds the
 * word to that server, and whatever lowers its mean by taking it from the others. Nothing good is
 * counted on until it is reported. {@link Slack} does that sum for each word.
 */
public final class Gate {
  /** What {@link #place} returns for a listing that has to wait. */
  public static final int WAIT = -1;

  /** The limit as a multiple of the mean. It is short of the promise, for what chance adds. */
  public static final float LIMIT = 1.29f;

  /**
   * A word that is not tracked has the limit of one whose mean is this part of the least tracked.
   * That mean shifts, and so many words are near their limits below it that chance adds more.
   */
  public static final float FLOOR_MARGIN = 0.95f;

  /** A write that adds so few steered words is aimed at them, and may be the first of a burst. */
  private static final int FEW_WORDS = 16;

  final Choice choice;

  private final Loads loads;

  public Gate(Loads loads) {
    this.loads = loads;
    choice = new Choice(loads);
  }

  /**
   * The most that a server may have of a word with that mean. Under a mean of 100, {@link #LIMIT}
   * alone would leave less than one listing for chance.
   */
  public static float limitAt(float mean) {
    return Math.min(LIMIT * mean, (float) Means.PROMISE * mean - 1);
  }

  /**
   * Chooses the server for a new listing, and counts it as in flight there. If it does not fit
   * there it waits, because on a worse candidate it would bring other words to their limits.
   *
   * @return the server, or {@link #WAIT}
   */
  public int place(int group, Report.Progress at, int[] candidates, WordChange listing) {
    synchronized (loads) {
      int server = choice.best(candidates, resolve(listing).gained);
      if (!fits(server, listing)) {
        return WAIT;
      }
      loads.charge(group, at, server, listing);
      loads.inFlight.note(listing);
      return server;
    }
  }

  /** Places anew a listing whose server is leaving. Returns that server if it has to wait. */
  public int replace(int group, long generation, int[] candidates, int server, long[] words) {
    var at = new Report.Progress(0, generation);
    synchronized (loads) {
      WordChange leaving = resolve(WordChange.removing(words));
      int target =
          fits(server, leaving) ? place(group, at, candidates, WordChange.adding(words)) : WAIT;
      if (target == WAIT) {
        return server;
      }
      loads.charge(group, at, server, leaving);
      return target;
    }
  }

  /**
   * Counts a write to a listing that has a server as in flight, unless it has to wait.
   *
   * @param server where searches see the listing now
   * @param next where they will from the generation in {@code at}: the same, unless it is moving
   */
  public boolean admit(int group, Report.Progress at, int server, int next, WordChange change) {
    synchronized (loads) {
      if (!fits(server, resolve(change)) || (next != server && !fits(next, change))) {
        return false;
      }
      loads.charge(group, new Report.Progress(at.position(), 0), server, change);
      if (next != server) {
        loads.charge(group, at, next, change);
      }
      loads.inFlight.note(change);
      return true;
    }
  }

  /** The words that keep the change from any of these servers. */
  public Set<Long> obstacles(int[] servers, WordChange change) {
    var found = new HashSet<Long>();
    synchronized (loads) {
      for (int server : servers) {
        check(server, resolve(change), word -> found.add(word) || found.contains(word));
      }
    }
    return found;
  }

  WordChange resolve(WordChange change) {
    return change.resolve(loads.means().words());
  }

  boolean fits(int server, WordChange change) {
    return !loads.isPromised() || check(server, change, loads.means().unlevelable()::contains);
  }

  /** Returns false at the first word that could pass its limit and is not excused. */
  private boolean check(int server, WordChange change, LongPredicate excused) {
    View view = loads.view(server);
    if (view == null) {
      return true; // It is draining, and is no part of any mean.
    }
    if (!loads.watched().stream().allMatch(each -> each.known)) {
      return false;
    }
    var slack = new Slack(loads, view);
    long[] words = loads.means().words().hashes();
    boolean aimed = change.gained.length <= FEW_WORDS;
    for (int slot : change.gained) {
      if (slot != TOTAL && !slack.mayGain(slot, aimed) && !excused.test(words[slot])) {
        return false;
      }
    }
    for (long word : change.unsteered) {
      if (!slack.mayGainUnsteered(word) && !excused.test(word)) {
        return false;
      }
    }
    for (int slot : change.lost) {
      if (slot != TOTAL && !slack.mayLose(slot) && !excused.test(words[slot])) {
        return false;
      }
    }
    return true;
  }
}
