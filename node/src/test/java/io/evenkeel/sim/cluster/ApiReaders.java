package io.evenkeel.sim.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.SimHttp.Call;
import io.evenkeel.sim.cluster.RaceHistory.Look;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** Clients that get and search through the API, and hand all that they see to the histories. */
final class ApiReaders {
  static final String PARTIAL = "searches that name a server";
  static final String EXPORTED = "exports checked";
  static final String COUNTED = "counts checked";
  static final String REFUSED = "gets and searches refused";

  private static final String CONTESTED = "{\"term\": {\"kind\": \"contested\"}}";

  /**
   * A search for the ids.
   *
   * @param word that their titles must have, or empty
   */
  private record Query(Collection<RaceHistory> ids, String word, int size, boolean facets) {}

  private final SimCluster cluster;
  private final ApiClient client;
  private final Tally tally;

  ApiReaders(SimCluster cluster, ApiClient client, Tally tally) {
    this.cluster = cluster;
    this.client = client;
    this.tally = tally;
  }

  void get(ApiIndex index, RaceHistory id) {
    look(
        index,
        new Call("GET", "/" + index.name + "/_doc/" + id.id, ""),
        false,
        (reply, look) -> {
          if (reply.required("found").asBoolean()) {
            id.shown(reply, look);
          } else {
            id.absent(look);
          }
          tally.count(Tally.READ);
        });
  }

  /** Exports the index a small page at a time, so that groups can split between its pages. */
  void export(ApiIndex index) {
    exportPage(index, "", new HashSet<>(), cluster.world.nowNanos());
  }

  private void exportPage(ApiIndex index, String cursor, Set<String> seen, long fromNanos) {
    look(
        index,
        new Call("GET", "/" + index.name + "/_export?size=50" + cursor, ""),
        false,
        (reply, look) -> {
          for (JsonNode listing : reply.required("listings")) {
            String id = listing.required("_id").asText();
            Violation.unless(seen.add(id), () -> "an export has " + id + " twice");
            index.byId.get(id).counted(listing.requiredAt("/_source/number").asInt(), look);
          }
          if (reply.hasNonNull("next")) {
            cluster.world.after(
                cluster.upTo(Duration.ofSeconds(1)),
                () -> exportPage(index, "&cursor=" + reply.get("next").asText(), seen, fromNanos));
            return;
          }
          var whole = new Look("an export", false, fromNanos, look.toNanos());
          index.byId.values().stream()
              .filter(id -> !seen.contains(id.id))
              .forEach(id -> id.absent(whole));
          tally.count(EXPORTED);
        });
  }

  void searchContested(ApiIndex index) {
    int size = cluster.any(List.of(0, 2, 20, 20));
    boolean facets = size == 0 || cluster.random().nextBoolean();
    String word = cluster.random().nextInt(4) == 0 ? cluster.any(ApiIndex.WORDS) : "";
    String clause =
        word.isEmpty()
            ? CONTESTED
            : "{\"bool\": {\"filter\": %s, \"must\": {\"match\": {\"title\": \"%s\"}}}}"
                .formatted(CONTESTED, word);
    search(index, clause, new Query(index.contested, word, size, facets));
  }

  /** Counts the listings that one write has made. */
  void count(ApiIndex index, RaceHistory id, Attempt write) {
    String body = "{\"query\": {\"term\": {\"tag\": \"%s#%d\"}}}".formatted(id.id, write.number);
    look(
        index,
        new Call("POST", "/" + index.name + "/_count", body),
        true,
        (reply, look) -> {
          int count = reply.required("count").asInt();
          Violation.unless(count <= 1, () -> id.id + " is counted twice: " + look);
          if (count == 1) {
            id.counted(write.number, look);
            tally.count(COUNTED);
          }
        });
  }

  void searchAll(ApiIndex index) {
    search(index, "{\"match_all\": {}}", new Query(index.byId.values(), "", 10, true));
  }

  void readEverything(ApiIndex index) {
    long justBefore = cluster.world.nowNanos() - 1;
    index.byId.values().forEach(id -> id.restNanos = justBefore);
    long goal = tally.of(Tally.READ) + tally.of(Tally.SEARCHED) + index.contested.size() + 1;
    index.contested.forEach(id -> get(index, id));
    searchAll(index);
    client.awaitReplies();
    Violation.unless(
        tally.of(Tally.READ) + tally.of(Tally.SEARCHED) == goal,
        () -> "a healthy, idle cluster does not answer in full");
  }

  /** For an index that no client deletes from, and that has too many ids for a facet. */
  void countEverything(ApiIndex index) {
    long least = index.byId.values().stream().filter(id -> id.lastKnown() != null).count();
    client.send(
        new Call("GET", "/" + index.name + "/_count", ""),
        answer -> {
          long count = answer.json().path("count").asLong();
          Violation.unless(
              count >= least && count <= index.byId.size(),
              () -> least + " listings were acknowledged, but a count got " + answer);
        },
        () -> {});
    client.awaitReplies();
  }

  private void search(ApiIndex index, String clause, Query query) {
    String body =
        """
        {"query": %s, "size": %d, "sort": [%s], "track_total_hits": true,
         "version": true, "seq_no_primary_term": true %s}
        """
            .formatted(
                clause,
                query.size,
                cluster.any(List.of("\"_score\"", "{\"number\": \"desc\"}")),
                query.facets ? facets(query.ids.size()) : "");
    look(
        index,
        new Call("POST", "/" + index.name + "/_search", body),
        true,
        (reply, look) -> new Result(index, query, reply, look).check());
  }

  /** Each version has a tag of its own, so that facet tells which version of each id it counted. */
  private static String facets(int ids) {
    return """
    , "aggs": {"tags": {"terms": {"field": "tag", "size": %d}}, "sum": {"sum": {"field": "number"}}}
    """
        .formatted(Math.clamp(2L * ids, 2_000, 10_000));
  }

  private void look(ApiIndex index, Call call, boolean searches, BiConsumer<JsonNode, Look> then) {
    long fromNanos = cluster.world.nowNanos();
    client.send(
        call,
        answer -> {
          if (answer.status() == 429 || answer.status() == 503 || answer.status() == 504) {
            tally.count(REFUSED);
          } else if (index.open) {
            Violation.unless(!answer.json().has("error"), () -> call + " got " + answer);
            then.accept(
                answer.json(), new Look(call.url(), searches, fromNanos, cluster.world.nowNanos()));
          }
        },
        () -> {});
  }

  /** One search's answer, whose hits, total and facets must agree. */
  private final class Result {
    private final ApiIndex index;
    private final Query query;
    private final JsonNode reply;
    private final Look look;
    private final boolean complete;
    private final int total;

    /** By id, the number of the write that is shown or counted. */
    private final Map<String, Integer> found = new HashMap<>();

    Result(ApiIndex index, Query query, JsonNode reply, Look look) {
      this.index = index;
      this.query = query;
      this.reply = reply;
      this.look = look;
      complete = reply.at("/_shards/failures").isEmpty();
      total = reply.requiredAt("/hits/total/value").asInt();
    }

    void check() {
      require(total <= query.ids.size(), "counts a listing twice");
      if (query.facets) {
        checkFacets();
      }
      checkHits();
      if (complete && query.word.isEmpty() && found.size() == total) {
        query.ids.stream().filter(id -> !found.containsKey(id.id)).forEach(id -> id.absent(look));
      }
      tally.count(complete ? Tally.SEARCHED : PARTIAL);
    }

    private void checkFacets() {
      long sum = 0;
      for (JsonNode bucket : reply.requiredAt("/aggregations/tags/buckets")) {
        String[] tag = bucket.required("key").asText().split("#", 2);
        int number = Integer.parseInt(tag[1]);
        require(
            found.put(tag[0], number) == null && bucket.required("doc_count").asInt() == 1,
            "counts a listing twice");
        index.byId.get(tag[0]).counted(number, look);
        sum += number;
      }
      require(found.size() == total, "has a total that differs from its facet");
      require(reply.at("/aggregations/sum/value").asLong() == sum, "has facets that differ");
    }

    private void checkHits() {
      var shown = new HashSet<String>();
      for (JsonNode hit : reply.requiredAt("/hits/hits")) {
        String id = hit.required("_id").asText();
        Integer number = hit.requiredAt("/_source/number").asInt();
        Integer counted = found.put(id, number);
        require(shown.add(id), "shows a listing twice");
        require(!query.facets || number.equals(counted), "shows a version that it does not count");
        require(
            hit.at("/_source/title").asText().contains(query.word), "shows what does not match");
        index.byId.get(id).shown(hit, look);
      }
      require(
          !complete || shown.size() == Math.min(query.size, total),
          "has a total that differs from its hits");
    }

    private void require(boolean holds, String what) {
      Violation.unless(holds, () -> "a search " + what + ": " + look + " " + reply);
    }
  }
}
