package io.evenkeel.query.plan;

import io.evenkeel.map.Checkpoint;
import org.jspecify.annotations.Nullable;

/**
 * An index as it was at a checkpoint, which its servers can tell for as long as it is in use.
 *
 * <p>Its first search counts the listings that still match a moment later. A view is then
 * <em>sealed</em> at a second checkpoint, and has only the listings that matched all the way from
 * one to the other. So no later search finds one that the first did not count.
 *
 * @param seal null during the first search
 * @param turn counts the searches that came before this one
 * @param keepMillis for how long after this use a sealed one is to be kept
 */
public record PinnedView(
    long id, Checkpoint start, @Nullable Checkpoint seal, long turn, long keepMillis) {
  /** The feature level from which servers keep views. */
  public static final int LEVEL = 17;

  /** The same after this search. */
  public PinnedView keptFor(long millis) {
    return new PinnedView(id, start, seal, turn + 1, millis);
  }
}
