package io.evenkeel.rest.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.index.ChildSearch;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.rest.RawJson;
import io.evenkeel.schema.NestedObject;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A listing, or a nested object in it.
 *
 * @param levels the paths down to it
 * @param offsets at each level, the place among its holder's objects
 */
record PlacedObject(List<String> levels, List<Integer> offsets, NestedObject object) {
  /** The listing must have its whole source. */
  static PlacedObject root(Schema schema, Listing listing) {
    return new PlacedObject(
        List.of(),
        List.of(),
        schema.sources().nestedObjects(requireNonNull(listing.source()), listing.mappingVersion()));
  }

  /** The objects at the last of some levels that lie within this one, in order. */
  List<PlacedObject> under(List<String> wanted) {
    int depth = levels.size();
    if (depth == wanted.size()) {
      return List.of(this);
    }
    List<NestedObject> children = object.children().getOrDefault(wanted.get(depth), List.of());
    List<PlacedObject> all = new ArrayList<>();
    for (int offset = 0; offset < children.size(); offset++) {
      List<Integer> deeper = new ArrayList<>(offsets);
      deeper.add(offset);
      all.addAll(
          new PlacedObject(wanted.subList(0, depth + 1), deeper, children.get(offset))
              .under(wanted));
    }
    return all;
  }

  /** Writes {@code _nested}. Each level is named from the one above it. */
  void writeIdentity(JsonGenerator json) throws IOException {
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

  /** Writes the source, highlights, fields and explanation of a nested object. */
  void writeContent(JsonGenerator json, SearchRequest list, Listing listing) throws IOException {
    // Filters and highlighters know a field by its full path, so they get the object under that.
    String path = levels.getLast();
    byte[] placed =
        StrictJson.MAPPER.writeValueAsBytes(StrictJson.newObject().set(path, object.source()));
    if (list.source().enabled()) {
      JsonNode shown = StrictJson.object(list.source().apply(placed), "parse_exception").path(path);
      RawJson.writeField(
          json,
          "_source",
          StrictJson.MAPPER.writeValueAsBytes(shown.isObject() ? shown : StrictJson.newObject()));
    }
    list.writeHighlight(placed, json);
    DetailsWriter.write(json, list.shown().details(), listing, path, placed, object.values());
  }

  static ChildSearch search(Listing listing, List<PlacedObject> objects) {
    return new ChildSearch(
        listing.id(), objects.stream().map(each -> each.object.values()).toList());
  }
}
