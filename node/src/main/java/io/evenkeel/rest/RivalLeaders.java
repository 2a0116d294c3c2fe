package io.evenkeel.rest;

import io.evenkeel.map.CoordinatorCalls.Standing;
import io.evenkeel.map.Health;
import io.evenkeel.map.ServerInfo;
import java.time.Duration;
import java.util.List;

/**
 * The signs that the cluster has forked.
 *
 * @param names the coordinators that have each said that they lead, in every poll between the two
 *     times. One that has just been replaced says so for a moment, so only a lasting rivalry counts
 * @param forked a problem for each leader that has found servers with a fork of its map
 */
record RivalLeaders(List<String> names, long sinceNanos, long untilNanos, List<String> forked) {
  static final RivalLeaders NONE = new RivalLeaders(List.of(), 0, 0, List.of());

  private static final Duration LASTING = Duration.ofSeconds(3);

  RivalLeaders after(List<Standing> standings, long nowNanos) {
    List<String> now = standings.stream().filter(Standing::leads).map(Standing::name).toList();
    return new RivalLeaders(
        now,
        now.equals(names) ? sinceNanos : nowNanos,
        nowNanos,
        standings.stream()
            .filter(each -> !each.forked().isEmpty())
            .map(RivalLeaders::describeFork)
            .toList());
  }

  private static String describeFork(Standing leader) {
    return "The map has forked: that of %s has another history than that of %s. Both sides keep their data, and nothing is merged. Choose one, and use declare-lost on the other's servers: see \"When the map has forked\" in docs/coordinator.md."
        .formatted(
            leader.name(), Health.names(leader.forked().stream().map(ServerInfo::name).toList()));
  }

  Health addTo(Health health) {
    Health all = health;
    if (names.size() > 1 && untilNanos - sinceNanos >= LASTING.toNanos()) {
      all =
          all.with(
              Health.Status.RED,
              "Each of %s leads, with a map of its own. Choose one side, and stop the other's coordinators and servers."
                  .formatted(Health.names(names)));
    }
    for (String problem : forked) {
      all = all.with(Health.Status.RED, problem);
    }
    return all;
  }
}
