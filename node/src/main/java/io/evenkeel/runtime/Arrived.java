package io.evenkeel.runtime;

/**
 * When a request reached a node's machine, by that node's clock.
 *
 * @param heldNanos how much earlier it may have been made, since the node kept its sender waiting,
 *     as for a TLS handshake
 * @param doubtNanos how much later it may have come, since more bytes came while it was read
 */
public record Arrived(long nanos, long heldNanos, long doubtNanos) {
  public Arrived(long nanos, long heldNanos) {
    this(nanos, heldNanos, 0);
  }
}
