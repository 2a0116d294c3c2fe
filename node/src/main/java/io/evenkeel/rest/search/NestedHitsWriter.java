package io.evenkeel.rest.search;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.index.ChildSearch;
import io.evenkeel.query.Extras;
import io.evenkeel.query.NestedHits;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Finds and writes the inner hits of one listing's nested objects. */
final class NestedHitsWriter {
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
    var root = PlacedObject.root(extras.schema(), listing);
    new NestedHitsWriter(json, answer, style, listing).writeLists(extras.nestedHits(), root);
  }

  private void writeLists(List<NestedHits> lists, PlacedObject holder) throws IOException {
    for (NestedHits each : lists) {
      SearchRequest list = each.list();
      List<PlacedObject> objects = holder.under(each.levels());
      List<Hit> hits;
      try (var search = PlacedObject.search(listing, objects)) {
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

  private void writeHit(NestedHits lists, Hit hit, PlacedObject found) throws IOException {
    SearchRequest list = lists.list();
    answer.startHit(json, list, listing);
    found.writeIdentity(json);
    SearchResponse.writeScore(json, "_score", list.shown().score(), hit.score());
    found.writeContent(json, list, listing);
    list.writeSort(hit, list.sortFields().size(), json);
    SearchResponse.writeNames(json, matching(lists.named(), found));
    if (!lists.within().isEmpty()) {
      json.writeObjectFieldStart("inner_hits");
      writeLists(lists.within(), found);
      json.writeEndObject();
    }
    json.writeEndObject();
  }

  private List<String> matching(Map<String, Node> named, PlacedObject found) {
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
