package io.evenkeel.backup;

import static java.util.Objects.requireNonNull;

import io.evenkeel.http.Errors;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Hold;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.Damage;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Layer;
import io.evenkeel.snapshot.Manifest;
import io.evenkeel.snapshot.Piece;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.blob.Blobs;
import io.evenkeel.snapshot.blob.Repository;
import io.evenkeel.snapshot.work.Work;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;

/** The job that takes a snapshot. A router that takes it over uploads everything again. */
record Taking(SnapshotParts parts, Turn turn, Repository repository) {
  /** A repository's own client has tried several times, and it may well be set up wrongly. */
  private static final Duration REPOSITORY_PATIENCE = Duration.ofSeconds(30);

  private static final Duration PATIENCE = Duration.ofMinutes(5);

  static boolean isHopeless(ApiException trouble, Duration waited) {
    return waited.compareTo(trouble.type().equals(Blobs.FAILURE) ? REPOSITORY_PATIENCE : PATIENCE)
        > 0;
  }

  /**
   * Takes a sequel, on the layers of a base's indexes of the same names. Throws if it fails.
   *
   * @param notes asked for once the listings are stored
   */
  void sequel(
      Branch branch,
      Archive.Start start,
      SnapshotId base,
      Function<Manifest, Map<String, String>> notes) {
    Archive archive = parts.archive(repository);
    SnapshotId id = SnapshotId.create(SnapshotId.SCRATCH).on(branch);
    turn.persistIn(() -> archive.begin(id, start));
    Manifest manifest;
    try {
      manifest =
          upload(id, start, turn.persist(() -> bases(archive, List.of(base), IndexId::name)));
    } catch (ApiException e) {
      // Or each try would take whatever room had been freed for it.
      archive.delete(id);
      archive.blobs().list(id.folder()).keySet().forEach(archive.blobs()::delete);
      throw e;
    }
    Map<String, String> noted = notes.apply(manifest);
    turn.persistIn(() -> archive.finish(id, archive.store(id, manifest, noted, announceEnd(id))));
  }

  void run() {
    turn.giveUpWhen(Taking::isHopeless);
    RepositoryJob job = turn.job();
    Archive archive = parts.archive(repository);
    if (job.saved().isEmpty()) {
      Archive.Snapshot snapshot = turn.persist(() -> archive.find(job.snapshot())).orElse(null);
      if (snapshot == null || snapshot.start() == null || snapshot.end() != null) {
        return;
      }
      // The map decides between two routers that both get this far, so all write the same end.
      Optional<Archive.End> end = attempt(archive, snapshot.start());
      if (end.isEmpty()) {
        return;
      }
      turn.save(end.get());
    }
    Archive.End end = turn.job().saved(Archive.End.class).orElseThrow();
    turn.persistIn(() -> archive.finish(job.snapshot(), end));
  }

  /** It gives no end if another copy of the cluster may yet finish the same job. */
  private Optional<Archive.End> attempt(Archive archive, Archive.Start start) {
    try {
      Manifest manifest =
          upload(
              turn.job().snapshot(),
              start,
              turn.persist(() -> bases(archive, start.bases(), index -> index)));
      List<String> deleted =
          start.indexes().stream()
              .filter(index -> manifest.index(index).isEmpty())
              .map(IndexId::name)
              .toList();
      if (!deleted.isEmpty() && manifest.indexes().isEmpty()) {
        throw ApiException.notFound("index [" + deleted.getFirst() + "] was deleted meanwhile");
      }
      Map<String, String> bodies = start.globalState() ? parts.namedBodies().get() : Map.of();
      Archive.End end =
          turn.persist(
              () ->
                  archive.store(
                      turn.job().snapshot(), manifest, bodies, announceEnd(turn.job().snapshot())));
      return Optional.of(
          new Archive.End(
              end.millis(), end.manifest(), String.join(",", deleted), end.stored(), end.added()));
    } catch (RuntimeException e) {
      turn.require();
      ApiException failure = Errors.explain(e);
      turn.note(failure);
      return failure.type().equals(Branching.CONFLICT)
          ? Optional.empty()
          : Optional.of(
              new Archive.End(
                  parts.time().millis(),
                  null,
                  failure.reason(),
                  Archive.Size.NONE,
                  Archive.Size.NONE));
    }
  }

  /** For any part, the layers to build on. Those of a base that is gone or damaged are left out. */
  private static Function<Leaders.Part, List<Layer>> bases(
      Archive archive, List<SnapshotId> bases, Function<IndexId, Object> key) {
    var newest = new HashMap<Object, Manifest.Index>();
    for (Archive.Snapshot base : archive.read(bases)) {
      try {
        archive
            .manifest(base.id())
            .indexes()
            .forEach(index -> newest.put(key.apply(index.id()), index));
      } catch (Damage _) {
        // Its indexes are stored in full.
      }
    }
    Predicate<Layer> whole = archive.wholeLayers();
    return part ->
        Optional.ofNullable(newest.get(key.apply(part.index()))).stream()
            .flatMap(index -> index.piecesIn(part.range()).stream())
            .filter(piece -> piece.range().contains(part.range()))
            .flatMap(piece -> piece.worthKeeping().stream().takeWhile(whole))
            .toList();
  }

  private Manifest upload(
      SnapshotId id, Archive.Start start, Function<Leaders.Part, List<Layer>> bases) {
    // A sequel has even a deleted index, whose listings are held for the log that begins at it.
    BiPredicate<IndexId, ClusterMap> isGone =
        (index, map) ->
            map.hasDeleted(index.number())
                && !(id.name().equals(SnapshotId.SCRATCH) && Hold.isOn(index.number(), map));
    Map<IndexId, List<Optional<Piece>>> pieces =
        Leaders.cover(
            start.indexes(),
            parts.coordination(),
            turn,
            (server, own, done) -> {
              for (Leaders.Part part : own) {
                long indexId = part.index().number();
                var upload =
                    new Work.Upload(repository, id, indexId, part.range(), bases.apply(part));
                done.accept(
                    part,
                    isGone.test(part.index(), parts.coordination().map())
                        ? Optional.empty()
                        : Optional.of(
                            parts.workshop().ask(server, upload, Work.Stored.class, turn).piece()));
              }
            });

    // The definitions come last, so that they have every field that a stored listing brought.
    ClusterMap map = turn.persist(() -> parts.coordination().latest().join());
    return new Manifest(
        start.indexes().stream()
            .filter(index -> !isGone.test(index, map))
            .flatMap(
                index ->
                    definitionOf(index, map).stream()
                        .map(
                            definition ->
                                new Manifest.Index(
                                    index,
                                    definition,
                                    Lists.map(
                                        requireNonNull(pieces.get(index)), Optional::orElseThrow))))
            .toList(),
        start.globalState() ? map.pinnedWords() : List.of());
  }

  /** Gives the time at which a snapshot ends. Throws unless it is still on its branch. */
  private long announceEnd(SnapshotId id) {
    Archive archive = parts.archive(repository);
    var branching = new Branching(parts, archive);
    Branch joined = branching.join();
    Branches branches = Branches.in(archive.blobs());
    if (joined.number() != branches.numberOf(id)) {
      throw new ApiException(
          409, Branching.CONFLICT, "the cluster was put back from old disks meanwhile");
    }
    Branch own = branches.of(id).orElse(Branch.UNLABELLED);
    long millis = parts.time().millis();
    branching.witnesses.announce(own, millis, joined);
    return millis;
  }

  private Optional<String> definitionOf(IndexId index, ClusterMap map) {
    IndexInfo live = map.index(index.number());
    if (live != null) {
      return Optional.of(live.definition());
    }
    var earlier = new DefinitionHistory(parts.calls());
    earlier.learn(map);
    return earlier.last(index);
  }
}
