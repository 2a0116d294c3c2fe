package io.evenkeel.placement.gate;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Clock;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The needs that a desk has refused, and the leaders that wait to hear when it can meet them. */
final class Refusals {
  /** A leader whose writes still wait has asked again well within this time. */
  private static final long KEPT_NANOS = Shortages.LONGEST_CLOSURE.multipliedBy(3).toNanos();

  private static final class Refusal {
    final Set<Address> leaders = new LinkedHashSet<>();
    long lastNanos;
  }

  private final Clock clock;
  private final Map<Long, Refusal> byNeed = new LinkedHashMap<>();

  Refusals(Clock clock) {
    this.clock = clock;
  }

  boolean isEmpty() {
    return byNeed.isEmpty();
  }

  boolean has(long need) {
    return byNeed.containsKey(need);
  }

  void add(List<Long> needs, Address leader) {
    long now = clock.nowNanos();
    for (Long need : needs) {
      Refusal refusal = byNeed.computeIfAbsent(need, _ -> new Refusal());
      refusal.leaders.add(leader);
      refusal.lastNanos = now;
    }
  }

  /** Forgets the needs that nobody has asked for lately, and returns the others. */
  List<Long> current() {
    long now = clock.nowNanos();
    byNeed.values().removeIf(refusal -> now - refusal.lastNanos > KEPT_NANOS);
    return List.copyOf(byNeed.keySet());
  }

  /** Forgets these needs, and returns those that each leader waits for. */
  Map<Address, List<Long>> end(List<Long> needs) {
    var byLeader = new LinkedHashMap<Address, List<Long>>();
    for (Long need : needs) {
      Refusal ended = byNeed.remove(need);
      for (Address leader : ended == null ? Set.<Address>of() : ended.leaders) {
        byLeader.computeIfAbsent(leader, _ -> new ArrayList<>()).add(need);
      }
    }
    return byLeader;
  }
}
