package io.evenkeel.backup;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Hold;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.HashRange;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.Manifest;
import io.evenkeel.snapshot.Piece;
import io.evenkeel.snapshot.Replay;
import io.evenkeel.snapshot.Replays;
import io.evenkeel.snapshot.SideBySide;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.Stretch;
import io.evenkeel.snapshot.work.Work;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Brings a snapshot's indexes up to a later moment, from the repository's log. */
public record Moments(SnapshotParts parts, RepositoryJob job) {
  /** How long after a round was due a restore still waits for it. */
  static final Duration PATIENCE = Duration.ofSeconds(30);

  static final Duration PAUSE = Duration.ofMillis(250);
  private static final int MOST_STRETCHES_HELD = 500_000;
  private static final int MOST_STRETCHES_SENT = 20_000;

  /**
   * An index with its definition at a moment, which is 0 for that of the snapshot itself.
   *
   * @param deletedMillis as in {@link Replay}, or 0 if none ran. A deleted index's definition is
   *     from then instead
   * @param liveMillis as in {@link Replay}, or 0 if none ran
   */
  public record Moment(
      Manifest.Index index,
      @Nullable String sequel,
      int branch,
      String definition,
      Replay.Goal goal,
      long deletedMillis,
      long liveMillis) {}

  /**
   * Where a restore takes each index.
   *
   * @param returns for {@code latest}, the branches that have begun since the snapshot. For a
   *     moment, those whose disks lacked it, so that another copy of the cluster may have shipped
   *     it
   */
  public record Found(List<Moment> moments, List<Branch> returns) {}

  /**
   * Throws a 400 unless the log can bring them all to that time, which may be {@code latest}.
   *
   * @param takesGivenUp whether the client wants that even if it is of a history that the cluster
   *     gave up, and so may be a copy's
   */
  public Found find(
      List<Manifest.Index> indexes, @Nullable String until, boolean takesGivenUp, Permit client) {
    Archive stored = parts.archive(job.repository());
    new Branching(parts, stored).refuseIfShared(snapshot(stored));
    if (until == null) {
      return new Found(asStored(indexes), List.of());
    }
    Archive archive = parts.archive(job.repository().writable());
    new OtherWriters(parts, archive).awaitOriginal(snapshot(archive), client);
    Branches listed = Branches.in(archive.blobs());
    Found found = find(indexes, until, takesGivenUp, archive, client);
    // It may have read a round of a copy that started meanwhile.
    return Branches.in(archive.blobs()).equals(listed)
        ? found
        : find(indexes, until, takesGivenUp, client);
  }

  private static List<Moment> asStored(List<Manifest.Index> indexes) {
    return Lists.map(
        indexes, index -> new Moment(index, null, 0, index.definition(), Replay.Goal.at(0), 0, 0));
  }

  private Found find(
      List<Manifest.Index> indexes,
      String until,
      boolean takesGivenUp,
      Archive archive,
      Permit client) {
    long endMillis = requireNonNull(snapshot(archive).end()).millis();
    boolean latest = until.equals("latest");
    long asked = latest ? Long.MAX_VALUE : parse(until);
    awaitStranded(indexes, asked, archive, client);
    if (latest) {
      awaitDeletions(indexes, client);
    }
    ClusterMap map = parts.coordination().map();
    var heirs = new Heirs(archive, snapshot(archive), indexes, map);
    awaitLog(
        (log, rounds) -> heirs.read(log, rounds, asked),
        archive,
        latest || asked <= parts.time().millis(),
        () -> latest ? heirs.haveOpenedAsIn(map) : heirs.areKnownAt(asked),
        client);
    Replay.Goal goal =
        latest
            ? latest(
                Lists.map(indexes, index -> heirs.shippedAt(index, asked)),
                endMillis,
                archive,
                client)
            : Replay.Goal.at(asked);
    long millis = goal.millis();
    List<Branch> returns =
        heirs.laterBranches().stream()
            .filter(
                later -> latest || (later.keptMillis() < millis && millis < later.beganMillis()))
            .toList();
    if (latest && heirs.mayBeUsedLater()) {
      throw ApiException.badRequest(
          "the cluster was put back from old disks, and may have taken writes before its log was on. Name a moment: the history that was given up ends at "
              + Instant.ofEpochMilli(
                  Math.max(endMillis, Math.min(millis, heirs.latestGivenUpMillis()))));
    }
    if (goal.cutMillis() < endMillis) {
      if (latest) {
        return new Found(asStored(indexes), returns);
      }
      throw ApiException.badRequest(
          "[until] is before %s, when %s ended. Choose an earlier snapshot"
              .formatted(Instant.ofEpochMilli(endMillis), job.label()));
    }
    List<Heirs.Source> sources =
        Lists.map(
            indexes,
            index -> latest ? heirs.shippedAt(index, goal.cutMillis()) : heirs.at(index, millis));
    for (Heirs.Source source : sources) {
      if (goal.cutMillis() < source.firstMillis()) {
        throw ApiException.badRequest(
            "[%s] had no log here from its restore, or its return from old disks, until %s. Choose an earlier or a later moment"
                .formatted(source.index().id().name(), Instant.ofEpochMilli(source.firstMillis())));
      }
    }
    Replays replays = replays(sources, goal);
    boolean givenUp = sources.stream().allMatch(source -> !heirs.branchesAfter(source).isEmpty());
    awaitLog(
        replays::read,
        archive,
        millis <= parts.time().millis() && !givenUp,
        replays::haveArrived,
        client);
    for (int i = 0; i < sources.size(); i++) {
      for (Branch later : heirs.branchesAfter(sources.get(i))) {
        if (!latest || later.number() <= heirs.latestBranch()) {
          refuseIfGivenUp(replays.all().get(i), millis, later);
        }
      }
    }
    if (!replays.haveArrived()) {
      ApiException shortfall = replays.shortfall();
      throw millis <= parts.time().millis() && mayYetArrive(replays)
          ? ApiException.unanswered(shortfall.reason() + " so far. See the repository's _log")
          : shortfall;
    }
    replays.all().forEach(Moments::refuseIfForgotten);
    var others = new OtherWriters(parts, archive);
    others.refuseIfRepeated(snapshot(archive), replays.lastRounds());
    if (Branches.in(archive.blobs()).isOf(snapshot(archive), map)) {
      new Branching(parts, archive).refuseIfShared(replays.lastRounds(), millis);
    }

    var successors = new Successors(parts, archive, snapshot(archive));
    for (int i = 0; i < sources.size(); i++) {
      if (replays.all().get(i).deletedMillis() != Long.MAX_VALUE) {
        refuseIfReplaced(sources.get(i), millis, heirs, successors);
      }
    }
    if (!takesGivenUp) {
      others.refuseIfGivenUp(snapshot(archive), replays.lastRounds(), heirs.laterBranches());
      others.refuseIfElsewhere(
          snapshot(archive),
          sources.stream().flatMap(source -> Stream.ofNullable(source.sequel())).toList(),
          replays.lastRounds());
    }
    List<Moment> moments =
        IntStream.range(0, indexes.size())
            .mapToObj(
                i -> {
                  Replay replay = replays.all().get(i);
                  return new Moment(
                      indexes.get(i),
                      sources.get(i).sequel(),
                      sources.get(i).branch(),
                      replay.definition(),
                      goal,
                      replay.deletedMillis(),
                      replay.liveMillis());
                })
            .toList();
    return new Found(moments, returns);
  }

  /** Whether this cluster is still shipping every index that falls short. */
  private boolean mayYetArrive(Replays replays) {
    ClusterMap map = parts.coordination().map();
    return Shipping.intervalOf(job.repository()).isPresent()
        && replays.waitOnlyFor(
            index ->
                index.isOf(map)
                    && (!map.hasDeleted(index.number()) || Hold.isOn(index.number(), map)));
  }

  private static Replays replays(List<Heirs.Source> sources, Replay.Goal goal) {
    var branches = new HashMap<IndexId, Integer>();
    sources.forEach(source -> branches.put(source.index().id(), source.branch()));
    return new Replays(
        Lists.map(sources, Heirs.Source::index), index -> branches.getOrDefault(index, 0), goal);
  }

  private Replay.Goal latest(
      List<Heirs.Source> sources, long endMillis, Archive archive, Permit client) {
    Replays replays = replays(sources, Replay.Goal.END);
    awaitLog(
        replays::read,
        archive,
        true,
        () -> !replays.areCutShort(endMillis) && !replays.awaitExactEnd(),
        client);
    if (replays.areCutShort(endMillis)) {
      throw replays.shortfall();
    }
    return parts.coordination().map().featureLevel() < Replay.Goal.LEVEL
        ? Replay.Goal.at(replays.latestMillis())
        : replays.end(
            sources.stream().mapToLong(Heirs.Source::firstMillis).reduce(endMillis, Math::max));
  }

  /** The last writes of an index with one of these names may be on their way, or its sequel. */
  private void awaitDeletions(List<Manifest.Index> indexes, Permit client) {
    Predicate<ClusterMap> shipped =
        map ->
            Stream.concat(
                    Hold.of(job.repository().name(), map).stream().map(Hold::indexName),
                    Sequels.awaited(parts.jobs(), job.repository()).stream().map(IndexId::name))
                .noneMatch(
                    name ->
                        indexes.stream()
                            .anyMatch(
                                index -> index.id().name().equals(name) && index.id().isOf(map)));
    parts.coordination().latest().join();
    if (!shipped.test(parts.coordination().await(shipped, PATIENCE))) {
      throw ApiException.unanswered(
          "a deleted or restored index's last writes have yet to be shipped. See the repository's _log");
    }
    client.require();
  }

  /**
   * After a return to old disks, which this may be the first to notice, the log has yet to go on.
   */
  private void awaitStranded(
      List<Manifest.Index> indexes, long millis, Archive archive, Permit client) {
    ClusterMap map = parts.coordination().map();
    Branches branches = Branches.in(archive.blobs());
    List<Branch> rivals = branches.rivalsOf(map);
    if (branches.newest(map).isEmpty()
        || !branches.isOf(snapshot(archive), map)
        || (!rivals.isEmpty() && millis <= rivals.getLast().beganMillis())) {
      return;
    }
    Branch branch = new Branching(parts, archive).join();
    if (branch.number() == branches.numberOf(job.snapshot())
        || millis <= branch.givenUpMillis()
        || Shipping.intervalOf(job.repository()).isEmpty()) {
      return;
    }
    List<String> names = Lists.map(indexes, index -> index.id().name());
    for (long startNanos = Platform.nanoTime();
        Stranded.among(
                archive.read(archive.idsWithScratch()),
                Branches.in(archive.blobs()),
                branch,
                parts.coordination().map())
            .indexes()
            .stream()
            .anyMatch(index -> names.contains(index.name()));
        Platform.parkNanos(PAUSE.toNanos())) {
      client.require();
      if (Platform.nanoTime() - startNanos >= PATIENCE.toNanos()) {
        throw ApiException.unanswered(
            "the cluster was put back from old disks, and its log has yet to go on. Wait, or name a moment before "
                + Instant.ofEpochMilli(branch.givenUpMillis()));
      }
    }
  }

  /** Nothing of a branch lasts past its end, but for a deletion that the old disks have too. */
  private static void refuseIfGivenUp(Replay replay, long millis, Branch later) {
    if (!replay.hasArrived()
        || (millis > later.givenUpMillis() && replay.deletedMillis() > later.keptMillis())) {
      long endMillis = Math.min(replay.throughMillis(), later.givenUpMillis());
      throw ApiException.badRequest(
          "the log of [%s] ends at %s, since the cluster was put back from old disks"
              .formatted(
                  replay.base().id().name(),
                  endMillis == 0 ? "the snapshot" : Instant.ofEpochMilli(endMillis)));
    }
  }

  private static void refuseIfForgotten(Replay replay) {
    if (Log.isForgotten(replay.definition())) {
      throw ApiException.badRequest(
          "too many changes were unshipped, or no server that saw one is left, so the definition of [%s] is %s. Choose a later moment"
              .formatted(replay.base().id().name(), replay.definition()));
    }
  }

  /** A deleted index has none of the writes that its name has taken since. */
  private static void refuseIfReplaced(
      Heirs.Source source, long millis, Heirs heirs, Successors successors) {
    int branch =
        heirs.branchesAfter(source).stream()
            .filter(later -> later.givenUpMillis() < millis)
            .mapToInt(Branch::number)
            .reduce(source.branch(), Math::max);
    IndexId other = successors.of(source.index().id(), branch, millis).orElse(null);
    if (other != null && !heirs.include(other)) {
      throw ApiException.badRequest(
          "the snapshot's [%s] was deleted, and another index had its name from %s. For the old one as it was when deleted, choose the moment just before that. For the new one, choose a snapshot of it"
              .formatted(other.name(), Instant.ofEpochMilli(other.createdMillis())));
    }
  }

  private static long parse(String time) {
    try {
      return time.matches("\\d{13}") ? Long.parseLong(time) : Instant.parse(time).toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw ApiException.badRequest(
          "[until] must be a time such as 2027-01-31T09:30:00Z, milliseconds since 1970, or latest, but was ["
              + time
              + "]");
    }
  }

  /** Reads rounds until they are enough. A moment that has just passed is in the next one. */
  private void awaitLog(
      BiConsumer<Log, List<String>> reader,
      Archive archive,
      boolean passed,
      BooleanSupplier enough,
      Permit client) {
    Duration wait =
        parts.jobs().in(job.repository().name()).stream()
            .filter(each -> passed && each.kind() == RepositoryJob.Kind.LOG)
            .findAny()
            .flatMap(each -> Shipping.intervalOf(each.repository()))
            .map(PATIENCE::plus)
            .orElse(Duration.ZERO);
    var read = new HashSet<String>();
    for (long startNanos = Platform.nanoTime(); ; Platform.parkNanos(PAUSE.toNanos())) {
      client.require();
      reader.accept(new Log(archive.blobs()), rounds(archive, read::add));
      if (enough.getAsBoolean() || Platform.nanoTime() - startNanos >= wait.toNanos()) {
        return;
      }
    }
  }

  /** The index with more layers, which stay until {@link #discard}. The routers share the work. */
  Manifest.Index fold(SnapshotId source, Manifest.Index index, Replay.Goal goal, Turn turn) {
    Archive archive = parts.archive(job.repository());
    archive.begin(
        scratch(), new Archive.Start(parts.time().millis(), List.of(), false, "{}", 0, List.of()));
    var pieces = new ArrayList<>(index.pieces());
    var held = new ArrayList<Stretch>();
    Runnable spill =
        () -> {
          var byRange = new HashMap<HashRange, List<Stretch>>();
          held.forEach(
              stretch ->
                  index
                      .piecesIn(stretch.range())
                      .forEach(
                          piece ->
                              byRange
                                  .computeIfAbsent(piece.range(), _ -> new ArrayList<>())
                                  .add(stretch)));
          Collections.copy(
              pieces,
              SideBySide.map(
                  pieces,
                  parts.batchesAtOnce(),
                  piece ->
                      fold(
                          piece,
                          byRange.getOrDefault(piece.range(), List.of()),
                          goal.cutMillis(),
                          turn)));
          held.clear();
        };
    List<String> rounds = rounds(archive, _ -> true);
    Branches branches = Branches.in(archive.blobs());
    var replay = new Replay(index, goal);
    var _ =
        replay
            .run(
                new Log(archive.blobs()),
                rounds.stream()
                    .filter(round -> branches.numberOf(round) == branches.numberOf(source))
                    .toList(),
                stretches -> {
                  if (held.addAll(stretches) && held.size() > MOST_STRETCHES_HELD) {
                    spill.run();
                  }
                })
            .orElseThrow(replay::shortfall);
    spill.run();
    return new Manifest.Index(index.id(), index.definition(), pieces);
  }

  private Piece fold(Piece piece, List<Stretch> stretches, long untilMillis, Turn turn) {
    Piece folded = piece;
    for (List<Stretch> some :
        stretches.stream().gather(Gatherers.windowFixed(MOST_STRETCHES_SENT)).toList()) {
      var fold = new Work.Fold(job.repository(), scratch().folder(), folded, some, untilMillis);
      folded =
          parts.askSomeRouter(Platform.random().nextInt(), fold, Work.Stored.class, turn).piece();
    }
    return folded;
  }

  /** The next sweep frees the room. */
  void discard() {
    parts.archive(job.repository()).delete(scratch());
  }

  /** An unfinished snapshot, whose files sweeps leave alone. */
  private SnapshotId scratch() {
    return new SnapshotId(SnapshotId.SCRATCH, job.id());
  }

  Archive.Snapshot snapshot(Archive archive) {
    return archive
        .find(job.snapshot())
        .orElseThrow(() -> job.repository().missingSnapshot(job.snapshot().name()));
  }

  /**
   * The wanted ones of those that may follow the snapshot. A damaged one from before it is left
   * out: if that had a write which the snapshot lacks, a replay finds the gap.
   */
  private List<String> rounds(Archive archive, Predicate<String> wanted) {
    var log = new Log(archive.blobs());
    long startMillis = snapshot(archive).startMillis();
    return Log.since(startMillis, log.rounds()).stream()
        .filter(wanted)
        .filter(round -> Log.millisOf(round) >= startMillis || !log.isDamaged(round))
        .toList();
  }
}
