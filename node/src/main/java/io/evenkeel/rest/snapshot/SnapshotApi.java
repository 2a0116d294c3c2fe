package io.evenkeel.rest.snapshot;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.backup.FoundedFolders;
import io.evenkeel.backup.RepositoryJobs;
import io.evenkeel.backup.SnapshotParts;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.Refresher;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.RestoredIndexes;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Threads;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.snapshot.blob.Storage;
import io.evenkeel.snapshot.work.Workshop;
import java.time.InstantSource;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * This package as a router has it.
 *
 * @param heldUp by kind, how many of this router's jobs cannot go on
 */
public record SnapshotApi(List<Route> routes, Supplier<Map<String, Long>> heldUp) {
  /**
   * What the router's process provides.
   *
   * @param routers those that are running, with this one
   */
  public record Host(
      Threads threads,
      Loop loop,
      Calls calls,
      Storage storage,
      Supplier<Set<Address>> routers,
      InstantSource time) {}

  public static SnapshotApi start(Host host, Indexes indexes, Refresher refresher) {
    Coordination coordination = refresher.coordination();
    var map = new CoordinatedMap(coordination);
    var restored = new RestoredIndexes(indexes);
    var globalState = new GlobalState(coordination, indexes);
    var jobs = new RepositoryJobs(map, host.calls);
    var parts =
        new SnapshotParts(
            map,
            restored,
            globalState::bodies,
            refresher.documents(),
            refresher.searches(),
            host.calls,
            host.storage,
            new FoundedFolders(map),
            new Workshop(host.loop, host.calls, host.storage),
            jobs,
            () ->
                host.routers.get().stream()
                    .sorted(Comparator.comparing(Address::toString))
                    .toList(),
            host.time);
    parts.start(host.threads, host.loop);
    coordination.checkups().findProblemsWith(jobs::lateLogs);
    var repositories = new Repositories(parts, coordination);
    var lists = new SnapshotLists(parts, repositories);
    return new SnapshotApi(
        Stream.of(
                repositories.routes(),
                lists.routes(),
                new Snapshots(parts, repositories, indexes).routes(),
                new Restores(parts, repositories, restored, globalState).routes())
            .flatMap(List::stream)
            .toList(),
        jobs::heldUp);
  }

  static Route route(String name, Function<RestRequest, RestResponse> handler) {
    return Route.blocking(name, Role.ADMIN, handler).params(Coordination.TIMEOUT_PARAMETERS);
  }

  static RestResponse acknowledged() {
    return RestResponse.ok(Json.object().put("acknowledged", true));
  }

  /** The {@code indices} of a body, as a list or with commas. None means all. */
  static List<String> indices(JsonNode body) {
    JsonNode given = body.path("indices");
    List<JsonNode> parts =
        given.isMissingNode()
            ? List.of()
            : given.isArray() ? given.valueStream().toList() : List.of(given);
    if (!parts.stream().allMatch(JsonNode::isTextual)) {
      throw ApiException.badRequest("[indices] must be a string or an array of strings");
    }
    return parts.isEmpty()
        ? List.of("*")
        : new Params(Map.of("indices", String.join(",", Lists.map(parts, JsonNode::asText))))
            .names("indices");
  }

  /**
   * Those that names, wildcards and exclusions select, in their own order. No pattern means all.
   *
   * @param missing told of each plain name that none has
   */
  static <T> List<T> select(
      Collection<T> all,
      Function<T, String> nameOf,
      List<String> patterns,
      Consumer<String> missing) {
    var chosen = new HashSet<T>(patterns.isEmpty() ? all : List.of());
    for (String pattern : patterns) {
      boolean excludes = pattern.startsWith("-");
      var glob = new Glob(pattern.equals("_all") ? "*" : pattern.substring(excludes ? 1 : 0));
      List<T> matched = all.stream().filter(each -> glob.matches(nameOf.apply(each))).toList();
      matched.forEach(excludes ? chosen::remove : chosen::add);
      if (matched.isEmpty() && glob.isLiteral() && !excludes) {
        missing.accept(pattern);
      }
    }
    return all.stream().filter(chosen::contains).toList();
  }
}
