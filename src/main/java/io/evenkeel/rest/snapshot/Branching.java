package io.evenkeel.rest.snapshot;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.work.Witness;
import io.evenkeel.snapshot.work.Witness.Testimony;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps what a cluster writes to a repository on the {@link Branch} of its present history. Every
 * method blocks, and throws a 503 if too few servers answer.
 *
 * <p>Invariant: the servers have noted a file's time before it is written. So if none knows of a
 * branch's newest file, all their disks went back.
 */
record Branching(SnapshotParts parts, Archive archive) {
  private static final Logger LOG = LoggerFactory.getLogger(Branching.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Any one of them is enough later on, and one more would wait for a silent server of three. */
  private static final int WITNESSES_AWAITED = 2;

  /** The branch to write in. It is begun if there is none, or if the disks went back. */
  Branch join() {
    ClusterMap map = parts.coordination().map();
    List<Branch> newest = Branches.in(archive.blobs()).newest(map);
    if (map.featureLevel() < Branch.LEVEL) {
      if (newest.isEmpty()) {
        return Branch.UNLABELLED;
      }
      throw ApiException.unanswered(
          "this cluster has used the repository at a later feature level. Finish the upgrade");
    }
    if (newest.isEmpty()) {
      return begin(Branch.first(map, parts.time().millis()));
    }
    for (Branch branch : newest) {
      long lastMillis = lastMillisOf(branch);
      OptionalLong known = wentBackTo(branch, lastMillis);
      if (known.isPresent()) {
        return giveUp(branch, known.getAsLong(), lastMillis);
      }
    }
    return newest.getFirst();
  }

  /** The same, or the last one while the servers are out, for work that joins again at its end. */
  Branch presume() {
    try {
      return join();
    } catch (ApiException e) {
      ClusterMap map = parts.coordination().map();
      if (e.status() != 503 || map.featureLevel() < Branch.LEVEL) {
        throw e;
      }
      return Branches.in(archive.blobs()).newest(map).stream()
          .findFirst()
          .orElse(Branch.UNLABELLED);
    }
  }

  /** Ends a branch at its last file, and returns the next. */
  Branch giveUp(Branch branch, long knownMillis, long lastMillis) {
    LOG.warn("The cluster's disks are older than a repository's log, which begins a new branch");
    return begin(branch.next(knownMillis, lastMillis, parts.time().millis()));
  }

  private Branch begin(Branch branch) {
    announce(branch, branch.beganMillis());
    branch.store(archive.blobs());
    return branch;
  }

  /** The time of a branch's newest file. */
  long lastMillisOf(Branch branch) {
    List<SnapshotId> snapshots =
        archive.idsWithScratch().stream().filter(id -> branch.labels(id.uuid())).toList();
    return LongStream.concat(
            archive.read(snapshots).stream().mapToLong(Branching::announcedFor),
            new Log(archive.blobs())
                .rounds().stream()
                    .filter(round -> branch.labels(Log.uuidOf(round)))
                    .mapToLong(Log::millisOf))
        .reduce(branch.beganMillis(), Math::max);
  }

  private static long announcedFor(Archive.Snapshot snapshot) {
    Archive.End end = snapshot.end();
    return end == null || end.manifest() == null ? 0 : end.millis();
  }

  /** Has the servers note a file of that time. Call it before the file is written. */
  void announce(Branch branch, long millis) {
    var note = new Witness.NoteFile(branch.label(), millis);
    if (!branch.equals(Branch.UNLABELLED)
        && ask(parts.coordination().map(), note, heard -> heard.size() >= WITNESSES_AWAITED)
            .isEmpty()) {
      throw unanswered();
    }
  }

  /**
   * If the disks are older than the branch's file of that time, gives the newest that they know.
   */
  OptionalLong wentBackTo(Branch branch, long fileMillis) {
    if (branch.equals(Branch.UNLABELLED)) {
      return OptionalLong.empty();
    }
    ClusterMap map = parts.coordination().map();
    Map<Integer, Testimony> heard =
        ask(map, new Witness.AskNewestFile(branch.label()), some -> newest(some) >= fileMillis);
    if (newest(heard) >= fileMillis) {
      return OptionalLong.empty();
    }
    if (heard.size() < map.servers().stream().filter(ServerInfo::live).count()
        || map.groups().stream().anyMatch(group -> map.serving(group).isEmpty())) {
      throw unanswered();
    }
    boolean allReplaced = heard.values().stream().allMatch(each -> each.emptyMillis() > fileMillis);
    return allReplaced && !endsLiveIndex(branch)
        ? OptionalLong.empty()
        : OptionalLong.of(newest(heard));
  }

  /** Whether the branch has the deletion of an index that the map has, which thus went back. */
  private boolean endsLiveIndex(Branch branch) {
    var log = new Log(archive.blobs());
    List<String> rounds = log.rounds();
    // Asked after the listing, so that it knows of every deletion in those rounds.
    ClusterMap map = parts.coordination().latest().join();
    Set<IndexId> live = map.indexes().stream().map(IndexId::of).collect(Collectors.toSet());
    Set<IndexId> unseen =
        archive.read(archive.idsWithScratch()).stream()
            .filter(snapshot -> snapshot.problem() == null)
            .flatMap(snapshot -> snapshot.indexes().stream())
            .filter(live::contains)
            .collect(Collectors.toCollection(HashSet::new));
    for (String round : rounds.reversed()) {
      if (!unseen.isEmpty() && branch.labels(Log.uuidOf(round)) && !log.isDamaged(round)) {
        for (Log.Part part : log.read(round).parts()) {
          if (unseen.remove(part.index()) && part.isLast()) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static long newest(Map<Integer, Testimony> heard) {
    return heard.values().stream().mapToLong(Testimony::millis).max().orElse(0);
  }

  /** Asks every running server, and gives the answers by server as soon as they are enough. */
  private Map<Integer, Testimony> ask(
      ClusterMap map, NodeRequest<Testimony> request, Predicate<Map<Integer, Testimony>> enough) {
    Map<Integer, Testimony> heard = new ConcurrentHashMap<>();
    var over = new CompletableFuture<Boolean>();
    List<CompletableFuture<Boolean>> calls =
        map.servers().stream()
            .filter(ServerInfo::live)
            .map(
                server ->
                    parts
                        .calls()
                        .call(server.address(), request, TIMEOUT)
                        .thenApply(
                            reply -> {
                              heard.put(server.id(), reply);
                              return !over.isDone() && enough.test(heard) && over.complete(true);
                            })
                        .exceptionally(_ -> false))
            .toList();
    var _ = Futures.all(calls).thenRun(() -> over.complete(true));
    var _ = over.join();
    return heard;
  }

  private static ApiException unanswered() {
    return ApiException.unanswered("too few servers have said what they know of the repository");
  }
}
