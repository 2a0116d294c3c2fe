package io.evenkeel.rest.snapshot;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.map.Command;
import io.evenkeel.rest.NamedBodies;
import io.evenkeel.rest.Registry;
import io.evenkeel.rest.search.Pipelines;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import io.evenkeel.schema.json.StrictJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

  /**
   * How a restore treats the cluster's own.
   *
   * @param templates whether it restores templates too
   * @param overwrites whether it replaces a template or pipeline of the same name
   */
  record Options(boolean templates, boolean overwrites) {}

  /** Adds them to the cluster's. Returns why any was left out, by its path. */
  Map<String, String> restore(
      List<String> pins, Map<String, String> bodies, Options options, Permit permit) {
    parts.coordination().apply(new Command.ChangePins(pins, List.of()), permit);
    var left = new TreeMap<>(bodies);
    Map<String, String> refusals;
    // A template may clash with a live one that is yet to be replaced.
    do {
      refusals = putAll(left, options, permit);
    } while (left.keySet().retainAll(refusals.keySet()));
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
          try {
            if (!body.equals(kind.known().get(name))) {
              kind.put(name, body::deepCopy, options.overwrites, permit);
            }
          } catch (ApiException e) {
            if (e.status() != 400) {
              throw e;
            }
            refusals.put(each.getKey(), e.reason());
          }
        }
      }
    }
    return refusals;
  }

  private List<NamedBodies> kinds(boolean templates) {
    var kinds = new ArrayList<>(List.of(Pipelines.of(parts.coordination())));
    if (templates) {
      kinds.addAll(parts.indexes().templates().kinds());
    }
    return kinds;
  }
}
