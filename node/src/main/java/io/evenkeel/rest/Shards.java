package io.evenkeel.rest;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.http.Errors;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import java.io.IOException;
import java.util.List;

/** A response's {@code _shards}, which counts servers and names those that did not answer. */
public record Shards(int total, int successful, List<Failure> failures) {
  public static final Shards NONE = new Shards(0, List.of());

  public Shards(int total, List<Failure> failures) {
    this(total, Math.max(0, total - failures.size()), failures);
  }

  /** A server that did not answer. Its id stands in for OpenSearch's shard number. */
  public record Failure(int server, String name, String reason) {}

  /** The named servers did not confirm a refresh. */
  static Shards refreshed(List<String> missing, ClusterMap map) {
    return new Shards(
        Coordination.members(map).size(),
        missing.stream()
            .map(
                name ->
                    new Failure(
                        idOf(name, map), name, "the server did not confirm the refresh in time"))
            .toList());
  }

  /** Of {@code total} servers, nobody answered for some listings of the missing ones. */
  public static Shards searched(int total, List<ServerInfo> missing) {
    return new Shards(
        total,
        Lists.map(
            missing,
            server ->
                new Failure(
                    server.id(),
                    server.name(),
                    "neither the server nor its neighbours answered for its listings in time")));
  }

  private static int idOf(String name, ClusterMap map) {
    ServerInfo server = map.serverNamed(name);
    return server == null ? -1 : server.id();
  }

  /** Writes the field. Only searches report {@code skipped}. */
  public void write(JsonGenerator json, String index, boolean search) throws IOException {
    json.writeObjectFieldStart("_shards");
    json.writeNumberField("total", total);
    json.writeNumberField("successful", successful);
    if (search) {
      json.writeNumberField("skipped", 0);
    }
    json.writeNumberField("failed", failures.size());
    if (!failures.isEmpty()) {
      json.writeArrayFieldStart("failures");
      for (Failure failure : failures) {
        writeFailure(json, index, failure, search);
      }
      json.writeEndArray();
    }
    json.writeEndObject();
  }

  private static void writeFailure(
      JsonGenerator json, String index, Failure failure, boolean search) throws IOException {
    json.writeStartObject();
    json.writeNumberField("shard", failure.server());
    json.writeStringField("index", index);
    json.writeStringField("node", failure.name());
    if (!search) {
      // The high-level client reads a write's failures by these names, and opensearch-java by those
      // above.
      json.writeNumberField("_shard", failure.server());
      json.writeStringField("_index", index);
      json.writeStringField("_node", failure.name());
      json.writeStringField("status", "SERVICE_UNAVAILABLE");
      json.writeBooleanField("primary", false);
    }
    json.writeFieldName("reason");
    Errors.writeCause(json, ApiException.unanswered(failure.reason()));
    json.writeEndObject();
  }
}
