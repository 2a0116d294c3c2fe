package io.evenkeel.rest.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import io.evenkeel.http.Params;
import io.evenkeel.index.Recheck;
import io.evenkeel.query.Collapse;
import io.evenkeel.query.Extras;
import io.evenkeel.query.HitDetails;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.rest.RawJson;
import io.evenkeel.rest.Shards;
import io.evenkeel.search.PlanCost;
import io.evenkeel.search.SearchResult;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A search's result, as JSON.
 *
 * @param result null if the request's wildcards selected no index
 * @param origins in a search of several indexes, each hit's own index's answer; otherwise none
 */
record SearchResponse(
    String index,
    @Nullable SearchResult result,
    @Nullable Scrolled scrolled,
    List<SearchResponse> origins) {
  static final SearchResponse NO_INDEX = new SearchResponse("", null);

  private static final int QUICK_BYTES = 256 * 1024;

  // Every hit has these, so they are encoded once.
  private static final SerializedString INDEX = new SerializedString("_index");
  private static final SerializedString ID = new SerializedString("_id");
  private static final SerializedString SCORE = new SerializedString("_score");
  private static final SerializedString SOURCE = new SerializedString("_source");

  /** A page of a scroll gives the first page's total, and hides the sort that breaks its ties. */
  record Scrolled(long total, int shownSorts) {}

  SearchResponse(String index, @Nullable SearchResult result) {
    this(index, result, null, List.of());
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
      for (Listing listing : result.inner().listings().values()) {
        bytes += Objects.requireNonNull(listing.source()).length;
      }
    }
    return bytes;
  }

  /** Whether writing it is little more than copying a small page. */
  boolean isQuickToWrite() {
    return result == null
        || (result.request().highlighter() == null
            && result.request().extras() == null
            && !PlanCost.hasLargeAnswer(result.request().plan())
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
      writeTotal(json, total(), style);
    } else if (style.totalAsNumber()) {
      json.writeNumberField("total", -1);
    }
    writeScore(
        json,
        "max_score",
        result == null || result.request().shown().maxScore(),
        result == null ? 0 : result.maxScore());
    json.writeArrayFieldStart("hits");
    if (result != null) {
      for (int i = 0; i < result.page().size(); i++) {
        SearchResponse own = origins.isEmpty() ? this : origins.get(i);
        SearchResult whole = Objects.requireNonNull(own.result);
        own.writeHit(json, whole, whole.request(), result.page().get(i), style);
      }
    }
    json.writeEndArray();
    json.writeEndObject();
    if (result != null) {
      Extras extras = result.request().extras();
      List<SearchRequest> lists = extras == null ? List.of() : extras.topHits();
      result
          .request()
          .writeAggregations(
              result.merged(),
              style.typedKeys(),
              (number, found) -> writeList(json, result, lists.get(number), found, style),
              json);
      if (extras != null && extras.suggestions() != null) {
        new SuggestionsWriter(json, this, result.request(), extras)
            .write(extras.suggestions(), style.typedKeys());
      }
    }
  }

  private Shards shards() {
    return result == null ? Shards.NONE : Shards.searched(result.servers(), result.missing());
  }

  /** Writes the {@code hits} of a {@code top_hits} or an {@code inner_hits}. */
  private void writeList(
      JsonGenerator json,
      SearchResult whole,
      SearchRequest list,
      AggPartial.TopHits found,
      Style style)
      throws IOException {
    startList(json, list, found, style);
    for (Hit hit : found.from(list.from())) {
      Listing listing = whole.inner().listings().get(hit.id());
      if (listing != null) {
        writeHit(json, whole, list, new SearchResult.Shown(hit, listing, true), style);
      }
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  /** Writes such a list up to its first hit. */
  void startList(JsonGenerator json, SearchRequest list, AggPartial.TopHits found, Style style)
      throws IOException {
    json.writeObjectFieldStart("hits");
    writeTotal(json, found.total(), style);
    writeScore(json, "max_score", list.shown().maxScore(), found.maxScore());
    json.writeArrayFieldStart("hits");
  }

  private void writeTotal(JsonGenerator json, long total, Style style) throws IOException {
    if (style.totalAsNumber()) {
      json.writeNumberField("total", total);
      return;
    }
    json.writeObjectFieldStart("total");
    json.writeNumberField("value", total);
    json.writeStringField("relation", isComplete() ? "eq" : "gte");
    json.writeEndObject();
  }

  /** The request is that of the whole search, or of a list of hits within it. */
  private void writeHit(
      JsonGenerator json,
      SearchResult whole,
      SearchRequest request,
      SearchResult.Shown shown,
      Style style)
      throws IOException {
    Listing listing = shown.listing();
    byte[] source = Objects.requireNonNull(listing.source());
    startHit(json, request, listing);
    json.writeFieldName(SCORE);
    writeScore(json, request.shown().score(), shown.hit().score());
    if (request.source().enabled()) {
      json.writeFieldName(SOURCE);
      RawJson.write(json, shown.whole() ? request.source().apply(source) : source);
    }
    request.writeHighlight(source, json);
    request.writeSort(
        shown.hit(),
        scrolled != null && request.equals(whole.request())
            ? scrolled.shownSorts()
            : request.sortFields().size(),
        json);
    Extras extras = whole.request().extras();
    if (extras != null) {
      Collapse collapse = request.extras() == null ? null : extras.collapse();
      DetailsWriter.write(json, request.shown().details(), extras.schema(), collapse, shown);
      writeExtras(json, whole, extras, collapse, shown, style);
    }
    json.writeEndObject();
  }

  /** Opens a hit, and writes which listing it is. */
  void startHit(JsonGenerator json, SearchRequest request, Listing listing) throws IOException {
    json.writeStartObject();
    json.writeFieldName(INDEX);
    json.writeString(index);
    HitDetails details = request.shown().details();
    if (details == null || details.showsId()) {
      json.writeFieldName(ID);
      json.writeString(listing.id());
    }
    if (request.shown().version()) {
      json.writeNumberField("_version", listing.version());
    }
    if (request.shown().seqNoAndTerm()) {
      json.writeNumberField("_seq_no", listing.seqNo());
      json.writeNumberField("_primary_term", listing.term());
    }
  }

  private void writeExtras(
      JsonGenerator json,
      SearchResult whole,
      Extras extras,
      @Nullable Collapse collapse,
      SearchResult.Shown shown,
      Style style)
      throws IOException {
    if (!extras.named().isEmpty()) {
      writeNames(json, Recheck.matching(extras.schema(), extras.named(), shown.listing()));
    }

    if (extras.nestedHits().isEmpty() && (collapse == null || collapse.innerHits().isEmpty())) {
      return;
    }
    json.writeObjectFieldStart("inner_hits");
    if (collapse != null) {
      writeGroup(json, whole, collapse, shown.hit(), style);
    }
    if (!extras.nestedHits().isEmpty()) {
      NestedHitsWriter.write(json, this, style, extras, shown.listing());
    }
    json.writeEndObject();
  }

  static void writeNames(JsonGenerator json, List<String> names) throws IOException {
    if (!names.isEmpty()) {
      json.writeFieldName("matched_queries");
      json.writeArray(names.toArray(String[]::new), 0, names.size());
    }
  }

  private void writeGroup(
      JsonGenerator json, SearchResult whole, Collapse collapse, Hit first, Style style)
      throws IOException {

    Iterator<AggPartial> results =
        whole.inner().ofGroups().getOrDefault(first.id(), List.of()).iterator();
    for (Map.Entry<String, SearchRequest> list : collapse.innerHits().entrySet()) {
      json.writeObjectFieldStart(list.getKey());
      var found = results.hasNext() ? (AggPartial.TopHits) results.next() : AggPartial.TopHits.NONE;
      writeList(json, whole, list.getValue(), found, style);
      json.writeEndObject();
    }
  }

  static void writeScore(JsonGenerator json, String field, boolean wanted, float score)
      throws IOException {
    json.writeFieldName(field);
    writeScore(json, wanted, score);
  }

  private static void writeScore(JsonGenerator json, boolean wanted, float score)
      throws IOException {
    if (!wanted || Float.isNaN(score)) {
      json.writeNull();
    } else {
      json.writeNumber(score);
    }
  }
}
