package io.evenkeel.rest.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Errors;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.Limits;
import io.evenkeel.rest.Refresher;
import io.evenkeel.rest.index.IndexExpression;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.search.SearchResult;
import io.evenkeel.store.Listing;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One {@code _delete_by_query}. It pages through the matches in order of id. A hit is the current
 * version of a listing that still matches, and its delete holds only for that version, so a listing
 * edited since it matched is never deleted. For one thread, which it blocks.
 */
public final class DeleteByQuery {
  private static final int DEFAULT_PAGE = 1_000;
  private static final int MAX_PAGE = 10_000;

  private final Searcher searcher;
  private final Refresher refresher;
  private final RestRequest request;
  private final ObjectNode search = Json.object();

  private final boolean proceedsOnConflict;
  private final long maxDocs;
  private final int pageSize;
  private final ArrayNode failures = Json.MAPPER.createArrayNode();
  private int status = 200;
  private long total;
  private long deleted;
  private long conflicts;
  private int batches;
  private boolean inDoubt;

  public static List<Route> routes(Searcher searcher, Refresher refresher) {
    return List.of(
        Route.blocking(
                "delete_by_query",
                Role.WRITE,
                request -> new DeleteByQuery(searcher, refresher, request).run())
            .on("POST", "/{index}/_delete_by_query")
            .params(
                "conflicts", "max_docs", "scroll_size", "refresh", "timeout", "wait_for_completion")
            .params(IndexExpression.PARAMETERS)
            .body(Limits.JSON_BODY_BYTES));
  }

  private DeleteByQuery(Searcher searcher, Refresher refresher, RestRequest request) {
    this.searcher = searcher;
    this.refresher = refresher;
    this.request = request;
    ObjectNode body = request.json();
    Invalid.refuseUnknownFields(
        "[_delete_by_query]", body, Set.of("query", "conflicts", "max_docs"));
    if (!body.has("query")) {
      throw Invalid.request("query is missing");
    }
    var values = new HashMap<>(Json.scalars(body).values());
    values.putAll(request.params().values());
    var params = new Params(values);
    proceedsOnConflict = params.choice("conflicts", "abort", "proceed").equals("proceed");
    maxDocs = params.count("max_docs", Integer.MAX_VALUE, Integer.MAX_VALUE);
    pageSize = Math.max(1, params.count("scroll_size", DEFAULT_PAGE, MAX_PAGE));
    params.choice("wait_for_completion", "true", "");
    params.duration("timeout", Duration.ZERO);

    search.setAll(body.retain("query"));
    search.put("_source", false).put("sort", "_id");
  }

  private RestResponse run() {
    boolean refresh = request.params().flag("refresh", false);
    searcher
        .indexes()
        .select(IndexExpression.of(request.params()))
        .join()
        .ifPresent(this::deleteMatches);
    if (refresh) {
      refresher
          .all()
          .join()
          .failures()
          .forEach(
              missing ->
                  fail("", ApiException.unanswered(missing.name() + ": " + missing.reason())));
    }
    return status == 200 || status == 409 || (deleted == 0 && !inDoubt)
        ? RestResponse.json(status, report())
        : RestResponse.json(500, appliedInPart());
  }

  /** A 429 or 503 would say that nothing was deleted, and clients would resend the latter. */
  private ObjectNode appliedInPart() {
    ObjectNode report = report().put("status", 500);
    ObjectNode cause =
        Json.object()
            .put("type", "partially_applied_exception")
            .put("reason", "stopped after deleting " + deleted + " listings; see [failures]");
    report.putObject("error").<ObjectNode>setAll(cause).putArray("root_cause").add(cause);
    return report;
  }

  private void deleteMatches(OpenIndex index) {
    long nowMillis = searcher.clock().millis();
    try {
      while (failures.isEmpty()) {
        List<Listing> page = nextPage(index, nowMillis);
        if (page.isEmpty()) {
          return;
        }
        delete(index, page);
        search.putArray("search_after").add(page.getLast().id());
      }
    } catch (RuntimeException e) {
      if (batches == 0) {
        throw e;
      }
      fail(index.name(), Errors.explain(e)); // The client must still learn what was deleted.
    }
  }

  private List<Listing> nextPage(OpenIndex index, long nowMillis) {
    byte[] body =
        search.put("size", Math.min(pageSize, maxDocs - deleted)).toString().getBytes(UTF_8);
    SearchResult result =
        searcher
            .search(index, nowMillis, null, parser -> parser.search(body, Map.of()), request.home())
            .join();
    if (!result.missing().isEmpty()) {
      throw Searcher.incomplete(result);
    }
    total = batches == 0 ? Math.min(maxDocs, result.merged().total()) : total;
    return result.page().stream().map(SearchResult.Shown::listing).toList();
  }

  private void delete(OpenIndex index, List<Listing> page) {
    batches++;
    List<WriteOp> ops =
        page.stream()
            .map(
                listing ->
                    WriteOp.delete(
                        index.id(),
                        listing.id(),
                        new Condition.IfSeqNo(listing.seqNo(), listing.term())))
            .toList();
    List<WriteResult> results = refresher.documents().write(ops).join();
    for (int i = 0; i < page.size(); i++) {
      if (!(results.get(i) instanceof WriteResult.Failed failed)) {
        deleted++;
        continue;
      }
      inDoubt |= failed.isUnknown();
      conflicts += failed.status() == 409 ? 1 : 0;
      if (failed.status() != 409 || !proceedsOnConflict) {
        fail(index.name(), failed.toException()).put("id", page.get(i).id());
      }
    }
  }

  private ObjectNode fail(String index, ApiException error) {
    status = Math.max(status, error.status());
    ObjectNode failure =
        failures.addObject().put("index", index).put("id", "").put("status", error.status());
    failure.putObject("cause").put("type", error.type()).put("reason", error.reason());
    return failure;
  }

  private ObjectNode report() {
    ObjectNode report =
        Json.object()
            .put("took", request.elapsedMillis())
            .put("timed_out", false)
            .put("total", Math.max(total, deleted + conflicts))
            .put("deleted", deleted)
            .put("batches", batches)
            .put("version_conflicts", conflicts)
            .put("noops", 0);
    report.putObject("retries").put("bulk", 0).put("search", 0);
    return report
        .put("throttled_millis", 0)
        .put("requests_per_second", -1.0)
        .put("throttled_until_millis", 0)
        .set("failures", failures);
  }
}
