package io.evenkeel.rest.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.index.ChildSearch;
import io.evenkeel.query.Extras;
import io.evenkeel.query.NestedHits;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.rest.RawJson;
import io.evenkeel.schema.NestedObject;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Finds and writes the inner hits of one listing's nested objects. */
final class NestedHitsWriter {
  /**
   * The listing, or a nested object in it.
   *
   * @param offsets at each level down to it, the place among its holder's objects
   */
  private record Found(List<Integer> offsets, NestedObject object) {}

  private final JsonGenerator json;
  private final SearchResponse answer;
  private final SearchResponse.Style style;
  private final Listing listing;

  private NestedHitsWriter(
      JsonGenerator json, SearchResponse answer, SearchResponse.Style style, Listing listing) {
    this.json = json;
    this.answer = answer;
    this.style = style;
    this.listing = listing;
  }

  /** Writes a field for each of the search's lists. The listing must have its whole source. */
  static void write(
      JsonGenerator json,
      SearchResponse answer,
      SearchResponse.Style style,
      Extras extras,
      Listing listing)
      throws IOException {
    NestedObject values =
        extras.schema().nestedObjects(requireNonNull(listing.source()), listing.mappingVersion());
    var root = new Found(List.of(), values);
    new NestedHitsWriter(json, answer, style, listing).writeLists(extras.nestedHits(), root);
  }

  private void writeLists(List<NestedHits> lists, Found holder) throws IOException {
    for (NestedHits each : lists) {
      SearchRequest list = each.list();
      List<Found> objects = under(holder, each.levels());
      List<Hit> hits;
      try (var search =
          new ChildSearch(
              listing.id(), objects.stream().map(found -> found.object().values()).toList())) {
        hits = search.hits(list.plan());
      }
      float best = (float) hits.stream().mapToDouble(Hit::score).max().orElse(Double.NaN);
      var all =
          new AggPartial.TopHits(list.plan().sort(), hits.size(), false, hits.size(), best, hits);
      json.writeObjectFieldStart(each.name());
      answer.startList(json, list, all, style);
      for (Hit hit : hits.stream().skip(list.from()).limit(list.size()).toList()) {
        writeHit(each, hit, objects.get((int) hit.seqNo()));
      }
      json.writeEndArray();
      json.writeEndObject();
      json.writeEndObject();
    }
  }

  /** The objects at the last of some levels that lie within the holder, in order. */
  private static List<Found> under(Found holder, List<String> levels) {
    int depth = holder.offsets().size();
    if (depth == levels.size()) {
      return List.of(holder);
    }
    List<NestedObject> children =
        holder.object().children().getOrDefault(levels.get(depth), List.of());
    List<Found> all = new ArrayList<>();
    for (int offset = 0; offset < children.size(); offset++) {
      List<Integer> offsets = new ArrayList<>(holder.offsets());
      offsets.add(offset);
      all.addAll(under(new Found(offsets, children.get(offset)), levels));
    }
    return all;
  }

  private void writeHit(NestedHits lists, Hit hit, Found found) throws IOException {
    SearchRequest list = lists.list();
    answer.startHit(json, list, listing);
    writeIdentity(lists.levels(), found.offsets());
    SearchResponse.writeScore(json, "_score", list.shown().score(), hit.score());
    // Filters and highlighters know a field by its full path, so they get the object under that.
    String path = lists.levels().getLast();
    byte[] placed =
        StrictJson.MAPPER.writeValueAsBytes(
            StrictJson.newObject().set(path, found.object().source()));
    if (list.source().enabled()) {
      JsonNode shown = StrictJson.object(list.source().apply(placed), "parse_exception").path(path);
      RawJson.writeField(
          json,
          "_source",
          StrictJson.MAPPER.writeValueAsBytes(shown.isObject() ? shown : StrictJson.newObject()));
    }
    list.writeHighlight(placed, json);
    DetailsWriter.write(
        json, list.shown().details(), listing, path, placed, found.object().values());
    list.writeSort(hit, list.sortFields().size(), json);
    SearchResponse.writeNames(json, matching(lists.named(), found));
    if (!lists.within().isEmpty()) {
      json.writeObjectFieldStart("inner_hits");
      writeLists(lists.within(), found);
      json.writeEndObject();
    }
    json.writeEndObject();
  }

  /** Each level is named from the one above it. */
  private void writeIdentity(List<String> levels, List<Integer> offsets) throws IOException {
    for (int level = 0; level < levels.size(); level++) {
      json.writeObjectFieldStart("_nested");
      json.writeStringField(
          "field",
          levels.get(level).substring(level == 0 ? 0 : levels.get(level - 1).length() + 1));
      json.writeNumberField("offset", offsets.get(level));
    }
    for (int level = 0; level < levels.size(); level++) {
      json.writeEndObject();
    }
  }

  private List<String> matching(Map<String, Node> named, Found found) {
    if (named.isEmpty()) {
      return List.of();
    }
    try (var alone = new ChildSearch(listing.id(), List.of(found.object().values()))) {
      return named.entrySet().stream()
          .filter(query -> !alone.hits(Plan.of(query.getValue(), 0)).isEmpty())
          .map(Map.Entry::getKey)
          .toList();
    }
  }
}
