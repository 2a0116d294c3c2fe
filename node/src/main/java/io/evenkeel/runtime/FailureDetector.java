package io.evenkeel.runtime;

import io.evenkeel.wire.Tag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A node's one judgement of its peers, shared by searches and reads. It pings only those that
 * somebody has doubts about. Thread-safe.
 *
 * <p>Long silence is counted in this node's own timer periods, so its own pause makes nobody look
 * down. On starved machines live peers miss pings, so each peer that was silent and then answered
 * lengthens all its limits for a while.
 */
public final class FailureDetector {
  private static final Duration PING_PERIOD = Duration.ofMillis(100);

  /** A peer is suspect once a ping has taken this long, besides twice the median one. */
  private static final long PING_GRACE_NANOS = Tunable.nanos("pingGrace", 4);

  /** Past false alarms lengthen that no further than this, since only a suspect is gone round. */
  private static final double MOST_DOUBTED_NANOS = 3.0 * PING_PERIOD.toNanos();

  /** Each ping moves the estimate of that median by this factor. */
  private static final double MEDIAN_STEP = 1.05;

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

  /**
   * A peer is down once it has been silent for this part of the patience. A starved one seldom is.
   */
  private static final double DOWN_AFTER = 0.2;

  sealed interface Signal extends Message {}

  /** Answered on the network's thread, to tell a busy peer from a frozen one. */
  @Tag("Lateness$Ping")
  record Ping(Address peer) implements Signal {}

  @Tag("Lateness$Pong")
  record Pong(Address peer) implements Signal {}

  /** An overdue request. It keeps its peer slow until it is settled. */
  public final class Debt {
    private final Watch watch;
    private int periodsLeft;

    private Debt(Watch watch, int periods) {
      periodsLeft = periods;
      this.watch = watch;
    }

    public void settle() {
      synchronized (FailureDetector.this) {
        watch.debts.remove(this);
      }
    }
  }

  /** A peer that is being pinged. */
  private static final class Watch {
    final Ping ping;
    final List<Debt> debts = new ArrayList<>();
    boolean owesPong = true;
    boolean unreachable;
    long pingedAtNanos;

    /** Whether the ping that it owes was sent since this period began. */
    boolean pingedMidway;

    int silentPeriods;
    int unwantedPeriods;

    Watch(Ping ping, long nowNanos) {
      this.ping = ping;
      pingedAtNanos = nowNanos;
    }
  }

  private final Network network;
  private final Loop loop;
  private final Map<Address, Watch> watches = new ConcurrentHashMap<>();
  private double medianPingNanos = PING_GRACE_NANOS + 1.0;
  private double raisedPatienceSeconds;
  private long raisedAtNanos;

  FailureDetector(Network network, Loop loop) {
    this.network = network;
    this.loop = loop;
    raisedAtNanos = loop.nowNanos();
    network.listen(Signal.class, Runnable::run, this::receive);
  }

  public PeerState stateOf(Address peer) {
    Watch watch = watches.get(peer);
    return watch == null ? PeerState.HEALTHY : stateOf(watch);
  }

  public boolean isHealthy(Address peer) {
    return stateOf(peer) == PeerState.HEALTHY;
  }

  /** Whether it is down or lost. */
  public boolean isDown(Address peer) {
    return stateOf(peer).isAtLeast(PeerState.DOWN);
  }

  public boolean isLost(Address peer) {
    return stateOf(peer) == PeerState.LOST;
  }

  private synchronized PeerState stateOf(Watch watch) {
    watch.unwantedPeriods = 0;
    if (hasOutlastedPatience(watch)) {
      return PeerState.LOST;
    } else if (watch.unreachable
        || watch.silentPeriods * PING_PERIOD.toNanos() >= DOWN_AFTER * patienceNanos()) {
      return PeerState.DOWN;
    } else if (watch.owesPong && loop.nowNanos() - watch.pingedAtNanos > pingAllowanceNanos()) {
      return PeerState.SUSPECT;
    }
    return watch.debts.isEmpty() ? PeerState.HEALTHY : PeerState.SLOW;
  }

  /** For how long it has owed a pong, if that makes it suspect or worse, and otherwise 0. */
  public long silentNanos(Address peer) {
    Watch watch = watches.get(peer);
    return watch == null ? 0 : silentNanos(watch);
  }

  private synchronized long silentNanos(Watch watch) {
    return stateOf(watch).isAtLeast(PeerState.SUSPECT) ? loop.nowNanos() - watch.pingedAtNanos : 0;
  }

  private double pingAllowanceNanos() {
    double usual = PING_GRACE_NANOS + 2 * medianPingNanos;
    return Math.clamp(MOST_DOUBTED_NANOS, usual, usual * doubt());
  }

  /** How little a short silence now says: 1, and up to 28 while live peers keep missing pings. */
  public synchronized double doubt() {
    double starved = patienceSeconds() / LEAST_PATIENCE_SECONDS;
    return starved * starved;
  }

  /** How long to wait for what nobody else can give, since leases lapse and return. */
  public synchronized long patienceNanos() {
    return (long) (patienceSeconds() * 1e9);
  }

  /** Pings the peer until it answers, and at most once a period. */
  public void watch(Address peer) {
    var _ = watchOf(peer);
  }

  /** As {@link #watch}, and pings again at once if the last ping is answered and not recent. */
  public void pingNow(Address peer) {
    Watch watch = watchOf(peer);
    synchronized (this) {
      if (watch.owesPong || loop.nowNanos() - watch.pingedAtNanos < pingAllowanceNanos()) {
        return;
      }
      watch.owesPong = true;
      watch.pingedMidway = true;
      watch.pingedAtNanos = loop.nowNanos();
    }
    network.send(peer, watch.ping);
  }

  /** Notes an overdue request. */
  public Debt overdue(Address peer) {
    return owe(watchOf(peer), FORGIVEN_PERIODS);
  }

  /** Notes a peer that left out what could be had elsewhere. It is slow for a few seconds. */
  public void blame(Address peer) {
    var _ = owe(watchOf(peer), FORGOTTEN_PERIODS / 2);
  }

  private synchronized Debt owe(Watch watch, int periods) {
    watch.debts.add(new Debt(watch, periods));
    return watch.debts.getLast();
  }

  /** Notes a connection that was refused or broke. The peer is down until it answers a ping. */
  public void unreachable(Address peer) {
    Watch watch = watchOf(peer);
    synchronized (this) {
      watch.owesPong = true;
      watch.unreachable = true;
      watch.silentPeriods = Math.max(1, watch.silentPeriods);
    }
  }

  private Watch watchOf(Address peer) {
    Watch held = watches.get(peer);
    if (held != null) {
      return held;
    }
    var fresh = new Watch(new Ping(peer), loop.nowNanos());
    held = watches.putIfAbsent(peer, fresh);
    if (held != null) {
      return held;
    }
    ping(fresh);
    return fresh;
  }

  private void ping(Watch watch) {
    network.send(watch.ping.peer, watch.ping);
    loop.schedule(
        PING_PERIOD,
        () -> {
          if (outlastsPeriod(watch)) {
            ping(watch);
          }
        });
  }

  private synchronized boolean outlastsPeriod(Watch watch) {
    watch.silentPeriods += watch.owesPong && !watch.pingedMidway ? 1 : 0;
    watch.pingedMidway = false;
    watch.debts.removeIf(debt -> --debt.periodsLeft == 0);
    boolean cleared = !watch.owesPong && watch.debts.isEmpty();
    if (cleared || ++watch.unwantedPeriods > FORGOTTEN_PERIODS) {
      watches.remove(watch.ping.peer);
      return false;
    }
    watch.pingedAtNanos = watch.owesPong ? watch.pingedAtNanos : loop.nowNanos();
    watch.owesPong = true;
    return true;
  }

  private void receive(Address from, Signal signal) {
    switch (signal) {
      case Ping ping -> network.send(from, new Pong(ping.peer));
      case Pong pong -> ponged(pong.peer);
    }
  }

  private synchronized void ponged(Address peer) {
    Watch watch = watches.get(peer);
    if (watch != null && watch.owesPong) {
      boolean longer = loop.nowNanos() - watch.pingedAtNanos > medianPingNanos;
      medianPingNanos *= longer ? MEDIAN_STEP : 1 / MEDIAN_STEP;
    }
    heard(peer);
  }

  /** Notes a sign of life. */
  public synchronized void heard(Address peer) {
    Watch watch = watches.get(peer);
    if (watch != null) {
      if (watch.silentPeriods > 0 && !hasOutlastedPatience(watch)) {
        raisedPatienceSeconds = patienceSeconds() + PATIENCE_STEP_SECONDS;
        raisedAtNanos = loop.nowNanos();
      }
      watch.owesPong = false;
      watch.unreachable = false;
      watch.silentPeriods = 0;
    }
  }

  private boolean hasOutlastedPatience(Watch watch) {
    return watch.silentPeriods * PING_PERIOD.toNanos() >= patienceNanos();
  }

  private double patienceSeconds() {
    double sinceSeconds = (loop.nowNanos() - raisedAtNanos) / 1e9;
    return Math.clamp(
        raisedPatienceSeconds - PATIENCE_STEP_SECONDS * sinceSeconds,
        LEAST_PATIENCE_SECONDS,
        MOST_PATIENCE_SECONDS);
  }
}
