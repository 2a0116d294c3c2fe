package io.evenkeel.http;

import io.evenkeel.placement.bank.Claim;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Arrived;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.SmallMap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request and its response: READING, then READY, RUNNING and ANSWERED. A refusal goes from
 * READING straight to ANSWERED. Confined to its connection's thread, except while RUNNING.
 */
final class HttpExchange {
  enum Phase {
    READING,
    READY,
    RUNNING,
    ANSWERED
  }

  /** Bodies up to this size are parsed on the I/O thread, which saves two thread switches. */
  private static final int INLINE_BODY_BYTES = 16 * 1024;

  /** What a waiting request holds besides its URL and body. */
  private static final int OVERHEAD_BYTES = 1024;

  /**
   * Where a request runs.
   *
   * @param workers virtual threads, for all that blocks or may take long
   */
  record Threads(IoThread io, Executor workers) {
    void runOnWorker(Runnable task) {
      if (Thread.currentThread().isVirtual()) {
        task.run();
      } else {
        workers.execute(task);
      }
    }
  }

  private record Accepted(Route route, Params params, BodyCollector body, RenderBudget allowance) {}

  private final long startNanos = System.nanoTime();
  private final HttpLimits limits;
  private final MemoryBudget.Claim claim;
  private final ByteBufAllocator allocator;
  private final boolean wantsBody;
  private final boolean oldProtocol;
  private final HttpMethod method;
  private final String uri;
  private Caller caller = Caller.STRANGER;
  private Key key = Key.NONE;
  private String client = "";

  /** Only that of a request that changes something is bounded. */
  private Arrived arrived = Arrived.at(Clock.SYSTEM.nowNanos());

  private Phase phase = Phase.READING;
  private boolean keepAlive;
  private String routeName = "none";
  private Renderer renderer = Renderer.PLAIN;
  private @Nullable Accepted accepted;
  private @Nullable Audit handlersAudit;
  private @Nullable Reply reply;

  HttpExchange(HttpRequest head, HttpLimits limits, ByteBufAllocator allocator) {
    this.limits = limits;
    this.allocator = allocator;
    claim = limits.memory().new Claim();
    method = head.method();
    uri = head.uri();
    wantsBody = !head.method().equals(HttpMethod.HEAD);
    oldProtocol = head.protocolVersion().equals(HttpVersion.HTTP_1_0);
    keepAlive = HttpUtil.isKeepAlive(head);
  }

  /** Checks everything that the headers decide, before any of the body is kept. */
  void admit(HttpRequest head, Gate gate, RouteTable routes, Departure departure) {
    try {
      client = gate.client();
      if (!routes.isProbe(head.uri())) {
        caller = gate.admit(head.headers());
        key = gate.key();
        departure.admit();
      }
      accepted = accept(head, routes);
    } catch (ApiException e) {
      refuse(e);
    } catch (IllegalArgumentException e) {
      refuse(ApiException.badRequest("malformed URL: " + e.getMessage()));
    }
  }

  private Accepted accept(HttpRequest head, RouteTable routes) {
    QueryStringDecoder url = UrlParser.parse(head.uri());
    Map<String, String> values = new SmallMap<>();
    url.parameters().forEach((name, given) -> values.put(name, given.getLast()));
    var params = new Params(values);
    renderer = Renderer.of(params);
    RouteTable.Match match = routes.find(head.method().name(), url.rawPath());
    Route route = match.route();
    routeName = route.name();
    route.admit(caller);
    route.refuseUnknown(url.rawPath(), values.keySet());
    values.putAll(match.placeholders());
    if (!route.isProbe()) {
      claim.add(OVERHEAD_BYTES + head.uri().length());
    }
    return new Accepted(
        route,
        params,
        new BodyCollector(head, route, claim),
        new RenderBudget(claim, limits.rendering(), route.role() == Role.READ && !route.isProbe()));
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

  /** Takes its date, once its last byte has been read. */
  void came(DatedReads reads) {
    if (!isReadOnly()) {
      arrived = reads.arrived();
    }
  }

  /** Takes a closer date, if it is its connection's last request and has yet to run. */
  void cameLast(DatedReads reads) {
    if (phase == Phase.READY && !isReadOnly()) {
      arrived = reads.narrowed(arrived);
    }
  }

  /** Answers with an error, unless there is an answer already. */
  void refuse(ApiException error) {
    if (phase == Phase.READING) {
      claim.release();
      answer(renderer.render(audit().noted(error)));
    }
  }

  private Audit audit() {
    Audit ofHandler = handlersAudit;
    return ofHandler != null ? ofHandler : new Audit(caller.user(), client, method.name(), uri);
  }

  private Reply render(Throwable failure) {
    return renderer.render(audit().noted(Errors.explain(failure)));
  }

  /** Runs the handler and renders its answer. {@code done} is called once, on any thread. */
  void run(Threads threads, Permit permit, Consumer<Reply> done) {
    phase = Phase.RUNNING;
    handlersAudit = audit();
    Accepted request = Objects.requireNonNull(accepted);
    Consumer<Reply> ending =
        request.route().isAudited() ? done.andThen(sent -> audit().ended(sent.status())) : done;
    Runnable handling = () -> handle(request, threads, permit, ending);
    boolean needsWorker =
        request.route().isBlocking()
            || request.body().isCompressed()
            || request.body().size() > INLINE_BODY_BYTES;
    // After every socket has been read, so that requests are parsed back to back, and a close that
    // came with this one has been seen.
    threads.io().execute(needsWorker ? () -> threads.workers().execute(handling) : handling);
  }

  private void handle(Accepted request, Threads threads, Permit permit, Consumer<Reply> done) {
    Futures.attempt(() -> callHandler(request, threads, permit))
        .whenComplete(
            (answer, failure) -> {
              if (failure != null) {
                done.accept(render(failure));
              } else if (renderer.isQuick(answer)) {
                done.accept(render(request, answer));
              } else {
                threads.runOnWorker(() -> done.accept(render(request, answer)));
              }
            });
  }

  private CompletableFuture<RestResponse> callHandler(
      Accepted request, Threads threads, Permit permit) {
    byte[] body = request.body().take();
    if (request.route().isAudited()) {
      audit().began(request.route().auditsBody() ? body : null);
    }
    key.require(); // A body can take long to come.
    if (request.route().isBlocking() && request.route().role() != Role.READ) {
      permit.require();
    }
    Executor home = request.route().isBlocking() ? threads.workers() : Runnable::run;
    try {
      return request
          .route()
          .handler()
          .handle(
              new RestRequest(
                  caller,
                  key,
                  audit(),
                  request.params(),
                  body,
                  startNanos,
                  arrived,
                  claim,
                  permit,
                  home,
                  threads.workers()));
    } catch (Error e) {
      return CompletableFuture.failedFuture(e); // A stack overflow must still get an answer.
    }
  }

  private Reply render(Accepted request, RestResponse answer) {
    try {
      if (request.route().role() == Role.READ) {
        key.require(); // It may have waited for long. A write's outcome must be told all the same.
      }
      return renderer.render(answer, allocator, request.allowance());
    } catch (RuntimeException | Error e) {
      return render(e);
    }
  }

  void answer(Reply rendered) {
    phase = Phase.ANSWERED;
    reply = rendered;
    accepted = null;
    RequestMetrics.record(routeName, rendered.status(), System.nanoTime() - startNanos);
  }

  /** The next part of the response. With the last, the request's memory is given back. */
  ByteBuf nextPiece() {
    Reply sending = Objects.requireNonNull(reply);
    String connection =
        keepAlive ? (oldProtocol ? "connection: keep-alive\r\n" : "") : "connection: close\r\n";
    ByteBuf piece = sending.isBegun() ? sending.next() : sending.first(connection, wantsBody);
    if (sending.isSent()) {
      claim.release();
    }
    return piece;
  }

  /** Whether some of the response has left, but not all. */
  boolean isBeingSent() {
    return reply != null && reply.isBegun() && !reply.isSent();
  }

  /** Frees what is held, because the connection has closed. A running handler keeps its claim. */
  void abandon() {
    if (phase == Phase.RUNNING) {
      Objects.requireNonNull(accepted).allowance().cancel();
    } else {
      claim.release();
    }
    if (reply != null) {
      reply.discard();
    }
  }

  Phase phase() {
    return phase;
  }

  /** Whether it changes nothing, so that it may run beside its neighbours in a pipeline. */
  boolean isReadOnly() {
    return accepted == null || accepted.route().role() == Role.READ;
  }

  /** Whether it was accepted and has no answer yet. A probe does not count. */
  boolean isWork() {
    return accepted != null && !accepted.route().isProbe();
  }

  boolean keepsAlive() {
    return keepAlive;
  }

  void closeAfterwards() {
    keepAlive = false;
  }
}
