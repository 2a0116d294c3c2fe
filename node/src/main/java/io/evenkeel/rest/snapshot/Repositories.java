package io.evenkeel.rest.snapshot;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.backup.RepositoryJob;
import io.evenkeel.backup.Shipping;
import io.evenkeel.backup.SnapshotParts;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Route;
import io.evenkeel.map.Intent;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.Registry;
import io.evenkeel.rest.index.IndexNames;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.SideBySide;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.Sweep;
import io.evenkeel.snapshot.blob.Repository;
import io.evenkeel.snapshot.work.Work;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The endpoints that register, show and check repositories. */
final class Repositories {
  private static final int MOST = 64;
  private static final int BODY_BYTES = 4 << 10;
  private static final int NODES_AT_ONCE = 256;

  private final SnapshotParts parts;
  private final Registry<Repository> registry;

  Repositories(SnapshotParts parts, Coordination coordination) {
    this.parts = parts;
    registry = new Registry<>(coordination, Repository.KEYS, Repository.class);
  }

  List<Route> routes() {
    String one = "/_snapshot/{repository}";
    return List.of(
        SnapshotApi.route("put_repository", this::put)
            .on("PUT POST", one)
            .params("verify", "timeout")
            .body(BODY_BYTES),
        SnapshotApi.route("get_repository", this::get).on("GET", "/_snapshot", one).params("local"),
        SnapshotApi.route("delete_repository", this::delete).on("DELETE", one).params("timeout"),
        SnapshotApi.route(
                "verify_repository",
                request -> RestResponse.ok(verify(named(request.params()), request.permit())))
            .on("POST", one + "/_verify")
            .params("timeout"),
        SnapshotApi.route("cleanup_repository", this::cleanUp)
            .on("POST", one + "/_cleanup")
            .params("timeout"));
  }

  /** The one in the request's path, or a 404. */
  Repository named(Params params) {
    String name = params.require("repository");
    return Optional.ofNullable(registry.latest().get(name)).orElseThrow(() -> missing(name));
  }

  /** Those that the request's path selects. */
  List<Repository> selected(Params params) {
    return SnapshotApi.select(
        registry.latest().values(),
        Repository::name,
        params.names("repository"),
        name -> {
          throw missing(name);
        });
  }

  private static ApiException missing(String name) {
    return new ApiException(404, "repository_missing_exception", "[" + name + "] missing");
  }

  private RestResponse put(RestRequest request) {
    String name = request.params().require("repository");
    IndexNames.check("repository", name);
    ObjectNode body = request.requiredJson();
    Invalid.refuseUnknownFields("the body", body, Set.of("type", "settings"));
    var repository =
        new Repository(
            name,
            Json.scalars(body).require("type"),
            new TreeMap<>(Json.scalars(body.path("settings")).values()));
    repository.check();
    var _ = Shipping.intervalOf(repository);
    var _ = parts.storage().allowed(repository);
    parts.folders().forgetUnused(request.permit());
    if (request.params().flag("verify", true)) {
      parts.storage().check(repository);
      var _ = verify(repository, request.permit());
    }
    replace(name, repository, registry.toSet(request, name), request.permit());
    return SnapshotApi.acknowledged();
  }

  private RestResponse get(RestRequest request) {
    ObjectNode byName = Json.object();
    for (Repository each : selected(request.params())) {
      byName.putObject(each.name()).put("type", each.type()).putPOJO("settings", each.settings());
    }
    return RestResponse.ok(byName);
  }

  private RestResponse delete(RestRequest request) {
    registry.removeAll(
        request,
        request.params().names("repository"),
        () -> selected(request.params()).stream().map(Repository::name).toList(),
        (name, intent) -> replace(name, null, intent, request.permit()));
    return SnapshotApi.acknowledged();
  }

  private void replace(String name, @Nullable Repository next, Intent intent, Permit permit) {
    Repository before;
    do {
      permit.require();
      Map<String, Repository> all = registry.latest();
      before = all.get(name);
      if (before == null && next != null && all.size() >= MOST) {
        throw next.invalid("a cluster has at most " + MOST + " repositories");
      }
      if (before != null && !before.equals(next)) {
        List<RepositoryJob> jobs = parts.jobs().in(name);
        if (jobs.stream().anyMatch(job -> !job.isForLog())) {
          throw before.invalid("trying to modify or unregister repository that is currently used");
        }
      }
    } while (!registry.set(name, before, next, intent, permit));
    parts.jobs().matchLog(name, permit);
    parts.folders().forgetUnused(permit);
  }

  /** Writes a file, and has every node look for it. Gives those that answered. */
  private ObjectNode verify(Repository repository, Permit permit) {
    ObjectNode nodes = Json.object();
    try {
      Archive archive = parts.archive(repository);
      var _ = parts.snapshotsIn(repository);
      if (!repository.readOnly()) {
        String file = "verify-" + SnapshotId.unique();
        archive.blobs().write(file, new byte[1]);
        try {
          SideBySide.map(
                  List.copyOf(nodes().entrySet()),
                  NODES_AT_ONCE,
                  node ->
                      Optional.of(node.getKey())
                          .filter(
                              _ -> sees(node.getValue(), new Work.Look(repository, file), permit)))
              .forEach(seen -> seen.ifPresent(name -> nodes.putObject(name).put("name", name)));
        } finally {
          archive.blobs().delete(file);
        }
      }
    } catch (ApiException e) {
      throw new ApiException(
          500, "repository_verification_exception", "[" + repository.name() + "] " + e.reason());
    }
    return Json.object().set("nodes", nodes);
  }

  private Map<String, Address> nodes() {
    var byName = new TreeMap<String, Address>();
    parts.coordination().map().servers().stream()
        .filter(ServerInfo::live)
        .forEach(server -> byName.put(server.name(), server.address()));
    parts.routers().get().forEach(router -> byName.put(router.toString(), router));
    return byName;
  }

  /** False if the node does not answer. One that does, and lacks the file, is an error. */
  private boolean sees(Address node, Work.Look look, Permit permit) {
    try {
      return parts.workshop().ask(node, look, Work.Counted.class, permit).items() > 0;
    } catch (ApiException e) {
      if (e.status() != 503) {
        throw e;
      }
      return false;
    }
  }

  private RestResponse cleanUp(RestRequest request) {
    Sweep.Freed freed = Sweep.run(parts.archive(named(request.params()).writable()));
    ObjectNode body = Json.object();
    body.putObject("results")
        .put("deleted_bytes", freed.bytes())
        .put("deleted_blobs", freed.files());
    return RestResponse.ok(body);
  }
}
