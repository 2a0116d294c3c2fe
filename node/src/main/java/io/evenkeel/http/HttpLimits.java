package io.evenkeel.http;

import io.evenkeel.runtime.MemoryBudget;
import java.time.Duration;

/**
 * What clients may cost a router. They are listed in {@code docs/limits.md}.
 *
 * @param connections how many may be open. One more is closed at once
 * @param ioThreads how many may serve them. They do about half of a router's work
 * @param patience how long a client may take to show its credentials, to finish a request's
 *     headers, or to take any more of a response
 * @param transfer how long a whole body may take, in either direction
 * @param idle how long a connection stays open between requests
 * @param rendering how long the response to a read may take to put together
 */
record HttpLimits(
    MemoryBudget memory,
    int connections,
    int ioThreads,
    Duration patience,
    Duration transfer,
    Duration idle,
    Duration rendering) {

  /** About twice what the buffers of a connection can hold outside the memory budget. */
  private static final int HEAP_BYTES_PER_CONNECTION = 256 * 1024;

  static HttpLimits of(MemoryBudget memory) {
    return new HttpLimits(
        memory,
        (int) (Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION),
        Math.max(1, Runtime.getRuntime().availableProcessors() / 2),
        Duration.ofSeconds(30),
        Duration.ofMinutes(5),
        Duration.ofMinutes(10),
        Duration.ofMinutes(1));
  }
}
