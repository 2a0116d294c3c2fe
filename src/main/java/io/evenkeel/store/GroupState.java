package io.evenkeel.store;

import java.util.Map;

/**
 * What a group's listings amount to. It is written in the same batch as they are.
 *
 * @param applied the last entry that the listings show
 * @param moved how many listings have ever moved, tombstones aside
 * @param shares by index id, how many listings and tombstones each owner has; those with none are
 *     left out
 */
public record GroupState(
    LogPoint applied, Marks marks, long moved, Map<Long, Map<Integer, Long>> shares) {
  static final GroupState EMPTY = new GroupState(LogPoint.ORIGIN, Marks.NONE, 0, Map.of());

  /** Whether the server owns a listing or a tombstone of any index. */
  public boolean hasShare(int server) {
    return shares.values().stream().anyMatch(owners -> owners.containsKey(server));
  }

  /** How many tombstones have no owner. */
  public long ownerless() {
    return shares.values().stream()
        .mapToLong(owners -> owners.getOrDefault(Owner.NOBODY, 0L))
        .sum();
  }

  /** How many listings and tombstones there are. */
  public long size() {
    return shares.values().stream()
        .flatMap(owners -> owners.values().stream())
        .mapToLong(count -> count)
        .sum();
  }
}
