package io.evenkeel.vitals;

import io.evenkeel.map.Health;
import io.evenkeel.tree.RollCall;
import io.evenkeel.wire.Since;
import java.util.List;

/** A server's word that it has dropped writes which it kept for a log that is held up. */
@Since(DroppedHistory.LEVEL)
public record DroppedHistory(String server) {
  public static final int LEVEL = 18;

  /** That health, but red while any server says so. */
  public static Health addTo(Health health, RollCall roll) {
    List<String> names =
        roll.troubles(DroppedHistory.class).stream().map(DroppedHistory::server).sorted().toList();
    return names.isEmpty()
        ? health
        : health.with(
            Health.Status.RED,
            "Unshipped writes were dropped from the history on %s, for lack of disk. No listing is lost, but moments of this outage of the log may not be restorable. Mend the repository, or free some space."
                .formatted(Health.names(names)));
  }
}
