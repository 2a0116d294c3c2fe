package io.evenkeel.store;

/**
 * For each group, the position after which a search leaves out the edits and deletes in its log.
 * New listings and moves are never left out. Cheap and thread-safe.
 */
@FunctionalInterface
public interface Cut {
  Cut NONE = _ -> Long.MAX_VALUE;

  /** The group is that of a copy on this server, which a split may have changed. */
  long of(int group);
}
