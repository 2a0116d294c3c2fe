package io.evenkeel.tools.verify.clients;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.verify.history.AnchorQuestion;
import io.evenkeel.tools.verify.history.Event.Awaited;
import io.evenkeel.tools.verify.history.Event.Health;
import io.evenkeel.tools.verify.history.Event.Level;
import io.evenkeel.tools.verify.history.Event.Survey;
import io.evenkeel.tools.verify.history.Promise;
import io.evenkeel.tools.verify.history.WriteIntent;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Watches health and balance, and at the end waits for what a healthy cluster promises. */
public final class Observer {
  public static final Duration RECOVERY_LIMIT = Duration.ofMinutes(3);

  private static final Duration BALANCE_LIMIT = Duration.ofMinutes(1);
  private static final Request STATUS = Request.get("/_evenkeel/status");
  private static final int EXPORT_PAGE = 5_000;
  private static final int LEAST_MEAN = 32;
  private static final int LOOKS_PER_COUNT = 25;

  private static final int SURVEYED = 50;
  private static final int COUNTS_AT_ONCE = 16;

  private final Session session;
  private final Routers routers;
  private final Soundness soundness = new Soundness();
  private String lastSeen = "";
  private int healthyLooks;
  private int level;

  public Observer(Session session) {
    this.session = session;
    this.routers = session.routers();
  }

  /** The names of the servers that are up. */
  public static List<String> servers(Routers routers) {
    return names(status(routers), server -> isIn("up", server));
  }

  private static boolean isIn(String state, JsonNode server) {
    return server.path("state").asText().equals(state);
  }

  private static List<String> names(JsonNode status, Predicate<JsonNode> which) {
    return status
        .path("servers")
        .valueStream()
        .filter(which)
        .map(server -> server.path("name").asText())
        .toList();
  }

  /**
   * Records the worst word. Now and then it also counts that word on each server, once the cluster
   * has been healthy for longer than the indexes may trail.
   */
  void look() {
    int router = routers.any();
    JsonNode before = status(router);
    noteLevel(before.path("feature_level").asInt());
    boolean healthy = soundness.isHealthy(before, session.recorder().now());
    JsonNode balance = balance(router);
    JsonNode worst = balance.path("worst");
    String word = worst.path("word").asText();
    healthyLooks = healthy ? healthyLooks + 1 : 0;
    boolean counts = healthy && healthyLooks % LOOKS_PER_COUNT == 0 && !word.isEmpty();
    double counted = counts && !session.listings().isGuest() ? countedRatio(worst) : 0;
    healthy &= soundness.isHealthy(status(router), session.recorder().now());
    double ratio = worst.path("ratio").asDouble();
    long moved = balance.path("moved").asLong();
    boolean filling = Soundness.anyFills(before) || !balance.path("filling").isEmpty();
    boolean partial = !balance.has("missing") || !balance.path("missing").isEmpty();
    long now = session.recorder().now();
    session.recorder().add(new Health(now, healthy, word, ratio, counted, moved, filling, partial));
    if (healthyLooks % LOOKS_PER_COUNT == 1) {
      survey();
    }
  }

  private void noteLevel(int seen) {
    if (seen > level) {
      level = seen;
      session.recorder().add(new Level(session.recorder().now(), seen));
    }
  }

  /** Records who serves the anchors that the pages of a census hold. */
  private void survey() {
    if (session.listings().isGuest()) {
      return;
    }
    List<String> servers = servers(routers);
    var owners = new TreeMap<Integer, String>();
    var highest = AnchorQuestion.highest(session.listings().anchors(), SURVEYED, false);
    servers.stream()
        .gather(
            Gatherers.mapConcurrent(
                COUNTS_AT_ONCE, server -> Map.entry(server, hitsOn(server, highest))))
        .forEach(hits -> hits.getValue().forEach(hit -> owners.put(hit, hits.getKey())));
    session.recorder().add(new Survey(session.recorder().now(), servers, owners));
  }

  private List<Integer> hitsOn(String server, AnchorQuestion question) {
    var request =
        Request.post(
            onlyOn(server, session.listings().index(), "/_search"),
            session.listings().census(question));
    return Session.anchors(routers.send(request).body());
  }

  private static String onlyOn(String server, String index, String endpoint) {
    return whole(index, endpoint) + "&preference=_only_nodes:" + Request.escape(server);
  }

  private static String whole(String index, String endpoint) {
    return "/" + Request.escape(index) + endpoint + "?allow_partial_search_results=false";
  }

  /** Run once writes have stopped. The reads that it makes are checked like any others. */
  public void settle() {
    if (await(Promise.RECOVERS, "green on every router", RECOVERY_LIMIT, this::allGreen)) {
      await(Promise.RECOVERS, "every coordinator to vote", RECOVERY_LIMIT, this::allVote);
      Wait.sleep(Duration.ofSeconds(2));
      survey();
      await(Promise.RECOVERS, "every listing read in full", RECOVERY_LIMIT, this::readAll);
      if (!session.listings().isGuest()) {
        var exporter = new Exporter(session);
        await(Promise.RECOVERS, "a whole export", RECOVERY_LIMIT, () -> exporter.step(EXPORT_PAGE));
        await(Promise.LEVELLED, "balance in the real indexes", BALANCE_LIMIT, this::isBalanced);
        await(Promise.COUNTED, "counts that agree with them", BALANCE_LIMIT, this::countsAgree);
      }
    }
  }

  private boolean await(Promise promise, String what, Duration limit, BooleanSupplier condition) {
    lastSeen = "";
    boolean came = Wait.until(limit, condition);
    String detail = "waited up to %d s for %s. %s".formatted(limit.toSeconds(), what, lastSeen);
    session.recorder().add(new Awaited(session.recorder().now(), promise, came, detail));
    return came;
  }

  private boolean allGreen() {
    return IntStream.range(0, routers.count()).allMatch(this::isGreen);
  }

  private boolean isGreen(int router) {
    JsonNode health = routers.send(router, Request.get("/_cluster/health")).body();
    lastSeen = health.path("problems").toString();
    return health.path("status").asText().equals("green");
  }

  private boolean allVote() {
    JsonNode status = status(routers);
    lastSeen = status.path("coordinators").toString();
    return Soundness.allVote(status);
  }

  private boolean readAll() {
    var everything = AnchorQuestion.highest(session.listings().anchors(), 10, true);
    return IntStream.range(0, routers.count())
        .allMatch(
            router ->
                session.census(router, everything, true).complete()
                    && session.blocks().stream()
                        .allMatch(
                            block ->
                                session.get(router, block)
                                    && session
                                        .search(router, block, WriteIntent.ANY_SHADE)
                                        .complete()));
  }

  /** The cluster's own figure must hold, and so must a count of every word on each server. */
  private boolean isBalanced() {
    JsonNode worst = balance(routers.any()).path("worst");
    double counted = worst.has("word") ? countedRatio(worst) : 0;
    List<String> uneven =
        Listings.vocabulary()
            .filter(word -> countedRatio(session.listings().index(), word) > Health.PROMISED_RATIO)
            .toList();
    lastSeen = "Worst: %s, counted as %.2fx. Above 1.3x: %s".formatted(worst, counted, uneven);
    return counted > 0
        && uneven.isEmpty()
        && Math.max(counted, worst.path("ratio").asDouble()) <= Health.PROMISED_RATIO;
  }

  private boolean countsAgree() {
    return Stream.concat(Stream.of(Listings.NESTED_WORD), Listings.vocabulary().limit(1))
        .allMatch(this::countsAgree);
  }

  /** Other runs may still be writing, so a count need only lie between two real ones. */
  private boolean countsAgree(String word) {
    String index = session.listings().index();
    var request =
        Request.get("/_evenkeel/balance?index=%s&word=%s".formatted(index, Request.escape(word)));
    for (String server : servers(routers)) {
      long before = count(server, index, word);
      long reported = routers.send(request).body().path("counts").path(server).asLong(-1);
      long after = count(server, index, word);
      lastSeen = "%s reports %d for %s, and has %d".formatted(server, reported, word, after);
      if (reported < Math.max(0, Math.min(before, after)) || reported > Math.max(before, after)) {
        return false;
      }
    }
    return true;
  }

  private double countedRatio(JsonNode reported) {
    return countedRatio(reported.path("index").asText(), reported.path("word").asText());
  }

  /**
   * Returns 0 if some server could not be counted, or the word is too rare for the promise. A
   * listing that moves between two servers' counts may be in neither, so the whole index is counted
   * before and after, and the mean is of the highest total. A server that is draining or has no
   * group is in the maximum, but not in the mean.
   */
  private double countedRatio(String index, String word) {
    JsonNode status = status(routers);
    List<String> sharing =
        names(status, each -> isIn("up", each) && each.path("groups").asInt() > 0);
    List<String> leaving =
        names(
            status,
            each ->
                (isIn("up", each) || isIn("draining", each))
                    && !sharing.contains(each.path("name").asText()));
    String all = whole(index, "/_count");
    long before = count(all, word);
    LongSummaryStatistics counts = counts(sharing, index, word);
    LongSummaryStatistics others = counts(leaving, index, word);
    double total = Math.max(counts.getSum(), Math.max(before, count(all, word)) - others.getSum());
    counts.combine(others);
    return sharing.isEmpty() || counts.getMin() < 0 || total / sharing.size() < LEAST_MEAN
        ? 0
        : counts.getMax() / (total / sharing.size());
  }

  private LongSummaryStatistics counts(List<String> servers, String index, String word) {
    return servers.stream()
        .gather(Gatherers.mapConcurrent(COUNTS_AT_ONCE, server -> count(server, index, word)))
        .mapToLong(count -> count)
        .summaryStatistics();
  }

  /** Returns -1 if the server's listings could not all be counted. */
  private long count(String server, String index, String word) {
    return count(onlyOn(server, index, "/_count"), word);
  }

  private long count(String path, String word) {
    var request = Request.post(path, "{\"query\": " + Listings.having(word) + "}");
    return routers.send(request).body().path("count").asLong(-1);
  }

  private static JsonNode status(Routers routers) {
    return routers.send(STATUS).body();
  }

  private JsonNode status(int router) {
    return routers.send(router, STATUS).body();
  }

  private JsonNode balance(int router) {
    return routers.send(router, Request.get("/_evenkeel/balance")).body();
  }
}
