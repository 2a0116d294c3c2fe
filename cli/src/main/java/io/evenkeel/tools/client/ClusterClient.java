package io.evenkeel.tools.client;

import io.evenkeel.net.ClientTls;
import io.evenkeel.runtime.CommandException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Sends requests to an endpoint's URLs in turn. It never resends a write. Thread-safe. */
public final class ClusterClient implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final Request PROBE = Request.head("/").withTimeout(CONNECT_TIMEOUT);

  private final HttpClient http;
  private final Urls urls;
  private final @Nullable String authorization;

  public ClusterClient(Endpoint endpoint) {
    var builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    if (endpoint.authority() != null) {
      builder.sslContext(ClientTls.trusting(endpoint.authority()));
    }
    http = builder.build();
    authorization = endpoint.authorization();
    urls =
        new Urls(
            endpoint.urls().stream().map(url -> url.toString().replaceFirst("/+$", "")).toList(),
            base -> http.sendAsync(build(PROBE, base), BodyHandlers.discarding()));
  }

  /** A client that uses each of several URLs only once that has answered. */
  static ClusterClient wary(Endpoint endpoint) {
    var client = new ClusterClient(endpoint);
    client.urls.suspectAll();
    return client;
  }

  /** Completes with the reply, whatever its status, or fails with an {@link IOException}. */
  public CompletableFuture<Response> sendAsync(Request request) {
    return sendAsync(request, urls.next().getFirst());
  }

  /** The same, but out of turn. Numbers in a row go to different URLs, and wrap round. */
  public CompletableFuture<Response> sendAsync(Request request, int urlNumber) {
    return sendAsync(request, urls.numbered(urlNumber));
  }

  private CompletableFuture<Response> sendAsync(Request request, String base) {
    return http.sendAsync(build(request, base), BodyHandlers.ofByteArray())
        .thenApply(ClusterClient::response);
  }

  /**
   * Waits for the reply, whatever its status. A URL that takes no connection is passed over. After
   * a timeout, so is every one that does not answer a probe.
   *
   * @throws CommandException if there is no reply; its cause is the {@link IOException}
   */
  public Response send(Request request) {
    urls.firstAnswer().join();
    List<String> bases = urls.next();
    for (int tried = 1; ; tried++) {
      String base = bases.get(tried - 1);
      HttpRequest built = build(request, base);
      long sentAtNanos = System.nanoTime();
      try {
        return response(http.send(built, _ -> new WatchedBody(request.timeout())));
      } catch (IOException e) {
        if (e instanceof HttpTimeoutException) {
          urls.timedOut(base, sentAtNanos);
        }
        if (!neverSent(e) || tried == bases.size()) {
          throw new CommandException(explain(built.uri(), e), e);
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new CommandException("Interrupted while waiting for the cluster.", e);
      }
    }
  }

  /** Gives the URLs that have timed out their turns again, as when the others do no better. */
  public void endRests() {
    urls.endRests();
  }

  /** Gives the next turn to any of the URLs that are due one. */
  public void shuffleTurns() {
    urls.shuffleTurns();
  }

  /** Whether a failure proves that the request reached nobody. */
  public static boolean neverSent(Throwable failure) {
    return failure instanceof ConnectException
        || failure instanceof HttpConnectTimeoutException
        || (failure.getCause() != null && neverSent(failure.getCause()));
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private static Response response(HttpResponse<byte[]> reply) {
    return new Response(reply.statusCode(), reply.body());
  }

  private HttpRequest build(Request request, String base) {
    var builder = HttpRequest.newBuilder(URI.create(base + request.path()));
    builder.timeout(request.timeout());
    if (request.body().length == 0) {
      builder.method(request.method(), BodyPublishers.noBody());
    } else {
      builder.method(request.method(), BodyPublishers.ofByteArray(request.body()));
      builder.header("Content-Type", request.contentType());
    }
    if (authorization != null) {
      builder.header("Authorization", authorization);
    }
    return builder.build();
  }

  private static String explain(URI uri, IOException failure) {
    String router = uri.getScheme() + "://" + uri.getAuthority();
    if (neverSent(failure)) {
      return "Nothing is listening at " + router + "; check --url and that the cluster is up.";
    }
    return switch (failure) {
      case HttpTimeoutException _ -> router + " did not answer in time.";
      case SSLException _ ->
          "No trusted TLS connection to %s (%s); check --url and --ca."
              .formatted(router, failure.getMessage());
      default -> "The connection to " + router + " broke (" + failure.getMessage() + ").";
    };
  }
}
