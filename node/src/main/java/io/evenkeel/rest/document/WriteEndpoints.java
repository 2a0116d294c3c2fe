package io.evenkeel.rest.document;

import com.fasterxml.jackson.databind.node.BooleanNode;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.rest.Bytes;
import io.evenkeel.rest.Limits;
import io.evenkeel.rest.Refresher;
import io.evenkeel.rest.Traffic;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.runtime.ApiException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The endpoints that write listings by id. */
public final class WriteEndpoints {
  private static final String AS_UPSERT = "doc_as_upsert";
  private static final List<String> COMMON =
      List.of("refresh", "timeout", "wait_for_active_shards", "require_alias", "pipeline");
  private static final List<String> CONDITIONS =
      List.of("if_seq_no", "if_primary_term", "version", "version_type");

  private final Indexes indexes;
  private final DocumentClient documents;
  private final Refresher refresher;
  private final Traffic traffic;

  public WriteEndpoints(
      Indexes indexes, DocumentClient documents, Refresher refresher, Traffic traffic) {
    this.indexes = indexes;
    this.documents = documents;
    this.refresher = refresher;
    this.traffic = traffic;
  }

  public List<Route> routes() {
    return List.of(
        route("index", request -> single(Action.Type.indexOrCreate(request.params()), request))
            .on("PUT POST", "/{index}/_doc/{id}")
            .on("POST", "/{index}/_doc")
            .params("op_type")
            .params(CONDITIONS)
            .body(Limits.LISTING_BYTES),
        route("create", request -> single(Action.Type.CREATE, request))
            .on("PUT POST", "/{index}/_create/{id}")
            .params(CONDITIONS)
            .body(Limits.LISTING_BYTES),
        route("update", request -> single(Action.Type.UPDATE, request))
            .on("POST", "/{index}/_update/{id}")
            .params("retry_on_conflict", AS_UPSERT)
            .params(CONDITIONS)
            .params(SourceFilter.PARAMETERS)
            .body(Limits.LISTING_BYTES),
        route("delete", request -> single(Action.Type.DELETE, request))
            .on("DELETE", "/{index}/_doc/{id}")
            .params(CONDITIONS),
        route("bulk", this::bulk)
            .on("PUT POST", "/_bulk", "/{index}/_bulk")
            .params(SourceFilter.PARAMETERS)
            .body(Limits.BULK_BYTES),
        // Only for the admin, since it passes over the mapping's rules.
        Route.blocking("restore", Role.ADMIN, this::restore)
            .dated()
            .on("POST", "/{index}/_restore")
            .body(Limits.BULK_BYTES));
  }

  private static Route route(String name, Function<RestRequest, RestResponse> handler) {
    return Route.blocking(name, Role.WRITE, handler).params(COMMON).dated();
  }

  private RestResponse single(Action.Type type, RestRequest request) {
    Params params = request.params();
    Bytes body = type == Action.Type.DELETE ? Action.NO_BODY : Bytes.of(request.requiredBody());
    Action action =
        Action.of(type, params.get("index"), params.get("id"), params, body)
            .withOption(AS_UPSERT, params.flag(AS_UPSERT, false) ? BooleanNode.TRUE : null);
    return write(List.of(action), request).single();
  }

  private RestResponse bulk(RestRequest request) {
    return write(BulkParser.parse(request), request).bulk(request.elapsedMillis());
  }

  private RestResponse restore(RestRequest request) {
    List<Action> actions = BulkParser.parse(request).stream().map(Action::leniently).toList();
    return write(actions, request).bulk(request.elapsedMillis());
  }

  private WriteResponse write(List<Action> actions, RestRequest request) {
    Params params = request.params();
    String refresh = params.choice("refresh", "false", "true", "", "wait_for");
    checkIdleParameters(params);
    params.choice("require_alias", "false");
    SourceFilter shown =
        SourceFilter.PARAMETERS.stream().anyMatch(params::has)
            ? SourceFilter.fromParameters(params.values())
            : null;

    if (documents.isTooBusyFor(actions.size())) {
      traffic.record(0, actions.size(), request.startNanos());
      throw ApiException.overloaded("too many writes are waiting; none of this bulk was applied");
    }
    var arrived = WriteOp.Arrival.of(request.arrived(), true);
    var writer = new Writer(indexes, documents, null, request.permit(), arrived, request.memory());
    List<ActionResult> outcomes = writer.apply(actions, shown);
    for (ActionResult outcome : outcomes) {
      if (outcome instanceof ActionResult.Failed failed) {
        request.audit().noted(failed.error());
      }
    }
    List<String> done = idsDone(actions, outcomes);
    traffic.record(done.size(), actions.size() - done.size(), request.startNanos());
    if (refresh.equals("false") || done.isEmpty()) {
      return new WriteResponse(actions, outcomes, false, List.of());
    }
    boolean forced = !refresh.equals("wait_for");
    List<String> written =
        outcomes.stream()
            .flatMap(
                each ->
                    each instanceof ActionResult.Done one ? Stream.of(one.index()) : Stream.empty())
            .distinct()
            .toList();
    return new WriteResponse(
        actions, outcomes, forced, refresher.after(written, done).join().failures());
  }

  /** Checks the parameters that clients send with any write, and that change nothing here. */
  public static void checkIdleParameters(Params params) {
    params.choice("wait_for_active_shards", "1", "0", "2"); // No write is acknowledged with fewer.
    params.choice("pipeline", "_none");
    params.duration("timeout", Duration.ZERO);
  }

  private static List<String> idsDone(List<Action> actions, List<ActionResult> outcomes) {
    var ids = new ArrayList<String>();
    for (int i = 0; i < actions.size(); i++) {
      if (outcomes.get(i) instanceof ActionResult.Done) {
        ids.add(actions.get(i).id());
      }
    }
    return ids;
  }
}
