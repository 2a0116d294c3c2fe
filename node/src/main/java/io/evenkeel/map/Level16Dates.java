package io.evenkeel.map;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.wire.Hashes;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The two entries of the registry that a map has at feature level 16, in place of a {@link
 * CatalogHistory}. Frozen: every release must write the same text from the same log.
 */
final class Level16Dates {
  static final int LEVEL = 16;
  static final String ITEMS_ENTRY = "change-dates";
  static final String PARTS_ENTRY = "definition-dates";

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private Level16Dates() {}

  /** The next map's registry, with its changes dated. */
  static Map<String, String> dating(ClusterMap last, ClusterMap next) {
    return Parts.after(last, next).addedTo(Items.after(last, next).registry(next.featureLevel()));
  }

  static JsonNode read(String definition) {
    try {
      return JSON.readTree(definition);
    } catch (JsonProcessingException _) {
      return MissingNode.getInstance(); // An unreadable definition fails only its own index.
    }
  }

  /**
   * The version that last set or removed each entry of a map's registry and each pinned word, so
   * that two forks of a map can be merged item by item. The dates are themselves an entry: the
   * horizon, and then a hash of each item's key with its date.
   *
   * @param items the entries and the pins, by key
   * @param horizon the date of every absence that has none of its own. Only the latest removals do
   */
  record Items(SortedMap<String, String> items, SortedMap<Long, Long> dates, long horizon) {
    private static final String PINS = "pinned-word/";
    private static final int REMOVALS_KEPT = 256;
    private static final int RADIX = Character.MAX_RADIX;

    /** Of two changes of one date, as forks can make, a value outranks a removal. */
    private record Change(long date, String value) implements Comparable<Change> {
      @Override
      public int compareTo(Change other) {
        return date == other.date ? value.compareTo(other.value) : Long.compare(date, other.date);
      }
    }

    static boolean areIn(ClusterMap map) {
      return map.registry().containsKey(ITEMS_ENTRY);
    }

    static Items of(ClusterMap map) {
      var items = new TreeMap<>(map.registry());
      String[] numbers = Objects.requireNonNullElse(items.remove(ITEMS_ENTRY), "0").split(" ", -1);
      items.remove(ClusterMap.LEVEL_ENTRY);
      items.remove(PARTS_ENTRY);
      map.pinnedWords().forEach(word -> items.put(PINS + word, ""));
      var dates = new TreeMap<Long, Long>();
      for (int i = 1; i < numbers.length; i += 2) {
        dates.put(Long.parseLong(numbers[i], RADIX), Long.parseLong(numbers[i + 1], RADIX));
      }
      return new Items(items, dates, Long.parseLong(numbers[0], RADIX));
    }

    /** Those of the next version. The first to have any dates everything. */
    static Items after(ClusterMap map, ClusterMap next) {
      Items before =
          areIn(map) ? of(map) : new Items(new TreeMap<>(), new TreeMap<>(), next.version());
      var after = new Items(of(next).items, before.dates, before.horizon);
      for (String key : before.keysWith(after)) {
        if (!Objects.equals(before.items.get(key), after.items.get(key))) {
          after.dates.put(Hashes.of(key), next.version());
        }
      }
      return after.trimmed();
    }

    /** The date of the last change. */
    long latest() {
      return dates.values().stream().reduce(horizon, Math::max);
    }

    /** Whether the other has no later change. */
    boolean covers(Items other) {
      return mergedWith(other).items.equals(items);
    }

    Items mergedWith(Items other) {
      var merged =
          new Items(new TreeMap<>(), new TreeMap<>(dates), Math.max(horizon, other.horizon));
      other.dates.forEach((hash, date) -> merged.dates.merge(hash, date, Math::max));
      for (String key : keysWith(other)) {
        Items later = lastChange(key).compareTo(other.lastChange(key)) >= 0 ? this : other;
        merged.items.compute(key, (_, _) -> later.items.get(key));
      }
      return merged.trimmed();
    }

    /** The registry with these entries and their dates. */
    Map<String, String> registry(int featureLevel) {
      var text = new StringBuilder(Long.toString(horizon, RADIX));
      dates.forEach(
          (hash, date) ->
              text.append(' ')
                  .append(Long.toString(hash, RADIX))
                  .append(' ')
                  .append(Long.toString(date, RADIX)));
      var entries = new TreeMap<>(items);
      entries.keySet().removeIf(key -> key.startsWith(PINS));
      entries.put(ITEMS_ENTRY, text.toString());
      entries.put(ClusterMap.LEVEL_ENTRY, Integer.toString(featureLevel));
      return Collections.unmodifiableMap(entries);
    }

    List<String> pinnedWords() {
      return items.keySet().stream()
          .filter(key -> key.startsWith(PINS))
          .map(key -> key.substring(PINS.length()))
          .toList();
    }

    private Change lastChange(String key) {
      String value = items.get(key);
      return new Change(
          dates.getOrDefault(Hashes.of(key), horizon), value == null ? "" : "=" + value);
    }

    private Set<String> keysWith(Items other) {
      var keys = new TreeSet<>(items.keySet());
      keys.addAll(other.items.keySet());
      return keys;
    }

    private Items trimmed() {
      Set<Long> present = items.keySet().stream().map(Hashes::of).collect(Collectors.toSet());
      long raised =
          dates.entrySet().stream()
              .filter(each -> !present.contains(each.getKey()) && each.getValue() > horizon)
              .map(Map.Entry::getValue)
              .sorted(Comparator.reverseOrder())
              .skip(REMOVALS_KEPT)
              .findFirst()
              .orElse(horizon);
      var kept = new TreeMap<>(dates);
      kept.entrySet()
          .removeIf(each -> !present.contains(each.getKey()) && each.getValue() <= raised);
      return new Items(items, kept, raised);
    }
  }

  /**
   * The version that last changed each alias and setting of the indexes, so that two forks of a
   * definition can be joined part by part. It is an entry of the registry, and has only the latest
   * changes. Any other part counts as changed at the horizon.
   *
   * @param dates by a hash of the part's name
   */
  record Parts(SortedMap<String, Long> dates) {
    private static final String HORIZON = "";
    private static final int CHANGES_KEPT = 256;

    private record Part(String section, String name) {
      /** Only a redefinition changes it. */
      static final Part ANALYSIS = new Part("settings", "analysis");

      JsonNode in(JsonNode definition) {
        return definition.path(section).path(name);
      }

      String key(long indexId) {
        return Long.toString(Hashes.of(indexId + "/" + section + "/" + name), Character.MAX_RADIX);
      }

      void copy(JsonNode from, JsonNode to) {
        if (in(from).isMissingNode()) {
          to.withObjectProperty(section).remove(name);
        } else {
          to.withObjectProperty(section).set(name, in(from));
        }
        if (to.path("next").has(section)) {
          copy(from, to.path("next"));
        }
      }
    }

    static Parts of(ClusterMap map) {
      var dates = new TreeMap<String, Long>();
      read(map.registry().getOrDefault(PARTS_ENTRY, "{}"))
          .forEachEntry((key, date) -> dates.put(key, date.asLong()));
      return new Parts(dates);
    }

    /** Those of the next version. */
    static Parts after(ClusterMap map, ClusterMap next) {
      var changed = new TreeMap<String, Long>();
      for (IndexInfo index : next.indexes()) {
        IndexInfo before = map.index(index.id());
        if (before != null && !before.equals(index)) {
          differences(read(before.definition()), read(index.definition()))
              .forEach(part -> changed.put(part.key(index.id()), next.version()));
        }
      }
      return of(map).mergedWith(new Parts(changed));
    }

    Parts mergedWith(Parts other) {
      var all = new TreeMap<>(dates);
      other.dates.forEach((key, date) -> all.merge(key, date, Math::max));
      all.values().stream()
          .sorted(Comparator.reverseOrder())
          .skip(CHANGES_KEPT)
          .findFirst()
          .ifPresent(date -> all.merge(HORIZON, date, Math::max));
      long horizon = all.getOrDefault(HORIZON, 0L);
      all.entrySet().removeIf(each -> each.getValue() <= horizon && !each.getKey().equals(HORIZON));
      return new Parts(all);
    }

    /**
     * The definition of an index that has these dates, with each part that the other changed later.
     */
    String join(IndexInfo own, IndexInfo other, Parts othersDates) {
      JsonNode joined = read(own.definition());
      JsonNode theirs = read(other.definition());
      List<Part> later =
          differences(joined, theirs).stream()
              .filter(part -> othersDates.dateOf(part.key(own.id())) > dateOf(part.key(own.id())))
              .toList();
      later.forEach(part -> part.copy(theirs, joined));
      return later.isEmpty() ? own.definition() : joined.toString();
    }

    Map<String, String> addedTo(Map<String, String> registry) {
      if (dates.isEmpty()) {
        return registry;
      }
      ObjectNode entry = JsonNodeFactory.instance.objectNode();
      dates.forEach(entry::put);
      var entries = new TreeMap<>(registry);
      entries.put(PARTS_ENTRY, entry.toString());
      return Collections.unmodifiableMap(entries);
    }

    boolean hasChangeOfAlias(long indexId, String alias) {
      return dates.containsKey(new Part("aliases", alias).key(indexId));
    }

    private long dateOf(String key) {
      return dates.getOrDefault(key, dates.getOrDefault(HORIZON, 0L));
    }

    private static List<Part> differences(JsonNode one, JsonNode other) {
      if (!one.isObject() || !other.isObject()) {
        return List.of();
      }
      return Stream.concat(partsOf(one), partsOf(other))
          .filter(part -> !part.equals(Part.ANALYSIS) && !part.in(one).equals(part.in(other)))
          .distinct()
          .toList();
    }

    private static Stream<Part> partsOf(JsonNode definition) {
      return Stream.of("aliases", "settings")
          .flatMap(
              section ->
                  definition
                      .path(section)
                      .propertyStream()
                      .map(each -> new Part(section, each.getKey())));
    }
  }
}
