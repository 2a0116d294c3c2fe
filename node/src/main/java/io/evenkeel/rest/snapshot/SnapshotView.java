package io.evenkeel.rest.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.backup.Turn;
import io.evenkeel.http.Json;
import io.evenkeel.runtime.Lists;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.blob.Repository;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot in OpenSearch's words. Its "shards" are ranges of an index's ids, one for each group.
 *
 * @param progress null unless this cluster is taking it now
 */
record SnapshotView(Archive.Snapshot snapshot, Turn.@Nullable Progress progress, long nowMillis) {
  String state() {
    if (progress != null) {
      return "IN_PROGRESS";
    }
    return snapshot.problem() != null
        ? "FAILED"
        : snapshot.leftOut().isEmpty() ? "SUCCESS" : "PARTIAL";
  }

  ObjectNode brief() {
    ObjectNode json =
        Json.object().put("snapshot", snapshot.id().name()).put("uuid", snapshot.id().uuid());
    json.putPOJO("indices", Lists.map(snapshot.indexes(), IndexId::name)).putArray("data_streams");
    return json.put("state", state());
  }

  ObjectNode info() {
    ObjectNode json = explained(brief());
    Archive.Start start = snapshot.start();
    if (start != null && !start.metadata().equals("{}")) {
      json.set("metadata", Json.parseObject(start.metadata().getBytes(UTF_8)));
    }
    json.put("start_time", Instant.ofEpochMilli(snapshot.startMillis()).toString())
        .put("start_time_in_millis", snapshot.startMillis())
        .put("end_time", Instant.ofEpochMilli(endMillis()).toString())
        .put("end_time_in_millis", endMillis())
        .put("duration_in_millis", millis());
    ArrayNode failures = json.putArray("failures");
    for (String index : snapshot.leftOut()) {
      failures
          .addObject()
          .put("index", index)
          .put("index_uuid", index)
          .put("shard_id", 0)
          .put("reason", "the index was deleted meanwhile")
          .put("status", "NOT_FOUND");
    }
    json.putObject("shards")
        .put("total", total())
        .put("failed", failed())
        .put("successful", done());
    return json;
  }

  ObjectNode status(Repository repository) {
    ObjectNode json =
        explained(brief().retain("snapshot", "uuid"))
            .put("repository", repository.name())
            .put("state", progress == null ? state() : "STARTED");
    json.putObject("shards_stats")
        .put("initializing", 0)
        .put("started", total() - done() - failed())
        .put("finalizing", 0)
        .put("done", done())
        .put("failed", failed())
        .put("total", total());
    ObjectNode stats =
        json.putObject("stats")
            .put("start_time_in_millis", snapshot.startMillis())
            .put("time_in_millis", millis());
    Archive.End end = snapshot.end();
    size(stats.putObject("incremental"), end == null ? Archive.Size.NONE : end.added());
    size(stats.putObject("total"), end == null ? Archive.Size.NONE : end.stored());
    json.putObject("indices");
    return json;
  }

  private static void size(ObjectNode json, Archive.Size size) {
    json.put("file_count", size.files()).put("size_in_bytes", size.bytes());
  }

  private ObjectNode explained(ObjectNode json) {
    json.put("include_global_state", snapshot.start() != null && snapshot.start().globalState());
    if (!snapshot.leftOut().isEmpty()) {
      return json.put("reason", "it lacks " + snapshot.leftOut() + ", deleted meanwhile");
    }
    String reason = progress == null ? snapshot.problem() : progress.trouble();
    return reason == null || reason.isEmpty() ? json : json.put("reason", reason);
  }

  long endMillis() {
    return snapshot.end() == null ? 0 : snapshot.end().millis();
  }

  long millis() {
    return Math.max(0, (progress == null ? endMillis() : nowMillis) - snapshot.startMillis());
  }

  long total() {
    return Math.max(
        progress == null ? 0 : progress.total(),
        snapshot.start() == null ? 0 : snapshot.start().ranges());
  }

  long done() {
    return progress == null ? total() - failed() : progress.done();
  }

  long failed() {
    int lacking = snapshot.leftOut().size();
    return state().equals("FAILED")
        ? total()
        : total() * lacking / Math.max(1, lacking + snapshot.indexes().size());
  }
}
