package io.evenkeel.replication.leases;

import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.PeerMessage.Health;
import io.evenkeel.replication.PeerMessage.Heartbeat;
import io.evenkeel.replication.PeerMessage.LeaseRequest;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.DiskSpace;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The leases between this server and one run of another, and what was last heard from it. */
final class Neighbour {
  /**
   * When a lease ends.
   *
   * @param pairNanos the same in an in-sync set of two
   */
  record LeaseEnd(long nanos, long pairNanos) {
    /** One that is over by now, extension and all. */
    static LeaseEnd longBefore(long nowNanos) {
      long nanos = nowNanos - Timing.promise(Timing.EXTENSION);
      return new LeaseEnd(nanos, nanos);
    }

    private LeaseEnd renewed(long from, long lengthNanos, long pairLengthNanos) {
      long pair = from + pairLengthNanos;
      return new LeaseEnd(from + lengthNanos, pair - pairNanos > 0 ? pair : pairNanos);
    }
  }

  private record Grant(long mapVersion, LeaseRequest request) {}

  /** With no more than this, the next answer comes in time without any patience. */
  private static final long HARMLESS_LAG = Timing.SILENCE - 2 * Timing.HEARTBEAT;

  final ServerInfo server;
  final Stutter stutter;

  /** This server's lease from the neighbour. */
  LeaseEnd held;

  /** The neighbour's lease from this server, as long as it must be honoured. */
  LeaseEnd promised;

  /** When the last request that it answered was made. Its silence counts from then. */
  long answeredNanos;

  /** How long its last answer took, beyond the wait for its next heartbeat. */
  long lagNanos;

  /** When it last gave an answer whose lag was harmless. */
  long promptNanos;

  /** How much of its silence passed while this server was itself stalled. */
  long excusedNanos;

  /** Whether its connection broke while it was answering, as when a process is killed. */
  boolean hungUp;

  @Nullable Long exitSecret;

  /** The servers that it last found late. */
  List<Integer> findsLate = List.of();

  boolean answeredEarly;
  long mapVersion;
  Health health = Health.WELL;
  boolean stuck;
  long stuckSinceNanos;
  float headroom = 1;
  @Nullable Integer idlePercent;
  DiskSpace.Level space = DiskSpace.Level.AMPLE;
  DiskSpace.Level memory = DiskSpace.Level.AMPLE;

  private final ArrayDeque<Grant> awaitingMap = new ArrayDeque<>();
  private @Nullable LeaseRequest theirRequest;
  private long formerPatienceNanos;
  private long patienceFellNanos;
  private @Nullable LeaseRequest lastGranted;
  private @Nullable Long clockNanos;
  private long readAtNanos;
  private long receivedNanos;
  private long resumedNanos;

  Neighbour(ServerInfo server, long nowNanos) {
    this.server = server;
    stutter = new Stutter(nowNanos);
    answeredNanos = nowNanos + Timing.FIRST_CONTACT;
    promptNanos = nowNanos;
    held = LeaseEnd.longBefore(nowNanos);
    promised = held;
  }

  boolean hasAnswered() {
    return lastGranted != null;
  }

  /**
   * Its patience when it was last heard, which it adds to the lease that it asks for. A fall counts
   * only once it has had a majority's head start to act on that itself.
   */
  long patienceNanos(long nowNanos) {
    if (theirRequest == null || hungUp) {
      return 0;
    }
    long stated = theirRequest.pairNanos() - Timing.PAIR_LEASE;
    boolean justFell = nowNanos - patienceFellNanos < Timing.MINORITY_SILENCE - Timing.SILENCE;
    return justFell ? Math.max(stated, formerPatienceNanos) : stated;
  }

  /** A time that its clock has passed, if it has been heard. */
  @Nullable Long clockHasPassed(long nowNanos) {
    long elapsed = nowNanos - readAtNanos;
    return clockNanos == null ? null : clockNanos + elapsed - Clock.drift(elapsed);
  }

  /** Notes the time on a message that arrived then. The quickest message tells the most. */
  void readClock(long nanos, long arrivedNanos) {
    Long passed = clockHasPassed(arrivedNanos);
    if (passed == null || nanos - passed > 0) {
      clockNanos = nanos;
      readAtNanos = arrivedNanos;
    }
  }

  /** Notes that this server has just come out of a stall of that length. */
  void excuse(long stallNanos, long nowNanos) {
    excusedNanos += stallNanos;
    resumedNanos = nowNanos;
  }

  /** Grants the last lease that it asked for, if it has asked. */
  @Nullable LeaseRequest grant() {
    if (theirRequest != null) {
      promised =
          promised.renewed(
              receivedNanos,
              Timing.promise(Timing.LEASE),
              Timing.promise(theirRequest.pairNanos()));
    }
    return theirRequest;
  }

  void heard(Heartbeat beat, long arrivedNanos, long nowNanos) {
    if (theirRequest == null || beat.asked().nanos() - theirRequest.nanos() >= 0) {
      if (theirRequest != null && beat.asked().pairNanos() < theirRequest.pairNanos()) {
        formerPatienceNanos = patienceNanos(nowNanos);
        patienceFellNanos = nowNanos;
      }
      theirRequest = beat.asked();
      receivedNanos = nowNanos;
      readClock(beat.asked().nanos(), arrivedNanos);
      health = beat.health();
      stuckSinceNanos = stuck ? stuckSinceNanos : nowNanos;
      stuck = beat.stuck();
      headroom = beat.headroom();
      idlePercent = beat.idlePercent();
      space = beat.space();
      memory = beat.memory();
      findsLate = beat.late();
      exitSecret = beat.exitSecret();
      mapVersion = Math.max(mapVersion, beat.mapVersion());
    }
  }

  /**
   * Takes a grant, and returns how much later than usual it came. An old one is not late.
   *
   * @param sharedPatienceNanos the patience that all peers have earned
   */
  long granted(LeaseRequest request, long grantorsMap, long sharedPatienceNanos, long nowNanos) {
    if (lastGranted != null && request.nanos() - lastGranted.nanos() <= 0) {
      return 0;
    }
    // The first answer may have waited for a connection, which is no silence but is slowness.
    long waitedNanos = nowNanos - (hasAnswered() ? answeredNanos : request.nanos());
    if (!hasAnswered() || request.nanos() - answeredNanos > 0) {
      answeredNanos = hasAnswered() ? request.nanos() : nowNanos;
    }
    long usualLimit = hasAnswered() ? Timing.SILENCE : Timing.FIRST_CONTACT;
    stutter.answered(nowNanos, usualLimit + Math.max(excusedNanos, sharedPatienceNanos));
    lastGranted = request;
    lagNanos = nowNanos - request.nanos() - Timing.HEARTBEAT;
    if (lagNanos <= HARMLESS_LAG) {
      promptNanos = nowNanos;
    }
    excusedNanos = Math.clamp(resumedNanos - answeredNanos, 0, excusedNanos);
    hungUp = false;
    awaitingMap.add(new Grant(grantorsMap, request));
    awaitingMap.removeIf(old -> request.nanos() - old.request.nanos() > Timing.LEASE);
    return waitedNanos - 2 * Timing.HEARTBEAT;
  }

  /** Starts to use the grants that were made under that map or an older one. */
  void useGrants(long ownMapVersion) {
    while (!awaitingMap.isEmpty() && awaitingMap.getFirst().mapVersion <= ownMapVersion) {
      LeaseRequest request = awaitingMap.removeFirst().request;
      held = held.renewed(request.nanos(), Timing.LEASE, request.pairNanos());
    }
  }
}
