package io.evenkeel.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Arrived;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Permit;
import io.evenkeel.sim.SimThreads;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Stands in for a simulated router's sockets: it hands requests to the real routes. */
public final class SimHttp {
  public record Call(String method, String url, String body, Caller caller) {
    public Call(String method, String url, String body) {
      this(method, url, body, Caller.LOCAL);
    }
  }

  public record Answer(int status, JsonNode json) {}

  /** A route, by its last path, which is the one that names most. */
  public record Endpoint(String name, String method, String pattern, int maxBodyBytes) {}

  private final List<Route> all;
  private final SimThreads threads;
  private final RouteTable routes;
  private long connections;
  private long connection;
  private final MemoryBudget memory;
  private final IoStallWatch stalls;

  public SimHttp(SimThreads threads, List<Route> routes, MemoryBudget memory) {
    this.threads = threads;
    all = routes;
    this.routes = new RouteTable(routes);
    this.memory = memory;
    stalls = new IoStallWatch(threads);
    threads.every(IoStallWatch.TICK, stalls::tick);
  }

  public List<Endpoint> endpoints() {
    return all.stream().map(SimHttp::endpoint).toList();
  }

  private static Endpoint endpoint(Route route) {
    Route.Path path = route.paths().getLast();
    return new Endpoint(route.name(), path.method(), path.pattern(), route.maxBodyBytes());
  }

  /**
   * The request reaches the machine now, as its close does later. A paused router reads it late.
   */
  public void send(Call call, BooleanSupplier closed, Consumer<Answer> then) {
    send(call, threads.nowNanos(), closed, then);
  }

  /** Its head reaches the machine now, and its body when the result is run. */
  public Runnable sendHead(Call call, BooleanSupplier closed, Consumer<Answer> then) {
    long headNanos = threads.nowNanos();
    return () -> send(call, headNanos, closed, then);
  }

  /** It reaches the machine now, and is handled when the result is run, as on a busy router. */
  public Runnable hold(Call call, Consumer<Answer> then) {
    return arrive(call, threads.nowNanos(), () -> false, then);
  }

  private void send(Call call, long headNanos, BooleanSupplier closed, Consumer<Answer> then) {
    arrive(call, headNanos, closed, then).run();
  }

  private Runnable arrive(
      Call call, long headNanos, BooleanSupplier closed, Consumer<Answer> then) {
    var arrived =
        new Arrived(headNanos, threads.nowNanos(), connection == 0 ? ++connections : connection);
    return () -> threads.execute(() -> read(call, arrived, permit(closed), then));
  }

  /** Has all further requests come on one connection, which must take them one at a time. */
  public void keepAlive() {
    connection = ++connections;
  }

  private Permit permit(BooleanSupplier closed) {
    long readNanos = threads.nowNanos();
    Permit open = () -> closed.getAsBoolean() ? Permit.State.ENDED : Permit.State.HOLDS;
    return open.and(
        () -> stalls.isCurrentFor(readNanos) ? Permit.State.HOLDS : Permit.State.SUSPENDED);
  }

  private void read(Call call, Arrived arrived, Permit permit, Consumer<Answer> then) {
    QueryStringDecoder url = UrlParser.parse(call.url);
    RouteTable.Match match = routes.find(call.method, url.rawPath());
    Route route = match.route();
    route.refuseUnknown(url.rawPath(), url.parameters().keySet());
    var values = new HashMap<>(match.placeholders());
    url.parameters().forEach((name, given) -> values.put(name, given.getLast()));
    Executor home = route.isBlocking() ? threads::spawn : threads;
    var request =
        new RestRequest(
            call.caller,
            Key.NONE,
            new Audit(call.caller.user(), "simulated", call.method, call.url),
            new Params(values),
            call.body.getBytes(UTF_8),
            threads.nowNanos(),
            arrived,
            memory.new Claim(),
            permit,
            home,
            threads::spawn);
    home.execute(
        () -> {
          CompletableFuture<Answer> answer =
              Futures.attempt(() -> handle(route, request))
                  .thenApply(SimHttp::render)
                  .exceptionally(failure -> render(Errors.explain(failure)));
          // In a task of its own, because a future would swallow what the client throws.
          answer.whenComplete(
              (_, _) ->
                  threads.execute(
                      () -> {
                        request.memory().release();
                        then.accept(answer.join());
                      }));
        });
  }

  private static CompletableFuture<RestResponse> handle(Route route, RestRequest request) {
    route.admit(request.caller());
    if (route.isBlocking() && route.role() != Role.READ) {
      request.permit().require();
    }
    return route.handler().handle(request);
  }

  private static Answer render(ApiException error) {
    return render(RestResponse.json(error.status(), json -> Errors.write(json, error)));
  }

  private static Answer render(RestResponse response) {
    var bytes = new ByteArrayOutputStream();
    if (response instanceof RestResponse.OfBytes other) {
      return new Answer(other.status(), TextNode.valueOf(new String(other.body(), UTF_8)));
    }
    try (JsonGenerator json = Json.MAPPER.createGenerator(bytes)) {
      ((RestResponse.OfJson) response).body().writeTo(json);
      json.flush();
      return new Answer(response.status(), Json.MAPPER.readTree(bytes.toByteArray()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
