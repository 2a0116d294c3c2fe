package io.evenkeel.http;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Arrived;
import io.evenkeel.runtime.Permit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One endpoint. Built by chained calls before the server starts, and only read afterwards. */
public final class Route {
  /** Answers a request now or later. It may throw, or fail its future with, an ApiException. */
  @FunctionalInterface
  public interface Handler {
    CompletableFuture<RestResponse> handle(RestRequest request);
  }

  record Path(String method, String pattern) {}

  /** {@code human} and {@code error_trace} add nothing: no response has sizes or stack traces. */
  private static final Set<String> COMMON_PARAMS =
      Set.of("pretty", "filter_path", "human", "error_trace");

  private final String name;
  private final Role role;
  private Handler handler;
  private boolean dated;

  private final List<Path> paths = new ArrayList<>();
  private final Set<String> params = new HashSet<>(COMMON_PARAMS);
  private int maxBodyBytes;
  private @Nullable String inPlaceOfLongerBody;
  private boolean blocking;
  private boolean probe;
  private boolean takesScopes;
  private boolean auditsBody;

  private Route(String name, Role role, Handler handler) {
    this.name = name;
    this.role = role;
    this.handler = handler;
  }

  /** A route that takes no body and no parameters yet. The name labels its metrics. */
  public static Route of(String name, Role role, Handler handler) {
    return new Route(name, role, handler);
  }

  /** A route whose handler has its answer at once. */
  public static Route immediate(
      String name, Role role, Function<RestRequest, RestResponse> handler) {
    return of(name, role, request -> CompletableFuture.completedFuture(handler.apply(request)));
  }

  /** A route whose handler may block, or compute for long. It runs and renders on a worker. */
  public static Route blocking(
      String name, Role role, Function<RestRequest, RestResponse> handler) {
    Route route = immediate(name, role, handler);
    route.blocking = true;
    return route;
  }

  /**
   * A health check, which answers 200 or 503 and tells nothing else. It needs no credentials, and
   * is answered even while memory is short or the server is stopping.
   */
  public static Route probe(String name, String path, BooleanSupplier passes) {
    Route route =
        immediate(
            name,
            Role.READ,
            _ ->
                passes.getAsBoolean()
                    ? RestResponse.text(200, "yes\n")
                    : RestResponse.text(503, "no\n"));
    route.probe = true;
    return route.on("GET", path);
  }

  /** Serves space-separated methods on paths such as {@code /{index}/_doc/{id}}. GET adds HEAD. */
  public Route on(String methods, String... patterns) {
    for (String method : methods.split(" ", -1)) {
      for (String pattern : patterns) {
        paths.add(new Path(method, pattern));
      }
    }
    return this;
  }

  /** Accepts these URL parameters. Any other is a 400. */
  public Route params(String... names) {
    return params(List.of(names));
  }

  /** Accepts these URL parameters. Any other is a 400. */
  public Route params(Collection<String> names) {
    params.addAll(names);
    return this;
  }

  /** Accepts a body of up to this size, once decompressed. */
  public Route body(int maxBytes) {
    maxBodyBytes = maxBytes;
    return this;
  }

  /** The same, but a longer body is dropped unread, and the handler gets that one instead. */
  public Route body(int maxBytes, String instead) {
    inPlaceOfLongerBody = instead;
    return body(maxBytes);
  }

  /** Says that each of its changes is judged by when the request came, however long ago that is. */
  public Route dated() {
    dated = true;
    return this;
  }

  /** Opens it to users with a {@link Scope}, whose requests go to this handler instead. */
  public Route scoped(Handler withinScope) {
    Handler plain = handler;
    handler = request -> (request.caller().scope() == null ? plain : withinScope).handle(request);
    takesScopes = true;
    return this;
  }

  /** Puts its calls in the audit log, as an admin's are, and with the start of their bodies. */
  public Route auditedWithBody() {
    auditsBody = true;
    return this;
  }

  boolean isAudited() {
    return auditsBody || role == Role.ADMIN;
  }

  boolean auditsBody() {
    return auditsBody;
  }

  /** Throws a 403 unless the caller may use it. */
  void admit(Caller caller) {
    Gate.require(caller.role(), role, name);
    Scope scope = caller.scope();
    if (scope != null && !takesScopes) {
      throw scope.refusal("has a scope, and so may not use [" + name + "]");
    }
  }

  /** If it changes anything and is not {@link #dated}, ends the permit of a stale request. */
  public Route refusing(Predicate<Arrived> stale) {
    if (role != Role.READ && !dated) {
      Handler plain = handler;
      handler =
          request ->
              plain.handle(
                  stale.test(request.arrived())
                      ? request.within(() -> Permit.State.ENDED)
                      : request);
    }
    return this;
  }

  /** Runs a check, which may throw an ApiException, before each request. */
  public Route after(Runnable check) {
    Handler plain = handler;
    handler =
        request -> {
          check.run();
          return plain.handle(request);
        };
    return this;
  }

  /** If it changes anything, gives each request a second permit, by how long ago it was read. */
  public Route within(Function<Duration, Permit> permits) {
    if (role != Role.READ) {
      Handler plain = handler;
      handler =
          request ->
              plain.handle(
                  request.within(permits.apply(Duration.ofMillis(request.elapsedMillis()))));
    }
    return this;
  }

  public String name() {
    return name;
  }

  Role role() {
    return role;
  }

  public Handler handler() {
    return handler;
  }

  List<Path> paths() {
    return paths;
  }

  @Nullable String inPlaceOfLongerBody() {
    return inPlaceOfLongerBody;
  }

  int maxBodyBytes() {
    return maxBodyBytes;
  }

  boolean isProbe() {
    return probe;
  }

  boolean isBlocking() {
    return blocking;
  }

  void refuseUnknown(String path, Set<String> given) {
    if (!params.containsAll(given)) {
      List<String> unknown =
          given.stream().filter(param -> !params.contains(param)).sorted().toList();
      throw ApiException.badRequest(
          "request [%s] contains unrecognized parameter%s: [%s]"
              .formatted(path, unknown.size() > 1 ? "s" : "", String.join("], [", unknown)));
    }
  }
}
