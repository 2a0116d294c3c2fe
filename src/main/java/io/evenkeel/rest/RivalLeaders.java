package io.evenkeel.rest;

import io.evenkeel.map.CoordinatorCalls.Standing;
import io.evenkeel.map.Health;
import java.time.Duration;
import java.util.List;

/**
 * The coordinators that have each said that they lead, in every poll between two times. One that
 * has just been replaced says so for a moment, so only a lasting rivalry counts.
 */
record RivalLeaders(List<String> names, long sinceNanos, long untilNanos) {
  static final RivalLeaders NONE = new RivalLeaders(List.of(), 0, 0);

  private static final Duration LASTING = Duration.ofSeconds(3);

  RivalLeaders after(List<Standing> standings, long nowNanos) {
    List<String> now = standings.stream().filter(Standing::leads).map(Standing::name).toList();
    return new RivalLeaders(now, now.equals(names) ? sinceNanos : nowNanos, nowNanos);
  }

  Health addTo(Health health) {
    return names.size() < 2 || untilNanos - sinceNanos < LASTING.toNanos()
        ? health
        : health.with(
            Health.Status.RED,
            "Each of %s leads, with a map of its own. Mend the links between them. If this lasts, their logs say why the maps cannot be merged."
                .formatted(Health.names(names)));
  }
}
