package io.evenkeel.snapshot;

import io.evenkeel.snapshot.blob.Blobs;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Deletes the files that no snapshot needs. It takes no lock, and may pause anywhere for any time.
 *
 * <p>Invariant: a file that is found unneeded is never needed again. A new snapshot first writes a
 * start file that names its bases, and only then looks whether they still exist. So a sweep sees
 * that start, or else sees the bases themselves.
 */
public final class Sweep {
  /** What a sweep deleted. */
  public record Freed(long files, long bytes) {}

  /**
   * The whole name of every file that a repository writes, or of its draft. Anything else in the
   * same place is left alone: it may be another repository, in a subfolder.
   */
  private static final Pattern OURS =
      Pattern.compile(
          """
          ( snapshots/ [\\w.*+%-]+ \\.UUID \\.(start|end)
          | layers/UUID/ UUID \\.(\\d+|contents|fingerprints|manifest)
          | layers/UUID/ UUID \\.global\\.manifest (\\.bodies)?
          | log/ \\d{13} \\.UUID \\.round
          | global/ \\d{13} \\.UUID \\.revisions
          | changes/\\d+/ \\d{13} \\.UUID \\.\\d+
          ) (\\.[0-9a-f]{1,16}\\.partial)?
          """
              .replace("UUID", "[0-9a-f]{24}"),
          Pattern.COMMENTS);

  private final Archive archive;
  private final NavigableMap<String, Long> unneeded = new TreeMap<>();

  private long oldestMillis = Long.MAX_VALUE;
  private Freed freed = new Freed(0, 0);

  private Sweep(Archive archive) {
    this.archive = archive;
  }

  /** Throws {@link Damage}, and deletes nothing, if it cannot tell what some snapshot needs. */
  public static Freed run(Archive archive) {
    archive.sequels().stream()
        .filter(sequel -> sequel.bases().stream().allMatch(base -> archive.find(base).isEmpty()))
        .forEach(sequel -> archive.delete(sequel.id()));
    var sweep = new Sweep(archive);
    Blobs blobs = archive.blobs();
    sweep.unneeded.putAll(blobs.list(SnapshotId.DATA));
    sweep.unneeded.putAll(blobs.list(SnapshotId.RECORDS));
    var log = new Log(blobs);
    List<String> rounds = log.rounds();
    NavigableMap<String, Long> global = new GlobalLog(blobs).files();
    // A list takes time, and can miss both a new snapshot and the base that was deleted after it
    // began. The next list has the new one.
    var seen = new HashSet<SnapshotId>();
    for (int quiet = 0; quiet < 2; ) {
      List<SnapshotId> more = archive.idsWithScratch().stream().filter(seen::add).toList();
      archive.read(more).forEach(sweep::keep);
      quiet = more.isEmpty() ? quiet + 1 : 0;
    }
    sweep.delete(sweep.unneeded);
    sweep.delete(global.headMap(GlobalLog.firstFor(sweep.oldestMillis)));
    int needed = seen.isEmpty() ? 0 : Log.since(sweep.oldestMillis, rounds).size();
    log.filesOf(rounds.subList(0, rounds.size() - needed), sweep::delete);
    return sweep.freed;
  }

  private void delete(Map<String, Long> sizes) {
    sizes.keySet().removeIf(OURS.asMatchPredicate().negate());
    SideBySide.each(List.copyOf(sizes.keySet()), SideBySide.REQUESTS, archive.blobs()::delete);
    freed =
        new Freed(
            freed.files + sizes.size(),
            freed.bytes + sizes.values().stream().mapToLong(size -> size).sum());
  }

  private void keep(Archive.Snapshot snapshot) {
    Archive.Start start = snapshot.start();
    oldestMillis = Math.min(oldestMillis, snapshot.startMillis());
    try {
      if (start == null) {
        throw new Damage(snapshot.id().records() + ".*", "is damaged");
      } else if (snapshot.end() != null) {
        keepEnded(snapshot.id(), snapshot.end());
      } else {
        keepAll(snapshot.id().records());
        keepAll(snapshot.id().folder());
        start.bases().forEach(base -> keepBase(base, snapshot.id()));
      }
    } catch (Damage damage) {
      if (archive.find(snapshot.id()).isPresent()) {
        throw new Damage(
            snapshot.id().name(), "must be deleted before room can be freed: " + damage.reason());
      }
    }
  }

  /**
   * A base that another sweep has taken was deleted before the snapshot began, or that has ended.
   */
  private void keepBase(SnapshotId base, SnapshotId unfinished) {
    try {
      keepEnded(base, Archive.END.read(archive.blobs(), base.endFile()));
    } catch (Damage _) {
      archive
          .find(unfinished)
          .map(Archive.Snapshot::end)
          .ifPresent(end -> keepEnded(unfinished, end));
    }
  }

  private void keepEnded(SnapshotId id, Archive.End end) {
    keepAll(id.records());
    String manifest = end.manifest();
    if (manifest != null) {
      keepAll(manifest);
      Archive.MANIFEST
          .read(archive.blobs(), manifest)
          .layers()
          .forEach(layer -> keepAll(layer.name()));
    }
  }

  private void keepAll(String prefix) {
    unneeded.subMap(prefix, prefix + Character.MAX_VALUE).clear();
  }
}
