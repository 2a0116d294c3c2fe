package io.evenkeel.rest.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.config.ClusterConfig;
import io.evenkeel.http.Json;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.runtime.Release;
import java.util.List;
import org.apache.lucene.util.Version;

/** {@code GET /}. Clients read the version of the API from it, so that is OpenSearch's. */
public final class RootEndpoint {
  static final String CLUSTER_NAME = "evenkeel";

  static final String API_VERSION = "3.0.0";

  static final String BUILD_TYPE = "evenkeel";

  private RootEndpoint() {}

  public static List<Route> routes(ClusterConfig cluster, String routerName) {
    ObjectNode root =
        Json.object()
            .put("name", routerName)
            .put("cluster_name", CLUSTER_NAME)
            .put("cluster_uuid", cluster.clusterId());
    root.putObject("version")
        .put("distribution", "opensearch")
        .put("number", API_VERSION)
        .put("build_type", BUILD_TYPE)
        .put("build_hash", Release.NAME)
        .put("build_date", "unknown")
        .put("build_snapshot", false)
        .put("lucene_version", Version.LATEST.toString())
        .put("minimum_wire_compatibility_version", API_VERSION)
        .put("minimum_index_compatibility_version", API_VERSION);
    root.put("tagline", "Evenkeel " + Release.NAME + ", which speaks part of OpenSearch's API");
    return List.of(Route.immediate("info", Role.READ, _ -> RestResponse.ok(root)).on("GET", "/"));
  }
}
