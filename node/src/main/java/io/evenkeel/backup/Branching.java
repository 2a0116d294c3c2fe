package io.evenkeel.backup;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.Rollbacks;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.Damage;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.Sites;
import io.evenkeel.snapshot.work.Witness;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.ObjLongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps what a cluster writes to a repository on the {@link Branch} of its present history. A
 * branch goes on only if the {@link BranchWitnesses} know its newest file. A cluster whose servers
 * have all restarted goes on under a new label, so a copy's files can be told from the original's.
 * Every method blocks, and throws a 503 if too few of them answer. One is for one attempt, since
 * its witnesses are of one history.
 */
public final class Branching {
  private static final Logger LOG = LoggerFactory.getLogger(Branching.class);

  /** The type of the failure of a cluster whose history is not the repository's. */
  static final String CONFLICT = "repository_conflict_exception";

  private static final long ANY_FILE = 1;

  /** Disks that were copied just before a snapshot ended seem to have run a little past that. */
  private static final Duration AFTER_AN_END = Duration.ofSeconds(5);

  /** A cluster that runs and has a log uses its repository well within this time. */
  private static final Duration SILENCE = Duration.ofMinutes(5);

  private final SnapshotParts parts;
  private final Archive archive;
  final BranchWitnesses witnesses;

  public Branching(SnapshotParts parts, Archive archive) {
    this.parts = parts;
    this.archive = archive;
    witnesses = parts.witnesses();
  }

  /**
   * The branch to write in. It is begun if there is none, or if the disks went back. Throws a 409
   * while another copy of the cluster has the repository.
   */
  Branch join() {
    ClusterMap map = parts.coordination().map();
    Branches branches = Branches.in(archive.blobs());
    List<Branch> newest = branches.newest(map);
    if (map.featureLevel() < Branch.LEVEL) {
      if (newest.isEmpty()) {
        return Branch.UNLABELLED;
      }
      throw ApiException.unanswered(
          "this cluster has used the repository at a later feature level. Finish the upgrade");
    }
    if (newest.isEmpty()) {
      return beginFirst(branches, map);
    }
    List<Branch> line = branches.ofCluster(Branch.clusterOf(map));
    Ends ends = endsOf(line);
    Branch last = line.getLast();
    for (Branch label : ends.open(line)) {
      OptionalLong known = witnesses.wentBackTo(label, ends.of(label));
      if (known.isEmpty()) {
        continue;
      } else if (setsCopyAside(line, ends)) {
        return join();
      }
      refuseIfSetAside(branches, last, ends);
      LOG.warn("The cluster's disks are older than a repository's log, which begins a new branch");
      Branch next =
          last.next(
              branches.numberAfter(last),
              known.getAsLong() > 0 ? known.getAsLong() : keptMillis(newest),
              ends.ofAll(newest),
              parts.time().millis());
      if (lacksShippedWrites(line, next.keptMillis())
          && !hasRunOn(line, ends)
          && ownRivals(branches, last).isEmpty()) {
        // This comes first, since nothing tells of the loss once the branch has begun.
        submit(Rollbacks.missing(next.keptMillis(), next.givenUpMillis()));
      }
      return begin(next);
    }
    if (map.featureLevel() >= Witness.LEVEL && !witnesses.haveWritten(last)) {
      refuseIfSetAside(branches, last, ends);
      return begin(last.relabelled(ends.ofAll(newest), parts.time().millis()));
    }
    return last;
  }

  /**
   * The same, for a router that takes over the log. It adds no round to another router's label,
   * since its servers may be a copy that was made with their memory, and so have never restarted.
   */
  Branch takeOver() {
    Branch last = join();
    if (parts.coordination().map().featureLevel() < Witness.LEVEL
        || new Log(archive.blobs())
            .rounds().stream().noneMatch(round -> last.labels(Log.uuidOf(round)))) {
      return last;
    }
    return begin(last.relabelled(lastMillisOf(last), parts.time().millis()));
  }

  /**
   * Whether the log of the line's last branch went on from the file of that time, by writes that no
   * operator has given up on since. If the disks know nothing of that branch and it has shipped no
   * write, the one before it decides.
   */
  private boolean lacksShippedWrites(List<Branch> line, long keptMillis) {
    List<Branch> labels = lastBranchOf(line);
    var log = new Log(archive.blobs());
    List<String> rounds =
        log.rounds().stream()
            .filter(round -> labels.stream().anyMatch(label -> label.labels(Log.uuidOf(round))))
            .toList();
    List<Branch> earlier = line.subList(0, line.size() - labels.size());
    if (keptMillis == 0
        && !earlier.isEmpty()
        && (rounds.isEmpty() || tookNoWrite(labels, rounds))) {
      return lacksShippedWrites(earlier, keptMillis(lastBranchOf(earlier)));
    }
    long acceptedMillis = Rollbacks.acceptedMillis(parts.coordination().map());
    if (rounds.isEmpty()
        || Log.millisOf(rounds.getLast()) <= Math.max(keptMillis, acceptedMillis)) {
      return false;
    }
    try {
      return rounds.reversed().stream()
          .filter(round -> Log.millisOf(round) <= keptMillis)
          .findFirst()
          .map(kept -> !log.read(kept).reached().equals(log.read(rounds.getLast()).reached()))
          .orElse(true);
    } catch (Damage _) {
      return true;
    }
  }

  /** Whether neither the sequels that carried a branch's indexes over nor its rounds have one. */
  private boolean tookNoWrite(List<Branch> labels, List<String> rounds) {
    var log = new Log(archive.blobs());
    try {
      List<IndexId> unused =
          archive.sequels().stream()
              .filter(sequel -> labels.stream().anyMatch(label -> label.labels(sequel.id().uuid())))
              .flatMap(sequel -> Stranded.unusedIn(sequel, archive))
              .toList();
      Log.Round first = log.read(rounds.getFirst());
      return first.parts().stream()
              .allMatch(part -> unused.contains(part.index()) && !part.hasWrites())
          && first.reached().equals(log.read(rounds.getLast()).reached());
    } catch (Damage _) {
      return false;
    }
  }

  private static List<Branch> lastBranchOf(List<Branch> line) {
    return line.stream().filter(label -> label.number() == line.getLast().number()).toList();
  }

  /** Whether it has run ever since its own last file, so that the later ones are a copy's. */
  private boolean hasRunOn(List<Branch> line, Ends ends) {
    return line.reversed().stream()
        .filter(this::isOwn)
        .findFirst()
        .filter(own -> witnesses.haveRunSince(own, ends.of(own)))
        .isPresent();
  }

  /** The time of the newest file that old disks know under any of these labels, or 0. */
  private long keptMillis(List<Branch> labels) {
    return labels.reversed().stream()
        .mapToLong(label -> witnesses.wentBackTo(label, Long.MAX_VALUE).orElse(0))
        .filter(millis -> millis > 0)
        .findFirst()
        .orElse(0);
  }

  /** The same, or the last one while the servers are out, for work that joins again at its end. */
  public Branch presume() {
    try {
      return join();
    } catch (ApiException e) {
      ClusterMap map = parts.coordination().map();
      if (e.status() != 503 || map.featureLevel() < Branch.LEVEL) {
        throw e;
      }
      return Branches.in(archive.blobs()).newest(map).reversed().stream()
          .findFirst()
          .orElse(Branch.UNLABELLED);
    }
  }

  /** Nobody noted the files that the cluster wrote with no label, so their branch cannot go on. */
  private Branch beginFirst(Branches branches, ClusterMap map) {
    Branch first = Branch.first(map, parts.time().millis());
    long lastMillis =
        archive.read(archive.idsWithScratch()).stream()
            .filter(snapshot -> branches.isOf(snapshot, map))
            .mapToLong(Branching::announcedFor)
            .max()
            .orElse(0);
    if (lastMillis == 0) {
      return begin(first);
    }
    lastMillis = Math.max(lastMillis, lastRoundMillis(lastMillis, map));
    return begin(first.next(branches.numberAfter(first), 0, lastMillis, first.beganMillis()));
  }

  private long lastRoundMillis(long snapshotMillis, ClusterMap map) {
    try {
      return new Log(archive.blobs())
          .newest(snapshotMillis, round -> round.isOf(map))
          .map(Log::millisOf)
          .orElse(0L);
    } catch (Damage _) {
      return Long.MAX_VALUE; // The branch then ends at the present.
    }
  }

  private Branch begin(Branch branch) {
    var site = Sites.Site.of(parts.coordination().coordinators(), disksOf(branch));
    witnesses.announce(branch, branch.beganMillis());
    Sites.store(branch, site, archive.blobs());
    branch.store(archive.blobs());
    return branch;
  }

  /**
   * As {@link Sites.Site#disks}. They are those of the last label that the servers have noted,
   * unless they have been copied since. Servers that are all new go by the last label of any. Only
   * those that answer are heard, so the {@link SiteMerger} may find that new disks are none.
   */
  private String disksOf(Branch next) {
    List<Branch> labels =
        Branches.in(archive.blobs()).all().reversed().stream()
            .filter(label -> label.cluster() == next.cluster())
            .toList();
    Optional<Branch> noted = labels.stream().filter(witnesses::haveNoted).findFirst();
    if (noted.filter(witnesses::areCopiedSince).isPresent()) {
      return next.label();
    }
    return noted
        .or(() -> labels.stream().findFirst())
        .flatMap(Sites.in(archive.blobs())::of)
        .map(Sites.Site::disks)
        .orElse(Sites.Site.FIRST_DISKS);
  }

  /**
   * The last labels are a copy's if this cluster never noted them, and has lost nothing since the
   * one before. Returns whether there were any. A copy that has shipped for long has taken over.
   */
  private boolean setsCopyAside(List<Branch> line, Ends ends) {
    List<Branch> foreign =
        line.reversed().stream()
            .takeWhile(label -> ends.of(label) - label.beganMillis() < SILENCE.toMillis())
            .takeWhile(label -> !isOwn(label))
            .toList();
    List<Branch> own = line.subList(0, line.size() - foreign.size());
    if (foreign.isEmpty() || own.isEmpty() || !precedes(own.getLast(), foreign.getLast(), ends)) {
      return false;
    }
    LOG.warn("A copy of this cluster has written to its repository, and is set aside");
    foreign.forEach(label -> label.setAside(archive.blobs()));
    return true;
  }

  /** Whether it has run on since its last file, or has that and ran when the other label began. */
  private boolean precedes(Branch own, Branch other, Ends ends) {
    return witnesses.haveRunSince(own, ends.of(own))
        || (witnesses.know(own, ends.of(own))
            && witnesses.ranBeside(other, ANY_FILE, other.beganMillis(), other.beganMillis()));
  }

  /** Throws a 409 if a copy that ran beside this cluster has finished that snapshot of it. */
  void refuseIfShared(Archive.Snapshot snapshot) {
    long endMillis = announcedFor(snapshot);
    long laterMillis = endMillis + AFTER_AN_END.toMillis();
    if (Branches.in(archive.blobs())
        .of(snapshot.id())
        .filter(label -> label.cluster() == Branch.clusterOf(parts.coordination().map()))
        .filter(label -> witnesses.ranBeside(label, endMillis, laterMillis, endMillis))
        .isPresent()) {
      throw new ApiException(
          409,
          CONFLICT,
          "another copy of this cluster ran beside it and finished [%s], which may have that one's writes. Choose another snapshot, or restore this one into a new cluster"
              .formatted(snapshot.id().name()));
    }
  }

  /**
   * Throws a 409 if this cluster's replay to that moment would have another running one's writes.
   *
   * @param lastRounds the time of the last round that the replay reads under each label
   */
  void refuseIfShared(Map<Branch, Long> lastRounds, long millis) {
    lastRounds.forEach(
        (label, roundMillis) -> {
          long untilMillis = Math.min(millis, roundMillis);
          long fromMillis = Math.min(untilMillis, label.beganMillis());
          boolean shared =
              witnesses.ranBeside(label, ANY_FILE, fromMillis, untilMillis)
                  || lastRounds.keySet().stream()
                      .filter(later -> later.beganMillis() > label.beganMillis())
                      .anyMatch(
                          later ->
                              witnesses.haveNoted(later) && witnesses.missed(label, roundMillis));
          if (shared) {
            throw new ApiException(
                409,
                CONFLICT,
                "another copy of this cluster ran beside it and wrote to the log by %s, so the log may have that one's history instead. Choose an earlier moment, or a later snapshot"
                    .formatted(Instant.ofEpochMilli(roundMillis)));
          }
        });
  }

  private boolean isOwn(Branch label) {
    return witnesses.know(label, label.beganMillis());
  }

  /** This cluster's labels that another running copy has set aside since that one began. */
  private List<Branch> ownRivals(Branches branches, Branch last) {
    return branches.all().stream()
        .skip(branches.all().indexOf(last))
        .filter(each -> each.cluster() == last.cluster() && branches.rivals().contains(each))
        .filter(this::isOwn)
        .toList();
  }

  private void refuseIfSetAside(Branches branches, Branch last, Ends ends) {
    long nowMillis = parts.time().millis();
    for (Branch rival : ownRivals(branches, last)) {
      if (nowMillis - Math.max(ends.of(last), rival.beganMillis()) < SILENCE.toMillis()) {
        // The writes that it lacks were never its own.
        Rollbacks.endOfWait(parts.coordination().map()).ifPresent(this::submit);
        throw new ApiException(
            409,
            CONFLICT,
            "another running copy of this cluster writes to the repository, so this one has had no log there since %s. Give this one a repository of its own, or stop the other for %d minutes"
                .formatted(Instant.ofEpochMilli(rival.beganMillis()), SILENCE.toMinutes()));
      }
    }
  }

  /** Throws a 503 if it is refused, unless another router came first. */
  private void submit(Command note) {
    Optional<Outcome.Rejected> refusal = parts.coordination().submit(note, Permit.ALWAYS);
    if (refusal.isPresent() && refusal.get().reason() != Outcome.Reason.CONFLICT) {
      throw ApiException.unanswered(
          "the disks are older than the log, which cannot be noted: " + refusal.get().detail());
    }
  }

  /** The time of the newest file under a label. */
  long lastMillisOf(Branch label) {
    return endsOf(List.of(label)).of(label);
  }

  private Ends endsOf(List<Branch> labels) {
    var millisByLabel = new HashMap<Branch, Long>();
    ObjLongConsumer<String> note =
        (uuid, millis) ->
            labels.reversed().stream()
                .filter(label -> label.labels(uuid))
                .findFirst()
                .ifPresent(label -> millisByLabel.merge(label, millis, Math::max));
    archive
        .read(archive.idsWithScratch())
        .forEach(snapshot -> note.accept(snapshot.id().uuid(), announcedFor(snapshot)));
    new Log(archive.blobs())
        .rounds()
        .forEach(round -> note.accept(Log.uuidOf(round), Log.millisOf(round)));
    return new Ends(millisByLabel);
  }

  /** The time of the newest file under each label. */
  private record Ends(Map<Branch, Long> millisByLabel) {
    long of(Branch label) {
      return Math.max(label.beganMillis(), millisByLabel.getOrDefault(label, 0L));
    }

    long ofAll(List<Branch> labels) {
      return labels.stream().mapToLong(this::of).max().orElseThrow();
    }

    /** The last label, and any of its branch that has a later file. */
    List<Branch> open(List<Branch> line) {
      Branch last = line.getLast();
      return line.reversed().stream()
          .filter(label -> label.number() == last.number() && of(label) >= of(last))
          .toList();
    }
  }

  static long announcedFor(Archive.Snapshot snapshot) {
    Archive.End end = snapshot.end();
    return end == null || end.manifest() == null ? 0 : end.millis();
  }
}
