package io.evenkeel.fanout;

import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Ranges;
import io.evenkeel.runtime.Address;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Cuts a scope into units. A cut is used again until the owners or the servers change. */
final class Units {
  private static final int CUTS_KEPT = 8;

  /** The owners in a scope, and the units that their shares make up. */
  record Cut(List<Integer> owners, List<Unit> units, boolean relayed) {}

  private final Address self;
  private final int directOwners;
  private final Ownership ownership = new Ownership();
  private final Map<Scope, Cut> cuts = new HashMap<>();
  private ClusterMap lastMap = ClusterMap.EMPTY;
  private long lastChanges;

  Units(Address self, int directOwners) {
    this.self = self;
    this.directOwners = directOwners;
  }

  Cut of(ClusterMap asOf, Scope scope) {
    var all = ownership.in(asOf);
    if (ownership.changes() != lastChanges || !hasSameServers(asOf) || cuts.size() > CUTS_KEPT) {
      cuts.clear();
    }
    lastChanges = ownership.changes();
    lastMap = asOf;
    return cuts.computeIfAbsent(
        scope,
        _ -> {
          var owners = new TreeMap<>(all.subMap(scope.first(), true, scope.last(), true));
          if (scope.only() != null) {
            owners.keySet().retainAll(scope.only());
          }
          owners.keySet().removeAll(scope.except());
          boolean direct = !scope.isRange() || owners.size() <= directOwners;
          List<Integer> ids = List.copyOf(owners.keySet());
          return new Cut(ids, direct ? shares(owners) : ranges(asOf, ids), !direct);
        });
  }

  private boolean hasSameServers(ClusterMap map) {
    return map.version() == lastMap.version()
        || (map.servers().size() == lastMap.servers().size()
            && map.serversChangedSince(lastMap).isEmpty());
  }

  private static List<Unit> shares(Map<Integer, List<Integer>> owners) {
    List<Unit> units = new ArrayList<>();
    owners.forEach(
        (owner, groups) ->
            groups.forEach(group -> units.add(new Unit.Single(new Share(group, owner)))));
    return units;
  }

  private List<Unit> ranges(ClusterMap asOf, List<Integer> owners) {
    Ranges ranges = Ranges.of(asOf);
    Map<Integer, List<Integer>> byRange = new TreeMap<>();
    for (int owner : owners) {
      byRange.computeIfAbsent(ranges.containing(owner), _ -> new ArrayList<>()).add(owner);
    }
    List<Unit> units = new ArrayList<>();
    byRange.forEach(
        (range, ids) -> units.add(new Unit.Range(ids, ranges.relays(asOf, range, self))));
    return units;
  }
}
