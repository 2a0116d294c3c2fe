package io.evenkeel.runtime;

/**
 * A public record that travels between nodes. Its {@link io.evenkeel.wire.Tag} identifies it on the
 * wire and its components are its layout. Once released, it can only gain components, at a new
 * {@link FeatureLevel}.
 */
public interface Message {
  /** A small message whose delay gets its sender evicted, and so never waits for any other. */
  interface SignOfLife extends Message {}

  /** One that reads, writes or searches listings, and so needs a receiver that has them all. */
  interface OfListings extends Message {}

  /** One that has another router search listings for its sender. */
  interface ToRelay extends Message {
    /** Whether that router will ask further ones. */
    boolean isPassedOn();
  }

  /** Whether this can be large, and so must not queue ahead of searches. */
  default boolean bulky() {
    return false;
  }
}
