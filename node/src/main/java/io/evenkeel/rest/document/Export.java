package io.evenkeel.rest.document;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.map.Ranges;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.RawJson;
import io.evenkeel.rest.document.ExportPager.Cursor;
import io.evenkeel.rest.index.Fence;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Pages through every listing in the record store. The cursor holds all the state, so any router
 * can serve the next page. It names the index's id, so that pages of two indexes never mix.
 */
public final class Export {
  private static final int DEFAULT_SIZE = 1_000;
  private static final int MAX_SIZE = 10_000;
  private static final Pattern INDEX_OF_CURSOR = Pattern.compile("([0-9]{1,18})-");

  private static final Pattern DEPTH_OF_CURSOR = Pattern.compile("[0-9]+-([0-9]{1,2})-");
  private static final int MOST_ROUNDS_BEHIND = 4;

  private final Indexes indexes;
  private final DocumentClient documents;
  private final Coordination coordination;

  public Export(Indexes indexes, DocumentClient documents, Coordination coordination) {
    this.coordination = coordination;
    this.indexes = indexes;
    this.documents = documents;
  }

  public List<Route> routes() {
    return List.of(
        Route.blocking("export", Role.READ, this::page)
            .on("GET", "/{index}/_export")
            .params("cursor", "size", "deleted"));
  }

  private RestResponse page(RestRequest request) {
    Params params = request.params();
    OpenIndex index = indexOf(params);
    Fence fence = index.fence();
    if (fence != null && fence.hasFilter()) { // Its cursors and tombstones are of all listings.
      throw fence.scope().refusal("has a filter, and so may not export. Use a scroll");
    }
    boolean deleted = params.choice("deleted", "false", "true").equals("true");
    Ranges ranges = coordination.map().ranges();
    if (ranges.count() == 0) {
      throw ApiException.blocked("the cluster's first servers have not all started yet");
    }
    int depth = depthOf(params, ranges);
    String prefix = index.id() + (depth == 0 ? "-" : "-" + depth + "-");
    ExportPager.Page page =
        ExportPager.page(
            (from, last, limit) ->
                documents
                    .scan(index.id(), from, last, limit)
                    .thenApply(found -> deleted ? found : found.withoutTombstones()),
            ranges.atDepth(depth).count(),
            params.has("cursor") ? parse(params.require("cursor"), prefix) : Cursor.START,
            Math.max(1, params.count("size", DEFAULT_SIZE, MAX_SIZE)));
    Cursor next = page.next();
    return RestResponse.object(
        200,
        json -> {
          json.writeArrayFieldStart("listings");
          for (Listing listing : page.listings()) {
            write(json, fence == null ? listing : fence.withoutHidden(listing));
          }
          json.writeEndArray();
          json.writeStringField("next", next == null ? null : prefix + format(next));
        });
  }

  /** An export keeps to the ranges that it began with, however the groups split meanwhile. */
  private static int depthOf(Params params, Ranges ranges) {
    int present = ranges.depth(ranges.nextToSplit());
    Matcher cursor = DEPTH_OF_CURSOR.matcher(params.get("cursor", ""));
    if (!cursor.lookingAt()) {
      return params.has("cursor") ? 0 : present;
    }
    // Another router's map may be ahead. A deeper cursor is made up, and will not match its prefix.
    return Math.min(Integer.parseInt(cursor.group(1)), present + MOST_ROUNDS_BEHIND);
  }

  /** A later page stays with the first one's index, wherever an alias has gone. */
  private OpenIndex indexOf(Params params) {
    String name = params.require("index");
    Matcher cursor = INDEX_OF_CURSOR.matcher(params.get("cursor", ""));
    boolean later = cursor.lookingAt();
    if (!later || indexes.isScoped()) {
      indexes.catchUp();
    }
    if (later
        && indexes.catalog().resolve(name).stream().noneMatch(each -> each.name().equals(name))) {
      return indexes.withId(name, Long.parseLong(cursor.group(1)));
    }
    OpenIndex index = indexes.named(name).join();
    if (index.schema().aliasOptions(name).has("filter")) {
      throw ApiException.badRequest(
          "an export does not support the filtered alias [" + name + "]. Name its index");
    }
    return index;
  }

  private static String format(Cursor cursor) {
    return "%016x%016x%016x".formatted(cursor.sliceStart(), cursor.sliceLast(), cursor.hash());
  }

  private static Cursor parse(String cursor, String prefix) {
    if (!cursor.matches(prefix + "[0-9a-f]{48}")) {
      throw ApiException.badRequest(
          "cursor ["
              + cursor
              + "] is not from an export of this index, which may have been deleted and created again");
    }
    var numbers =
        ByteBuffer.wrap(HexFormat.of().parseHex(cursor, prefix.length(), cursor.length()));
    return new Cursor(numbers.getLong(), numbers.getLong(), numbers.getLong());
  }

  private static void write(JsonGenerator json, Listing listing) throws IOException {
    json.writeStartObject();
    json.writeStringField("_id", listing.id());
    json.writeNumberField("_version", listing.version());
    if (listing.external()) {
      json.writeStringField("version_type", "external");
    }
    byte[] source = listing.source();
    if (source == null) {
      json.writeBooleanField("_deleted", true);
    } else {
      RawJson.writeField(json, "_source", source);
    }
    json.writeEndObject();
  }
}
