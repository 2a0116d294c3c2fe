package io.evenkeel.search;

import io.evenkeel.index.Edition;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Publications;
import io.evenkeel.runtime.Loop;

/** The map version that searches name: old enough that every server should have it already. */
final class SettledMap {

  private final MapSource maps;
  private volatile ClusterMap settled = ClusterMap.EMPTY;

  SettledMap(Loop loop, MapSource maps) {
    this.maps = maps;
    maps.subscribe(
        loop,
        map ->
            loop.schedule(
                Publications.namedAfter(map.servers().size()),
                () -> settled = map.version() > settled.version() ? map : settled));
  }

  /** The newest map instead, while the index or the groups are younger than that. */
  ClusterMap having(IndexInfo index) {
    ClusterMap old = settled;
    return old.laidOut() && has(old, index) ? old : maps.current();
  }

  /** Whether a search as of that map would use the same edition of the index. */
  static boolean has(ClusterMap map, IndexInfo index) {
    IndexInfo own = map.index(index.id());
    return own != null
        && (own.mappingVersion() == index.mappingVersion()
            || Edition.searched(own).equals(Edition.searched(index)));
  }
}
