package io.evenkeel.backup;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.Log;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a copy's rounds out of a restore by what the repository alone shows, which is all that
 * another cluster has. {@link Branching} asks the witnesses.
 */
record OtherWriters(SnapshotParts parts, Archive archive) {
  /** A running cluster's next round comes within this time. */
  private static final Duration NEXT_ROUND = Shipping.LONGEST_INTERVAL.plus(Moments.PATIENCE);

  /**
   * Another cluster's last label may be a copy's, which the original sets aside in its next round.
   * So this waits until that round is overdue, or the branches have changed.
   */
  void awaitOriginal(Archive.Snapshot snapshot, Permit client) {
    Branches branches = Branches.in(archive.blobs());
    List<Branch> line =
        branches.of(snapshot.id()).map(own -> branches.ofCluster(own.cluster())).orElse(List.of());
    if (line.size() < 2 || branches.isOf(snapshot, parts.coordination().map())) {
      return;
    }
    List<Branch> earlier = line.subList(0, line.size() - 1);
    long lastMillis =
        new Log(archive.blobs())
            .rounds().reversed().stream()
                .filter(round -> branches.of(round).filter(earlier::contains).isPresent())
                .mapToLong(Log::millisOf)
                .findFirst()
                .orElse(0);
    Duration left = NEXT_ROUND.minusMillis(Math.max(0, parts.time().millis() - lastMillis));
    for (long startNanos = Platform.nanoTime();
        Duration.ofNanos(Platform.nanoTime() - startNanos).compareTo(left) < 0
            && Branches.in(archive.blobs()).equals(branches);
        Platform.parkNanos(Moments.PAUSE.toNanos())) {
      client.require();
    }
  }

  /**
   * Throws a 409 if a replay from the snapshot reads a round of a router that was copied with its
   * memory. Such a copy shares the label, but then the two give their rounds the same uuids.
   *
   * @param lastRounds the time of the last round that the replay reads under each label
   */
  void refuseIfRepeated(Archive.Snapshot snapshot, Map<Branch, Long> lastRounds) {
    List<String> rounds = new Log(archive.blobs()).rounds();
    var readMillis = new HashMap<String, Long>();
    for (String round : Log.since(snapshot.startMillis(), rounds)) {
      String uuid = Log.uuidOf(round);
      long millis = Log.millisOf(round);
      if (lastRounds.entrySet().stream()
          .anyMatch(last -> millis <= last.getValue() && last.getKey().labels(uuid))) {
        readMillis.put(uuid, millis);
      }
    }
    for (String round : rounds) {
      Long millis = readMillis.get(Log.uuidOf(round));
      // A repeat that came much later is of a copy that had not yet resumed.
      if (millis != null
          && millis != Log.millisOf(round)
          && Log.millisOf(round) - millis < NEXT_ROUND.toMillis()) {
        throw new ApiException(
            409,
            Branching.CONFLICT,
            "two copies of the cluster, one from an image of its memory, wrote to the log by %s, so it may mix their histories. Choose an earlier moment. For later ones, stop one copy, restart the other's routers, and take a snapshot two minutes after that"
                .formatted(Instant.ofEpochMilli(millis)));
      }
    }
  }
}
