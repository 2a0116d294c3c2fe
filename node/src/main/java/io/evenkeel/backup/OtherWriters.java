package io.evenkeel.backup;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.Sites;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps a copy's rounds out of a restore by what the repository shows, which is all that another
 * cluster has. {@link Branching} finds the copies that only the witnesses know of.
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
   * Throws a 409 if a replay reads a round that the disks of a later branch lacked, unless this
   * cluster has noted it. That round is the cluster's if they were old disks, and a copy's if they
   * were only stopped. Nobody but the operator can tell: see journal/log-timelines.md.
   *
   * @param lastRounds the time of the last round that the replay reads under each label
   * @param later the branches that have begun since the snapshot's
   */
  void refuseIfGivenUp(
      Archive.Snapshot snapshot, Map<Branch, Long> lastRounds, List<Branch> later) {
    boolean own = Branches.in(archive.blobs()).isOf(snapshot, parts.coordination().map());
    lastRounds.forEach(
        (label, roundMillis) ->
            later.stream()
                .filter(each -> each.number() > label.number() && each.keptMillis() < roundMillis)
                .findFirst()
                .filter(_ -> !own || !parts.witnesses().know(label, roundMillis))
                .ifPresent(
                    returned -> {
                      throw twoHistories(returned);
                    }));
  }

  /**
   * Throws a 409 if another cluster's replay would go on in the files of a different {@linkplain
   * Sites site}. Their writer is a copy, and the original may be running where it cannot ship.
   *
   * @param sequels the uuids of those that the replay starts from
   * @param lastRounds the time of the last round that the replay reads under each label
   */
  void refuseIfElsewhere(
      Archive.Snapshot snapshot, List<String> sequels, Map<Branch, Long> lastRounds) {
    Branches branches = Branches.in(archive.blobs());
    if (branches.isOf(snapshot, parts.coordination().map())) {
      return;
    }
    Sites sites = Sites.in(archive.blobs());
    Branch first = branches.of(snapshot.id()).orElse(Branch.UNLABELLED);
    for (Branch read : branches.all()) {
      if (lastRounds.containsKey(read) || sequels.stream().anyMatch(read::labels)) {
        // The snapshot may be from before sites were stored.
        Optional<Sites.Site> home =
            Stream.concat(
                    Stream.of(first),
                    branches.ofCluster(read.cluster()).stream()
                        .filter(label -> label.beganMillis() >= first.beganMillis()))
                .flatMap(label -> sites.of(label).stream())
                .findFirst();
        Optional<Sites.Site> site = sites.of(read);
        if (site.isPresent() && home.isPresent() && !site.equals(home)) {
          boolean sameNames = site.get().coordinators().equals(home.get().coordinators());
          throw new ApiException(
              409,
              Branching.CONFLICT,
              "from %s the log is that of a copy of the snapshot's cluster, %s. If that copy took the cluster's place, as after a move or a return to old disks, set [include_given_up], or --given-up in the command. Otherwise name an earlier moment, or let the original reach the repository"
                  .formatted(
                      Instant.ofEpochMilli(read.beganMillis()),
                      sameNames ? "on copies of its servers' files" : "with other coordinators"));
        }
      }
    }
  }

  private static ApiException twoHistories(Branch returned) {
    Instant kept = Instant.ofEpochMilli(returned.keptMillis());
    boolean dated = returned.keptMillis() != 0;
    return new ApiException(
        409,
        Branching.CONFLICT,
        "the log has two histories. What it has %suntil %s was given up, since the cluster started on disks that lack it. Those writes are the cluster's own if it was put back from old disks, but a copy's if one used the repository meanwhile. To restore them, set [include_given_up], or --given-up in the command. For the history that went on, name a moment %safter %s"
            .formatted(
                dated ? "from " + kept + " " : "",
                Instant.ofEpochMilli(returned.givenUpMillis()),
                dated ? "before " + kept + " or " : "",
                Instant.ofEpochMilli(returned.beganMillis())));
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
