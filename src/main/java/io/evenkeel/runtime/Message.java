package io.evenkeel.runtime;

/**
 * A public record that travels between nodes. Its class name identifies it on the wire and its
 * components are its layout, so a change to either is a change of the wire format.
 */
public interface Message {
  /** A small message whose delay gets its sender evicted, and so never waits for any other. */
  interface SignOfLife extends Message {}

  /** Whether this can be large, and so must not queue ahead of searches. */
  default boolean bulky() {
    return false;
  }
}
