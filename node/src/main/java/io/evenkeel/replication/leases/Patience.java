package io.evenkeel.replication.leases;

import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Clock;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Gives silent peers longer while this server sees that things are slow all round. Evicting a
 * server that is only starved of CPU makes more work for everyone, and so more evictions.
 *
 * <p>Slow all round means that this server stalled, that peers on two machines were late and then
 * answered after all, or that more were late together than the loss of one zone would explain. One
 * troubled machine earns no other patience. It earns some itself while its answers keep coming
 * through a queue, which shortens as the writes that wait for it slow down, or while they {@link
 * Stutter}.
 *
 * <p>Starved machines are late again and again, and a freeze is over when it ends. So patience that
 * would hold up writes lasts only while delays keep coming.
 */
final class Patience {
  private static final long MEMORY = 20 * Timing.SECOND;
  private static final long NOTICED = 300 * Timing.MILLI;

  /**
   * With this much, a peer is still evicted before its own lease ends, so no write waits longer.
   */
  private static final long FREE = Timing.LEASE - Timing.SILENCE;

  /**
   * After this long with no delay, plus as long as delays had kept coming, only the free patience
   * is left.
   */
  static final long CALM = 3 * Timing.SECOND;

  /** After this long, the silence of nearly everyone is taken at face value. */
  private static final long LONGEST_DEAFNESS = 15 * Timing.SECOND;

  /** A peer that has given no prompt answer for this long is holding its groups up for good. */
  private static final long LONGEST_LAG = 30 * Timing.SECOND;

  /** Stands for this server among the machines. No machine has an empty name. */
  private static final String SELF = "";

  private record Delay(long nanos, long seenNanos) {}

  private final Clock clock;
  private final Map<String, Delay> delays = new HashMap<>();
  private long manyLateNanos;
  private long firstDelayNanos;
  private long lastDelayNanos;
  private long sharedNanos;
  private long extraNanos;

  Patience(Clock clock) {
    this.clock = clock;
    manyLateNanos = clock.nowNanos() - Timing.MOST_PATIENCE;
    firstDelayNanos = clock.nowNanos() - CALM;
    lastDelayNanos = firstDelayNanos;
  }

  /** What to add to the silence that gets that peer evicted. */
  long extraNanos(Neighbour peer) {
    boolean mayCatchUp = clock.nowNanos() - peer.promptNanos < LONGEST_LAG;
    long own =
        Math.max(peer.stutter.patienceNanos(), earnedBy(peer.lagNanos, Timing.MOST_PATIENCE));
    return Math.max(extraNanos, mayCatchUp ? own : 0);
  }

  /** The part of that which all peers get for delays here, or on several machines. */
  long sharedNanos() {
    return sharedNanos;
  }

  private static long earnedBy(long delayNanos, long mostNanos) {
    return Math.clamp(3 * (delayNanos - NOTICED), 0, mostNanos);
  }

  /** Notes a gap between two of this server's tasks. */
  void stalled(long nanos) {
    note(SELF, nanos);
  }

  /** Notes that a peer's answer was that much later than usual. */
  void late(Neighbour peer, long nanos) {
    note(peer.server.machine(), nanos);
  }

  /** An outage is not slowness. */
  private void note(String machine, long nanos) {
    if (nanos > NOTICED && nanos < Timing.STALL) {
      var delay = new Delay(nanos, clock.nowNanos());
      firstDelayNanos = isCalm() ? delay.seenNanos : firstDelayNanos;
      lastDelayNanos = delay.seenNanos;
      delays.merge(machine, delay, (old, _) -> old.nanos > 2 * nanos ? old : delay);
      update();
    }
  }

  /**
   * Forgets old delays, and returns the peers that are late now. Call it with each round of
   * heartbeats.
   *
   * @param others the servers beyond those that they find late
   */
  List<Integer> review(Collection<Neighbour> peers, List<ServerInfo> others) {
    long now = clock.nowNanos();
    delays.values().removeIf(delay -> now - delay.seenNanos > MEMORY);
    List<Neighbour> late = lateFor(Timing.STALL, peers);
    // A server that is cut off must not evict a sound peer while it waits for one that stutters.
    boolean besideAStutter =
        late.size() > 1 && late.stream().anyMatch(it -> it.stutter.patienceNanos() > 0);
    List<ServerInfo> all = Stream.concat(serversOf(late).stream(), others.stream()).toList();
    if (besideAStutter
        || (!late.isEmpty()
            && count(all, ServerInfo::machine) >= 3
            && count(all, ServerInfo::zone) >= 2)) {
      manyLateNanos = now;
    }
    update();
    return late.stream().map(peer -> peer.server.id()).toList();
  }

  /** Whether nearly all of many neighbours are late, which suggests that the fault is here. */
  boolean seemsDeaf(Collection<Neighbour> peers) {
    List<Neighbour> late = lateFor(LONGEST_DEAFNESS, peers);
    return peers.size() > 4
        && 4 * late.size() > 3 * peers.size()
        && (count(serversOf(late), ServerInfo::zone) >= 2 || late.size() == peers.size());
  }

  /** The peers that have missed a heartbeat, but have been silent for less than that. */
  private List<Neighbour> lateFor(long limitNanos, Collection<Neighbour> peers) {
    long now = clock.nowNanos();
    return peers.stream()
        .filter(
            peer -> hasMissedABeat(peer) && now - peer.answeredNanos < limitNanos && !peer.hungUp)
        .toList();
  }

  boolean hasMissedABeat(Neighbour peer) {
    return clock.nowNanos() - peer.answeredNanos > 3 * Timing.HEARTBEAT;
  }

  private static List<ServerInfo> serversOf(List<Neighbour> peers) {
    return peers.stream().map(peer -> peer.server).toList();
  }

  private static long count(List<ServerInfo> servers, Function<ServerInfo, String> label) {
    return servers.stream().map(label).distinct().count();
  }

  private boolean isCalm() {
    return clock.nowNanos() - lastDelayNanos
        >= CALM + Math.min(MEMORY, lastDelayNanos - firstDelayNanos);
  }

  private void update() {
    Delay own = delays.get(SELF);
    long secondLongest =
        delays.values().stream()
            .map(Delay::nanos)
            .sorted(Comparator.reverseOrder())
            .skip(1)
            .findFirst()
            .orElse(0L);
    long usual = Math.max(secondLongest, own == null ? 0 : own.nanos);
    // The slowest of many are still silent when the rest have answered.
    boolean manyWereLate = clock.nowNanos() - manyLateNanos < Timing.MOST_PATIENCE;
    long most = isCalm() ? FREE : Timing.MOST_PATIENCE;
    sharedNanos = earnedBy(usual, most);
    extraNanos = manyWereLate ? Timing.MOST_PATIENCE : sharedNanos;
  }
}
