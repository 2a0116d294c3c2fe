package io.evenkeel.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Audit;
import io.evenkeel.http.Caller;
import io.evenkeel.http.Errors;
import io.evenkeel.http.Json;
import io.evenkeel.http.Key;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.index.DeleteQueries;
import io.evenkeel.index.Recheck;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.parse.Circumstances.Purpose;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.replication.Condition.NoIndex;
import io.evenkeel.replication.DeleteQuery;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.Refresher;
import io.evenkeel.rest.Shards;
import io.evenkeel.rest.document.Destination;
import io.evenkeel.rest.document.Rewrites;
import io.evenkeel.rest.index.Fence;
import io.evenkeel.rest.index.IndexExpression;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.rest.search.ByQueryRequest.Kind;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.search.CursorWeights;
import io.evenkeel.search.SearchResult;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Stamps;
import io.evenkeel.tasks.Task;
import io.evenkeel.tasks.TaskWork;
import io.evenkeel.tasks.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One {@code _delete_by_query}, {@code _update_by_query} or {@code _reindex}. It pages through the
 * matches in order of id, and fetches each page while it writes the last. A hit is the version of a
 * listing that matched, and a delete or update holds only for that version, so no edit made since
 * is ever undone. A delete, a script or a copy also spares what was written since the request came.
 */
public final class ByQuery implements TaskWork {
  /** The pauses before whatever met an overload is tried again. */
  private static final List<Duration> BACK_OFF =
      Stream.of(50, 200, 500, 1000, 2000, 5000, 5000, 5000).map(Duration::ofMillis).toList();

  /** Some hits, without their sources, and the search that found them. */
  private record Page(
      MatchPages source, OpenIndex index, Plan plan, long total, List<Listing> listings) {}

  private final ByQueryRequest request;
  private final Indexes indexes;
  private final List<MatchPages> sources;
  private final Refresher refresher;
  private final ByQueryTally tally;
  private final MemoryBudget.Claim memory;
  private final boolean waitedFor;
  private final Caller caller;
  private final Key key;

  /** That of the client, if it waits for the end. */
  private final Permit client;

  /**
   * Its writes do not yield by this, since a date grows vague over hours. They go by {@link
   * #starts}.
   */
  private final WriteOp.Arrival arrival;

  /** When the request came, on each group's clock. */
  private Map<Integer, Stamps> starts = Map.of();

  /** Completes once it has those, or has failed. */
  private final CompletableFuture<Boolean> started = new CompletableFuture<>();

  /**
   * The index that a reindex writes to. If there is none at its start, its first write makes it.
   */
  private @Nullable OpenIndex target;

  public static List<Route> routes(Searcher searcher, Refresher refresher, Tasks tasks) {
    var routes = new ArrayList<Route>();
    for (Kind kind : Kind.values()) {
      Route route =
          Route.blocking(
                  kind.endpoint.substring(1),
                  Role.WRITE,
                  http -> new ByQuery(kind, http, searcher, refresher).answer(tasks, http))
              .auditedWithBody()
              .params(ByQueryRequest.PARAMETERS)
              .body(SearchParser.MAX_BODY_BYTES);
      routes.add(
          kind == Kind.REINDEX
              ? route.on("POST", "/_reindex")
              : route
                  .on("POST", "/{index}/" + kind.endpoint)
                  .params(SearchParser.QUERY_PARAMETERS)
                  .params(IndexExpression.PARAMETERS));
    }
    return routes;
  }

  private ByQuery(Kind kind, RestRequest http, Searcher searcher, Refresher refresher) {
    http.memory().add((long) SearchEndpoints.PARSED_BYTES_PER_BYTE * http.body().length);
    http.memory().add(Rewrites.HELD_BYTES);
    memory = http.memory();
    caller = http.caller();
    key = http.key();
    this.refresher = refresher;
    indexes = searcher.indexes();
    request = ByQueryRequest.parse(kind, http);
    tally = new ByQueryTally(request, http.audit());
    waitedFor = http.params().flag("wait_for_completion", true);
    client = waitedFor ? http.permit() : Permit.ALWAYS;
    arrival = WriteOp.Arrival.of(http.arrived().apart(), false);
    long nowMillis = searcher.clock().millis();
    indexes.catchUp();
    if (request.changesMatches()) {
      stopEarlierFirstWrites(http.permit());
    }
    List<OpenIndex> selected = request.indexes().select(indexes.catalog());
    sources =
        selected.stream()
            .map(
                index ->
                    new MatchPages(
                        searcher,
                        Purpose.WRITE,
                        index,
                        nowMillis,
                        request.search(),
                        request.queryParameters()))
            .toList();
    for (MatchPages source : sources) {
      var _ =
          source.check(); // A refusal by the last index must come before any write to the first.
    }
    if (kind != Kind.UPDATE || request.changesMatches()) {
      indexes.requireMeantOnArrival(
          request.indexes().parts(), selected, http.arrived(), http.permit());
    }
    Destination destination = request.destination();
    if (destination != null) {
      indexes.catalog().requireAllowed(List.of(destination.index()));
      target = indexes.catalog().toWrite(destination.index());
      refuseIfSource(target == null ? destination.index() : target.name());
      List<OpenIndex> written = target == null ? List.of() : List.of(target);
      indexes.requireMeantOnArrival(
          List.of(destination.index()), written, http.arrived(), http.permit());
    }
  }

  /**
   * No earlier write may follow a delete by creating an index that it would have selected. The
   * groups' replies bring any index that was made meanwhile.
   */
  private void stopEarlierFirstWrites(Permit permit) {
    List<String> names = indexes.yetToBeCreated(request.indexes());
    if (indexes.groupsNoteMissingIndexes() && !names.isEmpty()) {
      DeleteQuery query = DeleteQuery.ofNames(names);
      refresher.documents().settleAll(NoIndex.INDEX_ID, arrival, query, permit).join();
      indexes.catchUpWithServers();
    }
  }

  private void refuseIfSource(String written) {
    if (sources.stream().anyMatch(source -> source.index().name().equals(written))) {
      throw Invalid.request(
          "reindex cannot write into an index its reading from [" + written + "]");
    }
  }

  private RestResponse answer(Tasks tasks, RestRequest http) {
    if (waitedFor) {
      tasks.run(this);
      return tally.response();
    }

    Tasks.Started task = tasks.start(this, http.permit());
    started.join(); // So that what its client writes next is logged after its start.
    http.audit().goesOnAs(task.id(), () -> awaitEnd(task));
    return RestResponse.ok(Json.object().put("task", task.id()));
  }

  private Audit.End awaitEnd(Tasks.Started task) {
    task.ended().join();
    return new Audit.End(tally.response().status(), tally.progress());
  }

  @Override
  public String action() {
    return request.kind().action;
  }

  @Override
  public String description() {
    return caller.taskMark() + request.description();
  }

  @Override
  public String progress() {
    return tally.progress().toString();
  }

  @Override
  public String run(Task task) {
    String doing = "";
    List<OpenIndex> read = sources.stream().map(MatchPages::index).toList();
    try {
      start(read, task);
      for (MatchPages matches : sources) {
        doing = matches.index().name();
        if (mayGoOn(task)) {
          writePages(matches, task);
        }
      }
    } catch (RuntimeException e) {
      tally.fail(doing, Errors.explain(e));
    }
    if (request.refresh()) {
      List<OpenIndex> written = target == null ? read : List.of(target);
      for (Shards.Failure late :
          refresher.all(written.stream().map(OpenIndex::name).toList()).join().failures()) {
        tally.add(
            "",
            "",
            Rewrites.Result.of(ApiException.unanswered(late.name() + ": " + late.reason())));
      }
    }
    return tally.result().toString();
  }

  private void start(List<OpenIndex> read, Task task) {
    try {
      if (!read.isEmpty()) {
        starts = refresher.settleEarlierWrites(read, deletes(), arrival, permit(task));
        started.complete(true);
        refresher.showEarlierWrites(read);
      }
    } finally {
      started.complete(true);
    }
  }

  private List<Refresher.Delete> deletes() {
    if (!request.changesMatches()) {
      return List.of();
    }
    return sources.stream()
        .map(
            source ->
                new Refresher.Delete(
                    source.index().id(),
                    DeleteQueries.of(
                        source.index().info(),
                        fenced(source),
                        source.isClosed(),
                        request.script() != null,
                        indexes.groupCount())))
        .toList();
  }

  private SearchRequest fenced(MatchPages source) {
    Fence fence = source.index().fence();
    return fence == null
        ? source.check()
        : fence.around(source.check(), source.nowMillis(), indexes.featureLevel());
  }

  private Permit permit(Task task) {
    return client.and(task.permit());
  }

  private void pause(Duration time, Task task) {
    task.pause(time, client.and(key.permit()));
  }

  private void writePages(MatchPages asked, Task task) {
    MatchPages matches = search(asked::expanded, task);
    Page page = search(() -> page(matches, null), task);
    tally.matched(page.total());
    while (!page.listings().isEmpty()) {
      List<Listing> found = page.listings();
      JsonNode last = Json.MAPPER.createArrayNode().add(found.getLast().id());
      var next =
          CompletableFuture.supplyAsync(
              () -> search(() -> page(matches, last), task),
              Platform.threads(Thread::startVirtualThread));
      // A conflict does not count towards max_docs, so the page's rest may be needed after all.
      for (int from = 0; from < found.size() && mayGoOn(task); ) {
        int to = (int) Math.min(found.size(), from + tally.room());
        writeBatch(page, found.subList(from, to), task);
        from = to;
      }
      if (!mayGoOn(task)) {
        return;
      }
      page = next.join();
    }
  }

  private boolean mayGoOn(Task task) {
    client.require();
    key.require();
    if (!task.mayGoOn()) {
      tally.cancel();
    }
    return tally.room() > 0;
  }

  private Page page(MatchPages matches, @Nullable JsonNode after) {
    SearchResult result = matches.page(after, null);
    return new Page(
        matches,
        unchanged(matches),
        // A stored listing is checked by the fence itself, which alone sees its hidden fields.
        (matches.index().fence() == null ? result.request() : matches.check())
            .plan()
            .withAfter(List.of()),
        result.merged().total(),
        result.page().stream().map(SearchResult.Shown::listing).toList());
  }

  /** The index as this router knows it now. It throws unless the query means what it did. */
  private OpenIndex unchanged(MatchPages matches) {
    OpenIndex first = matches.index();
    OpenIndex index = indexes.reopen(first);
    if (index.schema().edition() != first.schema().edition()
        || CursorWeights.reading(index.schema()) != CursorWeights.reading(first.schema())
        || (!index.info().equals(first.info())
            && matches.meaningIn(index) != matches.meaningIn(first))) {
      throw ApiException.unanswered(
          "["
              + index.name()
              + "] was redefined or given a field, so the query may match other listings than it did");
    }
    return index;
  }

  private boolean stillMatches(Page page, Listing stored) {
    if (stored.mappingVersion() > page.index().info().mappingVersion()) {
      // It may have a field that was mapped since the page's search.
      if (stored.mappingVersion() > indexes.reopen(page.index()).info().mappingVersion()) {
        indexes.catchUp();
      }
      unchanged(page.source());
    }
    return Recheck.hit(page.index().schema(), page.plan(), stored) != null;
  }

  private <T> T search(Supplier<T> search, Task task) {
    for (Duration pause : BACK_OFF) {
      try {
        return search.get();
      } catch (RuntimeException e) {
        ApiException error = Errors.explain(e);
        if (error.status() != 429) {
          throw error;
        }
        tally.retried(true);
        pause(pause, task);
      }
    }
    return search.get();
  }

  private void writeBatch(Page page, List<Listing> batch, Task task) {
    long startNanos = Platform.nanoTime();
    tally.beginBatch();

    List<Listing> left = batch;
    for (int tries = 0; !left.isEmpty(); tries++) {
      Map<String, Rewrites.Result> results = write(page, left, task);
      var again = new ArrayList<Listing>();
      for (Listing listing : left) {
        Rewrites.Result result = results.get(listing.id());
        ApiException error = result == null ? null : result.error();
        if (error != null && error.status() == 429 && tries < BACK_OFF.size()) {
          again.add(listing);
        } else if (result != null) {
          tally.add(Objects.requireNonNullElse(target, page.index()).name(), listing.id(), result);
        }
      }
      if (!again.isEmpty()) {
        tally.retried(false);
        pause(BACK_OFF.get(tries), task);
      }
      left = again.isEmpty() || mayGoOn(task) ? again : List.of();
    }
    if (request.perSecond() > 0 && tally.room() > 0) {
      long dueNanos =
          (long)
              Math.min(
                  1e9 * batch.size() / request.perSecond(), (double) Duration.ofHours(1).toNanos());
      Duration pause = Duration.ofNanos(Math.max(0, dueNanos - (Platform.nanoTime() - startNanos)));
      tally.throttle(pause);
      pause(pause, task);
    }
  }

  /** Each try has a claim of its own: a refusal ends one, and so does the request's reply. */
  private Map<String, Rewrites.Result> write(Page page, List<Listing> found, Task task) {
    MemoryBudget.Claim claim = memory.another();
    try {
      return write(page, found, permit(task), claim);
    } finally {
      claim.release();
    }
  }

  private Map<String, Rewrites.Result> write(
      Page page, List<Listing> found, Permit permit, MemoryBudget.Claim claim) {
    var rewrites =
        new Rewrites(indexes, refresher.documents(), page.index(), permit, arrival, claim);
    Destination destination = request.destination();
    if (request.script() != null) {
      return rewrites.edit(found, stored -> stillMatches(page, stored), starts, request.script());
    } else if (destination == null) {
      return request.kind() == Kind.DELETE
          ? rewrites.delete(found, stored -> stillMatches(page, stored), starts)
          : rewrites.index(found);
    }
    if (target == null) {
      target = rewrites.findOrCreate(destination.index());
      refuseIfSource(target.name()); // The name may have become an alias since the request came.
    }
    return rewrites.copy(found, stored -> stillMatches(page, stored), starts, destination, target);
  }
}
