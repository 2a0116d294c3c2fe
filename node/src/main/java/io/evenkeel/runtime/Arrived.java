package io.evenkeel.runtime;

/**
 * When a request reached a node's machine, by that node's clock.
 *
 * @param heldNanos how much earlier it may have been made, since the node kept its sender waiting,
 *     as for a TLS handshake
 * @param doubtNanos how much later some of it may have been made, since more bytes came while it
 *     was read
 */
public record Arrived(long nanos, long heldNanos, long doubtNanos) {
  public Arrived(long nanos, long heldNanos) {
    this(nanos, heldNanos, 0);
  }

  /** That of a request whose client may have gone on making it until those bytes came. */
  public Arrived lastingUntil(Arrived end) {
    return new Arrived(nanos, heldNanos, Math.max(doubtNanos, end.nanos + end.doubtNanos - nanos));
  }
}
