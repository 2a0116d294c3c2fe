package io.evenkeel.backup;

import static java.util.Objects.requireNonNull;

import io.evenkeel.http.Errors;
import io.evenkeel.http.Params;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Hold;
import io.evenkeel.map.Replica;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Damage;
import io.evenkeel.snapshot.HashRange;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.Manifest;
import io.evenkeel.snapshot.Mark;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.Stretch;
import io.evenkeel.snapshot.blob.Blobs;
import io.evenkeel.snapshot.blob.Repository;
import io.evenkeel.snapshot.work.Work;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The job that ships the log of every index which has a snapshot in a repository. It goes on
 * through any failure, until it is cancelled. If two routers run it, their rounds only overlap.
 */
public final class Shipping {
  private static final Logger LOG = LoggerFactory.getLogger(Shipping.class);
  private static final Duration TICK = Duration.ofMillis(100);
  static final Duration LONGEST_INTERVAL = Duration.ofMinutes(1);
  private static final Duration RETRY = Duration.ofSeconds(5);
  private static final Duration OVERDUE = Duration.ofSeconds(15);

  private static final Duration SAVE_EVERY = Duration.ofMinutes(5);

  /** How far a range has been shipped. */
  private record Shipped(HashRange range, Mark mark) {}

  private final SnapshotParts parts;
  private final Turn turn;
  private final Repository repository;
  private final Map<IndexId, List<Shipped>> shipped = new HashMap<>();

  /** This cluster's indexes as they last were. One that is deleted stays until its last round. */
  private final Map<IndexId, String> definitions = new HashMap<>();

  private final LogTarget target;
  private boolean resumed;
  private long savedMillis;

  /** Says of an unfinished snapshot whether a job was at it when the last round began. */
  private Predicate<Archive.Snapshot> underWay = _ -> false;

  /** The snapshots that the log is known to reach back to. */
  private final Set<SnapshotId> followed = new HashSet<>();

  private final DefinitionHistory earlier;

  /** The time up to which each index's definitions are in the log. */
  private final Map<IndexId, Long> reachedMillis = new HashMap<>();

  /** Whatever the clock says, a round is named after every earlier one and every snapshot. */
  private long lastNameMillis;

  private volatile long lastRoundNanos = Platform.nanoTime();
  private volatile boolean outdated;

  private Shipping(SnapshotParts parts, Turn turn) {
    this.parts = parts;
    this.turn = turn;
    repository = turn.job().repository();
    target = new LogTarget(parts, turn);
    earlier = new DefinitionHistory(parts.calls());
  }

  static void run(SnapshotParts parts, Turn turn) {
    while (turn.state() == Permit.State.HOLDS) {
      new Shipping(parts, turn).shipRounds();
    }
  }

  private boolean goesOn() {
    return !outdated && turn.state() == Permit.State.HOLDS;
  }

  private void shipRounds() {
    // The next round begins by looking at the repository again.
    turn.giveUpWhen((trouble, _) -> trouble.type().equals(Blobs.FAILURE));
    long periodNanos = intervalOf(repository).orElseThrow().toNanos();
    Platform.threads(Thread::startVirtualThread).execute(() -> watch(periodNanos));
    ClusterMap atLastRound = parts.coordination().map();
    // A scan can be restored only with the next round, so that follows at once.
    boolean scanned = false;
    long seenVersion = atLastRound.version();
    for (long dueNanos = Platform.nanoTime(); goesOn(); Platform.parkNanos(TICK.toNanos())) {
      ClusterMap map = parts.coordination().map();
      map.indexes().forEach(index -> definitions.put(IndexId.of(index), index.definition()));
      boolean urgent =
          map.version() > seenVersion
              && atLastRound.laidOut()
              && (hasRenewedGroup(map, atLastRound) || !holds(atLastRound).containsAll(holds(map)));
      seenVersion = map.version();
      if (urgent || Platform.nanoTime() - dueNanos >= 0) {
        atLastRound = map;
        long begunMillis = parts.time().millis();
        dueNanos = Platform.nanoTime() + periodNanos;
        try {
          new Sequels(parts, turn).startDeferred();
          List<IndexId> awaited = Sequels.awaited(parts.jobs(), repository);
          if (!round(parts.archive(repository)).endsExactly()) {
            dueNanos = scanned ? dueNanos : Platform.nanoTime();
            scanned = true;
          } else {
            scanned = false;
          }
          lastRoundNanos = Platform.nanoTime();
          turn.report(0, 0);
          tellMap(map, begunMillis, awaited);
        } catch (LogTarget.Outdated _) {
          outdated = true;
        } catch (RuntimeException e) {
          turn.note(Errors.explain(e));
          dueNanos = Platform.nanoTime() + Math.min(periodNanos, RETRY.toNanos());
        }
      }
    }
  }

  private List<Hold> holds(ClusterMap map) {
    return Hold.of(repository.name(), map);
  }

  /** Lets the servers discard what a round has shipped that began with that map, at that time. */
  private void tellMap(ClusterMap map, long millis, List<IndexId> awaited) {
    if (!parts.coordination().isCoordinated()) {
      return;
    }
    for (Hold hold : holds(map)) {
      if (Stream.concat(definitions.keySet().stream(), awaited.stream())
          .noneMatch(index -> index.number() == hold.indexId())) {
        var _ = parts.coordination().submit(hold.release(), turn);
      }
    }
    long neededMillis = Math.min(millis, awaitedStartMillis());
    if (Math.abs(neededMillis - savedMillis) >= SAVE_EVERY.toMillis()) {
      turn.saveIfPossible(neededMillis);
      savedMillis = neededMillis;
    }
  }

  /**
   * The start of the oldest snapshot that is being taken of an index with no log yet, or never. The
   * log will need every write since then, however long that snapshot takes.
   */
  private long awaitedStartMillis() {
    return target.all().stream()
        .filter(each -> each.end() == null && underWay.test(each))
        .filter(each -> !shipped.keySet().containsAll(each.indexes()))
        .mapToLong(Archive.Snapshot::startMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Does what must go on while a round is held up. */
  private void watch(long periodNanos) {
    for (; goesOn(); Platform.parkNanos(periodNanos)) {
      long nowNanos = Platform.nanoTime();
      if (nowNanos - lastRoundNanos > periodNanos + OVERDUE.toNanos()
          && turn.progress().trouble().isEmpty()) {
        turn.note(
            ApiException.unanswered("a round is overdue: the repository or a server is slow"));
      }
      try {
        earlier.learn(parts.coordination().map()); // The servers may be replaced meanwhile.
      } catch (RuntimeException e) {
        LOG.debug("The definitions could not be learned", e);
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
  public static Optional<Duration> intervalOf(Repository repository) {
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

  private Log.Round round(Archive archive) {
    var log = new Log(archive.blobs());
    // A snapshot that is about to end may begin the log of an index that is deleted by then.
    Set<SnapshotId> taking = parts.jobs().snapshotsBeingTaken();
    boolean takesSequel = !Sequels.awaited(parts.jobs(), repository).isEmpty();
    underWay = each -> taking.contains(each.id()) || (takesSequel && each.isHidden());
    target.list(archive);
    target.all().forEach(each -> lastNameMillis = Math.max(lastNameMillis, each.lastMillis()));
    followed.retainAll(Set.copyOf(Lists.map(target.snapshots(), Archive.Snapshot::id)));
    if (!resumed) {
      resume(archive, log);
      resumed = true;
    }
    followSnapshots(archive);
    long millis = Math.max(parts.time().millis(), lastNameMillis + Log.ROUND_GAP_MILLIS);
    lastNameMillis = millis;
    ClusterMap map = parts.coordination().map();
    List<IndexId> deleted =
        definitions.keySet().stream().filter(index -> map.hasDeleted(index.number())).toList();
    earlier.learn(map);
    deleted.forEach(index -> earlier.last(index).ifPresent(last -> definitions.put(index, last)));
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
    ClusterMap atEnd = parts.coordination().map();
    if (round.stream()
        .anyMatch(
            part -> !deleted.contains(part.index()) && atEnd.hasDeleted(part.index().number()))) {
      // Its earlier aliases would stand beside the others' later ones.
      return round(archive);
    }
    earlier.learn(atEnd);
    if (round.isEmpty()) {
      target.appendGlobal(archive, earlier.global(), millis);
    } else {
      long nameMillis = Math.max(millis, parts.time().millis());

      long afterMillis =
          round.stream().mapToLong(part -> reachedBy(part.index())).min().orElseThrow();
      List<Log.Round> pieces = earlier.cut(round, afterMillis);
      lastNameMillis = nameMillis + pieces.size() - 1;
      target.append(archive, pieces, earlier.globalFor(afterMillis), nameMillis);
    }
    round.forEach(this::note);

    deleted.stream()
        .filter(
            index ->
                shipped.containsKey(index)
                    || target.all().stream()
                        .filter(each -> each.end() == null)
                        .noneMatch(
                            each -> taking.contains(each.id()) && each.indexes().contains(index)))
        .forEach(definitions::remove);
    deleted.forEach(shipped::remove);
    reachedMillis.keySet().retainAll(shipped.keySet());
    return new Log.Round(round);
  }

  private long reachedBy(IndexId index) {
    return reachedMillis.computeIfAbsent(
        index,
        _ ->
            target.snapshots().stream()
                .filter(each -> each.indexes().contains(index))
                .findFirst()
                .orElseThrow()
                .startMillis());
  }

  /**
   * Goes on from this cluster's last round, or else from its snapshots. That round need not be the
   * newest, since clusters can share a repository.
   */
  private void resume(Archive archive, Log log) {
    log.rounds().forEach(round -> lastNameMillis = Math.max(lastNameMillis, Log.millisOf(round)));
    ClusterMap map = parts.coordination().map();
    earlier.learn(map);
    Map<IndexId, Archive.Snapshot> unfound = newestSnapshots(map);
    try {
      Optional<String> last =
          target.snapshots().stream()
              .filter(each -> each.indexes().stream().anyMatch(unfound::containsKey))
              .findFirst()
              .flatMap(oldest -> log.newest(oldest.startMillis(), round -> round.isOf(map)))
              .filter(round -> target.resumeFrom(archive, round));
      long lastMillis = last.map(Log::millisOf).orElse(0L);
      for (Log.Part part : last.map(round -> log.read(round).parts()).orElse(List.of())) {
        lastMillis = Math.min(lastMillis, part.throughMillis());
        if (unfound.remove(part.index()) != null) {
          definitions.putIfAbsent(part.index(), part.definition());
          earlier.wasShipped(part, Log.millisOf(last.orElseThrow()));
          note(part);
        }
      }
      for (Archive.Snapshot snapshot : target.snapshots()) {
        if (requireNonNull(snapshot.end()).millis() < lastMillis - LONGEST_INTERVAL.toMillis()) {
          followed.add(snapshot.id());
        }
      }
      // These may have been deleted before their first round. Older ones have had their last.
      unfound.forEach(
          (index, snapshot) -> {
            if (!followed.contains(snapshot.id()) || Hold.isOn(index.number(), map)) {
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
  private Map<IndexId, Archive.Snapshot> newestSnapshots(ClusterMap map) {
    var newest = new HashMap<IndexId, Archive.Snapshot>();
    for (Archive.Snapshot snapshot : target.snapshots()) {
      for (IndexId index : snapshot.indexes()) {
        if (index.isOf(map)) {
          newest.put(index, snapshot);
        }
      }
    }
    return newest;
  }

  private void note(Log.Part part) {
    reachedMillis.put(part.index(), part.throughMillis());
    shipped.put(
        part.index(), Lists.map(part.stretches(), each -> new Shipped(each.range(), each.to())));
  }

  /** An index's log begins at its oldest snapshot, and ends when it has none. */
  private void followSnapshots(Archive archive) {
    ClusterMap map = parts.coordination().map();
    shipped
        .keySet()
        .removeIf(
            index -> target.snapshots().stream().noneMatch(each -> each.indexes().contains(index)));
    for (Archive.Snapshot snapshot : target.snapshots()) {
      for (IndexId index : snapshot.indexes()) {
        // A late sequel may be of an index that is deleted, and still held.
        boolean held =
            !followed.contains(snapshot.id())
                && index.isOf(map)
                && holds(map).stream().anyMatch(hold -> hold.indexId() == index.number())
                && snapshot.isHidden();
        if ((held || definitions.containsKey(index))
            && (!shipped.containsKey(index) || mayPrecedeLog(snapshot, index))) {
          try {
            Manifest.Index stored = archive.manifest(snapshot.id()).index(index).orElseThrow();
            definitions.putIfAbsent(index, stored.definition());
            earlier.wasStored(stored, snapshot.startMillis());
            shipped.merge(
                index,
                Lists.map(stored.pieces(), piece -> new Shipped(piece.range(), piece.mark())),
                Shipping::earlierOf);
          } catch (Damage damage) {
            LOG.warn("No log begins at snapshot [{}]: {}", snapshot.id().name(), damage.reason());
          }
        }
      }
      followed.add(snapshot.id());
    }
  }

  /** Whether the index's log may have begun at a quicker snapshot, which overtook this one. */
  private boolean mayPrecedeLog(Archive.Snapshot snapshot, IndexId index) {
    if (followed.contains(snapshot.id()) || parts.coordination().map().hasDeleted(index.number())) {
      return false;
    }
    return target.snapshots().stream()
            .filter(other -> !other.equals(snapshot) && other.indexes().contains(index))
            .mapToLong(other -> requireNonNull(other.end()).millis())
            .min()
            .orElse(0)
        >= snapshot.startMillis();
  }

  private static List<Shipped> earlierOf(List<Shipped> some, List<Shipped> others) {
    var both = new ArrayList<Shipped>();
    for (Shipped one : some) {
      for (Shipped other : one.range.select(others, Shipped::range)) {
        both.add(
            new Shipped(
                one.range.within(other.range),
                one.mark.isBefore(other.mark) ? one.mark : other.mark));
      }
    }
    return both;
  }

  private List<Log.Part> ship(List<IndexId> indexes, long roundMillis) {
    ClusterMap asked = parts.coordination().map();
    Map<IndexId, List<Stretch>> stretches =
        Leaders.cover(
            indexes,
            parts.coordination(),
            turn,
            (server, own, done) -> {
              var ship =
                  new Work.Ship(
                      repository,
                      target.snapshots().getLast().id().startFile(),
                      roundMillis,
                      Lists.map(own, this::tailOf));
              Iterator<Stretch> results =
                  parts
                      .workshop()
                      .ask(server, ship, Work.Shipped.class, turn)
                      .stretches()
                      .iterator();
              for (Leaders.Part part : own) {
                Stretch stretch = results.next();
                if (asked.hasDeleted(part.index().number()) && !stretch.isLast()) {
                  throw ApiException.unanswered(
                      server + " has yet to hear that an index was deleted");
                }
                done.accept(part, stretch);
              }
            });
    // So that a definition has every field that these writes brought.
    parts
        .coordination()
        .map()
        .indexes()
        .forEach(index -> definitions.put(IndexId.of(index), index.definition()));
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
