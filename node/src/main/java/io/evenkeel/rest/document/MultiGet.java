package io.evenkeel.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Audit;
import io.evenkeel.http.Errors;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.Limits;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Futures;
import io.evenkeel.schema.json.Surrogates;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One {@code _mget}. Each listing is found, absent or an error on its own. */
final class MultiGet {
  /** The {@code position} is that of the id among the distinct ones asked of its index. */
  private record Wanted(String index, String id, int position, SourceFilter filter) {}

  /** How OpenSearch's Java classes write that no version is asked for. */
  private static final String ANY_VERSION = "-3";

  private final List<Wanted> wanted = new ArrayList<>();
  private final Map<String, Map<String, Integer>> positionsByIndex = new HashMap<>();
  private final boolean showsDeletes;
  private final boolean showsExcluded;
  private final Audit audit;

  private MultiGet(RestRequest request) {
    audit = request.audit();
    showsDeletes = request.params().flag("deleted", false);
    showsExcluded = request.params().flag("excluded", false);
  }

  static MultiGet parse(RestRequest request) {
    ObjectNode body = request.requiredJson();
    Invalid.refuseUnknownFields("[mget]", body, Set.of("docs", "ids"));
    String index = request.params().get("index");
    SourceFilter filter = ReadEndpoints.shown(request.params());
    var get = new MultiGet(request);
    for (Map.Entry<String, JsonNode> field : body.properties()) {
      if (!field.getValue().isArray()) {
        throw ApiException.badRequest("[" + field.getKey() + "] must be an array");
      }
      for (JsonNode item : field.getValue()) {
        if (field.getKey().equals("ids")) {
          get.add(index, item, filter);
        } else {
          get.addDoc(item, index, filter);
        }
      }
    }
    if (get.wanted.isEmpty()) {
      throw Invalid.request("no documents to get");
    }
    return get;
  }

  private void addDoc(JsonNode doc, @Nullable String index, SourceFilter filter) {
    if (doc instanceof ObjectNode fields) {
      fields.properties().removeIf(field -> field.getValue().isNull());
    }
    Invalid.refuseUnknownFields(
        "[docs]", doc, Set.of("_index", "_id", "_source", "routing", "version", "version_type"));
    Params params = Json.scalars(doc);
    params.choice("version", ANY_VERSION);
    Action.versionType(params);
    add(
        doc.hasNonNull("_index") ? doc.get("_index").asText() : index,
        doc.path("_id"),
        doc.has("_source") ? SourceFilter.parse(doc.get("_source")) : filter);
  }

  private void add(@Nullable String index, JsonNode id, SourceFilter filter) {
    if (index == null || !id.isValueNode() || id.isNull()) {
      throw Invalid.request(
          (index == null ? "index" : "id") + " is missing for doc " + wanted.size());
    }
    if (wanted.size() == Limits.MULTI_GET_ITEMS) {
      throw ApiException.badRequest(
          "an _mget may ask for at most " + Limits.MULTI_GET_ITEMS + " listings");
    }
    Map<String, Integer> positions =
        positionsByIndex.computeIfAbsent(index, _ -> new LinkedHashMap<>());
    // Half of a surrogate pair would be sent as another character. No id has one, and none is
    // empty.
    String sent = Surrogates.hasHalf(id.asText()) ? "" : id.asText();
    int position = positions.computeIfAbsent(sent, _ -> positions.size());
    wanted.add(new Wanted(index, id.asText(), position, filter));
  }

  CompletableFuture<RestResponse> answer(ReadEndpoints reads) {
    var results = new HashMap<String, CompletableFuture<ReadEndpoints.Read>>();
    positionsByIndex.forEach(
        (index, positions) ->
            results.put(index, reads.read(index, List.copyOf(positions.keySet()), showsExcluded)));
    return CompletableFuture.allOf(results.values().toArray(CompletableFuture[]::new))
        .handle(
            (_, _) -> {
              results.values().forEach(MultiGet::throwIfRefusedForMemory);
              return RestResponse.object(200, json -> write(json, results));
            });
  }

  /** That concerns the whole request, whose client must back off or split it. */
  private static void throwIfRefusedForMemory(CompletableFuture<ReadEndpoints.Read> read) {
    if (read.isCompletedExceptionally()
        && Futures.cause(read.exceptionNow()) instanceof ApiException refusal
        && (refusal.status() == 413 || refusal.status() == 429)) {
      throw refusal;
    }
  }

  private void write(JsonGenerator json, Map<String, CompletableFuture<ReadEndpoints.Read>> results)
      throws IOException {
    json.writeArrayFieldStart("docs");
    for (Wanted one : wanted) {
      CompletableFuture<ReadEndpoints.Read> read = Objects.requireNonNull(results.get(one.index()));
      json.writeStartObject();
      json.writeStringField(
          "_index", read.isCompletedExceptionally() ? one.index() : read.join().index());
      json.writeStringField("_id", one.id());
      writeResult(json, one, read);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void writeResult(
      JsonGenerator json, Wanted one, CompletableFuture<ReadEndpoints.Read> finished)
      throws IOException {
    Listing listing;
    ReadResult result;
    try {
      result = finished.join().results().get(one.position());
      // An id with half a surrogate pair is never stored, and travels as another.
      listing =
          UTF_8.newEncoder().canEncode(one.id()) ? ReadEndpoints.listing(result, one.id()) : null;
    } catch (RuntimeException e) {
      Errors.writeErrorField(json, audit.noted(Errors.explain(e)));
      return;
    }
    if (showsDeletes
        && result instanceof ReadResult.Absent absent
        && absent.version() != null
        && absent.version() > 0) {
      json.writeNumberField("_version", absent.version());
    }
    ReadEndpoints.writeListing(json, listing, one.filter());
  }
}
