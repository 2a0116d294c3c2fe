package io.evenkeel.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.query.parse.Fusion;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.NamedBodies;
import io.evenkeel.runtime.ApiException;

/** Search pipelines, which say how a {@code hybrid} query's scores are joined. */
public final class Pipelines implements NamedBodies.Kind {
  private Pipelines() {}

  public static NamedBodies of(Coordination coordination) {
    return new NamedBodies(coordination, new Pipelines());
  }

  /** Throws a 400 if there is none of that name. Only a worker may wait to be sure of that. */
  static JsonNode find(Coordination coordination, String name) {
    NamedBodies all = of(coordination);
    if (!all.known().containsKey(name)) {
      if (!Thread.currentThread().isVirtual()) {
        SearchEndpoints.SlowToParse.raise();
      }
      coordination.latest().join();
    }
    JsonNode found = all.known().get(name);
    if (found == null) {
      throw ApiException.badRequest("Pipeline " + name + " is not defined");
    }
    return found;
  }

  @Override
  public String path() {
    return ClusterMap.PIPELINES;
  }

  @Override
  public ObjectNode checked(String name, ObjectNode body) {
    var _ = Fusion.of(body);
    return body;
  }
}
