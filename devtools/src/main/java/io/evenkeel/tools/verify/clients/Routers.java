package io.evenkeel.tools.verify.clients;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.verify.history.Event;
import io.evenkeel.tools.verify.history.Event.Call;
import io.evenkeel.tools.verify.history.Recorder;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** Times requests to a chosen router. A failure is a status, not an exception. Thread-safe. */
public final class Routers implements AutoCloseable {
  /** The body is missing if there was no reply. */
  public record Reply(Call call, JsonNode body) {
    public boolean ok() {
      return call.status() / 100 == 2;
    }
  }

  private static final Set<String> UNKNOWN_OUTCOMES =
      Set.of(
          "write_outcome_unknown_exception",
          "change_outcome_unknown_exception",
          "partially_applied_exception");

  private final List<ClusterClient> clients;
  private final List<URI> urls;
  private final Recorder clock;

  public Routers(Endpoint endpoint, Recorder clock) {
    clients = endpoint.urls().stream().map(url -> new ClusterClient(endpoint.only(url))).toList();
    urls = endpoint.urls();
    this.clock = clock;
  }

  /** Opens a connection of its own to a router of a local cluster. */
  Connection connect(int router) {
    return new Connection(router, urls.get(router), clock);
  }

  public int count() {
    return clients.size();
  }

  public int any() {
    return ThreadLocalRandom.current().nextInt(count());
  }

  public Reply send(Request request) {
    return send(any(), request);
  }

  public Reply send(int router, Request request) {
    long start = clock.now();
    try {
      Response response = clients.get(router).send(request);
      long end = clock.now();
      JsonNode body = response.json();
      return new Reply(new Call(router, start, end, statusOf(response.status(), body)), body);
    } catch (CommandException failure) {
      int status = ClusterClient.neverSent(failure) ? Event.NOT_SENT : Event.NO_REPLY;
      return new Reply(new Call(router, start, clock.now(), status), MissingNode.getInstance());
    }
  }

  /** The status to record for a reply or a bulk item. Errors are told apart by their types. */
  static int statusOf(int status, JsonNode body) {
    String type = body.at("/error/type").asText();
    if (status == 503 && type.equals("node_closed_exception")) {
      return Event.NOT_SENT;
    }
    boolean explained = UNKNOWN_OUTCOMES.contains(type);
    return status == Event.UNKNOWN && !explained ? Event.BROKEN : status;
  }

  @Override
  public void close() {
    clients.forEach(ClusterClient::close);
  }
}
