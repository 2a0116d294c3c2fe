package io.evenkeel.load;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.client.CommandException;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The arrays of objects that a file's replies have beside the one that is loaded. */
final class OtherLists {
  private final Set<String> listingKeys = new HashSet<>();

  /** The keys at any depth of each list, by its path. */
  private final Map<String, Set<String>> lists = new LinkedHashMap<>();

  void addListing(JsonNode listing) {
    listing.fieldNames().forEachRemaining(listingKeys::add);
  }

  /** Passes over the value at which the parser stands. */
  void skip(JsonParser parser, String path) throws IOException {
    skip(parser, path, null);
  }

  private void skip(JsonParser parser, String path, @Nullable Set<String> keys) throws IOException {
    if (parser.isExpectedStartArrayToken()) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        boolean outermost = keys == null && parser.isExpectedStartObjectToken();
        skip(parser, path, outermost ? lists.computeIfAbsent(path, _ -> new HashSet<>()) : keys);
      }
    } else if (parser.isExpectedStartObjectToken()) {
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        String name = parser.currentName();
        if (keys != null) {
          keys.add(name);
        }
        parser.nextToken();
        skip(parser, path + "." + name, keys);
      }
    }
  }

  /** Throws if a list shares a key with the listings, or is named as theirs are. Names the rest. */
  Optional<Row.Note> requireNoListings(String loaded) {
    List<String> alike =
        lists.entrySet().stream()
            .filter(
                list ->
                    Envelope.isNamedLikeList(list.getKey())
                        || !Collections.disjoint(list.getValue(), listingKeys))
            .map(Map.Entry::getKey)
            .toList();
    if (!alike.isEmpty()) {
      throw new CommandException(
          "The file has listings in %s, and may have more in %s; pass --rows once for each list to load."
              .formatted(Quote.of(loaded), Quote.all(alike)));
    }
    return lists.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Row.Note(
                "The objects in %s are left out (change it with --rows)."
                    .formatted(Quote.all(lists.keySet()))));
  }
}
