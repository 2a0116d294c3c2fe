package io.evenkeel.runtime;

/** What a node's {@link FailureDetector} thinks of a peer, from best to worst. */
public enum PeerState {
  HEALTHY,

  /** It answers pings, but owes a request that is overdue. */
  SLOW,

  /** A ping is taking well over the usual time. The peer may be in a stall of milliseconds. */
  SUSPECT,

  /** It has dropped its connection, or ignored pings for longer than live peers now do. */
  DOWN,

  /** It has been down for the whole patience. Nobody waits for it any more. */
  LOST;

  public boolean isAtLeast(PeerState other) {
    return compareTo(other) >= 0;
  }
}
