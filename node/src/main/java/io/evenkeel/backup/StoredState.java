package io.evenkeel.backup;

import io.evenkeel.schema.Schema;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.GlobalLog;
import io.evenkeel.snapshot.Manifest;
import io.evenkeel.snapshot.Timeline;
import io.evenkeel.snapshot.Timeline.Revision;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The global state that a repository has of one time, with the templates and pipelines by their
 * paths.
 */
public record StoredState(List<String> pins, Map<String, String> bodies) {
  private StoredState at(long millis, List<Revision> changes) {
    List<String> words = pins;
    var byPath = new TreeMap<>(bodies);
    for (Revision change : changes) {
      Optional<StateGap> gap = StateGap.in(change);
      if (change.millis() > millis) {
        var then = new StoredState(words, byPath);
        gap.ifPresent(
            later ->
                later.refuseIfCovers(millis, () -> !then.equals(at(later.untilMillis(), changes))));
      } else if (gap.isPresent()) {
        byPath.keySet().retainAll(gap.get().paths());
      } else if (change.key().equals(Timeline.PINS)) {
        words = Timeline.pinsIn(change);
      } else if (change.key().startsWith(Timeline.PATHS)) {
        byPath.compute(change.key(), (_, _) -> change.text());
      }
    }
    return new StoredState(words, byPath);
  }

  /**
   * That of a restore's moment, or of the last deletion if no index outlived it. An index that was
   * deleted earlier brings the default pipeline that it had, if that is gone.
   */
  public static StoredState read(
      SnapshotParts parts,
      String pipelinesPath,
      RepositoryJob job,
      Manifest manifest,
      List<Moments.Moment> moments) {
    Archive archive = parts.archive(job.repository());
    var own = new StoredState(manifest.pinnedWords(), archive.bodies(job.snapshot()));
    long millis = moments.stream().mapToLong(Moments.Moment::liveMillis).max().orElse(0);
    if (millis == 0) {
      return own;
    }
    int branch = moments.stream().mapToInt(Moments.Moment::branch).max().orElseThrow();
    boolean byTime = moments.getFirst().goal().lastRound() == null;
    List<Revision> changes =
        new GlobalLog(archive.blobs())
            .after(new Moments(parts, job).snapshot(archive), branch, byTime);
    StoredState base =
        Branches.in(archive.blobs()).numberOf(job.snapshot()) == branch
            ? own
            : new StoredState(List.of(), Map.of());
    StoredState state = base.at(byTime ? millis : Long.MAX_VALUE, changes);
    var bodies = new TreeMap<>(state.bodies);
    for (Moments.Moment moment : moments) {
      String name = Schema.parse(moment.definition()).defaultPipeline();
      if (!name.equals("_none")) {
        bodies.computeIfAbsent(
            pipelinesPath + "/" + name,
            path -> base.at(moment.liveMillis(), changes).bodies.get(path));
      }
    }
    return new StoredState(state.pins, bodies);
  }
}
