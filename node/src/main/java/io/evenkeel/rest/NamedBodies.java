package io.evenkeel.rest;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.map.Intent;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.schema.json.Surrogates;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The endpoints that put, show and delete one kind of named JSON in the {@link Registry}. */
public final class NamedBodies {
  /** What differs between the kinds. */
  public interface Kind {
    /** Its endpoints are at this path and a name. */
    String path();

    /** What to store for a request's body, or a 400. */
    ObjectNode checked(String name, ObjectNode body);

    /** The answer that shows some of them. */
    default ObjectNode shown(Map<String, ObjectNode> found) {
      return Json.object().setAll(found);
    }

    /** A body with dotted names for its settings, if it has any. */
    default ObjectNode withFlatSettings(ObjectNode body) {
      return body;
    }

    /** Throws a 400 if a client's body would break others. A restore replaces those too. */
    default void checkChange(String name, ObjectNode body) {}

    /** Throws a 400 if one is still needed. */
    default void checkUnused(String name) {}
  }

  private static final Pattern NAME = Pattern.compile("[^_*,\\s\\p{Cs}][^*,\\s\\p{Cs}]{0,254}");

  private final Coordination coordination;
  private final Kind kind;
  private final Registry<ObjectNode> registry;

  public NamedBodies(Coordination coordination, Kind kind) {
    this.coordination = coordination;
    this.kind = kind;
    registry = new Registry<>(coordination, kind.path() + "/", ObjectNode.class);
  }

  /** By name, as this router knows them. They must not be changed. */
  public Map<String, ObjectNode> known() {
    return registry.known();
  }

  /** Its endpoints are at this path and a name. */
  public String path() {
    return kind.path();
  }

  public List<Route> routes() {
    String noun = kind.path().replaceAll("[/_]+", "_");
    String one = kind.path() + "/{name}";
    return Stream.of(
            Route.blocking("put" + noun, Role.ADMIN, this::put)
                .on("PUT POST", one)
                .params("create", "cause", "timeout")
                .body(Limits.JSON_BODY_BYTES),
            Route.blocking("get" + noun, Role.READ, this::get)
                .on("GET", kind.path(), one)
                .params("local", "flat_settings"),
            Route.blocking("delete" + noun, Role.ADMIN, this::delete)
                .on("DELETE", one)
                .params("timeout"))
        .map(route -> route.params(Coordination.TIMEOUT_PARAMETERS))
        .toList();
  }

  private RestResponse put(RestRequest request) {
    String name = request.params().require("name");
    if (!NAME.matcher(name).matches()) {
      throw ApiException.badRequest(
          "a name cannot start with [_], or have a space, [*], [,] or over 255 characters");
    }
    Supplier<ObjectNode> given =
        () -> {
          ObjectNode body = request.requiredJson();
          kind.checkChange(name, body);
          return body;
        };
    Intent intent = registry.toSet(request, name);
    put(name, given, !request.params().flag("create", false), intent, request.permit());
    return acknowledged();
  }

  /** Restores a body, which it may change, or throws a 400. Blocks. */
  public void put(String name, Supplier<ObjectNode> given, boolean overwrites, Permit permit) {
    put(name, given, overwrites, registry.toRestore(name), permit);
  }

  private void put(
      String name, Supplier<ObjectNode> given, boolean overwrites, Intent intent, Permit permit) {
    ObjectNode before;
    ObjectNode body;
    do {
      before = registry.latest().get(name);
      if (before != null && !overwrites) {
        throw ApiException.badRequest("[" + name + "] already exists");
      }
      body = kind.checked(name, given.get());
      if (Surrogates.hasHalf(body.toString())) {
        throw ApiException.badRequest("[" + name + "] has half of a surrogate pair");
      }
    } while (!registry.set(name, before, body, intent, permit));
  }

  private RestResponse get(RestRequest request) {
    var found = new LinkedHashMap<>(matching(request));
    if (request.params().flag("flat_settings", false)) {
      found.replaceAll((_, body) -> kind.withFlatSettings(body));
    }
    return RestResponse.json(
        found.isEmpty() && request.params().has("name") ? 404 : 200, kind.shown(found));
  }

  private RestResponse delete(RestRequest request) {
    registry.removeAll(
        request,
        request.params().names("name"),
        () -> doomed(request),
        (name, intent) -> {
          while (!registry.set(name, registry.known().get(name), null, intent, request.permit())) {
            var _ = registry.latest();
          }
        });
    return acknowledged();
  }

  private Set<String> doomed(RestRequest request) {
    String pattern = request.params().require("name");
    Set<String> found = matching(request).keySet();
    if (found.isEmpty() && !pattern.equals("*")) {
      throw ApiException.notFound("[" + pattern + "] is missing");
    }
    found.forEach(kind::checkUnused);
    return found;
  }

  private Map<String, ObjectNode> matching(RestRequest request) {
    List<Glob> patterns = request.params().names("name").stream().map(Glob::new).toList();
    var found = new TreeMap<>(registry.latest());
    found
        .keySet()
        .removeIf(
            name -> !patterns.isEmpty() && patterns.stream().noneMatch(glob -> glob.matches(name)));
    return found;
  }

  private RestResponse acknowledged() {
    return RestResponse.ok(Json.object().put("acknowledged", coordination.spread()));
  }
}
