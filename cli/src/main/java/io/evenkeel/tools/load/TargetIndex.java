package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The index that a file is loaded into. A reply with a part missing is asked for again. */
record TargetIndex(ClusterClient client, String name) {
  private static final int IDS_PER_READ = 2000;
  private static final int IDS_PER_SAMPLE = 1000;
  private static final Map<String, ?> MATCH_ALL = Map.of("match_all", Map.of());

  String path() {
    return "/" + Request.escape(name);
  }

  /** Null if there is no such index. */
  Definitions.@Nullable Found find() {
    Response reply = client.send(Request.get(path()));
    return reply.status() == 404 ? null : Definitions.of(reply);
  }

  /** Creates the index, and returns it. Null if another client has just created it. */
  Definitions.@Nullable Found create(JsonNode definition, boolean restored) {
    Response reply =
        client.send(Request.put(path() + (restored ? "?restored=true" : ""), definition));
    if (reply.status() == 400 && find() != null) {
      return null;
    }
    reply.orThrow();
    return Definitions.of(new Retry().send(client, Request.get(path())));
  }

  /** A write to a deleted index creates another, so that no write's reply tells of the loss. */
  void requireStill(Definitions.Found first) {
    Response reply = new Retry().send(client, Request.get(path()));
    if (reply.status() == 404
        || reply
            .orThrow()
            .json()
            .valueStream()
            .map(Definitions::uuid)
            .noneMatch(first.uuid()::equals)) {
      throw new CommandException(
          "%s was deleted or replaced during the load, so it may lack rows and have a guessed mapping; check or delete it, and load the file again."
              .formatted(Quote.of(name)));
    }
  }

  /** The definition that a new index would get from this one, with its templates and word lists. */
  JsonNode resolve(JsonNode definition) {
    Request request = Request.put(path() + "?dry_run=true", definition);
    return Definitions.of(new Retry().send(client, request)).definition();
  }

  /** See {@link FieldPlan.Templates}. */
  JsonNode templated(JsonNode mappings, JsonNode examples) {
    Map<String, ?> question =
        Map.of(
            "dynamic_templates", mappings.path("dynamic_templates"),
            "date_detection", mappings.path("date_detection").asBoolean(true),
            "fields", examples);
    Response reply =
        new Retry().send(client, Request.post("/_evenkeel/dynamic_templates/_simulate", question));
    if (!reply.ok() && reply.reason().contains("no handler")) {
      throw new CommandException(
          "This router cannot say how the index's dynamic_templates map the file's new fields; upgrade the router, or map the fields first.");
    }
    return JsonRows.parse(reply.orThrow().body()).path("fields");
  }

  /** Adds to the mapping's {@code _meta} in one step. A router of 0.3.0 only takes it whole. */
  void addMeta(JsonNode added, JsonNode whole) {
    var retry = new Retry();
    String path = path() + "/_mapping";
    Response reply =
        retry.send(client, Request.put(path + "?merge_meta=true", Map.of("_meta", added)));
    if (lacks(reply, "merge_meta")) {
      reply = retry.send(client, Request.put(path, Map.of("_meta", whole)));
    }
    reply.orThrow();
  }

  /** Whether a router of an earlier release refused the parameter. */
  private static boolean lacks(Response reply, String parameter) {
    return reply.status() == 400 && reply.reason().contains("[" + parameter + "]");
  }

  /** What the index has confirmed to be under each id. */
  Map<String, Stored> read(List<String> ids, boolean sources) {
    var found = new HashMap<String, Stored>();
    ids.stream()
        .gather(Gatherers.windowFixed(IDS_PER_READ))
        .forEach(some -> found.putAll(readAtOnce(some, sources)));
    return found;
  }

  private Map<String, Stored> readAtOnce(List<String> ids, boolean sources) {
    var found = new HashMap<String, Stored>();
    var retry = new Retry();
    String path = path() + "/_mget?deleted=true&_source=" + sources;
    for (List<String> left = ids; !left.isEmpty(); ) {
      Response reply =
          retry.send(client, Request.post(path + "&excluded=true", Map.of("ids", left)));
      if (lacks(reply, "excluded")) {
        requireWholeGets(sources);
        reply = retry.send(client, Request.post(path, Map.of("ids", left)));
      }
      if (reply.status() == 413 && left.size() > 1) {
        found.putAll(read(left.subList(0, left.size() / 2), sources));
        found.putAll(read(left.subList(left.size() / 2, left.size()), sources));
        break;
      }
      JsonNode docs = JsonRows.parse(reply.orThrow().body()).path("docs");
      if (docs.size() != left.size()) {
        throw new CommandException("The reply to a read does not match its ids.");
      }
      for (int i = 0; i < left.size(); i++) {
        if (docs.get(i).has("found")) {
          found.put(left.get(i), Stored.of(docs.get(i)));
        }
      }
      left = left.stream().filter(id -> !found.containsKey(id)).toList();
      docs.valueStream()
          .filter(doc -> !doc.has("found"))
          .findFirst()
          .ifPresent(failed -> retry.pause(client, failed.at("/error/reason").asText()));
    }
    return found;
  }

  /** A router of 0.3.0 cannot show the fields that the mapping excludes from sources. */
  private void requireWholeGets(boolean sources) {
    Definitions.Found index = sources ? find() : null;
    if (index != null && !index.definition().at("/mappings/_source/excludes").isEmpty()) {
      throw new CommandException(
          "This router cannot show the index's _source.excludes, so rows cannot be compared with it; upgrade the router, or pass --id-field.");
    }
  }

  /**
   * Whether some of the first listings that have both fields got their ids from the first. An empty
   * name stands for the content.
   */
  boolean hasIdsFrom(String field, String other) {
    List<String> named = Stream.of(field, other).filter(name -> !name.isEmpty()).toList();
    Map<String, ?> exists = Map.of("exists", Map.of("field", named.getFirst()));
    return sample(Map.of("bool", Map.of("should", List.of(exists, MATCH_ALL))), named)
        .anyMatch(
            hit ->
                hasIdIn(hit, field)
                    && (other.isEmpty()
                        || (hit.path("_source").has(other) && !hasIdIn(hit, other))));
  }

  private static boolean hasIdIn(JsonNode hit, String field) {
    String id = hit.path("_id").asText();
    return field.isEmpty()
        ? Ids.mayBeFromContent(id)
        : id.equals(Ids.in(hit.path("_source"), field));
  }

  /** What stands for a mapping of the fields that are stored but not mapped, by their paths. */
  Map<String, JsonNode> storedFields() {
    var survey = new FileSurvey();
    sample(MATCH_ALL, List.of("*"))
        .forEach(
            hit -> {
              if (hit.get("_source") instanceof ObjectNode source) {
                survey.accept(new FileRow.Listing(1, source, null, null, "", "", null));
              }
            });
    var fields = new HashMap<String, JsonNode>();
    for (String path : survey.fields().keySet()) {
      boolean holds =
          survey.fields().keySet().stream().anyMatch(inner -> inner.startsWith(path + "."));
      fields.put(
          path,
          holds
              ? ClientJson.object().put("enabled", false)
              : ClientJson.object().put("type", "text"));
    }
    return fields;
  }

  private Stream<JsonNode> sample(Map<String, ?> query, List<String> fields) {
    Definitions.Found index = find();
    JsonNode window =
        index == null
            ? ClientJson.object()
            : index.definition().at("/settings/index/max_result_window");
    int size = Math.min(IDS_PER_SAMPLE, window.asInt(IDS_PER_SAMPLE));
    Map<String, ?> search = Map.of("size", size, "_source", fields, "query", query);
    Request request = Request.post(path() + "/_search?allow_partial_search_results=false", search);
    return JsonRows.parse(new Retry().send(client, request).orThrow().body())
        .at("/hits/hits")
        .valueStream();
  }

  /** It asks by a search, since a user with a filter may not export. */
  boolean isEmpty() {
    return sample(MATCH_ALL, List.of(Ids.OWN)).findAny().isEmpty();
  }

  /** The first id of a listing that passes the test. It may read the whole index. */
  Optional<String> findId(Predicate<String> test) {
    String cursor = "";
    while (true) {
      JsonNode page =
          JsonRows.parse(
              new Retry().send(client, Request.get(path() + "/_export" + cursor)).orThrow().body());
      Optional<String> id =
          page.path("listings")
              .valueStream()
              .map(listing -> listing.path("_id").asText())
              .filter(test)
              .findFirst();
      if (id.isPresent() || !page.path("next").isTextual()) {
        return id;
      }
      cursor = "?cursor=" + Request.escape(page.get("next").asText());
    }
  }

  /** Returns once every server has confirmed that it can search what was written. */
  void refresh() {
    var retry = new Retry();
    while (true) {
      JsonNode shards =
          retry.send(client, Request.post(path() + "/_refresh")).orThrow().json().path("_shards");
      if (shards.path("failed").asInt() == 0) {
        return;
      }
      retry.pause(
          client,
          "the rows are stored, but may not be searchable yet on "
              + String.join(", ", shards.findValuesAsText("node")));
    }
  }
}
