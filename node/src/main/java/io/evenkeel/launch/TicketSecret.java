package io.evenkeel.launch;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.evenkeel.net.ClientTls;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import picocli.CommandLine.Option;

/**
 * The Kubernetes secret that keeps the tickets: a picocli group. A pod's mount of it is read-only,
 * and lags by a minute or so. So a ticket is deleted through the API, by a JSON patch, which is
 * applied whole or not at all.
 */
final class TicketSecret implements FoundingTickets.Keeper {
  private static final Duration CONNECT_LIMIT = Duration.ofSeconds(5);

  /** Longer than the API's own limit, since a ticket is lost with the reply to its deletion. */
  private static final Duration REPLY_LIMIT = Duration.ofSeconds(70);

  @Option(
      names = "--tickets-secret",
      required = true,
      paramLabel = "URL",
      description = "If --tickets is a mount of a Kubernetes secret, that secret's URL in the API.")
  private URI url = URI.create("");

  @Option(
      names = "--service-account",
      required = true,
      paramLabel = "DIR",
      description = "The folder with the token and ca.crt of an account that may patch it.")
  private Path account = Path.of("");

  @Override
  public boolean delete(Path ticket) throws IOException {
    if (!"https".equals(url.getScheme()) || url.getHost() == null) {
      throw new IOException("--tickets-secret must be an https URL, but is " + url);
    }
    String key = "/data/" + ticket.getFileName();
    ArrayNode patch = JsonNodeFactory.instance.arrayNode();
    patch
        .addObject()
        .put("op", "test")
        .put("path", key)
        .put("value", Base64.getEncoder().encodeToString(Files.readAllBytes(ticket)));
    patch.addObject().put("op", "remove").put("path", key);
    HttpResponse<String> reply = send(patch);
    return switch (reply.statusCode()) {
      case 200 -> true;
      case 404, 422 -> false; // The secret is gone, or no longer has this ticket.
      default -> throw new IOException(url + " gave " + reply.statusCode() + " " + reply.body());
    };
  }

  private HttpResponse<String> send(ArrayNode patch) throws IOException {
    HttpRequest request =
        HttpRequest.newBuilder(url)
            .timeout(REPLY_LIMIT)
            .header("Authorization", "Bearer " + Files.readString(account.resolve("token")).strip())
            .header("Content-Type", "application/json-patch+json")
            .method("PATCH", HttpRequest.BodyPublishers.ofString(patch.toString()))
            .build();
    try (HttpClient client =
        HttpClient.newBuilder()
            .sslContext(ClientTls.trusting(account.resolve("ca.crt")))
            .connectTimeout(CONNECT_LIMIT)
            .build()) {
      return client.send(request, HttpResponse.BodyHandlers.ofString());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
