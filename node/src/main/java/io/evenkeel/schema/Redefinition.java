package io.evenkeel.schema;

import org.jspecify.annotations.Nullable;

/**
 * An index's latest change of edition, as its definition records it.
 *
 * @param number the mapping version that began it, which is also the number of the first edition
 *     that it builds
 * @param end null while that edition is being built
 */
public record Redefinition(int number, long startedMillis, @Nullable End end) {
  /** How one ends. {@code APPLIED} changed only how queries are read, so nothing was built. */
  public enum Outcome {
    SWITCHED,
    APPLIED,
    FAILED,
    CANCELLED
  }

  /**
   * How and when it ended.
   *
   * @param listings how many had been indexed
   * @param failure why it failed, or empty
   */
  public record End(Outcome outcome, long millis, long listings, String failure) {}
}
