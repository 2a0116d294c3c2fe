package io.evenkeel.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.function.BiFunction;

/** A scripted HTTP server, for answers that a real cluster cannot be made to give on cue. */
public final class StubServer implements AutoCloseable {
  public record Reply(int status, String contentType, String body) {
    public static Reply json(int status, Object body) {
      return new Reply(status, "application/json", body.toString());
    }
  }

  private final HttpServer server;

  /** The script gets each request's path and body, one request at a time. */
  public StubServer(BiFunction<String, String, Reply> script) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> answer(exchange, script));
    server.start();
  }

  public URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static void answer(HttpExchange exchange, BiFunction<String, String, Reply> script)
      throws IOException {
    try (exchange) {
      String request = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      Reply reply = script.apply(exchange.getRequestURI().getPath(), request);
      exchange.getResponseHeaders().set("Content-Type", reply.contentType());
      exchange.sendResponseHeaders(reply.status(), 0);
      exchange.getResponseBody().write(reply.body().getBytes(UTF_8));
    }
  }
}
