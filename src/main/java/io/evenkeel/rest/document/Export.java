package io.evenkeel.rest.document;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.ScanPage;
import io.evenkeel.rest.RawJson;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

/**
 * Pages through every listing in the record store. The cursor holds all the state, so any router
 * can serve the next page. It names the index's id, so that pages of two indexes never mix.
 */
public final class Export {
  private static final int DEFAULT_SIZE = 1_000;
  private static final int MAX_SIZE = 10_000;
  private static final int HASH_DIGITS = 16;

  private final Indexes indexes;
  private final DocumentClient documents;

  public Export(Indexes indexes, DocumentClient documents) {
    this.indexes = indexes;
    this.documents = documents;
  }

  public List<Route> routes() {
    return List.of(
        Route.blocking("export", Role.READ, this::page)
            .on("GET", "/{index}/_export")
            .params("cursor", "size"));
  }

  private RestResponse page(RestRequest request) {
    Params params = request.params();
    OpenIndex index = indexes.named(params.require("index")).join();
    String prefix = index.id() + "-";
    long fromHash = params.has("cursor") ? hashOf(params.require("cursor"), prefix) : 0;
    ScanPage page =
        documents
            .scan(index.id(), fromHash, Math.max(1, params.count("size", DEFAULT_SIZE, MAX_SIZE)))
            .join();
    Long next = page.next();
    return RestResponse.object(
        200,
        json -> {
          json.writeArrayFieldStart("listings");
          for (Listing listing : page.listings()) {
            write(json, listing);
          }
          json.writeEndArray();
          json.writeStringField(
              "next", next == null ? null : prefix + HexFormat.of().toHexDigits(next));
        });
  }

  private static long hashOf(String cursor, String prefix) {
    if (!cursor.matches(prefix + "[0-9a-f]{" + HASH_DIGITS + "}")) {
      throw ApiException.badRequest(
          "cursor ["
              + cursor
              + "] is not from an export of this index, which may have been deleted and created again");
    }
    return HexFormat.fromHexDigitsToLong(cursor.substring(prefix.length()));
  }

  private static void write(JsonGenerator json, Listing listing) throws IOException {
    json.writeStartObject();
    json.writeStringField("_id", listing.id());
    json.writeNumberField("_version", listing.version());
    if (listing.external()) {
      json.writeStringField("version_type", "external");
    }
    RawJson.writeField(json, "_source", Objects.requireNonNull(listing.source()));
    json.writeEndObject();
  }
}
