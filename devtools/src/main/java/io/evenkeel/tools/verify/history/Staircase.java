package io.evenkeel.tools.verify.history;

import java.util.Map;
import java.util.TreeMap;

/** The highest revision, or other rising number, reached by each moment. */
final class Staircase {
  private final TreeMap<Long, Long> steps = new TreeMap<>();

  void raise(long time, long revision) {
    if (revision > before(time + 1)) {
      steps.put(time, revision);
      var later = steps.tailMap(time, false).values().iterator();
      while (later.hasNext() && later.next() <= revision) {
        later.remove();
      }
    }
  }

  /** The highest revision strictly before a time, or 0. */
  long before(long time) {
    Map.Entry<Long, Long> step = steps.lowerEntry(time);
    return step == null ? 0 : step.getValue();
  }
}
