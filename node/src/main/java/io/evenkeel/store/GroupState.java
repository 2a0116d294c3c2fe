package io.evenkeel.store;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.wire.Since;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a group's listings amount to. It is written in the same batch as they are.
 *
 * @param applied the last entry that the listings show
 * @param moved how many listings have ever moved, tombstones aside
 * @param shares by index id, how many listings and tombstones each owner has; those with none are
 *     left out
 * @param depth that of the {@linkplain io.evenkeel.map.Ranges range} which this copy has. It is
 *     less than the map's until the copy has been {@linkplain GroupSplit split}
 */
public record GroupState(
    LogPoint applied,
    Marks marks,
    long moved,
    Map<Long, Map<Integer, Long>> shares,
    @Since(7) Integer depth) {
  static final GroupState EMPTY = new GroupState(LogPoint.ORIGIN, Marks.NONE, 0, Map.of());

  public GroupState {
    depth = Objects.requireNonNullElse(depth, 0);
  }

  /** The state of a group that has never split. */
  public GroupState(
      LogPoint applied, Marks marks, long moved, Map<Long, Map<Integer, Long>> shares) {
    this(applied, marks, moved, shares, 0);
  }

  GroupState withDepth(int newDepth) {
    return new GroupState(applied, marks, moved, shares, newDepth);
  }

  /** Adds a listing to some shares, or takes it out. */
  static void count(Map<Long, Map<Integer, Long>> shares, Listing listing, long step) {
    Map<Integer, Long> owners = shares.computeIfAbsent(listing.indexId(), _ -> new TreeMap<>());
    owners.merge(listing.owner().server(), step, (a, b) -> a + b == 0 ? null : a + b);
    if (owners.isEmpty()) {
      shares.remove(listing.indexId());
    }
  }

  /** The servers that own a listing or tombstone now, or are given one by those entries. */
  List<Integer> ownersThrough(List<Entry> later) {
    var owners = new TreeSet<Integer>();
    shares.values().forEach(shares -> owners.addAll(shares.keySet()));
    for (Entry entry : later) {
      for (Edit edit : entry.edits()) {
        switch (edit) {
          case Edit.Write write -> owners.add(write.listing().owner().server());
          case Edit.Reown move -> owners.add(move.owner().server());
          case Edit.Touch _, Edit.Forget _ -> {}
        }
      }
    }
    owners.remove(Owner.NOBODY);
    return List.copyOf(owners);
  }

  /** Whether the server owns a listing or a tombstone of any index that the map has not deleted. */
  public boolean hasShare(int server, ClusterMap map) {
    return shares.entrySet().stream()
        .anyMatch(
            index ->
                (map.index(index.getKey()) != null
                        || !map.lineage().explainsAbsence(index.getKey()))
                    && index.getValue().containsKey(server));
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
