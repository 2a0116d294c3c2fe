package io.evenkeel.sim.scale;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * What metered code calls in place of JDK methods whose results differ from run to run. The order
 * of a loop, or a collision in a table, changes a task's cost, and so all that follows.
 */
public final class Repeatable {
  private Repeatable() {}

  public static int identityHashCode(Object any) {
    return 0;
  }

  public static <T> Set<T> copyOf(Collection<T> all) {
    return Collections.unmodifiableSet(new LinkedHashSet<>(all));
  }

  public static <K, V> Map<K, V> copyOf(Map<K, V> all) {
    return Collections.unmodifiableMap(new LinkedHashMap<>(all));
  }
}
