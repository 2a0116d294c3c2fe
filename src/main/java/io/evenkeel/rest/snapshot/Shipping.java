package io.evenkeel.rest.snapshot;

import static java.util.Objects.requireNonNull;

import io.evenkeel.http.Errors;
import io.evenkeel.http.Params;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.Lineage;
import io.evenkeel.map.Replica;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.schema.Schema;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Damage;
import io.evenkeel.snapshot.HashRange;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.Mark;
import io.evenkeel.snapshot.Stretch;
import io.evenkeel.snapshot.blob.Blobs;
import io.evenkeel.snapshot.blob.Repository;
import io.evenkeel.snapshot.work.Work;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The job that ships the log of every index which has a snapshot in a repository. It goes on
 * through any failure, until it is cancelled. If two routers run it, their rounds only overlap.
 */
final class Shipping {
  private static final Logger LOG = LoggerFactory.getLogger(Shipping.class);
  private static final Duration TICK = Duration.ofMillis(100);
  private static final Duration LONGEST_INTERVAL = Duration.ofMinutes(1);

  /** How far a range has been shipped. */
  private record Shipped(HashRange range, Mark mark) {}

  private final SnapshotParts parts;
  private final Turn turn;
  private final Repository repository;
  private final Map<IndexId, List<Shipped>> shipped = new HashMap<>();

  /** This cluster's indexes as they last were. One that is deleted stays until its last round. */
  private final Map<IndexId, String> definitions = new HashMap<>();

  private Set<String> recordFiles = Set.of();
  private List<Archive.Snapshot> snapshots = List.of();
  private boolean resumed;

  Shipping(SnapshotParts parts, Turn turn) {
    this.parts = parts;
    this.turn = turn;
    repository = turn.job().repository();
  }

  void run() {
    // The next round begins by looking at the repository again.
    turn.giveUpWhen((trouble, _) -> trouble.type().equals(Blobs.FAILURE));
    long periodNanos = intervalOf(repository).orElseThrow().toNanos();
    ClusterMap atLastRound = parts.coordination().map();
    long seenVersion = atLastRound.version();
    for (long dueNanos = Platform.nanoTime();
        turn.state() == Permit.State.HOLDS;
        Platform.parkNanos(TICK.toNanos())) {
      ClusterMap map = parts.coordination().map();
      map.indexes().forEach(index -> definitions.put(IndexId.of(index), index.definition()));
      boolean urgent = map.version() > seenVersion && hasRenewedGroup(map, atLastRound);
      seenVersion = map.version();
      if (urgent || Platform.nanoTime() - dueNanos >= 0) {
        atLastRound = map;
        dueNanos = Platform.nanoTime() + periodNanos;
        try {
          round(parts.archive(repository));
          turn.report(0, 0);
        } catch (RuntimeException e) {
          turn.note(Errors.explain(e));
        }
      }
    }
  }

  /** Whether half of some group's members are new. Only the others have its unshipped writes. */
  private static boolean hasRenewedGroup(ClusterMap map, ClusterMap earlier) {
    return HashRange.ALL.cutBy(map.ranges()).stream()
        .anyMatch(
            range -> {
              List<Replica> old = earlier.groupOf(range.first()).inSync();
              List<Replica> now = map.groupOf(range.first()).inSync();
              return now.stream().filter(member -> !old.contains(member)).count()
                  >= Math.max(1, Math.ceilDiv(old.size(), 2));
            });
  }

  /**
   * The time between rounds, if the repository takes a log. Throws a 400 if it is out of bounds.
   */
  static Optional<Duration> intervalOf(Repository repository) {
    var settings = new Params(repository.settings());
    if (!settings.has(Repository.LOG_INTERVAL)) {
      return Optional.empty();
    }
    Duration interval = settings.duration(Repository.LOG_INTERVAL, Duration.ZERO);
    if (repository.readOnly()
        || interval.toSeconds() < 1
        || interval.compareTo(LONGEST_INTERVAL) > 0) {
      throw repository.invalid(
          "["
              + Repository.LOG_INTERVAL
              + "] must be from 1s to 1m, in a repository that is not readonly");
    }
    return Optional.of(interval);
  }

  private void round(Archive archive) {
    long millis = parts.time().millis();
    var log = new Log(archive.blobs());
    listSnapshots(archive);
    if (!resumed) {
      resume(archive, log);
      resumed = true;
    }
    followSnapshots(archive);
    ClusterMap map = parts.coordination().map();
    List<IndexId> deleted =
        definitions.keySet().stream().filter(index -> map.hasDeleted(index.number())).toList();
    var round =
        new ArrayList<>(
            ship(
                shipped.keySet().stream().filter(index -> !deleted.contains(index)).toList(),
                millis));
    for (IndexId index : deleted) {
      try {
        round.addAll(shipped.containsKey(index) ? ship(List.of(index), millis) : List.of());
      } catch (ApiException e) {
        if (e.status() != 404) {
          throw e;
        }
        LOG.warn("The log of [{}] ends before its deletion: {}", index.name(), e.reason());
      }
    }
    if (!round.isEmpty()) {
      turn.require();
      log.append(millis, new Log.Round(round));
    }
    round.forEach(this::note);
    deleted.forEach(definitions::remove);
    deleted.forEach(shipped::remove);
  }

  /**
   * Goes on from each index's last round, or else from its snapshots. That round need not be the
   * newest, since clusters can share a repository.
   */
  private void resume(Archive archive, Log log) {
    List<String> rounds = log.rounds();
    long recentMillis =
        rounds.isEmpty() ? 0 : Log.millisOf(rounds.getLast()) - LONGEST_INTERVAL.toMillis();
    Map<IndexId, Archive.Snapshot> unfound = newestSnapshots();
    try {
      for (String round : Log.since(recentMillis, rounds).reversed()) {
        if (unfound.isEmpty()) {
          break;
        }
        for (Log.Part part : log.read(round).parts()) {
          if (unfound.remove(part.index()) != null) {
            definitions.putIfAbsent(part.index(), part.definition());
            note(part);
          }
        }
      }
      // These may have been deleted before their first round. Older ones have had their last.
      unfound.forEach(
          (index, snapshot) -> {
            if (requireNonNull(snapshot.end()).millis() >= recentMillis) {
              definitions.computeIfAbsent(
                  index,
                  _ -> archive.manifest(snapshot.id()).index(index).orElseThrow().definition());
            }
          });
    } catch (Damage damage) {
      LOG.warn("The log begins again, because {}", damage.reason());
    }
  }

  /** Each index's newest snapshot, if this cluster has the index or has deleted it. */
  private Map<IndexId, Archive.Snapshot> newestSnapshots() {
    var deleted = Set.copyOf(parts.coordination().map().lineage().deleted());
    var newest = new HashMap<IndexId, Archive.Snapshot>();
    for (Archive.Snapshot snapshot : snapshots) {
      for (IndexId index : snapshot.indexes()) {
        if (definitions.containsKey(index)
            || deleted.contains(new Lineage.Deleted(index.number(), index.createdMillis()))) {
          newest.put(index, snapshot);
        }
      }
    }
    return newest;
  }

  private void note(Log.Part part) {
    shipped.put(
        part.index(), Lists.map(part.stretches(), each -> new Shipped(each.range(), each.to())));
  }

  private void listSnapshots(Archive archive) {
    Set<String> files = archive.recordFiles();
    if (!files.equals(recordFiles)) {
      snapshots =
          archive.read(archive.ids()).stream().filter(each -> each.problem() == null).toList();
      recordFiles = files;
    }
  }

  /** An index's log begins at its oldest snapshot, and ends when it has none. */
  private void followSnapshots(Archive archive) {
    shipped
        .keySet()
        .removeIf(index -> snapshots.stream().noneMatch(each -> each.indexes().contains(index)));
    for (Archive.Snapshot snapshot : snapshots) {
      for (IndexId index : snapshot.indexes()) {
        if (definitions.containsKey(index) && !shipped.containsKey(index)) {
          try {
            shipped.put(
                index,
                Lists.map(
                    archive.manifest(snapshot.id()).index(index).orElseThrow().pieces(),
                    piece -> new Shipped(piece.range(), piece.mark())));
          } catch (Damage damage) {
            LOG.warn("No log begins at snapshot [{}]: {}", snapshot.id().name(), damage.reason());
          }
        }
      }
    }
  }

  private List<Log.Part> ship(List<IndexId> indexes, long roundMillis) {
    Map<IndexId, List<Stretch>> stretches =
        Leaders.cover(
            indexes,
            parts.coordination(),
            turn,
            (server, own, done) -> {
              var ship =
                  new Work.Ship(
                      repository,
                      snapshots.getLast().id().startFile(),
                      roundMillis,
                      Lists.map(own, this::tailOf));
              Iterator<Stretch> results =
                  parts
                      .workshop()
                      .ask(server, ship, Work.Shipped.class, turn)
                      .stretches()
                      .iterator();
              own.forEach(part -> done.accept(part, results.next()));
            });
    // So that a definition has every field that these writes brought.
    ClusterMap map = parts.coordination().map();
    // An index that was deleted during the round has its earlier aliases, and so must the others.
    boolean keepsAliases =
        indexes.stream()
            .filter(index -> map.hasDeleted(index.number()))
            .flatMap(index -> requireNonNull(stretches.get(index)).stream())
            .anyMatch(stretch -> !stretch.isLast());
    for (IndexInfo index : map.indexes()) {
      definitions.merge(
          IndexId.of(index),
          index.definition(),
          (before, now) ->
              keepsAliases ? Schema.parse(now).withAliases(Schema.parse(before).aliases()) : now);
    }
    return Lists.map(
        indexes,
        index ->
            new Log.Part(
                index,
                requireNonNull(definitions.get(index)),
                requireNonNull(stretches.get(index))));
  }

  /** Groups only split, so a part lies within one range of the last round. */
  private Work.Tail tailOf(Leaders.Part part) {
    Mark from =
        part.range()
            .select(requireNonNull(shipped.get(part.index())), Shipped::range)
            .getFirst()
            .mark;
    return new Work.Tail(part.index().number(), part.range(), from);
  }
}
