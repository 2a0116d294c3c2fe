package io.evenkeel.http;

import io.evenkeel.rest.RawJson;
import io.evenkeel.runtime.Arrived;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Permit;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A listening server with routes that echo, hold or fail, and a client of it. */
@Timeout(60)
abstract class EchoingServer {
  static final int LIMIT = 300_000;
  static final int CONNECTIONS = 8;
  private static final int IO_THREADS = 3;
  static final Duration LONG = Duration.ofMinutes(5);

  final BlockingQueue<CompletableFuture<RestResponse>> held = new LinkedBlockingQueue<>();
  final BlockingQueue<Permit> permits = new LinkedBlockingQueue<>();
  final MemoryBudget budget = new MemoryBudget(700_000);
  final ExecutorService workers = Executors.newVirtualThreadPerTaskExecutor();
  final AtomicLong nanos = new AtomicLong();
  final Departure departure = new Departure(nanos::get);
  List<Route> routes;
  HttpServer server;
  RawClient client;

  @BeforeEach
  void start() throws IOException {
    routes =
        List.of(
            Route.immediate("large", Role.READ, EchoingServer::large).on("GET", "/_large/{mib}"),
            Route.immediate("report", Role.WRITE, EchoingServer::large).on("POST", "/_large/{mib}"),
            Route.immediate(
                    "echo",
                    Role.READ,
                    request -> RestResponse.json(200, json -> RawJson.write(json, request.body())))
                .on("POST", "/_echo")
                .body(LIMIT),
            Route.immediate(
                    "id",
                    Role.READ,
                    request -> RestResponse.text(200, request.params().require("id")))
                .on("GET", "/{index}/_doc/{id}"),
            Route.immediate("busy", Role.READ, EchoingServer::busy).on("GET", "/_busy/{mark}"),
            Route.probe("ready", "/_ready", () -> !departure.hasBegun()),
            Route.of("permit", Role.WRITE, this::holdPermit).on("POST", "/_permit"),
            Route.immediate("bounds", Role.WRITE, EchoingServer::bounds)
                .on("POST", "/_bounds")
                .body(1 << 20),
            Route.immediate("stall", Role.READ, this::stall).on("GET", "/_stall"),
            Route.of("slow_read", Role.READ, _ -> hold()).on("GET", "/_slow"),
            Route.of("slow_write", Role.WRITE, _ -> hold()).on("POST", "/_slow").body(LIMIT),
            Route.blocking(
                    "broken",
                    Role.READ,
                    _ -> {
                      throw new IllegalStateException("secret");
                    })
                .on("GET", "/_broken"));
    listen(budget, LONG, LONG);
  }

  void listen(MemoryBudget memory, Duration patience, Duration other) throws IOException {
    if (server != null) {
      client.close();
      server.close();
    }
    var limits = new HttpLimits(memory, CONNECTIONS, IO_THREADS, patience, other, other, other);
    server =
        HttpServer.start(
            new HttpSettings("127.0.0.1", 0, null), routes, workers, limits, departure);
    client = new RawClient(server.port());
  }

  /** Holds up the thread that serves the connection, and names it. */
  private static RestResponse busy(RestRequest request) {
    LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
    return RestResponse.text(
        200, request.params().require("mark") + " " + Thread.currentThread().getName());
  }

  private static RestResponse bounds(RestRequest request) {
    Arrived came = request.arrived();
    return RestResponse.text(200, came.earliestNanos() + " " + came.latestNanos());
  }

  /** Holds up the thread that serves the connection until the test lets it go on. */
  private RestResponse stall(RestRequest request) {
    hold().join();
    return RestResponse.text(200, "");
  }

  static RestResponse large(RestRequest request) {
    long mib = request.params().number("mib", 0);
    return RestResponse.object(
        200,
        json -> {
          for (long i = 0; i < mib; i++) {
            json.writeStringField("text", "x".repeat(1 << 20));
          }
        });
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    server.close();
    workers.close();
  }

  private CompletableFuture<RestResponse> holdPermit(RestRequest request) {
    permits.add(request.permit());
    return hold();
  }

  private CompletableFuture<RestResponse> hold() {
    var future = new CompletableFuture<RestResponse>();
    held.add(future);
    return future;
  }

  static byte[] gzip(byte[] plain) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(plain);
    }
    return packed.toByteArray();
  }
}
