package io.evenkeel.runtime;

/**
 * A message that expects a reply. A request names its reply type where it implements this
 * interface. The reply travels on the bulky connection if the request did.
 *
 * @param <R> the reply: a public record, or a sealed interface of them
 */
public interface NodeRequest<R> extends Message {
  /** About what it takes in memory while it waits for its handler. */
  default long queuedBytes() {
    return 1024;
  }
}
