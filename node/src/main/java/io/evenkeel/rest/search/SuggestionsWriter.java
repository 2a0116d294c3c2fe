package io.evenkeel.rest.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.index.Recheck;
import io.evenkeel.query.Extras;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.suggest.Suggested;
import io.evenkeel.query.suggest.Suggestions;
import io.evenkeel.rest.RawJson;
import io.evenkeel.schema.Suggestion;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.json.Surrogates;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes a search's {@code suggest}. A completion is shown as the search shows its hits. */
record SuggestionsWriter(
    JsonGenerator json, SearchResponse answer, SearchRequest request, Extras extras) {
  /** {@code nested} is the object that has the input, or null if the listing itself has. */
  private record Offer(Suggested.Option option, @Nullable PlacedObject nested) {}

  private static final List<SortKey> BY_RANK =
      List.of(new SortKey.Keyword(Suggestion.RANK, false, false, false));

  void write(Suggestions suggestions, boolean typedKeys) throws IOException {
    json.writeObjectFieldStart("suggest");
    for (Map.Entry<String, Suggested> each : suggestions.byName().entrySet()) {
      switch (each.getValue()) {
        case Suggested.Terms terms -> {
          json.writeFieldName((typedKeys ? terms.type() + "#" : "") + each.getKey());
          json.writeRawValue(Surrogates.escaped(terms.entries().toString()));
        }
        case Suggested.Completions found -> {
          json.writeFieldName((typedKeys ? "completion#" : "") + each.getKey());
          writeEntry(found);
        }
      }
    }
    json.writeEndObject();
  }

  private void writeEntry(Suggested.Completions found) throws IOException {
    json.writeStartArray();
    json.writeStartObject();
    json.writeStringField("text", found.prefix());
    json.writeNumberField("offset", 0);
    json.writeNumberField("length", found.prefix().length());
    json.writeArrayFieldStart("options");
    List<Offer> offers =
        found.paths().size() > 1
            ? bestObjects(found)
            : found.options().stream().map(option -> new Offer(option, null)).toList();
    for (Offer offer : offers) {
      writeOption(offer, requireNonNull(found.listings().get(offer.option.id())));
    }
    json.writeEndArray();
    json.writeEndObject();
    json.writeEndArray();
  }

  /** The best input of each of the best nested objects. */
  private List<Offer> bestObjects(Suggested.Completions found) {
    List<Offer> best = new ArrayList<>();
    for (Suggested.Option option : found.options()) {
      best.addAll(inputs(found, requireNonNull(found.listings().get(option.id()))));
      best = first(best, found);
    }
    return best;
  }

  private static List<Offer> first(List<Offer> offers, Suggested.Completions found) {
    record Holder(String id, List<Integer> offsets) {}
    offers.sort(Comparator.comparing(Offer::option, Suggested.Option.ORDER));
    Set<Holder> holders = new HashSet<>();
    Set<String> texts = new HashSet<>();
    List<Offer> first = new ArrayList<>();
    for (Offer offer : offers) {
      var holder = new Holder(offer.option.id(), requireNonNull(offer.nested).offsets());
      if (first.size() < found.size()
          && !holders.contains(holder)
          && (!found.distinct() || texts.add(Suggestion.ofRank(offer.option.rank()).text()))) {
        holders.add(holder);
        first.add(offer);
      }
    }
    return first;
  }

  /** Every input of a listing that fits the prefix and a context. */
  private List<Offer> inputs(Suggested.Completions found, Listing listing) {
    List<String> paths = found.paths();
    List<PlacedObject> objects =
        PlacedObject.root(extras.schema(), listing).under(paths.subList(0, paths.size() - 1));
    List<PlacedObject> inputs = new ArrayList<>();
    List<Integer> holderOfInput = new ArrayList<>();
    for (int place = 0; place < objects.size(); place++) {
      for (PlacedObject input : objects.get(place).under(paths)) {
        inputs.add(input);
        holderOfInput.add(place);
      }
    }
    List<Offer> offers = new ArrayList<>();
    try (var amongObjects = PlacedObject.search(listing, objects);
        var amongInputs = PlacedObject.search(listing, inputs)) {
      for (Suggested.Context context : found.contexts()) {
        Set<Integer> holders = new HashSet<>();
        amongObjects
            .hits(Plan.of(context.ofHolder(), 0))
            .forEach(hit -> holders.add((int) hit.seqNo()));
        var fitting =
            new Plan(
                Nodes.filtered(found.fits(), context.ofInput()),
                null,
                BY_RANK,
                List.of(),
                0,
                false,
                List.of());
        for (Hit hit : holders.isEmpty() ? List.<Hit>of() : amongInputs.hits(fitting)) {
          int holder = holderOfInput.get((int) hit.seqNo());
          if (holders.contains(holder)) {
            String rank = requireNonNull(hit.sort().getFirst().text());
            offers.add(
                new Offer(new Suggested.Option(rank, listing.id(), context), objects.get(holder)));
          }
        }
      }
    }
    return offers;
  }

  private void writeOption(Offer offer, Listing listing) throws IOException {
    Suggestion suggestion = Suggestion.ofRank(offer.option.rank());
    answer.startHit(json, request, listing);
    json.writeStringField("text", suggestion.text());
    json.writeNumberField("_score", (float) offer.option.score());
    if (offer.nested == null) {
      writeContent(listing);
    } else {
      offer.nested.writeIdentity(json);
      offer.nested.writeContent(json, request, listing);
    }
    Suggested.Context context = offer.option.context();
    if (!context.name().isEmpty()) {
      json.writeObjectFieldStart("contexts");
      json.writeArrayFieldStart(context.name());
      json.writeString(context.value());
      json.writeEndArray();
      json.writeEndObject();
    }
    json.writeEndObject();
  }

  private void writeContent(Listing listing) throws IOException {
    byte[] source = requireNonNull(listing.source());
    if (request.source().enabled()) {
      RawJson.writeField(json, "_source", request.source().apply(source));
    }
    request.writeHighlight(source, json);
    DetailsWriter.write(
        json, request.shown().details(), extras.schema(), listing, StrictJson.newObject());
    if (!extras.named().isEmpty()) {
      SearchResponse.writeNames(json, Recheck.matching(extras.schema(), extras.named(), listing));
    }
  }
}
