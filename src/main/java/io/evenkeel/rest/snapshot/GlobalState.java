package io.evenkeel.rest.snapshot;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.map.Command;
import io.evenkeel.rest.NamedBodies;
import io.evenkeel.rest.Registry;
import io.evenkeel.rest.search.Pipelines;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Branches;
import io.evenkeel.snapshot.GlobalLog;
import io.evenkeel.snapshot.Manifest;
import io.evenkeel.snapshot.Timeline;
import io.evenkeel.snapshot.Timeline.Revision;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What a snapshot has beside its indexes: pinned words, templates and search pipelines. */
record GlobalState(SnapshotParts parts) {
  /** The templates and pipelines as this router knows them, by their paths. */
  Map<String, String> bodies() {
    var byPath = new TreeMap<String, String>();
    for (NamedBodies kind : kinds(true)) {
      kind.known()
          .forEach((name, body) -> byPath.put(kind.path() + "/" + name, Registry.text(body)));
    }
    return byPath;
  }

  /** What a repository has of one time, with the templates and pipelines by their paths. */
  record Stored(List<String> pins, Map<String, String> bodies) {
    private Stored at(long millis, List<Revision> changes) {
      List<String> words = pins;
      var byPath = new TreeMap<>(bodies);
      for (Revision change : changes) {
        Optional<StateGap> gap = StateGap.in(change);
        if (change.millis() > millis) {
          var then = new Stored(words, byPath);
          gap.ifPresent(
              later ->
                  later.refuseIfCovers(
                      millis, () -> !then.equals(at(later.untilMillis(), changes))));
        } else if (gap.isPresent()) {
          byPath.keySet().retainAll(gap.get().paths());
        } else if (change.key().equals(Timeline.PINS)) {
          words = Timeline.pinsIn(change);
        } else if (change.key().startsWith(Timeline.PATHS)) {
          byPath.compute(change.key(), (_, _) -> change.text());
        }
      }
      return new Stored(words, byPath);
    }
  }

  /**
   * That of a restore's moment, or of the last deletion if no index outlived it. An index that was
   * deleted earlier brings the default pipeline that it had, if that is gone.
   */
  Stored read(RepositoryJob job, Manifest manifest, List<Moments.Moment> moments) {
    Archive archive = parts.archive(job.repository());
    var own = new Stored(manifest.pinnedWords(), archive.bodies(job.snapshot()));
    long millis = moments.stream().mapToLong(Moments.Moment::liveMillis).max().orElse(0);
    if (millis == 0) {
      return own;
    }
    int branch = moments.stream().mapToInt(Moments.Moment::branch).max().orElseThrow();
    boolean byTime = moments.getFirst().goal().lastRound() == null;
    List<Revision> changes =
        new GlobalLog(archive.blobs())
            .after(new Moments(parts, job).snapshot(archive), branch, byTime);
    Stored base =
        Branches.in(archive.blobs()).numberOf(job.snapshot()) == branch
            ? own
            : new Stored(List.of(), Map.of());
    Stored state = base.at(byTime ? millis : Long.MAX_VALUE, changes);
    var bodies = new TreeMap<>(state.bodies);
    for (Moments.Moment moment : moments) {
      String name = Schema.parse(moment.definition()).defaultPipeline();
      if (!name.equals("_none")) {
        bodies.computeIfAbsent(
            Pipelines.of(parts.coordination()).path() + "/" + name,
            path -> base.at(moment.liveMillis(), changes).bodies.get(path));
      }
    }
    return new Stored(state.pins, bodies);
  }

  /**
   * How a restore treats the cluster's own.
   *
   * @param templates whether it restores templates too
   * @param overwrites whether it replaces a template or pipeline of the same name
   */
  record Options(boolean templates, boolean overwrites) {}

  /** Adds them to the cluster's. Returns why any was left out, by its key in a timeline. */
  Map<String, String> restore(Stored stored, Options options, Permit permit) {
    var left = new TreeMap<>(stored.bodies);
    Map<String, String> refusals;
    // A template may clash with a live one that is yet to be replaced.
    do {
      refusals = putAll(left, options, permit);
    } while (left.keySet().retainAll(refusals.keySet()));
    attempt(
        Timeline.PINS,
        refusals,
        () -> parts.coordination().apply(new Command.ChangePins(stored.pins, List.of()), permit));
    return refusals;
  }

  private Map<String, String> putAll(Map<String, String> bodies, Options options, Permit permit) {
    var refusals = new TreeMap<String, String>();
    for (NamedBodies kind : kinds(options.templates)) {
      String prefix = kind.path() + "/";
      for (var each : bodies.entrySet()) {
        if (each.getKey().startsWith(prefix)) {
          String name = each.getKey().substring(prefix.length());
          ObjectNode body = StrictJson.stored(each.getValue());
          if (!body.equals(kind.known().get(name))) {
            attempt(
                each.getKey(),
                refusals,
                () -> kind.put(name, body::deepCopy, options.overwrites, permit));
          }
        }
      }
    }
    return refusals;
  }

  private static void attempt(String key, Map<String, String> refusals, Runnable step) {
    try {
      step.run();
    } catch (ApiException e) {
      if (e.status() != 400) {
        throw e;
      }
      refusals.put(key, e.reason());
    }
  }

  private List<NamedBodies> kinds(boolean templates) {
    var kinds = new ArrayList<>(List.of(Pipelines.of(parts.coordination())));
    if (templates) {
      kinds.addAll(parts.indexes().templates().kinds());
    }
    return kinds;
  }
}
