package io.evenkeel.tools.load;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.CommandException;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The arrays of objects that a file's replies have beside the one that is loaded. */
final class OtherLists {
  private final Set<String> listingKeys = new HashSet<>();

  /** The keys at any depth of each list, by its path. */
  private final Map<String, Set<String>> lists = new LinkedHashMap<>();

  /** The keys of each object that is in no list, such as one featured listing. */
  private final Map<String, Set<String>> singles = new LinkedHashMap<>();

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
        } else {
          singles.computeIfAbsent(path, _ -> new HashSet<>()).add(name);
        }
        parser.nextToken();
        skip(parser, path + "." + name, keys);
      }
    }
  }

  /** Those of the lists and of the single objects. */
  Stream<String> paths() {
    return Stream.concat(lists.keySet().stream(), singles.keySet().stream()).distinct();
  }

  private long shared(Set<String> keys) {
    return keys.stream().filter(listingKeys::contains).count();
  }

  /**
   * Throws if a list shares a key with the listings or is named as theirs are, or if a single
   * object has most of their keys. Names the other lists.
   *
   * @param leftOut the {@link #paths} that the user has passed over before
   */
  Optional<FileRow.Note> requireNoListings(List<String> loaded, JsonNode leftOut) {
    var alike = new LinkedHashSet<String>();
    lists.forEach(
        (path, keys) -> {
          if (Envelope.isNamedLikeList(path) || shared(keys) > 0) {
            alike.add(path);
          }
        });
    singles.forEach(
        (path, keys) -> {
          if (2 * shared(keys) > listingKeys.size()) {
            alike.add(path);
          }
        });
    leftOut.forEach(path -> alike.remove(path.asText()));
    if (!alike.isEmpty()) {
      throw new CommandException(
          "The file has listings in %s, and may have more in %s; pass --rows once for each list to load."
              .formatted(Quote.all(loaded), Quote.all(alike)));
    }
    return lists.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new FileRow.Note(
                "The objects in %s are left out (change it with --rows)."
                    .formatted(Quote.all(lists.keySet()))));
  }
}
