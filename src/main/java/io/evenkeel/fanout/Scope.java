package io.evenkeel.fanout;

import io.evenkeel.map.ClusterMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The owners whose shares a search is for. */
public record Scope(int first, int last, @Nullable Set<Integer> only) {
  public static final Scope ALL = new Scope(0, Integer.MAX_VALUE, null);

  /**
   * A scope in one index, as of one version of the map. Searches that agree on all three can share
   * a frame.
   */
  record At(Scope scope, long indexId, ClusterMap map) {
    @Override
    public boolean equals(Object other) {
      return other instanceof At at
          && at.scope.equals(scope)
          && at.indexId == indexId
          && at.map.version() == map.version();
    }

    @Override
    public int hashCode() {
      return Long.hashCode(31 * map.version() + indexId) + scope.hashCode();
    }
  }

  /** Those servers, which are asked without relays. */
  public static Scope of(Set<Integer> servers) {
    return new Scope(0, Integer.MAX_VALUE, servers);
  }
}
