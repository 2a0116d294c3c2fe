package io.evenkeel.placement.rule;

import static io.evenkeel.placement.steering.SteeredWords.TOTAL;

import java.util.HashSet;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Places a leader's writes, and holds them to the promise. Thread-safe.
 *
 * <p>There is one rule. <b>A change waits unless every word would be within its limit on every
 * server, even if the worst of what is in flight landed first.</b> The worst is whatever adds the
 * word to that server, and whatever lowers its mean by taking it from the others. Nothing good is
 * counted on until it is reported.
 *
 * <p>A leader knows its own changes in flight, but not the other leaders'. It sets slack aside for
 * them in step with its own: see {@link #others}.
 */
public final class Gate {
  /** What {@link #place} returns for a listing that has to wait. */
  public static final int WAIT = -1;

  /** The limit as a multiple of the mean. It is short of the promise, for what chance adds. */
  public static final float LIMIT = 1.29f;

  /**
   * A report frees this leader's part of the slack while other leaders' changes are still on their
   * way, so they may have more in flight than it has.
   */
  private static final float CAUTION = 1.5f;

  /** How far a word's mean may fall by chance, through the deletes of other leaders. */
  private static final float CHANCE_FALL = 0.4f;

  /** A write that adds so few steered words is aimed at them, and may be the first of a burst. */
  private static final int FEW_WORDS = 16;

  /** What a leader does besides applying the two-choice rule. The simulator compares them. */
  public enum Mode {
    /** It ignores its own choices, as routers would have to, and no write waits. */
    BLIND,
    /** It allows for its own choices, and no write waits. */
    OPEN,
    /**
     * Each leader has a fixed part of every word's slack, whether or not others are using theirs.
     */
    FIXED_CREDITS,
    /** Slack is set aside for other leaders by how often the word comes up. Servers use this. */
    GUARDED
  }

  final Choice choice;

  private final Loads loads;
  private final Mode mode;

  public Gate(Loads loads, Mode mode) {
    this.loads = loads;
    this.mode = mode;
    choice = new Choice(loads, mode != Mode.BLIND);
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
      int target = place(group, at, candidates, WordChange.adding(words));
      if (target == WAIT) {
        return server;
      }
      loads.charge(group, at, server, WordChange.removing(words));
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
    boolean guards = mode == Mode.GUARDED || mode == Mode.FIXED_CREDITS;
    return !guards
        || !loads.isPromised()
        || check(server, change, loads.means().unlevelable()::contains);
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
    Levels levels = loads.levels();
    long[] words = loads.means().words().hashes();
    boolean aimed = mode == Mode.FIXED_CREDITS || change.gained.length <= FEW_WORDS;
    for (int slot : change.gained) {
      if (slot != TOTAL && !mayGain(levels, view, slot, aimed) && !excused.test(words[slot])) {
        return false;
      }
    }
    for (long word : change.unsteered) {
      if (!mayGainUnsteered(levels, view, word) && !excused.test(word)) {
        return false;
      }
    }
    for (int slot : change.lost) {
      if (slot != TOTAL && !mayLose(levels, view, slot) && !excused.test(words[slot])) {
        return false;
      }
    }
    return true;
  }

  private boolean mayGain(Levels levels, View view, int slot, boolean aimed) {
    int own = view.gains[slot];
    float worst =
        aimed
            ? gainsInBurst(view, own)
            : own
                + 1
                + (loads.isContended(slot) ? view.rank : Math.min(view.rank, InFlight.BY_CHANCE))
                + (view.leaders - 1) * others(slot, own, view.gainers);
    return view.counts[slot] + worst <= limit(levels, view, slot, 0);
  }

  /** Nothing tells how often such a word comes up, so it is taken to be in a burst. */
  private boolean mayGainUnsteered(Levels levels, View view, long word) {
    float worst = gainsInBurst(view, view.unsteeredGains.get(word));
    return view.mostOf(word) + worst <= LIMIT * levels.usualFloor;
  }

  /**
   * What all leaders may have in flight with one more here, if all are adding the word. When the
   * slack is less than one listing a leader, only those that come first in the report may use it.
   */
  private static float gainsInBurst(View view, int own) {
    return own + 1 + view.rank + (view.leaders - 1) * CAUTION * own;
  }

  private boolean mayLose(Levels levels, View from, int slot) {
    float leastLimit =
        LIMIT * Math.max(levels.sureMean[slot] - fall(slot, 0, 1), levels.floor[slot]);
    if (levels.most[slot] + loads.inFlight.gains[slot] <= leastLimit) {
      return true; // The usual case, which spares a look at each server.
    }
    for (View view : loads.watched()) {
      if (view != from && view.counts[slot] + view.gains[slot] > limit(levels, view, slot, 1)) {
        return false;
      }
    }
    return true;
  }

  /** The most that the server may have, if the mean falls as far as the losses in flight allow. */
  private float limit(Levels levels, View view, int slot, int moreLosses) {
    float mean = levels.sureMean[slot] - fall(slot, view.losses[slot], moreLosses);
    return LIMIT * Math.max(mean, levels.floor[slot]);
  }

  /** How far the mean may fall by losses in flight, but for those on the server in question. */
  private float fall(int slot, int onServer, int more) {
    int own = Math.max(0, loads.inFlight.losses[slot] - onServer);
    int losers = loads.inFlight.losers;
    if (more == 0 && losers == 0) {
      return 0;
    }
    float byEachOther = others(slot, own, losers) + (isContended(slot) ? 1 : CHANCE_FALL);
    return (own + more + (loads.servers() - 1) * byEachOther) / loads.servers();
  }

  /**
   * How many listings with the word each other leader may have in flight.
   *
   * @param own how many this leader has
   * @param changes how many changes it has in flight, with the word or without
   */
  private float others(int slot, int own, int changes) {
    if (mode == Mode.FIXED_CREDITS) {
      return CAUTION * own;
    }
    float expected = loads.rate(slot) * changes;
    // More than chance explains is the start of a burst, which the other leaders will have too.
    return CAUTION
        * (own == 0 ? expected : Math.max(expected, own - 3 * (float) Math.sqrt(expected)));
  }

  private boolean isContended(int slot) {
    return mode == Mode.FIXED_CREDITS || loads.isContended(slot);
  }
}
