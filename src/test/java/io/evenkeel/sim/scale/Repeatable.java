package io.evenkeel.sim.scale;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * What metered code calls in place of the JDK's methods that differ from run to run. The length of
 * an id or the order of a loop changes a task's cost, and so all that follows.
 */
public final class Repeatable {
  private static final SplittableRandom IDS = new SplittableRandom(1);

  private Repeatable() {}

  public static long nextLong() {
    return IDS.nextLong();
  }

  public static <T> Set<T> copyOf(Collection<T> all) {
    return Collections.unmodifiableSet(new LinkedHashSet<>(all));
  }

  public static <K, V> Map<K, V> copyOf(Map<K, V> all) {
    return Collections.unmodifiableMap(new LinkedHashMap<>(all));
  }
}
