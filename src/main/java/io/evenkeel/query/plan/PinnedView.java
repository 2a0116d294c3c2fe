package io.evenkeel.query.plan;

import io.evenkeel.map.Checkpoint;

/**
 * An index as it was at a checkpoint, which its servers can tell for as long as it is in use.
 *
 * @param keepMillis for how long after this use it is to be kept
 */
public record PinnedView(long id, Checkpoint start, long keepMillis) {
  /** The feature level from which servers keep views. */
  public static final int LEVEL = 17;
}
