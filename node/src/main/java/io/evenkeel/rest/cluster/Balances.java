package io.evenkeel.rest.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.map.Health;
import io.evenkeel.placement.Balance;
import io.evenkeel.placement.BalanceClient;
import io.evenkeel.placement.bank.Lapse;
import io.evenkeel.placement.report.History;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.rest.Checkups.Checkup;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.index.IndexExpression;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import java.time.Duration;
import java.util.List;

/** The endpoints that show how level the words are. */
public final class Balances {
  private static final int MAX_WORDS = 10_000;
  private static final int MAX_HEAT_MAP_SIDE = 200;

  private final BalanceClient client;
  private final Indexes indexes;

  public Balances(BalanceClient client, Indexes indexes) {
    this.indexes = indexes;
    this.client = client;
  }

  public List<Route> routes() {
    return List.of(
        Route.blocking("balance", Role.READ, this::balance)
            .on("GET", "/_evenkeel/balance")
            .params("size", "word", "index"),
        Route.blocking("heat_map", Role.READ, this::heatMap)
            .on("GET", "/_evenkeel/balance/heatmap")
            .params("words", "rows"));
  }

  /** Adds what is wrong with the cluster to a reply, with the words that no move can level. */
  static void putProblems(ObjectNode body, Checkup checkup, Coordination coordination) {
    Health health = checkup.health();
    List<String> unlevelable = coordination.unlevelable(patienceForWords(health)).join();
    ArrayNode all = body.putArray("problems");
    health.problems().forEach(all::add);
    if (!unlevelable.isEmpty()) {
      all.add(Lapse.ofUnlevelable(unlevelable));
    }
    ArrayNode words = body.putArray("unlevelable_words");
    unlevelable.forEach(words::add);
    checkup.notices().forEach(notice -> body.withArrayProperty("notices").add(notice));
  }

  /** An empty list says that all words are level, so only a root that may be silent is hurried. */
  static Duration patienceForWords(Health health) {
    boolean rootAnswered =
        health.status() == Health.Status.GREEN
            || health.problems().stream().anyMatch(each -> each.startsWith(Lapse.OF_WORDS));
    return Duration.ofMillis(rootAnswered ? 3_000 : 250);
  }

  private RestResponse balance(RestRequest request) {
    Params params = request.params();
    if (params.has("word")) {
      return RestResponse.ok(Json.MAPPER.valueToTree(client.word(keyOf(params)).join()));
    }
    int size = params.count("size", 10, MAX_WORDS);
    return RestResponse.ok(describe(client.balance(Math.max(1, size)).join(), size));
  }

  /** The index need not be named unless there are several. */
  private long keyOf(Params params) {
    List<OpenIndex> selected = indexes.select(IndexExpression.of(params)).join();
    if (selected.size() > 1) {
      throw ApiException.badRequest("[index] must name one of " + OpenIndex.names(selected));
    }
    Schema schema = selected.isEmpty() ? Indexes.NO_SCHEMA : selected.getFirst().schema();
    return schema.keyOf(params.require("word"));
  }

  private static ObjectNode describe(Balance balance, int size) {
    ObjectNode body =
        Json.object()
            .put("tracked", balance.tracked())
            .put("floor", Means.FLOOR)
            .put(
                "ratio_from_32", balance.words().isEmpty() ? 0 : balance.words().getFirst().ratio())
            .put("steered", balance.steered())
            .put("moved", balance.moved())
            .put("waited", balance.waited());
    body.set(
        "worst",
        balance.words().isEmpty() ? body.nullNode() : describe(balance.words().getFirst()));
    body.putArray("words")
        .addAll(balance.words().stream().limit(size).map(Balances::describe).toList());
    ArrayNode history = body.putArray("history");
    for (History.Sample sample : balance.history()) {
      history
          .addObject()
          .put("seconds_ago", sample.secondsAgo())
          .put("ratio", sample.ratio())
          .put("moved", sample.moved());
    }
    return body.putPOJO("missing", balance.missing()).putPOJO("filling", balance.filling());
  }

  private static ObjectNode describe(Balance.Word word) {
    return Json.object()
        .put("index", word.index())
        .put("word", word.word())
        .put("server", word.server())
        .put("mean", word.mean())
        .put("max", word.max())
        .put("ratio", word.ratio());
  }

  private RestResponse heatMap(RestRequest request) {
    int words = request.params().count("words", 24, MAX_HEAT_MAP_SIDE);
    int rows = Math.max(1, request.params().count("rows", 48, MAX_HEAT_MAP_SIDE));
    return RestResponse.ok(Json.MAPPER.valueToTree(client.heatMap(words, rows).join()));
  }
}
