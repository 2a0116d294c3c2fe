package io.evenkeel.rest.document;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.query.parse.TermsLookup;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.Limits;
import io.evenkeel.rest.RawJson;
import io.evenkeel.rest.Refresher;
import io.evenkeel.rest.Shards;
import io.evenkeel.rest.index.Fence;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Platform;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The endpoints that read listings by id. They see every acknowledged write. */
public final class ReadEndpoints {
  /** Longer than a change of leader takes. */
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** What some ids were found to be, and the own name of the index that they were read from. */
  record Read(String index, List<ReadResult> results) {}

  private final Indexes indexes;
  private final DocumentClient documents;
  private final Refresher refresher;

  public ReadEndpoints(Indexes indexes, DocumentClient documents, Refresher refresher) {
    this.refresher = refresher;
    this.indexes = indexes;
    this.documents = documents;
  }

  public List<Route> routes() {
    return List.of(
        route("get", request -> get(request.params(), shown(request.params())))
            .on("GET", "/{index}/_doc/{id}")
            .params("version", "version_type", "stored_fields"),
        route(
                "exists",
                request ->
                    get(request.params(), SourceFilter.fromParameters(request.params().values())))
            .on("HEAD", "/{index}/_doc/{id}")
            .params("version", "version_type", "stored_fields"),
        route("get_source", this::source)
            .on("GET", "/{index}/_source/{id}")
            .params("version", "version_type"),
        route("mget", request -> MultiGet.parse(request).answer(this))
            .on("GET POST", "/_mget", "/{index}/_mget")
            .params("stored_fields", "deleted", "excluded")
            .body(Limits.JSON_BODY_BYTES));
  }

  private Route route(String name, Route.Handler handler) {
    return Route.of(
            name,
            Role.READ,
            request -> refreshIfAsked(request.params()).thenCompose(_ -> handler.handle(request)))
        .params("preference", "realtime", "refresh")
        .params("routing") // The id alone finds a listing.
        .params(SourceFilter.PARAMETERS);
  }

  private CompletableFuture<Shards> refreshIfAsked(Params params) {
    params.flag("realtime", true); // Turning it off permits a stale answer, but needs none.
    if (params.get("preference", "").startsWith("_only_nodes")
        || params.get("preference", "").startsWith("_shards")) {
      throw ApiException.badRequest(
          "preference [" + params.get("preference") + "] is not supported for reads by id");
    }
    return params.flag("refresh", false) ? refresher.all(List.of()) : completedFuture(Shards.NONE);
  }

  /** What is shown of a source. To ask for no stored fields is to ask for none of it. */
  static SourceFilter shown(Params params) {
    params.choice("stored_fields", "_none_");
    return params.has("stored_fields") && SourceFilter.PARAMETERS.stream().noneMatch(params::has)
        ? SourceFilter.NONE
        : SourceFilter.fromParameters(params.values());
  }

  private CompletableFuture<RestResponse> get(Params params, SourceFilter filter) {
    return readOne(params)
        .thenApply(
            read -> {
              Listing listing = listing(read.results().getFirst(), params);
              return RestResponse.object(
                  listing == null ? 404 : 200,
                  json -> {
                    json.writeStringField("_index", read.index());
                    json.writeStringField("_id", params.require("id"));
                    writeListing(json, listing, filter);
                  });
            });
  }

  private CompletableFuture<RestResponse> source(RestRequest request) {
    Params params = request.params();
    SourceFilter filter = SourceFilter.fromParameters(params.values());
    if (!filter.enabled()) {
      throw Invalid.request("fetching source can not be disabled");
    }
    return readOne(params)
        .thenApply(
            read -> {
              Listing listing = listing(read.results().getFirst(), params);
              if (listing == null) {
                throw ApiException.notFound(
                    "Document not found [%s]/[%s]"
                        .formatted(params.get("index"), params.get("id")));
              }
              return RestResponse.json(
                  200,
                  json ->
                      RawJson.write(json, filter.apply(Objects.requireNonNull(listing.source()))));
            });
  }

  private CompletableFuture<Read> readOne(Params params) {
    Action.versionType(params); // Checked, though every type reads alike.
    return read(params.require("index"), List.of(params.require("id")));
  }

  private CompletableFuture<Read> read(String name, List<String> ids) {
    return read(name, ids, /* withExcluded= */ false);
  }

  /** The excluded fields are those of the mapping. Hidden ones are never shown. */
  CompletableFuture<Read> read(String name, List<String> ids, boolean withExcluded) {
    return indexes.reading(
        name,
        index -> {
          CompletableFuture<List<ReadResult>> read = documents.read(index.id(), ids, TIMEOUT);
          return (!indexes.isScoped()
                  ? read
                  : read.thenApplyAsync(
                      found -> shown(index, found), Platform.threads(Thread::startVirtualThread)))
              .thenApply(
                  results ->
                      new Read(
                          index.name(), withExcluded ? results : underMapping(index, results)));
        });
  }

  private static List<ReadResult> underMapping(OpenIndex index, List<ReadResult> results) {
    SourceFilter shown = SourceFilter.ALL.under(index.schema());
    return shown.equals(SourceFilter.ALL)
        ? results
        : Lists.map(
            results,
            each ->
                each instanceof ReadResult.Found(Listing listing)
                    ? new ReadResult.Found(listing.cutTo(shown))
                    : each);
  }

  /** The values that a {@code terms} query looks up, as a get would show them. */
  public CompletableFuture<List<String>> lookUp(TermsLookup lookup) {
    return read(lookup.index(), List.of(lookup.id()))
        .thenApplyAsync(
            read -> {
              Listing listing = listing(read.results().getFirst(), lookup.id());
              byte[] source = listing == null ? null : listing.source();
              return source == null
                  ? List.<String>of()
                  : Budget.run(
                      Budget.For.LISTING,
                      () -> {
                        Budget.current().holdTree(source.length);
                        return lookup.in(Json.parseObject(source));
                      });
            },
            Platform.threads(Thread::startVirtualThread));
  }

  private List<ReadResult> shown(OpenIndex index, List<ReadResult> found) {
    return found.stream().map(shownIn(indexes, index)).toList();
  }

  /** What the user sees of results that have just been read. Blocks for their mappings. */
  static UnaryOperator<ReadResult> shownIn(Indexes indexes, OpenIndex index) {
    if (!indexes.isScoped()) {
      return UnaryOperator.identity();
    }
    indexes.catchUpWithServers();
    Fence fence = indexes.reopen(index).fence();
    return fence == null ? UnaryOperator.identity() : fence::shown;
  }

  private static @Nullable Listing listing(ReadResult result, Params params) {
    Listing listing = listing(result, params.require("id"));
    if (listing != null && params.number("version", listing.version()) != listing.version()) {
      throw ApiException.conflict(
          "[%s]: version conflict, current version [%d] is different than the one provided [%s]"
              .formatted(listing.id(), listing.version(), params.get("version")));
    }
    return listing;
  }

  /** The listing, or null if there is none. Throws a 503 if that is not known. */
  static @Nullable Listing listing(ReadResult result, String id) {
    return switch (result) {
      case ReadResult.Found(Listing listing) -> listing;
      case ReadResult.Absent _ -> null;
      case ReadResult.Unconfirmed _ -> throw unconfirmed(id);
    };
  }

  static ApiException unconfirmed(String id) {
    return ApiException.unanswered(
        "[" + id + "]: no server that holds this id could answer for it in time");
  }

  static void writeListing(JsonGenerator json, @Nullable Listing listing, SourceFilter filter)
      throws IOException {
    if (listing != null) {
      json.writeNumberField("_version", listing.version());
      writePosition(json, listing.seqNo(), listing.term());
    }
    json.writeBooleanField("found", listing != null);
    if (listing != null && filter.enabled()) {
      RawJson.writeField(json, "_source", filter.apply(Objects.requireNonNull(listing.source())));
    }
  }

  static void writePosition(JsonGenerator json, long seqNo, long term) throws IOException {
    json.writeNumberField("_seq_no", seqNo);
    json.writeNumberField("_primary_term", term);
  }
}
