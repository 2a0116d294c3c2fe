package io.evenkeel.fanout;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Ranges;
import io.evenkeel.runtime.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Cuts a frame's owners into sources. The last cut is used again until its inputs change. */
final class Sources {
  private record Inputs(int first, int last, long ownershipChanges, long demotions) {}

  private record Cut(Inputs inputs, List<Source> sources) {}

  private final Address self;
  private final Ownership ownership;
  private final Laggards laggards;
  private final int directOwners;
  private @Nullable Cut last;
  private ClusterMap lastMap = ClusterMap.EMPTY;

  Sources(Address self, Ownership ownership, Laggards laggards, int directOwners) {
    this.self = self;
    this.ownership = ownership;
    this.laggards = laggards;
    this.directOwners = directOwners;
  }

  List<Source> of(ClusterMap asOf, Scope scope) {
    var all = ownership.in(asOf);
    var inputs = new Inputs(scope.first(), scope.last(), ownership.changes(), laggards.demotions());
    if (last == null || !last.inputs.equals(inputs) || !hasSameServers(asOf)) {
      last = new Cut(inputs, cut(asOf, all.subMap(scope.first(), true, scope.last(), true)));
    }
    lastMap = asOf;
    return last.sources;
  }

  private boolean hasSameServers(ClusterMap map) {
    return map.servers().size() == lastMap.servers().size()
        && map.serversChangedSince(lastMap).isEmpty();
  }

  private List<Source> cut(ClusterMap asOf, Map<Integer, List<Integer>> owners) {
    List<Source> sources = new ArrayList<>();
    if (owners.size() <= directOwners) {
      owners.forEach((owner, groups) -> sources.add(new Source.Owner(owner, groups)));
      return sources;
    }
    Map<Integer, List<Integer>> byRange = new TreeMap<>();
    Ranges ranges = Ranges.of(asOf);
    for (int owner : owners.keySet()) {
      byRange.computeIfAbsent(ranges.containing(owner), _ -> new ArrayList<>()).add(owner);
    }
    byRange.forEach(
        (range, ids) ->
            sources.add(new Source.Range(ids, soundestFirst(ranges.relays(asOf, range, self)))));
    return sources;
  }

  /**
   * A relay that has lagged loses its duty to one that shares it, for as long as that one copes.
   */
  private List<Integer> soundestFirst(List<Integer> relays) {
    var sorted = new ArrayList<>(relays);
    sorted.subList(0, Math.min(Ranges.RELAYS, sorted.size())).sort(laggards.soundestFirst());
    return sorted;
  }
}
