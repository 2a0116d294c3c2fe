package io.evenkeel.map;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A value that depends only on a map's servers and on its groups' members, and is computed again
 * only when those change. Most versions only move listings or change an index. Thread-safe.
 */
public final class ShapeCache<T> {
  private record Entry<T>(ClusterMap map, T value) {}

  private final Function<ClusterMap, T> compute;
  private @Nullable Entry<T> last;

  public ShapeCache(Function<ClusterMap, T> compute) {
    this.compute = compute;
  }

  public synchronized T in(ClusterMap map) {
    last =
        new Entry<>(map, last != null && isSame(last.map, map) ? last.value : compute.apply(map));
    return last.value;
  }

  /** Whether two versions have the same servers and groups, at little cost if they do. */
  public static boolean isSame(ClusterMap one, ClusterMap other) {
    return other.laidOut()
        && other.groups().size() == one.groups().size()
        && other.servers().size() == one.servers().size()
        && other.serversChangedSince(one).isEmpty()
        && other.groupsChangedSince(one).isEmpty();
  }
}
