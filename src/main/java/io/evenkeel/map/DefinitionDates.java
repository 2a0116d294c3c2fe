package io.evenkeel.map;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.wire.Hashes;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The version that last changed each alias and setting of the indexes, so that two forks of a
 * definition can be joined part by part. It is an entry of the registry, and has only the latest
 * changes. Any other part counts as changed at the horizon.
 *
 * @param dates by a hash of the part's name
 */
record DefinitionDates(SortedMap<String, Long> dates) {
  static final String ENTRY = "definition-dates";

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

  static DefinitionDates of(ClusterMap map) {
    var dates = new TreeMap<String, Long>();
    AddedFields.read(map.registry().getOrDefault(ENTRY, "{}"))
        .forEachEntry((key, date) -> dates.put(key, date.asLong()));
    return new DefinitionDates(dates);
  }

  /** Those of the next version. */
  static DefinitionDates after(ClusterMap map, ClusterMap next) {
    var changed = new TreeMap<String, Long>();
    for (IndexInfo index : next.indexes()) {
      IndexInfo before = map.index(index.id());
      if (before != null && !before.equals(index)) {
        differences(AddedFields.read(before.definition()), AddedFields.read(index.definition()))
            .forEach(part -> changed.put(part.key(index.id()), next.version()));
      }
    }
    return of(map).mergedWith(new DefinitionDates(changed));
  }

  DefinitionDates mergedWith(DefinitionDates other) {
    var all = new TreeMap<>(dates);
    other.dates.forEach((key, date) -> all.merge(key, date, Math::max));
    all.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(CHANGES_KEPT)
        .findFirst()
        .ifPresent(date -> all.merge(HORIZON, date, Math::max));
    long horizon = all.getOrDefault(HORIZON, 0L);
    all.entrySet().removeIf(each -> each.getValue() <= horizon && !each.getKey().equals(HORIZON));
    return new DefinitionDates(all);
  }

  /**
   * The definition of an index that has these dates, with each part that the other changed later.
   */
  String join(IndexInfo own, IndexInfo other, DefinitionDates othersDates) {
    JsonNode joined = AddedFields.read(own.definition());
    JsonNode theirs = AddedFields.read(other.definition());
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
    entries.put(ENTRY, entry.toString());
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
