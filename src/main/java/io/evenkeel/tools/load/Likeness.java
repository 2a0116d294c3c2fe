package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Judges whether two listings are versions of one. */
final class Likeness {
  /** The least {@link #of} an edit. */
  static final double ALIKE = 0.5;

  private Likeness() {}

  /**
   * The share of their text that they have in common, field by field, or 0 if their titles have no
   * word in common. Numbers and dates, which edits often change, weigh next to nothing.
   *
   * @param usual fields and values that so many rows have that sharing them says as little
   */
  static double of(
      JsonNode old, JsonNode listing, String idField, Set<Map.Entry<String, JsonNode>> usual) {
    var names = new HashSet<String>();
    old.fieldNames().forEachRemaining(names::add);
    listing.fieldNames().forEachRemaining(names::add);
    names.remove(idField);
    double common = 0;
    double all = 0;
    for (String name : names) {
      String before = text(old.path(name));
      String after = text(listing.path(name));
      if (NameWords.last(name).equals("title") && areUnrelated(before, after)) {
        return 0;
      }
      boolean telling =
          !before.equals(after) || !usual.contains(Map.entry(name, listing.path(name)));
      long weight = 1 + (telling ? Math.max(letters(before), letters(after)) : 0);
      common += weight * (before.equals(after) ? 1 : overlap(pairs(before), pairs(after)));
      all += weight;
    }
    return all == 0 ? 1 : common / all;
  }

  /** The fields and values that more than half of the listings have, and at least three. */
  static Set<Map.Entry<String, JsonNode>> usualIn(List<JsonNode> listings) {
    var counts = new HashMap<Map.Entry<String, JsonNode>, Integer>();
    for (JsonNode listing : listings) {
      listing.forEachEntry((name, value) -> counts.merge(Map.entry(name, value), 1, Integer::sum));
    }
    counts.values().removeIf(count -> count <= Math.max(2, listings.size() / 2));
    return counts.keySet();
  }

  private static boolean areUnrelated(String before, String after) {
    List<String> words = NameWords.of(before).toList();
    List<String> others = NameWords.of(after).toList();
    return !words.isEmpty() && !others.isEmpty() && Collections.disjoint(Set.copyOf(words), others);
  }

  private static String text(JsonNode value) {
    return value.isContainerNode() ? value.toString() : value.asText("");
  }

  private static long letters(String text) {
    return text.codePoints().filter(Character::isLetter).count();
  }

  /** Unrelated texts share many words, but few pairs of neighbouring ones. */
  private static Set<String> pairs(String text) {
    List<String> words = NameWords.of(text).toList();
    var pairs = new HashSet<String>(words.size() == 1 ? words : List.of());
    for (int i = 1; i < words.size(); i++) {
      pairs.add(words.get(i - 1) + " " + words.get(i));
    }
    return pairs;
  }

  private static double overlap(Set<String> one, Set<String> other) {
    long shared = one.stream().filter(other::contains).count();
    return shared == 0 ? 0 : 2.0 * shared / (one.size() + other.size());
  }
}
