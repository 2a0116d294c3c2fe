package io.evenkeel.sim.cluster;

import java.util.Map;
import java.util.TreeMap;

/** Counts what happened, so that a run in which nothing was exercised cannot pass unnoticed. */
final class Tally {
  static final String ACKNOWLEDGED = "writes acknowledged";
  static final String SUPERSEDED = "writes superseded";
  static final String READ = "reads checked";
  static final String SEARCHED = "searches complete";
  static final String MOVED = "listings moved";
  static final String GAVE_WAY = "owners gave way";
  static final String GAVE_WAY_AHEAD = "owners gave way ahead";
  static final String ANNOUNCED = "announcements of edits that were not yet due";
  static final String POLLED = "members polled";
  static final String INSISTED = "members told to owe an edit";

  private final Map<String, Long> counts = new TreeMap<>();

  void count(String what) {
    add(what, 1);
  }

  void add(String what, long amount) {
    counts.merge(what, amount, Long::sum);
  }

  synchronized void addAll(Tally other) {
    other.counts.forEach(this::add);
  }

  long of(String what) {
    return counts.getOrDefault(what, 0L);
  }

  @Override
  public synchronized String toString() {
    return counts.toString();
  }
}
