package io.evenkeel.redefine;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.index.Build;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Editions;
import io.evenkeel.schema.Redefinition;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.tasks.TaskState;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An index's redefinition as {@code _tasks} shows it. It belongs to no node, so its id is made of
 * the index's.
 */
public record RedefinitionTask(IndexInfo index, Redefinition redefinition) {
  /** The index's latest, running or ended. */
  public static @Nullable RedefinitionTask of(IndexInfo index) {
    Redefinition latest = Schema.parse(index.definition()).redefinition();
    return latest == null ? null : new RedefinitionTask(index, latest);
  }

  /** This one as a newer map has it, or null if that has lost it. */
  public @Nullable RedefinitionTask in(ClusterMap map) {
    IndexInfo newer = map.index(index.id());
    Redefinition found =
        newer == null
            ? null
            : Editions.find(Schema.parse(newer.definition()), redefinition.number());
    return newer == null || found == null ? null : new RedefinitionTask(newer, found);
  }

  public String id() {
    return label().id();
  }

  public boolean isRunning() {
    return redefinition.end() == null;
  }

  private TaskState.Label label() {
    return new TaskState.Label(
        "index-" + index.id(),
        redefinition.number(),
        "indices:admin/redefine",
        "redefine [" + index.name() + "]",
        redefinition.startedMillis(),
        true);
  }

  /** What a client that waited for its end is told. Throws a 400 if it failed. */
  public ObjectNode response() {
    Redefinition.End end = requireNonNull(redefinition.end());
    if (end.outcome() == Redefinition.Outcome.FAILED) {
      throw failure(end.failure() + ". The index keeps its definition, and no listing has changed");
    }
    return StrictJson.newObject()
        .put("took", Math.max(0, end.millis() - redefinition.startedMillis()))
        .put("result", end.outcome().name().toLowerCase(Locale.ROOT))
        .put("indexed", end.listings());
  }

  TaskState running(Build build, long nowMillis) {
    ObjectNode progress =
        StrictJson.newObject()
            .put("total", build.total())
            .put("indexed", build.listings())
            .put("servers_building", build.unready());
    return state(nowMillis, false, progress, null);
  }

  TaskState ended() {
    Redefinition.End end = requireNonNull(redefinition.end());
    ObjectNode result;
    try {
      result = StrictJson.newObject().set("response", withCounters(response(), end.listings()));
    } catch (ApiException failure) {
      result = error(failure);
    }
    boolean cancelled = end.outcome() == Redefinition.Outcome.CANCELLED;
    return state(
        end.millis(), cancelled, StrictJson.newObject().put("indexed", end.listings()), result);
  }

  /** The official Java client reads every task's response as a reindex's, and requires these. */
  private static ObjectNode withCounters(ObjectNode response, long listings) {
    response.put("total", listings).put("timed_out", false).put("requests_per_second", -1.0);
    Stream.of(
            "deleted",
            "batches",
            "version_conflicts",
            "noops",
            "throttled_millis",
            "throttled_until_millis")
        .forEach(counter -> response.put(counter, 0));
    response.putObject("retries").put("bulk", 0).put("search", 0);
    response.putArray("failures");
    return response;
  }

  /** The end of one that is not the latest in the map. */
  TaskState superseded(ClusterMap map, long nowMillis) {
    RedefinitionTask found = in(map);
    return found != null && !found.isRunning()
        ? found.ended()
        : state(nowMillis, false, StrictJson.newObject(), error(vanished()));
  }

  public ApiException vanished() {
    return failure(
        "the index ["
            + index.name()
            + "] has been deleted, or redefined so often since that this outcome is unknown");
  }

  private static ApiException failure(String reason) {
    return new ApiException(400, "redefinition_exception", reason);
  }

  private static ObjectNode error(ApiException failure) {
    ObjectNode result = StrictJson.newObject();
    result.putObject("error").put("type", failure.type()).put("reason", failure.reason());
    return result;
  }

  private TaskState state(
      long untilMillis, boolean cancelled, ObjectNode progress, @Nullable ObjectNode result) {
    long nanos =
        TimeUnit.MILLISECONDS.toNanos(Math.max(0, untilMillis - redefinition.startedMillis()));
    return new TaskState(
        label(), nanos, cancelled, progress.toString(), result == null ? null : result.toString());
  }
}
