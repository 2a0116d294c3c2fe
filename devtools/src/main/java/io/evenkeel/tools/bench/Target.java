package io.evenkeel.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.bench.oracle.TimedReply;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.corpus.Advert;
import io.evenkeel.tools.corpus.Corpus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The index under test, and all that differs between the engines. Thread-safe. */
public final class Target implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int TRIES = 30;

  private final Endpoint endpoint;
  private final ClusterClient client;
  private final PooledClient writes;
  private final AtomicInteger bulks = new AtomicInteger();
  private final String index;
  private final @Nullable String searchTimeout;
  private final boolean isOpenSearch;

  public Target(Endpoint endpoint, String index) {
    this(endpoint, index, null);
  }

  /** Every search carries the timeout, if there is one. */
  Target(Endpoint endpoint, String index, @Nullable String searchTimeout) {
    this.searchTimeout = searchTimeout;
    this.endpoint = endpoint;
    this.index = index;
    client = new ClusterClient(endpoint);
    String tagline = client.send(Request.get("/")).orThrow().json().path("tagline").asText();
    isOpenSearch = tagline.startsWith("The OpenSearch Project");
    writes = new PooledClient(endpoint, "write");
  }

  /** Waits for a cluster that may not be listening yet to turn green. */
  static void awaitCluster(Endpoint endpoint, Duration limit) {
    try (var client = new ClusterClient(endpoint)) {
      if (!Wait.until(limit, () -> isGreen(client))) {
        throw new CommandException("The cluster was not green within " + limit.toSeconds() + " s.");
      }
    }
  }

  private static boolean isGreen(ClusterClient client) {
    try {
      return client.send(Request.get("/_cluster/health?wait_for_status=green&timeout=1s")).ok();
    } catch (CommandException unreachable) {
      return false;
    }
  }

  String engine() {
    return isOpenSearch ? "OpenSearch" : "Evenkeel";
  }

  Endpoint endpoint() {
    return endpoint;
  }

  public ClusterClient client() {
    return client;
  }

  /** Sends a bulk to the next URL. Completes with the reply, whatever its status. */
  CompletableFuture<Response> sendBulk(Request bulk) {
    return writes.send(bulks.getAndIncrement(), bulk);
  }

  /** A path below the index's own. */
  public String path(String rest) {
    return "/" + Request.escape(index) + rest;
  }

  boolean isOpenSearch() {
    return isOpenSearch;
  }

  /** A user keeps to one preference, or OpenSearch's replicas would show old after new. */
  String searchPath(int user) {
    return path("/_search?preference=user-" + user)
        + (searchTimeout == null ? "" : "&timeout=" + Request.escape(searchTimeout))
        + (isOpenSearch ? "&max_concurrent_shard_requests=32" : "");
  }

  boolean exists() {
    return client.send(Request.head(path(""))).ok();
  }

  void delete() {
    client.send(Request.delete(path(""))).orThrow();
  }

  /** Creates the index, unless another part has. Only OpenSearch is given the layout. */
  public void create(int shards, int replicas) {
    String settings = isOpenSearch ? openSearchSettings(shards, replicas) : "{}";
    String body = "{\"settings\": " + settings + ", \"mappings\": " + Corpus.mapping() + "}";
    Response reply = client.send(Request.put(path(""), body));
    if (!reply.ok() && !exists()) {
      reply.orThrow();
    }
  }

  /** The best that we know for this job while writes still show within two seconds. */
  private static String openSearchSettings(int shards, int replicas) {
    return """
        {"number_of_shards": %d, "number_of_replicas": %d, "refresh_interval": "500ms",
         "merge_on_flush.enabled": false, "search.concurrent_segment_search.mode": "none",
         "translog.flush_threshold_size": "1gb"}"""
        .formatted(shards, replicas);
  }

  /** Waits until every copy is in place. */
  void awaitGreen() {
    String health = "/_cluster/health" + (isOpenSearch ? path("") : "");
    var request = Request.get(health + "?wait_for_status=green&timeout=170s");
    if (!client.send(request.withTimeout(PATIENCE)).ok()) {
      throw new CommandException("The cluster did not turn green; has it a node for each replica?");
    }
  }

  void refresh() {
    insist(Request.post(path("/_refresh")).withTimeout(PATIENCE), Response::ok).orThrow();
  }

  long count() {
    return TimedReply.total(search("{\"size\": 0, \"track_total_hits\": true}"));
  }

  /** The number of the last add or edit that an earlier run left in the index. */
  long lastRevision() {
    JsonNode newest =
        search("{\"size\": 1, \"track_total_hits\": true, \"sort\": [{\"revision\": \"desc\"}]}");
    return newest.at("/hits/hits/0/_source/revision").asLong();
  }

  /** The names of Evenkeel's servers, oldest first. */
  List<String> servers() {
    JsonNode status = insist(Request.get("/_evenkeel/status"), Response::ok).orThrow().json();
    return status.path("servers").valueStream().map(each -> each.path("name").asText()).toList();
  }

  /** The numbers of up to that many loaded listings that a server serves and nobody has edited. */
  LongStream uneditedOn(String server, int count) {
    String only = path("/_search?preference=_only_nodes:" + Request.escape(server));
    String body =
        """
        {"query": {"term": {"revision": 0}}, "_source": false, "track_total_hits": true, "size": %d}"""
            .formatted(count);
    return search(only, body).at("/hits/hits").findValuesAsText("_id").stream()
        .mapToLong(Advert::number);
  }

  private JsonNode search(String body) {
    return search(searchPath(0), body);
  }

  private JsonNode search(String path, String body) {
    Predicate<Response> complete = reply -> reply.ok() && TimedReply.isComplete(reply.json());
    JsonNode answer = insist(Request.post(path, body), complete).orThrow().json();
    if (!TimedReply.isComplete(answer)) {
      throw new CommandException("The cluster's answers are incomplete; check its health.");
    }
    return answer;
  }

  /**
   * A large cluster's first searches can time out, and that should not end a run before it starts.
   */
  private Response insist(Request request, Predicate<Response> isGood) {
    Response reply = client.send(request);
    for (int tries = 1; tries < TRIES && !isGood.test(reply); tries++) {
      Waits.pause(Duration.ofSeconds(1));
      reply = client.send(request);
    }
    return reply;
  }

  @Override
  public void close() {
    writes.close();
    client.close();
  }
}
