package io.evenkeel.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.runtime.ApiException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.concurrent.EventExecutor;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One request and its response: READING, then READY, RUNNING and ANSWERED. A refusal goes from
 * READING straight to ANSWERED. Confined to its connection's thread, except while RUNNING.
 */
final class Exchange {
  enum Phase {
    READING,
    READY,
    RUNNING,
    ANSWERED
  }

  /** Bodies up to this size are parsed on the I/O thread, which saves two thread switches. */
  private static final int INLINE_BODY_BYTES = 16 * 1024;

  private static final int MAX_PARAMS = 1024;

  private record Accepted(Route route, Params params, BodyCollector body) {}

  private final long startNanos = System.nanoTime();
  private final HttpRequest head;
  private final BodyBudget.Claim claim;
  private final ByteBufAllocator allocator;
  private Phase phase = Phase.READING;
  private boolean keepAlive;
  private String routeName = "none";
  private Renderer renderer = Renderer.PLAIN;
  private @Nullable Accepted accepted;
  private @Nullable FullHttpResponse response;

  Exchange(HttpRequest head, BodyBudget.Claim claim, ByteBufAllocator allocator) {
    this.head = head;
    this.claim = claim;
    this.allocator = allocator;
    keepAlive = HttpUtil.isKeepAlive(head);
  }

  /** Checks everything that the headers decide, before any of the body is kept. */
  void admit(Gate gate, RouteTable routes) {
    try {
      accepted = accept(gate.admit(head.headers()), routes);
    } catch (ApiException e) {
      refuse(e);
    } catch (IllegalArgumentException e) {
      refuse(ApiException.badRequest("malformed URL: " + e.getMessage()));
    }
  }

  private Accepted accept(Role role, RouteTable routes) {
    var url = new QueryStringDecoder(head.uri(), UTF_8, true, MAX_PARAMS, true);
    Map<String, String> values = new HashMap<>();
    url.parameters().forEach((name, given) -> values.put(name, given.getLast()));
    var params = new Params(values);
    renderer = Renderer.of(params);
    RouteTable.Match match = routes.find(head.method().name(), url.rawPath());
    Route route = match.route();
    routeName = route.name();
    if (!role.includes(route.role())) {
      throw Gate.forbidden(
          "[%s] needs %s credentials, but these are for %s"
              .formatted(route.name(), route.role().label(), role.label()));
    }
    route.refuseUnknown(url.rawPath(), values.keySet());
    values.putAll(match.placeholders());
    return new Accepted(route, params, new BodyCollector(head, route.maxBodyBytes(), claim));
  }

  /** Takes a piece of the body. After a refusal the rest is dropped. */
  void read(ByteBuf chunk, boolean last) {
    if (phase != Phase.READING) {
      return;
    }
    try {
      Objects.requireNonNull(accepted).body().add(chunk);
      phase = last ? Phase.READY : Phase.READING;
    } catch (ApiException e) {
      refuse(e);
    }
  }

  /** Answers with an error, unless there is an answer already. */
  void refuse(ApiException error) {
    if (phase == Phase.READING) {
      answer(renderError(error));
    }
  }

  /** Runs the handler. The future never fails, and completes on the I/O thread or a worker. */
  CompletableFuture<FullHttpResponse> run(EventExecutor ioThread, Executor workers) {
    phase = Phase.RUNNING;
    Accepted request = Objects.requireNonNull(accepted);
    boolean offload =
        request.route().isBlocking()
            || request.body().isCompressed()
            || request.body().size() > INLINE_BODY_BYTES;
    Executor home = request.route().isBlocking() ? workers : task -> runOn(ioThread, task);
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(ready -> handle(ready, home), offload ? workers : home)
        .handleAsync(this::render, home);
  }

  private static void runOn(EventExecutor thread, Runnable task) {
    if (thread.inEventLoop()) {
      task.run();
    } else {
      thread.execute(task);
    }
  }

  private CompletableFuture<RestResponse> handle(Accepted request, Executor home) {
    return request
        .route()
        .handler()
        .handle(
            new RestRequest(request.params(), request.body().take(), startNanos, claim::add, home));
  }

  private FullHttpResponse render(@Nullable RestResponse answer, @Nullable Throwable failure) {
    if (failure != null) {
      return renderError(Errors.explain(failure));
    }
    try {
      return renderer.render(Objects.requireNonNull(answer), allocator);
    } catch (RuntimeException | OutOfMemoryError e) {
      // Netty throws the latter when its buffers are used up.
      return renderError(Errors.explain(e));
    }
  }

  private FullHttpResponse renderError(ApiException error) {
    return renderer.forErrors().render(Errors.response(error), allocator);
  }

  void answer(FullHttpResponse rendered) {
    phase = Phase.ANSWERED;
    response = rendered;
    accepted = null;
    claim.release();
    RequestMetrics.record(routeName, rendered.status().code(), System.nanoTime() - startNanos);
  }

  /** Hands the response over for sending. */
  FullHttpResponse takeResponse() {
    FullHttpResponse message = Objects.requireNonNull(response);
    response = null;
    if (!keepAlive) {
      message.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (head.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
      message.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
    if (!head.method().equals(HttpMethod.HEAD)) {
      return message;
    }
    message.release();
    return message.replace(Unpooled.EMPTY_BUFFER);
  }

  /** Frees what is held, because the connection has closed. A running handler keeps its claim. */
  void abandon() {
    if (phase != Phase.RUNNING) {
      claim.release();
    }
    if (response != null) {
      response.release();
      response = null;
    }
  }

  Phase phase() {
    return phase;
  }

  /** Whether it changes nothing, so that it may run beside its neighbours in a pipeline. */
  boolean isReadOnly() {
    return accepted == null || accepted.route().role() == Role.READ;
  }

  boolean keepsAlive() {
    return keepAlive;
  }

  void closeAfterwards() {
    keepAlive = false;
  }
}
