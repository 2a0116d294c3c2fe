package io.evenkeel.verify.clients;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.client.Request;
import io.evenkeel.local.Wait;
import io.evenkeel.verify.history.Change;
import io.evenkeel.verify.history.Event.Awaited;
import io.evenkeel.verify.history.Event.Health;
import io.evenkeel.verify.history.Promise;
import io.evenkeel.verify.history.Question;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Watches health and balance, and at the end waits for what a healthy cluster promises. */
public final class Observer {
  public static final Duration RECOVERY_LIMIT = Duration.ofMinutes(3);

  private static final Duration BALANCE_LIMIT = Duration.ofMinutes(1);
  private static final double PROMISED_RATIO = 1.3;

  private final Session session;
  private final Routers routers;
  private String lastSeen = "";

  public Observer(Session session) {
    this.session = session;
    this.routers = session.routers();
  }

  /** The names of the servers that are up. */
  public static List<String> servers(Routers routers) {
    return status(routers)
        .path("servers")
        .valueStream()
        .filter(server -> server.path("state").asText().equals("up"))
        .map(server -> server.path("name").asText())
        .toList();
  }

  void look() {
    String status = health(routers.any()).path("status").asText();
    JsonNode balance = balance();
    double ratio = balance.at("/worst/ratio").asDouble();
    session
        .recorder()
        .add(new Health(session.recorder().now(), status, ratio, balance.path("moved").asLong()));
  }

  /** Run once writes have stopped. The reads that it makes are checked like any others. */
  public void settle() {
    if (await(Promise.RECOVERS, "green on every router", RECOVERY_LIMIT, this::isGreen)) {
      await(Promise.RECOVERS, "every coordinator to vote", RECOVERY_LIMIT, this::allVote);
      Wait.sleep(Duration.ofSeconds(2));
      await(Promise.RECOVERS, "every listing read in full", RECOVERY_LIMIT, this::readAll);
      await(Promise.BALANCED, "balance in the real indexes", BALANCE_LIMIT, this::isBalanced);
    }
  }

  private boolean await(Promise promise, String what, Duration limit, BooleanSupplier condition) {
    lastSeen = "";
    boolean came = Wait.until(limit, condition);
    String detail = "waited up to %d s for %s. %s".formatted(limit.toSeconds(), what, lastSeen);
    session.recorder().add(new Awaited(session.recorder().now(), promise, came, detail));
    return came;
  }

  private boolean isGreen() {
    return IntStream.range(0, routers.count())
        .mapToObj(this::health)
        .allMatch(
            health -> {
              lastSeen = health.path("problems").toString();
              return health.path("status").asText().equals("green");
            });
  }

  private boolean allVote() {
    JsonNode coordinators = status(routers).path("coordinators");
    lastSeen = coordinators.toString();
    return !coordinators.isEmpty()
        && coordinators.valueStream().allMatch(each -> each.path("working").asBoolean());
  }

  private boolean readAll() {
    var everything = new Question(session.listings().anchors(), Question.ALL, 10, true);
    return IntStream.range(0, routers.count())
        .allMatch(
            router ->
                session.census(router, everything).complete()
                    && session.blocks().stream()
                        .allMatch(
                            block ->
                                session.get(router, block)
                                    && session.search(router, block, Change.ANY_SHADE).complete()));
  }

  /** The cluster's own figure must hold, and so must a count of its worst word on each server. */
  private boolean isBalanced() {
    JsonNode balance = balance();
    JsonNode worst = balance.path("worst");
    lastSeen = "Tracked: %s, worst: %s.".formatted(balance.path("tracked"), worst);
    if (!worst.has("word") || worst.path("ratio").asDouble() > PROMISED_RATIO) {
      return false;
    }
    LongSummaryStatistics counts =
        servers(routers).stream()
            .mapToLong(server -> count(server, worst.path("word").asText()))
            .summaryStatistics();
    lastSeen += " Counted: " + counts;
    return counts.getMin() >= 0
        && counts.getMax() > 0
        && counts.getMax() <= PROMISED_RATIO * counts.getAverage();
  }

  /** Returns -1 if the server's listings could not all be counted. */
  private long count(String server, String word) {
    String[] parts = word.split("=", 2);
    var term = parts.length == 2 ? Map.of(parts[0], parts[1]) : Map.of("text", word);
    String path =
        Session.INDEX
            + "/_count?allow_partial_search_results=false&preference=_only_nodes:"
            + Request.escape(server);
    var request = Request.post(path, Map.of("query", Map.of("term", term)));
    return routers.send(request).body().path("count").asLong(-1);
  }

  private static JsonNode status(Routers routers) {
    return routers.send(Request.get("/_evenkeel/status")).body();
  }

  private JsonNode health(int router) {
    return routers.send(router, Request.get("/_cluster/health")).body();
  }

  private JsonNode balance() {
    return routers.send(Request.get("/_evenkeel/balance?size=1")).body();
  }
}
