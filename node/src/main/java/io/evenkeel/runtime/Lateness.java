package io.evenkeel.runtime;

import static java.util.Comparator.comparingLong;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A node's one judgement of its peers, shared by searches and reads. Thread-safe.
 *
 * <ul>
 *   <li>A request is <em>overdue</em> once it has taken much longer than others like it. It may
 *       then be made again elsewhere, within a budget, and the first answer stands.
 *   <li>A peer is <em>late</em> while it owes an overdue request or ignores a ping. New work goes
 *       to others, if they can take it.
 *   <li>A peer is <em>lost</em> once it has ignored pings for the whole {@link #patienceNanos}.
 *       Nobody waits for it any more.
 * </ul>
 *
 * Silence is counted in this node's own timer periods, so its own pause makes nobody look lost.
 */
public final class Lateness {
  /** No request is overdue sooner, for each hop that it makes. */
  public static final long GRACE_NANOS = Duration.ofMillis(10).toNanos();

  private static final Duration PING_PERIOD = Duration.ofMillis(100);

  /**
   * A peer that answers pings is tried again after this, as the request may just have been lost.
   */
  private static final int FORGIVEN_PERIODS = 10;

  /** Pings end when nobody has asked about the peer for this long. */
  private static final int FORGOTTEN_PERIODS = 100;

  private static final double LEAST_PATIENCE_SECONDS = 1.5;

  /** About as long as starved servers may take to evict one another. */
  private static final double MOST_PATIENCE_SECONDS = 8;

  /** What a false alarm adds to the patience, and a second takes away. */
  private static final double PATIENCE_STEP_SECONDS = 0.3;

  sealed interface Signal extends Message {}

  /** Answered on the network's thread, to tell a busy peer from a frozen one. */
  record Ping(Address peer) implements Signal {}

  record Pong(Address peer) implements Signal {}

  /** An overdue request. It keeps its peer late until it is settled. */
  public final class Debt {
    private final Suspect suspect;
    private final long sinceNanos = loop.nowNanos();
    private int periodsLeft;

    private Debt(Suspect suspect, int periods) {
      periodsLeft = periods;
      this.suspect = suspect;
    }

    public void settle() {
      synchronized (Lateness.this) {
        suspect.debts.remove(this);
      }
    }
  }

  /** A peer that is being pinged. */
  private static final class Suspect {
    final Ping ping;
    final List<Debt> debts = new ArrayList<>();
    boolean owesPong = true;
    long pingedAtNanos;

    /** Whether the ping that it owes was sent since this period began. */
    boolean pingedMidway;

    int silentPeriods;
    int unwantedPeriods;

    Suspect(Ping ping) {
      this.ping = ping;
    }
  }

  private final Network network;
  private final Loop loop;
  private final RetryBudget budget;
  private final Map<Address, Suspect> suspects = new ConcurrentHashMap<>();
  private double raisedPatienceSeconds;
  private long raisedAtNanos;

  Lateness(Network network, Loop loop) {
    this.network = network;
    this.loop = loop;
    budget = new RetryBudget(loop);
    raisedAtNanos = loop.nowNanos();
    network.listen(Signal.class, Runnable::run, this::receive);
  }

  /** How long a request may take before it is overdue, if others like it take the usual time. */
  public static long allowanceNanos(long usualNanos, int hops) {
    return hops * GRACE_NANOS + 2 * usualNanos;
  }

  /** For reads. Each lane of searches has its own, so that none can use up what another needs. */
  public RetryBudget budget() {
    return budget;
  }

  public boolean isLate(Address peer) {
    return is(peer, suspect -> suspect.silentPeriods > 0 || !suspect.debts.isEmpty());
  }

  /** Whether it is late for ignoring a ping, and not just for work that it owes. */
  public boolean isSilent(Address peer) {
    return is(peer, suspect -> suspect.silentPeriods > 0);
  }

  /**
   * Those of these peers that are late and whose work should go to others, though that costs more:
   * all that have stopped, and that many of those that are only slow, the longest late first.
   * Without the limit, the extra work would make more peers late, until all were.
   */
  public synchronized Set<Address> toRelieve(Stream<Address> peers, int mostSlow) {
    Set<Address> relieved = new HashSet<>();
    List<Debt> slow = new ArrayList<>();
    for (Suspect suspect : peers.map(suspects::get).filter(Objects::nonNull).toList()) {
      if (suspect.silentPeriods > 0 || (isStalled(suspect) && !suspect.debts.isEmpty())) {
        suspect.unwantedPeriods = 0;
        relieved.add(suspect.ping.peer);
      } else if (!suspect.debts.isEmpty()) {
        slow.add(suspect.debts.getFirst());
      }
    }
    slow.sort(comparingLong(debt -> debt.sinceNanos));
    slow.stream().limit(mostSlow).forEach(debt -> relieved.add(debt.suspect.ping.peer));
    return relieved;
  }

  /** Whether a ping has gone unanswered for longer than a merely busy peer needs. */
  public boolean isStalled(Address peer) {
    return is(peer, this::isStalled);
  }

  private boolean isStalled(Suspect suspect) {
    return suspect.owesPong && loop.nowNanos() - suspect.pingedAtNanos > 2 * GRACE_NANOS;
  }

  /** Whether it has been silent for a fifth of the patience, as a starved peer seldom is. */
  public boolean isGone(Address peer) {
    return is(
        peer, suspect -> 5L * suspect.silentPeriods * PING_PERIOD.toNanos() >= patienceNanos());
  }

  public boolean isLost(Address peer) {
    return is(peer, this::hasOutlastedPatience);
  }

  private boolean is(Address peer, Predicate<Suspect> test) {
    Suspect suspect = suspects.get(peer);
    if (suspect == null) {
      return false;
    }
    synchronized (this) {
      suspect.unwantedPeriods = 0;
      return test.test(suspect);
    }
  }

  /**
   * How long to wait for what nobody else can give. On starved machines live peers miss pings, and
   * their leases lapse and return, so it grows with each peer that was silent and then answered.
   */
  public synchronized long patienceNanos() {
    return (long) (patienceSeconds() * 1e9);
  }

  /** Whether enough peers have lately been silent, and then answered, to double the patience. */
  public boolean hasManyFalseAlarms() {
    return patienceNanos() / 1e9 > 2 * LEAST_PATIENCE_SECONDS;
  }

  /** Pings the peer until it answers, and at most once a period. */
  public void suspect(Address peer) {
    if (!suspects.containsKey(peer)) {
      var _ = suspectOf(peer);
    }
  }

  /**
   * As {@link #suspect}, and pings again at once if the last ping is answered and not very recent.
   */
  public void pingNow(Address peer) {
    Suspect suspect = suspectOf(peer);
    synchronized (this) {
      if (suspect.owesPong || loop.nowNanos() - suspect.pingedAtNanos < 2 * GRACE_NANOS) {
        return;
      }
      suspect.owesPong = true;
      suspect.pingedMidway = true;
      suspect.pingedAtNanos = loop.nowNanos();
    }
    network.send(peer, suspect.ping);
  }

  /** Notes an overdue request. */
  public Debt overdue(Address peer) {
    return owe(suspectOf(peer), FORGIVEN_PERIODS);
  }

  /** Notes a peer that left out what could be had elsewhere. It is late for a few seconds. */
  public void blame(Address peer) {
    var _ = owe(suspectOf(peer), FORGOTTEN_PERIODS / 2);
  }

  private synchronized Debt owe(Suspect suspect, int periods) {
    suspect.debts.add(new Debt(suspect, periods));
    return suspect.debts.getLast();
  }

  /** Notes a connection that was refused or broke. The peer is late until it answers a ping. */
  public void unreachable(Address peer) {
    Suspect suspect = suspectOf(peer);
    synchronized (this) {
      suspect.owesPong = true;
      suspect.silentPeriods = Math.max(1, suspect.silentPeriods);
    }
  }

  private Suspect suspectOf(Address peer) {
    var fresh = new Suspect(new Ping(peer));
    fresh.pingedAtNanos = loop.nowNanos();
    Suspect held = suspects.putIfAbsent(peer, fresh);
    if (held != null) {
      return held;
    }
    ping(fresh);
    return fresh;
  }

  private void ping(Suspect suspect) {
    network.send(suspect.ping.peer, suspect.ping);
    loop.schedule(
        PING_PERIOD,
        () -> {
          if (outlastsPeriod(suspect)) {
            ping(suspect);
          }
        });
  }

  private synchronized boolean outlastsPeriod(Suspect suspect) {
    suspect.silentPeriods += suspect.owesPong && !suspect.pingedMidway ? 1 : 0;
    suspect.pingedMidway = false;
    suspect.debts.removeIf(debt -> --debt.periodsLeft == 0);
    boolean cleared = !suspect.owesPong && suspect.debts.isEmpty();
    if (cleared || ++suspect.unwantedPeriods > FORGOTTEN_PERIODS) {
      suspects.remove(suspect.ping.peer);
      return false;
    }
    suspect.pingedAtNanos = suspect.owesPong ? suspect.pingedAtNanos : loop.nowNanos();
    suspect.owesPong = true;
    return true;
  }

  private void receive(Address from, Signal signal) {
    switch (signal) {
      case Ping ping -> network.send(from, new Pong(ping.peer));
      case Pong pong -> heard(pong.peer);
    }
  }

  /** Notes a sign of life. */
  public synchronized void heard(Address peer) {
    Suspect suspect = suspects.get(peer);
    if (suspect != null) {
      if (suspect.silentPeriods > 0 && !hasOutlastedPatience(suspect)) {
        raisedPatienceSeconds = patienceSeconds() + PATIENCE_STEP_SECONDS;
        raisedAtNanos = loop.nowNanos();
      }
      suspect.owesPong = false;
      suspect.silentPeriods = 0;
    }
  }

  private boolean hasOutlastedPatience(Suspect suspect) {
    return suspect.silentPeriods * PING_PERIOD.toNanos() >= patienceNanos();
  }

  private double patienceSeconds() {
    double sinceSeconds = (loop.nowNanos() - raisedAtNanos) / 1e9;
    return Math.clamp(
        raisedPatienceSeconds - PATIENCE_STEP_SECONDS * sinceSeconds,
        LEAST_PATIENCE_SECONDS,
        MOST_PATIENCE_SECONDS);
  }
}
