package io.evenkeel.replication;

import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Clock;
import java.time.Duration;

/** The times that the protocol rests on, in nanoseconds. All nodes must agree on the lease. */
public final class Timing {
  public static final long MILLI = 1_000_000;
  public static final long SECOND = 1000 * MILLI;

  public static final Duration TICK = Duration.ofMillis(50);

  /** The tick of a server on which nothing is under way. */
  public static final Duration QUIET_TICK = Duration.ofMillis(125);

  public static final long HEARTBEAT = 250 * MILLI;

  /** How long a lease lasts, from when its holder asked for it. */
  public static final long LEASE = 2500 * MILLI;

  /**
   * How much longer a lease serves a member that still has fresh ones from a majority of its set.
   * It covers the election of a new leading coordinator, without which nobody can be evicted.
   */
  public static final long EXTENSION = 7500 * MILLI;

  /**
   * The least lease in an in-sync set of two, which has no majority to outlive a member. Its holder
   * adds its patience, so that the lease always outlasts the eviction of a dead grantor.
   */
  public static final long PAIR_LEASE = 4 * SECOND;

  /** How long a peer has to answer for the first time. A cold cluster makes many connections. */
  public static final long FIRST_CONTACT = 30 * SECOND;

  /** A peer is evicted when the last request that it answered is this old. */
  public static final long SILENCE = 1500 * MILLI;

  /** The same, when no majority of the set would be left. So a majority gets there first. */
  public static final long MINORITY_SILENCE = 2000 * MILLI;

  /** The most that is added to either while things are slow all round. */
  public static final long MOST_PATIENCE = 6 * SECOND;

  /** How much longer one of a pair waits, if the other hears more servers and so should stay. */
  public static final long DEFERENCE = MOST_PATIENCE + 2 * SECOND;

  /** A longer gap between ticks means that this server stalled, so silence proves nothing. */
  public static final long OWN_STALL = 500 * MILLI;

  /** How long a joiner has to catch up with the last entries, once writes wait for it. */
  public static final long PLEDGE_LIFE = 10 * SECOND;

  /** How long after its acknowledgement a write may be missing from searches. */
  public static final long VISIBILITY = 2 * SECOND;

  /** How long a member holds a read of an edit that some index may lack. */
  public static final long LONGEST_HOLD = 4 * SECOND;

  /** How long a read of an untimed edit waits for a silent member, once another has answered. */
  public static final long UNHEARD = 50 * MILLI;

  /** The same for a timed edit that no leader has announced. */
  public static final long UNANNOUNCED = 500 * MILLI;

  /** The furthest ahead that a leader promises that no edit is due. */
  public static final long LONGEST_NOTICE = 250 * MILLI;

  /** How long past an edit's due time a search waits for an index, if two others have it. */
  public static final long INDEX_WAIT = 30 * MILLI;

  /** How long a member keeps a replaced version, for the searches that found it. */
  public static final long REPLACED_LIFE = 30 * SECOND;

  /** How long a disk or a follower may make no progress before its server is evicted. */
  public static final long STALL = 8 * SECOND;

  /** The same for an index, one step of which can take many seconds on a starved machine. */
  public static final long INDEX_STALL = 30 * SECOND;

  /** How long a write waits for starved indexes, if one member can search it. */
  public static final long INDEX_PATIENCE = 10 * SECOND;

  /** How long a leader may admit a write after the router sent it. */
  public static final long ADMISSION = 2 * SECOND;

  /** How long a part that was overtaken keeps its place, unless its router sends it again. */
  public static final long PLACE_KEPT = 500 * MILLI;

  /** How long a request may be first in an id's line before its router loses its places there. */
  public static final long LONGEST_TURN = SECOND;

  /** A line whose first request is older is backed up, and plain writes do not wait in it. */
  public static final long BACKED_UP = SECOND;

  /** How long after it came a request neither waits in a line nor holds one up. */
  public static final long LONGEST_IN_LINE = 4 * SECOND;

  /** Requests that reach their routers within this time count as simultaneous. */
  public static final long WINDOW = 10 * MILLI;

  /** A slow link or drifting clocks widen that window between two routers, to this at most. */
  public static final long WIDEST_WINDOW = 250 * MILLI;

  /** How long past its expiry an attempt can still be told from a repeat, and so be declined. */
  public static final long ATTEMPT_MEMORY = 20 * SECOND;

  /** How long a router works out expiries from one reading of a server's clock. */
  public static final long CLOCK_READING_LIFE = 30 * SECOND;

  /** How long a router waits for word of a write before it sends it again. */
  public static final long RESEND = SECOND;

  /** How often a leader tells a router that its write is waiting for an index. */
  public static final long REASSURANCE = 400 * MILLI;

  /**
   * How long an attempt waits for balance. Its router then renews it, if the client still waits.
   */
  public static final long LONGEST_PARKING = 800 * MILLI;

  /** How often a leader tells a router of a part that it has waitlisted. */
  public static final long WAITLIST_NEWS = 5 * SECOND;

  /** How long a request's writes to one group may wait for room while none of them gets any. */
  public static final long BALANCE_WAIT = 10 * SECOND;

  /** How long after its arrival a request may wait for room at all. A full-size bulk needs it. */
  public static final long BALANCE_DEADLINE = 120 * SECOND;

  /** How long a router retries a write that no leader has admitted. */
  public static final long REFUSAL = 4 * SECOND;

  /** The same, if its leader is silent and the rest of the group could go on without it. */
  public static final long FAILOVER = REFUSAL + MOST_PATIENCE;

  /** How long a router waits for writes to become searchable. */
  public static final Duration REFRESH_DEADLINE = Duration.ofSeconds(10);

  /** How long a router retries a write whose outcome it does not know. */
  public static final long WRITE_DEADLINE = 20 * SECOND;

  /**
   * How long it waits for one that the leader keeps saying is committed and waiting for an index.
   */
  public static final long LONGEST_WRITE = 50 * SECOND;

  /** Longer than any bulk runs. */
  public static final long LONGEST_REQUEST = 1800 * SECOND;

  /** How long a receipt is kept. */
  public static final long RECEIPT_LIFE = 60 * SECOND;

  /** After this long, no search should name a map version that has been replaced. */
  public static final long SETTLING = MapSource.KEPT.toNanos() + SECOND;

  static {
    require(
        HEARTBEAT % TICK.toNanos() == 0 && HEARTBEAT % QUIET_TICK.toNanos() == 0,
        "heartbeats fall on ticks");
    require(SILENCE > 4 * HEARTBEAT, "a few lost heartbeats evict nobody");
    require(SILENCE + HEARTBEAT < MINORITY_SILENCE, "a majority evicts before a minority does");
    require(MINORITY_SILENCE + HEARTBEAT < LEASE, "a dead peer is evicted before a lease ends");
    require(LEASE <= PAIR_LEASE, "so it is in a set of two");
    require(
        MINORITY_SILENCE + MOST_PATIENCE < LEASE + EXTENSION,
        "a patient server evicts before its extended lease ends");
    require(
        PAIR_LEASE + MOST_PATIENCE <= LEASE + EXTENSION,
        "a fence that outwaits extended leases outwaits a pair's too");
    require(promise(LEASE) + SECOND < REFUSAL, "a failover refuses no write");
    require(FAILOVER < WRITE_DEADLINE, "nor does a patient one");
    require(2 * QUIET_TICK.toNanos() < OWN_STALL, "a quiet server does not seem to have stalled");
    require(OWN_STALL + 2 * HEARTBEAT < SILENCE, "a stall that goes unnoticed evicts nobody");
    require(promise(LONGEST_NOTICE) < UNANNOUNCED, "no promise outlasts a member that insists");
    require(2 * REASSURANCE < RESEND, "a write that waits for an index is not sent again");
    require(LONGEST_PARKING + 2 * TICK.toNanos() < RESEND, "nor is one that waits for balance");
    require(BALANCE_WAIT < WRITE_DEADLINE, "a write that waits in vain is refused, not unknown");
    require(PLEDGE_LIFE < WRITE_DEADLINE, "a write outlasts a joiner that cannot catch up");
    require(
        2 * Clock.drift(CLOCK_READING_LIFE) < ADMISSION,
        "an old reading leaves time to be admitted");
    require(WRITE_DEADLINE <= ATTEMPT_MEMORY, "an attempt is known while its router waits");
    require(STALL < WRITE_DEADLINE, "a write outlasts the eviction of a stuck disk");
    require(
        WRITE_DEADLINE <= LONGEST_WRITE && INDEX_STALL < LONGEST_WRITE,
        "a write outlasts the eviction of a stuck index");
    require(LONGEST_WRITE + ADMISSION < RECEIPT_LIFE, "no retry outlives its receipt");
  }

  private Timing() {}

  private static void require(boolean holds, String relation) {
    if (!holds) {
      throw new IllegalStateException("these times no longer ensure that " + relation);
    }
  }

  /** How long a grantor honours a lease of that length. */
  public static long promise(long leaseNanos) {
    return leaseNanos + Clock.drift(leaseNanos);
  }
}
