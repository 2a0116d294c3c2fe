package io.evenkeel.replication;

import io.evenkeel.map.MapSource;
import java.time.Duration;

/** The times that the protocol rests on, in nanoseconds. All nodes must agree on the lease. */
final class Timing {
  static final long MILLI = 1_000_000;
  static final long SECOND = 1000 * MILLI;

  static final Duration TICK = Duration.ofMillis(50);

  /** The tick of a server on which nothing is under way. It divides the heartbeat's period too. */
  static final Duration QUIET_TICK = Duration.ofMillis(125);

  static final long HEARTBEAT = 250 * MILLI;

  /** How long a lease lasts, from when its holder asked for it. */
  static final long LEASE = 2500 * MILLI;

  /**
   * How much longer a lease serves a member that still has fresh ones from a majority of its set.
   * It covers the election of a new leading coordinator, without which nobody can be evicted.
   */
  static final long EXTENSION = 7500 * MILLI;

  /**
   * The least lease in an in-sync set of two, which has no majority to outlive a member. Its holder
   * adds its patience, so that the lease always outlasts the eviction of a dead grantor.
   */
  static final long PAIR_LEASE = 4 * SECOND;

  /** How long a peer has to answer for the first time. A cold cluster makes many connections. */
  static final long FIRST_CONTACT = 30 * SECOND;

  /** A peer is evicted when the last request that it answered is this old. */
  static final long SILENCE = 1500 * MILLI;

  /** The same, when no majority of the set would be left. So a majority gets there first. */
  static final long MINORITY_SILENCE = 2000 * MILLI;

  /** How long after its acknowledgement a write may be missing from searches. */
  static final long VISIBILITY = 2 * SECOND;

  /** How long a disk or a follower may make no progress before its server is evicted. */
  static final long STALL = 8 * SECOND;

  /** The same for an index, one step of which can take many seconds on a starved machine. */
  static final long INDEX_STALL = 30 * SECOND;

  /** How long a leader may admit a write after the router sent it. */
  static final long ADMISSION = 2 * SECOND;

  /** How long a router retries a write whose outcome it does not know. */
  static final long WRITE_DEADLINE = 20 * SECOND;

  /**
   * How long it waits for one that the leader keeps saying is committed and waiting for an index.
   */
  static final long LONGEST_WRITE = 50 * SECOND;

  /** How long a receipt is kept. It must be above the longest write plus the admission time. */
  static final long RECEIPT_LIFE = 60 * SECOND;

  /** The least time for which the tombstone of an internally versioned id is kept. */
  static final long TOMBSTONE_LIFE = 120 * SECOND;

  /** After this long, no search should name a map version that has been replaced. */
  static final long SETTLING = MapSource.KEPT.toNanos() + SECOND;

  private Timing() {}

  /** How long a grantor honours a lease of that length, for clocks whose rates differ by 2%. */
  static long promise(long leaseNanos) {
    return leaseNanos + leaseNanos / 50;
  }
}
