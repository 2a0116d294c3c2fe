package io.evenkeel.rest.snapshot;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.backup.StoredState;
import io.evenkeel.map.Command;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.NamedBodies;
import io.evenkeel.rest.Registry;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.search.Pipelines;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.snapshot.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a snapshot has beside its indexes: pinned words, templates and search pipelines. */
record GlobalState(Coordination coordination, Indexes indexes) {
  /** The templates and pipelines as this router knows them, by their paths. */
  Map<String, String> bodies() {
    var byPath = new TreeMap<String, String>();
    for (NamedBodies kind : kinds(true)) {
      kind.known()
          .forEach((name, body) -> byPath.put(kind.path() + "/" + name, Registry.text(body)));
    }
    return byPath;
  }

  String pipelinesPath() {
    return Pipelines.of(coordination).path();
  }

  /**
   * How a restore treats the cluster's own.
   *
   * @param templates whether it restores templates too
   * @param overwrites whether it replaces a template or pipeline of the same name
   */
  record Options(boolean templates, boolean overwrites) {}

  /** Adds them to the cluster's. Returns why any was left out, by its key in a timeline. */
  Map<String, String> restore(StoredState stored, Options options, Permit permit) {
    var left = new TreeMap<>(stored.bodies());
    Map<String, String> refusals;
    // A template may clash with a live one that is yet to be replaced.
    do {
      refusals = putAll(left, options, permit);
    } while (left.keySet().retainAll(refusals.keySet()));
    attempt(
        Timeline.PINS,
        refusals,
        () -> coordination.apply(new Command.ChangePins(stored.pins(), List.of()), permit));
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
    var kinds = new ArrayList<>(List.of(Pipelines.of(coordination)));
    if (templates) {
      kinds.addAll(indexes.templates().kinds());
    }
    return kinds;
  }
}
