package io.evenkeel.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Bodies of searches in the usual shapes, made from some listings, whatever their fields. */
final class LikelySearches {
  private static final int MOST_TEXTS = 2;
  private static final int MOST_SHOWN = 6;
  private static final int SHOWN_CHARS = 200;

  /** Words are taken from the start of a text, so that a long one costs no more. */
  private static final int MOST_CHARS = 3000;

  private record Value(String field, JsonNode json) {}

  private final Schema schema;
  private final List<String> ids;
  private final List<JsonNode> listings;
  private final SplittableRandom random = new SplittableRandom(1);
  private JsonNode listing;

  /** Takes at least one listing, by id. */
  LikelySearches(Schema schema, Map<String, JsonNode> listings) {
    this.schema = schema;
    this.ids = List.copyOf(listings.keySet());
    this.listings = List.copyOf(listings.values());
    listing = this.listings.getFirst();
  }

  String next() {
    listing = oneOf(listings);
    ObjectNode body = Json.object();
    body.set("query", query());
    body.put("size", oneIn(30) ? 0 : oneIn(10) ? 20 : 10).put("track_total_hits", true);
    ArrayNode shown = body.putArray("_source");
    values(listings.getFirst(), _ -> true).stream()
        .filter(value -> value.json.isValueNode() && value.json.asText().length() < SHOWN_CHARS)
        .limit(MOST_SHOWN)
        .forEach(value -> shown.add(value.field));
    Value order =
        value(listing, type -> type instanceof FieldType.Date || type instanceof FieldType.Numeric);
    boolean sorted = order != null && oneIn(4);
    if (sorted && order != null) {
      body.putArray("sort").addObject().put(order.field, "desc");
    }
    if (sorted && order != null && oneIn(6)) {
      body.putArray("search_after")
          .add(order.json.isNumber() ? order.json : body.numberNode(random.nextLong(1L << 41)));
    } else if (oneIn(10)) {
      body.put("from", 10 * random.nextInt(1, 5));
    }
    if (oneIn(3)) {
      addFacets(body.putObject("aggs"));
    }
    return body.toString();
  }

  private ObjectNode query() {
    if (oneIn(10)) {
      return oneIn(4) ? clause("match_all", Json.object()) : text(oneIn(8));
    }
    ObjectNode bool = Json.object();
    boolean must = !oneIn(6);
    if (must) {
      bool.putArray("must").add(text(oneIn(8)));
    }
    if (oneIn(must ? 12 : 3)) {
      bool.putArray("should").add(text(oneIn(2))).add(text(oneIn(2)));
      bool.put("minimum_should_match", must ? 0 : 1);
    }
    addFilters(bool.putArray("filter"));
    if (oneIn(15)) {
      bool.putArray("must_not").add(oneIn(2) ? someIds() : text(false));
    }
    return clause("bool", bool);
  }

  private ObjectNode text(boolean phrase) {
    List<Value> texts = new ArrayList<>(values(listing, FieldType.Text.class::isInstance));
    if (texts.isEmpty()) {
      return clause("match_all", Json.object());
    }
    Value from = oneOf(texts);
    String text = from.json.asText();
    List<String> words =
        Arrays.asList(text.substring(0, Math.min(text.length(), MOST_CHARS)).split(" ", -1));
    int first = random.nextInt(words.size());
    int end = Math.min(words.size(), first + (phrase ? 2 : 1) + random.nextInt(3));
    ObjectNode match = Json.object().put("query", String.join(" ", words.subList(first, end)));
    if (!phrase && !oneIn(5)) {
      match.put("operator", "and");
    }
    if (oneIn(4)) {
      return clause(phrase ? "match_phrase" : "match", clause(from.field, match));
    }
    // The shortest text, which is likely a title, weighs more.
    texts.sort(Comparator.comparingInt(value -> value.json.asText().length()));
    ArrayNode fields = match.putArray("fields").add(texts.getFirst().field + "^3");
    texts.reversed().stream()
        .limit(Math.min(MOST_TEXTS, texts.size()) - 1)
        .forEach(value -> fields.add(value.field));
    return clause("multi_match", phrase ? match.put("type", "phrase") : match);
  }

  private void addFilters(ArrayNode filters) {
    Value place = value(listing, FieldType.Geo.class::isInstance);
    if (place != null && !oneIn(5)) {
      ObjectNode circle = Json.object().put("distance", random.nextInt(2, 100) + "km");
      filters.add(clause("geo_distance", circle.set(place.field, place.json)));
    }
    for (Value each :
        values(
            listing, type -> type instanceof FieldType.Date || type instanceof FieldType.Numeric)) {
      if (oneIn(6)) {
        filters.add(
            oneIn(6)
                ? clause("exists", Json.object().put("field", each.field))
                : clause("range", clause(each.field, clause("gte", each.json))));
      }
    }
    Value term = value(listing, FieldType.Exact.class::isInstance);
    if (term != null && oneIn(3)) {
      JsonNode other = at(oneOf(listings), term.field);
      filters.add(
          other.isValueNode() && !other.isNull() && oneIn(3)
              ? clause("terms", clause(term.field, filters.arrayNode().add(term.json).add(other)))
              : clause("term", clause(term.field, term.json)));
    }
    if (oneIn(40)) {
      filters.add(someIds());
    }
  }

  private ObjectNode someIds() {
    ObjectNode some = Json.object();
    ArrayNode values = some.putArray("values");
    random.ints(random.nextInt(1, 30), 0, ids.size()).forEach(i -> values.add(ids.get(i)));
    return clause("ids", some);
  }

  private void addFacets(ObjectNode facets) {
    for (int left = random.nextInt(1, 4); left > 0; left--) {
      Value keyword = value(listing, FieldType.Keyword.class::isInstance);
      // A field in which every listing has its own value makes no facet that anyone wants.
      if (keyword != null
          && listings.stream().map(each -> at(each, keyword.field)).distinct().count()
              < listings.size()) {
        facets
            .putObject("top" + left)
            .putObject("terms")
            .put("field", keyword.field)
            .put("size", 10);
      }
    }
    Value number = value(listing, FieldType.Numeric.class::isInstance);
    if (number != null && oneIn(2)) {
      ArrayNode bands =
          facets
              .putObject("bands")
              .putObject("range")
              .put("field", number.field)
              .putArray("ranges");
      bands.addObject().put("key", "low").put("from", 0).set("to", number.json);
      bands.addObject().put("key", "high").set("from", number.json);
    }
  }

  private @Nullable Value value(JsonNode of, Predicate<FieldType> wanted) {
    List<Value> all = values(of, wanted);
    return all.isEmpty() ? null : oneOf(all);
  }

  private List<Value> values(JsonNode of, Predicate<FieldType> wanted) {
    List<Value> found = new ArrayList<>();
    for (Mapped.Leaf leaf : schema.leaves()) {
      if (wanted.test(leaf.type())
          && leaf.searchable()
          && schema.nestedAbove(leaf.path()).isEmpty()) {
        JsonNode json = at(of, leaf.path());
        boolean place = leaf.type() instanceof FieldType.Geo && json.isObject();
        if (place || (json.isValueNode() && !json.isNull())) {
          found.add(new Value(leaf.path(), json));
        }
      }
    }
    return found;
  }

  private static JsonNode at(JsonNode listing, String field) {
    return field.contains(".") ? listing.at("/" + field.replace('.', '/')) : listing.path(field);
  }

  private static ObjectNode clause(String name, JsonNode contents) {
    return Json.object().set(name, contents);
  }

  private boolean oneIn(int chances) {
    return random.nextInt(chances) == 0;
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
