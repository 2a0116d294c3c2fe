package io.evenkeel.rescue;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Ranges;
import io.evenkeel.store.Keys;
import io.evenkeel.store.Spares;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The copies that a rescue could not read whole, and which listings each has a use for. */
final class FlawedCopies {
  private final ClusterMap map;
  private final Map<Integer, Spares> spares = new HashMap<>();
  private final Map<Integer, Integer> depths = new HashMap<>();

  /** Any map of the cluster will do. Without one that has groups, no copy's range is known. */
  FlawedCopies(ClusterMap map) {
    this.map = map;
  }

  void add(Spares copy, int depth) {
    spares.put(Keys.groupIn(copy.slot()), copy);
    depths.put(Keys.groupIn(copy.slot()), depth);
  }

  Map<Integer, Spares> byGroup() {
    return Collections.unmodifiableMap(spares);
  }

  /**
   * The copy of the group under which a listing was found, and any other whose range has its hash.
   * A split writes a listing again under another group, and damage may spare only one of the rows.
   */
  List<Spares> takersOf(int foundIn, long hash) {
    var takers = new ArrayList<Spares>();
    spares.forEach(
        (group, copy) -> {
          if (group == foundIn || (map.laidOut() && isInRange(group, hash))) {
            takers.add(copy);
          }
        });
    return takers;
  }

  private boolean isInRange(int group, long hash) {
    Ranges ranges = map.ranges();
    int depth = Math.max(depths.getOrDefault(group, 0), ranges.firstDepth(group));
    return ranges.atDepth(depth).groupOf(hash) == group;
  }
}
