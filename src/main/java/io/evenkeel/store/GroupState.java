package io.evenkeel.store;

import java.util.Map;

/**
 * What a group's listings amount to. It is written in the same batch as they are.
 *
 * @param applied the last entry that the listings show
 * @param moved how many listings have ever moved, tombstones aside
 * @param shares how many listings and tombstones each owner has; those with none are left out
 */
public record GroupState(LogPoint applied, Marks marks, long moved, Map<Integer, Long> shares) {
  static final GroupState EMPTY = new GroupState(LogPoint.ORIGIN, Marks.NONE, 0, Map.of());
}
