package io.evenkeel.rest.search;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.http.Params;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.rest.RawJson;
import io.evenkeel.rest.Shards;
import io.evenkeel.search.SearchResult;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A search's result, as JSON.
 *
 * @param result null if the request's wildcards selected no index
 */
record Answer(String index, @Nullable SearchResult result, @Nullable Scrolled scrolled) {
  static final Answer NO_INDEX = new Answer("", null);

  private static final int QUICK_HITS = 100;
  private static final int QUICK_BYTES = 256 * 1024;

  /** A page of a scroll gives the first page's total, and hides the sort that breaks its ties. */
  record Scrolled(long total, int shownSorts) {}

  Answer(String index, @Nullable SearchResult result) {
    this(index, result, null);
  }

  /** The URL parameters that change only how an answer is written. */
  record Style(boolean typedKeys, boolean totalAsNumber) {
    static final List<String> PARAMETERS = List.of("typed_keys", "rest_total_hits_as_int");

    static Style of(Params params) {
      return new Style(
          params.flag("typed_keys", false), params.flag("rest_total_hits_as_int", false));
    }
  }

  long total() {
    return scrolled != null ? scrolled.total() : result == null ? 0 : result.merged().total();
  }

  boolean isComplete() {
    return result == null || result.missing().isEmpty();
  }

  /** The size of the listings that it holds. */
  long sourceBytes() {
    long bytes = 0;
    if (result != null) {
      for (SearchResult.Shown shown : result.page()) {
        bytes += Objects.requireNonNull(shown.listing().source()).length;
      }
    }
    return bytes;
  }

  /** Whether writing it is little more than copying a small page. */
  boolean isQuickToWrite() {
    return result == null
        || (result.request().highlighter() == null
            && result.page().size() <= QUICK_HITS
            && sourceBytes() <= QUICK_BYTES);
  }

  /** Writes the fields of a {@code _count} response. */
  void writeCount(JsonGenerator json) throws IOException {
    json.writeNumberField("count", total());
    shards().write(json, index, true);
  }

  /** Writes the fields of a {@code _search} response. */
  void writeSearch(JsonGenerator json, long tookMillis, Style style) throws IOException {
    json.writeNumberField("took", tookMillis);
    json.writeBooleanField("timed_out", result != null && result.timedOut());
    shards().write(json, index, true);
    json.writeObjectFieldStart("hits");
    if (result == null || result.request().shown().total()) {
      writeTotal(json, style);
    } else if (style.totalAsNumber()) {
      json.writeNumberField("total", -1);
    }
    writeScore(json, "max_score", result == null ? 0 : result.maxScore());
    json.writeArrayFieldStart("hits");
    if (result != null) {
      for (SearchResult.Shown shown : result.page()) {
        writeHit(json, result.request(), shown);
      }
    }
    json.writeEndArray();
    json.writeEndObject();
    if (result != null) {
      result.request().writeAggregations(result.merged(), style.typedKeys(), json);
    }
  }

  private Shards shards() {
    return result == null ? Shards.NONE : Shards.searched(result.servers(), result.missing());
  }

  private void writeTotal(JsonGenerator json, Style style) throws IOException {
    if (style.totalAsNumber()) {
      json.writeNumberField("total", total());
      return;
    }
    json.writeObjectFieldStart("total");
    json.writeNumberField("value", total());
    json.writeStringField("relation", isComplete() ? "eq" : "gte");
    json.writeEndObject();
  }

  private void writeHit(JsonGenerator json, SearchRequest request, SearchResult.Shown shown)
      throws IOException {
    Listing listing = shown.listing();
    byte[] source = Objects.requireNonNull(listing.source());
    json.writeStartObject();
    json.writeStringField("_index", index);
    json.writeStringField("_id", listing.id());
    if (request.shown().version()) {
      json.writeNumberField("_version", listing.version());
    }
    if (request.shown().seqNoAndTerm()) {
      json.writeNumberField("_seq_no", listing.seqNo());
      json.writeNumberField("_primary_term", listing.term());
    }
    writeScore(json, "_score", shown.hit().score());
    if (request.source().enabled()) {
      RawJson.writeField(json, "_source", shown.whole() ? request.source().apply(source) : source);
    }
    request.writeHighlight(source, json);
    request.writeSort(
        shown.hit(), scrolled == null ? request.sortFields().size() : scrolled.shownSorts(), json);
    json.writeEndObject();
  }

  private static void writeScore(JsonGenerator json, String field, float score) throws IOException {
    if (Float.isNaN(score)) {
      json.writeNullField(field);
    } else {
      json.writeNumberField(field, score);
    }
  }
}
