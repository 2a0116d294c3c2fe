package io.evenkeel.backup;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Hold;
import io.evenkeel.runtime.Lists;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.Damage;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.Manifest;
import io.evenkeel.snapshot.Replay;
import io.evenkeel.snapshot.Replays;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.work.Work;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The indexes that came back with old disks, and whose logs are on an earlier branch only. One
 * sequel carries them over to the present branch.
 *
 * @param bases the snapshots that are to lead to it
 */
record Stranded(Branch branch, List<IndexId> indexes, List<SnapshotId> bases) {
  /**
   * What the sequel notes of each: whether it had taken a write since the disks came back, or lost
   * none.
   */
  enum Writes {
    SOME,
    NONE,
    /** Servers date writes only while there is a log. */
    UNKNOWN
  }

  /** Finds them among a repository's snapshots, hidden ones included, which are in order of age. */
  static Stranded among(
      List<Archive.Snapshot> all, Branches branches, Branch branch, ClusterMap map) {
    List<Archive.Snapshot> own =
        all.stream().filter(each -> each.problem() == null && branches.isOf(each, map)).toList();
    List<Archive.Snapshot> earlier =
        own.stream().filter(each -> branches.numberOf(each.id()) < branch.number()).toList();
    List<IndexId> carried =
        indexesOf(own.stream().filter(each -> each.isHidden() && !earlier.contains(each)));
    List<Archive.Snapshot> listed = earlier.stream().filter(each -> !each.isHidden()).toList();
    List<IndexId> indexes =
        indexesOf(earlier.stream()).stream()
            .filter(index -> index.isOf(map) && !carried.contains(index))
            .filter(index -> !map.hasDeleted(index.number()) || Hold.isOn(index.number(), map))
            .filter(index -> listed.stream().anyMatch(each -> hasName(each, index)))
            .toList();
    return new Stranded(
        branch,
        indexes,
        listed.stream()
            .filter(each -> indexes.stream().anyMatch(index -> hasName(each, index)))
            .map(Archive.Snapshot::id)
            .toList());
  }

  /** Those of a sequel's indexes that had taken no write since the disks came back. */
  static Stream<IndexId> unusedIn(Archive.Snapshot sequel, Archive archive) {
    Map<String, String> notes = sequel.problem() == null ? archive.bodies(sequel.id()) : Map.of();
    return sequel.indexes().stream()
        .filter(index -> Writes.NONE.name().equals(notes.get(index.name())));
  }

  private static List<IndexId> indexesOf(Stream<Archive.Snapshot> snapshots) {
    return snapshots.flatMap(each -> each.indexes().stream()).distinct().toList();
  }

  private static boolean hasName(Archive.Snapshot snapshot, IndexId index) {
    return Lists.map(snapshot.indexes(), IndexId::name).contains(index.name());
  }

  /** Takes the sequel, in a turn of the job that ships the log. Throws if that fails. */
  void carryOver(SnapshotParts parts, Turn turn) {
    new Taking(parts, turn, turn.job().repository())
        .sequel(
            branch,
            new Archive.Start(parts.time().millis(), indexes, false, "{}", 0, bases),
            bases.getLast(),
            stored -> writesByName(stored, parts, turn));
  }

  private Map<String, String> writesByName(Manifest stored, SnapshotParts parts, Turn turn) {
    Map<IndexId, List<Boolean>> written =
        Leaders.cover(
            indexes,
            parts.coordination(),
            turn,
            (server, own, done) -> {
              for (Leaders.Part part : own) {
                var find =
                    new Work.FindWrite(
                        turn.job().repository(),
                        part.index().number(),
                        part.range(),
                        branch.givenUpMillis());
                done.accept(
                    part, parts.workshop().ask(server, find, Work.Counted.class, turn).items() > 0);
              }
            });
    // A job saves only after a round, so one that has saved was on the old disks.
    boolean dated =
        parts.jobs().known(RepositoryJob.Kind.LOG).stream()
                .anyMatch(job -> job.id().equals(turn.job().id()) && !job.saved().isEmpty())
            && Branches.in(parts.archive(turn.job().repository()).blobs())
                .newest(parts.coordination().map())
                .stream()
                .allMatch(each -> each.givenUpMillis() < each.beganMillis());
    Writes unfound = dated ? Writes.NONE : Writes.UNKNOWN;
    var byName = new TreeMap<String, String>();
    for (IndexId index : indexes) {
      boolean found =
          requireNonNull(written.get(index)).contains(true)
              || (!dated && hasCaughtUp(index, stored, parts.archive(turn.job().repository())));
      byName.put(index.name(), (found ? Writes.SOME : unfound).name());
    }
    return byName;
  }

  /**
   * Whether the index has taken as many writes as its last branch has. It has then either lost
   * none, as after a plain upgrade, or been used since.
   */
  private boolean hasCaughtUp(IndexId index, Manifest stored, Archive archive) {
    Archive.Snapshot last =
        archive.read(archive.idsWithScratch()).stream()
            .filter(each -> each.problem() == null && each.indexes().contains(index))
            .reduce((_, later) -> later)
            .orElse(null);
    if (last == null || stored.index(index).isEmpty()) {
      return false;
    }
    try {
      var log = new Log(archive.blobs());
      int number = Branches.in(archive.blobs()).numberOf(last.id());
      var replays =
          new Replays(
              List.of(archive.manifest(last.id()).index(index).orElseThrow()),
              _ -> number,
              Replay.Goal.END);
      replays.read(log, Log.since(last.startMillis(), log.rounds()));
      return replays.all().getFirst().isWithin(stored.index(index).orElseThrow());
    } catch (Damage _) {
      return false;
    }
  }
}
