package io.evenkeel.verify.clients;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.client.Json;
import io.evenkeel.client.Request;
import io.evenkeel.verify.clients.Routers.Reply;
import io.evenkeel.verify.history.Change;
import io.evenkeel.verify.history.Event.Call;
import io.evenkeel.verify.history.Event.Census;
import io.evenkeel.verify.history.Event.Coverage;
import io.evenkeel.verify.history.Event.Get;
import io.evenkeel.verify.history.Event.Search;
import io.evenkeel.verify.history.Event.Shown;
import io.evenkeel.verify.history.Event.Write;
import io.evenkeel.verify.history.Question;
import io.evenkeel.verify.history.Recorder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sends the requests that are checked, and records each with its reply. */
public final class Session {
  static final String INDEX = "/verify";

  private record Revision(String id, long revision) {}

  private final Routers routers;
  private final Recorder recorder;
  private final Listings listings;
  private final Map<Revision, Write> acknowledged = new ConcurrentHashMap<>();
  private final Map<String, Set<String>> idsByBlock = new ConcurrentHashMap<>();

  public Session(Routers routers, Recorder recorder, Listings listings) {
    this.routers = routers;
    this.recorder = recorder;
    this.listings = listings;
  }

  public Routers routers() {
    return routers;
  }

  public Recorder recorder() {
    return recorder;
  }

  public Listings listings() {
    return listings;
  }

  /** The blocks that any write has been sent to. */
  List<String> blocks() {
    return List.copyOf(idsByBlock.keySet());
  }

  /** Sends one change on its own, or several to different ids as a bulk. */
  public List<Write> write(int router, List<Change> changes) {
    for (Change change : changes) {
      // Readers must never find a block without ids.
      idsByBlock
          .computeIfAbsent(
              Change.blockOf(change.id()), _ -> new ConcurrentSkipListSet<>(Set.of(change.id())))
          .add(change.id());
    }
    boolean single = changes.size() == 1;
    Reply reply = routers.send(router, single ? single(changes.getFirst()) : bulk(changes));
    return IntStream.range(0, changes.size())
        .mapToObj(
            i -> {
              Change change = changes.get(i);
              JsonNode item = reply.body().path("items").path(i).path(action(change));
              return record(change, reply.call(), single ? reply.body() : item, single);
            })
        .toList();
  }

  /** Reads every listing of a block, and returns whether all could be read. */
  public boolean get(int router, String block) {
    List<String> ids = List.copyOf(Objects.requireNonNull(idsByBlock.get(block)));
    Reply reply = routers.send(router, Request.post(INDEX + "/_mget", Map.of("ids", ids)));
    var found = new ArrayList<Shown>();
    var absent = new ArrayList<String>();
    for (JsonNode listing : reply.body().path("docs")) {
      if (listing.path("found").asBoolean()) {
        found.add(shown(listing));
      } else if (listing.has("found")) {
        absent.add(listing.path("_id").asText());
      }
    }
    recorder.add(new Get(reply.call(), found, absent));
    return found.size() + absent.size() == ids.size();
  }

  public Search search(int router, String block, int shade) {
    Reply reply =
        routers.send(router, Request.post(INDEX + "/_search", listings.search(block, shade)));
    JsonNode body = reply.body();
    return recorder.add(
        new Search(reply.call(), block, shade, coverage(body), hits(body), facet(body)));
  }

  public Census census(int router, Question question) {
    String path = INDEX + (Listings.isCount(question) ? "/_count" : "/_search");
    Reply reply = routers.send(router, Request.post(path, listings.census(question)));
    JsonNode body = reply.body();
    List<Integer> hits = hits(body).stream().map(hit -> (int) hit.revision()).toList();
    return recorder.add(new Census(reply.call(), question, coverage(body), hits, facet(body)));
  }

  private Write record(Change change, Call request, JsonNode result, boolean single) {
    // A bulk's 200 says nothing of an item that it lacks, so that gets a status that is an error.
    int status =
        single || request.status() != 200 ? request.status() : result.path("status").asInt(500);
    var write =
        new Write(
            new Call(request.router(), request.start(), request.end(), status),
            change,
            result.path("_version").asLong(),
            result.path("_seq_no").asLong(),
            result.path("_primary_term").asLong());
    if (write.acknowledged()) {
      acknowledged.put(new Revision(change.id(), change.revision()), write);
    }
    return recorder.add(write);
  }

  private Request single(Change change) {
    String endpoint = change.condition() == Change.Condition.CREATE ? "/_create/" : "/_doc/";
    String parameters =
        conditions(change)
            .propertyStream()
            .map(parameter -> parameter.getKey() + "=" + parameter.getValue().asText())
            .collect(Collectors.joining("&"));
    String path = INDEX + endpoint + change.id() + (parameters.isEmpty() ? "" : "?" + parameters);
    return change.delete() ? Request.delete(path) : Request.put(path, listings.changing(change));
  }

  private Request bulk(List<Change> changes) {
    var lines = new StringBuilder();
    for (Change change : changes) {
      ObjectNode action = Json.object();
      action.set(action(change), conditions(change).put("_id", change.id()));
      lines.append(action).append('\n');
      if (!change.delete()) {
        lines.append(listings.changing(change)).append('\n');
      }
    }
    return Request.ndjson(INDEX + "/_bulk", lines);
  }

  private static String action(Change change) {
    if (change.delete()) {
      return "delete";
    }
    return change.condition() == Change.Condition.CREATE ? "create" : "index";
  }

  private ObjectNode conditions(Change change) {
    return switch (change.condition()) {
      case NONE, CREATE -> Json.object();
      case EXTERNAL ->
          Json.object().put("version", change.revision()).put("version_type", "external");
      case IF_SEQ_NO -> {
        Write basis =
            Objects.requireNonNull(acknowledged.get(new Revision(change.id(), change.basis())));
        yield Json.object().put("if_seq_no", basis.seqNo()).put("if_primary_term", basis.term());
      }
    };
  }

  private static Shown shown(JsonNode listing) {
    return new Shown(
        listing.path("_id").asText(),
        listing.at("/_source/number").asLong(),
        listing.path("_version").asLong());
  }

  private static List<Shown> hits(JsonNode body) {
    return body.at("/hits/hits").valueStream().map(Session::shown).toList();
  }

  private static Map<String, Long> facet(JsonNode body) {
    var counts = new TreeMap<String, Long>();
    for (JsonNode bucket : body.at("/aggregations/keys/buckets")) {
      counts.merge(bucket.path("key").asText(), bucket.path("doc_count").asLong(), Long::sum);
    }
    return counts;
  }

  private static Coverage coverage(JsonNode body) {
    List<String> missing =
        body.at("/_shards/failures").valueStream().map(f -> f.path("node").asText()).toList();
    return body.has("count")
        ? new Coverage(
            body.path("count").asLong(), body.at("/_shards/failed").asInt() == 0, missing)
        : new Coverage(
            body.at("/hits/total/value").asLong(),
            body.at("/hits/total/relation").asText().equals("eq"),
            missing);
  }
}
