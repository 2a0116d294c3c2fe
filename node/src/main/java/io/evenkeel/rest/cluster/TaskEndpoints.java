package io.evenkeel.rest.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Caller;
import io.evenkeel.http.Errors;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.tasks.TaskBoard.Entry;
import io.evenkeel.tasks.TaskState;
import io.evenkeel.tasks.Tasks;
import java.time.Duration;
import java.util.List;

/** {@code _tasks}: lists, shows and cancels the long operations of all routers. */
public final class TaskEndpoints {
  private static final Duration DEFAULT_WAIT = Duration.ofSeconds(30);

  private final Tasks tasks;

  public TaskEndpoints(Tasks tasks) {
    this.tasks = tasks;
  }

  public List<Route> routes() {
    return List.of(
        Route.blocking("list_tasks", Role.READ, this::list)
            .on("GET", "/_tasks")
            .params("actions", "nodes", "detailed", "group_by", "wait_for_completion"),
        Route.blocking("get_task", Role.READ, this::get)
            .on("GET", "/_tasks/{task}")
            .params("wait_for_completion", "timeout"),
        Route.blocking("cancel_task", Role.WRITE, this::cancel)
            .on("POST", "/_tasks/_cancel", "/_tasks/{task}/_cancel")
            .params("actions", "nodes", "wait_for_completion"));
  }

  private RestResponse list(RestRequest request) {
    Params params = request.params();
    params.choice("wait_for_completion", "false"); // The high-level client always sends it.
    String grouping = params.choice("group_by", "nodes", "parents", "none");
    return RestResponse.ok(
        grouped(
            selected(own(tasks.running(), request), params),
            grouping,
            params.flag("detailed", false)));
  }

  private RestResponse get(RestRequest request) {
    Params params = request.params();
    String id = id(params);
    boolean waits = params.flag("wait_for_completion", false);
    Duration wait = params.duration("timeout", DEFAULT_WAIT);
    Entry task =
        find(id, waits ? wait : Duration.ZERO, request).stream()
            .findFirst()
            .orElseThrow(
                () ->
                    ApiException.notFound(
                        "task [" + id + "] isn't running and hasn't stored its results"));
    if (waits && task.running()) {
      throw timedOut(id);
    }
    ObjectNode body = Json.object().put("completed", !task.running());
    body.set("task", describe(task.state(), true));
    String result = task.state().result();
    if (result != null) {
      body.setAll(parse(result));
    } else if (task.lost()) {
      String reason = "its router stopped reporting; the task may have been applied in part";
      body.set("error", Errors.cause(new ApiException(500, "task_lost_exception", reason)));
    }
    return RestResponse.ok(body);
  }

  private RestResponse cancel(RestRequest request) {
    Params params = request.params();
    boolean waits = params.flag("wait_for_completion", false);
    List<Entry> found =
        own(params.has("task") ? tasks.find(id(params), Duration.ZERO) : tasks.running(), request);
    if (params.has("task")) {
      found.forEach(task -> request.require(roleOf(task), task.state().label().action()));
    }
    List<String> ids =
        selected(found, params).stream()
            .filter(task -> request.caller().role().includes(roleOf(task)))
            .map(task -> task.state().label().id())
            .toList();

    ObjectNode body = grouped(tasks.cancel(ids), "nodes", false);
    for (String id : waits ? ids : List.<String>of()) {
      if (tasks.find(id, DEFAULT_WAIT).stream().anyMatch(Entry::running)) {
        throw timedOut(id);
      }
    }
    if (params.has("task") && ids.isEmpty()) {
      String id = id(params);
      String router = id.substring(0, id.lastIndexOf(':'));
      body.putArray("node_failures")
          .addObject()
          .put("type", "failed_node_exception")
          .put("reason", "Failed node [" + router + "]")
          .put("node_id", router)
          .set("caused_by", Errors.cause(ApiException.notFound("task [" + id + "] is not found")));
    }
    return RestResponse.ok(body);
  }

  /** A scoped user does not wait for another's task, since that would show it to be running. */
  private List<Entry> find(String id, Duration wait, RestRequest request) {
    return request.caller().scope() != null && own(tasks.find(id, Duration.ZERO), request).isEmpty()
        ? List.of()
        : own(tasks.find(id, wait), request);
  }

  private static List<Entry> own(List<Entry> all, RestRequest request) {
    String mark = request.caller().taskMark();
    return all.stream()
        .filter(task -> task.state().label().description().startsWith(mark))
        .toList();
  }

  /** The role that it takes to start the task, and so to cancel it. */
  private static Role roleOf(Entry task) {
    return task.state().label().action().startsWith("indices:data/write/")
        ? Role.WRITE
        : Role.ADMIN;
  }

  private static String id(Params params) {
    String id = params.require("task");
    if (!id.matches("[^:]+:\\d{1,19}")) {
      throw ApiException.badRequest("malformed task id " + id);
    }
    return id;
  }

  private static ApiException timedOut(String id) {
    return new ApiException(
        500, "timeout_exception", "Timed out waiting for completion of [" + id + "]");
  }

  private List<Entry> selected(List<Entry> all, Params params) {
    List<String> actions = params.names("actions");
    List<String> nodes = params.names("nodes").stream().map(this::nodePattern).toList();
    return all.stream()
        .filter(Entry::running)
        .filter(task -> matches(actions, task.state().label().action()))
        .filter(task -> matches(nodes, task.state().label().router()))
        .toList();
  }

  private String nodePattern(String node) {
    return switch (node) {
      case "_all" -> "*";
      case "_local" -> tasks.router();
      default -> node;
    };
  }

  private static boolean matches(List<String> patterns, String name) {
    return patterns.isEmpty() || patterns.stream().anyMatch(each -> new Glob(each).matches(name));
  }

  private static ObjectNode grouped(List<Entry> entries, String grouping, boolean detailed) {
    ObjectNode body = Json.object();
    body.set(
        grouping.equals("nodes") ? "nodes" : "tasks",
        grouping.equals("none") ? body.arrayNode() : body.objectNode());
    for (Entry entry : entries) {
      TaskState.Label label = entry.state().label();
      ObjectNode task = describe(entry.state(), detailed);
      switch (grouping) {
        case "none" -> body.withArrayProperty("tasks").add(task);
        case "parents" -> body.withObjectProperty("tasks").set(label.id(), task);
        default ->
            body.withObjectProperty("nodes")
                .withObjectProperty(label.router())
                .put("name", label.router())
                .withObjectProperty("tasks")
                .set(label.id(), task);
      }
    }
    return body;
  }

  private static ObjectNode describe(TaskState state, boolean detailed) {
    TaskState.Label label = state.label();
    ObjectNode task =
        Json.object()
            .put("node", label.router())
            .put("id", label.number())
            .put("type", "transport")
            .put("action", label.action());
    if (detailed) {
      task.set("status", parse(state.progress()));
      task.put("description", Caller.shown(label.description()));
    }
    return task.put("start_time_in_millis", label.startMillis())
        .put("running_time_in_nanos", state.runningNanos())
        .put("cancellable", true)
        .put("cancelled", state.cancelled())
        .set("headers", Json.object());
  }

  private static ObjectNode parse(String json) {
    return Json.parseObject(json.getBytes(UTF_8));
  }
}
