package io.evenkeel.rest.index;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Audit;
import io.evenkeel.http.Json;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Route;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Intent;
import io.evenkeel.redefine.RedefinitionTask;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.Limits;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Platform;
import io.evenkeel.schema.Editions;
import io.evenkeel.schema.Redefinition;
import io.evenkeel.schema.Schema;
import io.evenkeel.tasks.Tasks;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/** {@code _redefine}: changes the analysis or the fields of an index in place. */
public record Redefine(
    Indexes indexes, Coordination coordination, Tasks tasks, InstantSource clock) {
  /** How long an answer waits for {@code _tasks} to have the id that it gives. */
  private static final Duration LISTING_WAIT = Duration.ofSeconds(10);

  private static final Duration POLL = Duration.ofMillis(50);

  public List<Route> routes() {
    return List.of(
        Admin.change("redefine", this::redefine)
            .on("POST", "/{index}/_redefine")
            .params("wait_for_completion")
            .body(Limits.JSON_BODY_BYTES));
  }

  private RestResponse redefine(RestRequest request) {
    boolean waits = request.params().flag("wait_for_completion", true);
    ObjectNode body = request.json();
    WordLists.CONFIGURED.inline(body);
    indexes.catchUp();
    String name = request.params().require("index");
    OpenIndex index = indexes.named(name).join();
    indexes.requireAliasesAsOnArrival(List.of(name), List.of(index), request);
    var begun = new AtomicReference<RedefinitionTask>();
    var intent = new Intent(request.arrived(), Wishes.toRedefine(index.name(), body));
    indexes.redefine(index, current -> begin(current, body, begun), intent, request.permit());
    RedefinitionTask task = requireNonNull(begun.get());
    if (!waits) {
      request.audit().goesOnAs(task.id(), () -> new Audit.End(200, awaitEnd(task).response()));
      coordination.spread();
      awaitListing(task.id());
      return RestResponse.ok(Json.object().put("task", task.id()));
    }
    RedefinitionTask ended = awaitEnd(task);
    coordination.spread();
    return RestResponse.ok(ended.response());
  }

  /**
   * The definition to propose. {@code begun} has the last proposal, which may have been applied
   * though it seemed refused.
   */
  private String begin(OpenIndex index, ObjectNode body, AtomicReference<RedefinitionTask> begun) {
    RedefinitionTask latest = RedefinitionTask.of(index.info());
    RedefinitionTask proposed = begun.get();
    if (proposed != null && wasApplied(proposed.redefinition(), index.schema())) {
      return index.info().definition();
    } else if (latest != null && latest.isRunning()) {
      throw new ApiException(
          409,
          "redefinition_exception",
          "the index [%s] is being redefined by the task [%s]; wait for that or cancel it"
              .formatted(index.name(), latest.id()));
    }
    String definition =
        Editions.begin(
            index.schema(),
            body,
            index.info().mappingVersion() + 1,
            clock.millis(),
            coordination.map().featureLevel());
    Schema wanted = Schema.parse(definition);
    AnalysisLimit.check(indexes.catalog(), index, wanted);
    begun.set(new RedefinitionTask(index.info(), requireNonNull(wanted.redefinition())));
    return definition;
  }

  private static boolean wasApplied(Redefinition proposed, Schema schema) {
    Redefinition found = Editions.find(schema, proposed.number());
    return found != null && found.startedMillis() == proposed.startedMillis();
  }

  /** The redefinition goes on whether or not it is listed, so its id is given in any case. */
  private void awaitListing(String id) {
    long untilNanos = Platform.nanoTime() + LISTING_WAIT.toNanos();
    try {
      while (tasks.find(id, Duration.ZERO).isEmpty() && Platform.nanoTime() - untilNanos < 0) {
        Platform.parkNanos(POLL.toNanos());
      }
    } catch (ApiException _) {
      // No server lists tasks just now.
    }
  }

  private RedefinitionTask awaitEnd(RedefinitionTask task) {
    RedefinitionTask now = task;
    while (now.isRunning()) {
      now =
          inMap(
              task,
              coordination.await(map -> !inMap(task, map).isRunning(), Duration.ofMinutes(1)));
    }
    return now;
  }

  private static RedefinitionTask inMap(RedefinitionTask task, ClusterMap map) {
    RedefinitionTask latest = task.in(map);
    if (latest == null) {
      throw task.vanished();
    }
    return latest;
  }
}
