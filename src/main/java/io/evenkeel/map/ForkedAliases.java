package io.evenkeel.map;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Gives an alias that two forks both changed the indexes that the later fork gave it. Joined index
 * by index, an alias that each had moved would name both targets.
 *
 * <p>An index that was created into an alias of several, as by a template, is no change of that
 * alias, and stays in it.
 */
final class ForkedAliases {
  private static final String SECTION = "aliases";

  /** Each alias's options, by its name and then by the id of each index that it names. */
  private record Aliases(Map<String, Map<Long, JsonNode>> byName) {
    static Aliases of(List<IndexInfo> indexes) {
      var byName = new TreeMap<String, Map<Long, JsonNode>>();
      for (IndexInfo index : indexes) {
        for (var alias : AddedFields.read(index.definition()).path(SECTION).properties()) {
          byName
              .computeIfAbsent(alias.getKey(), _ -> new TreeMap<>())
              .put(index.id(), alias.getValue());
        }
      }
      return new Aliases(byName);
    }

    Map<Long, JsonNode> named(String name) {
      return byName.getOrDefault(name, Map.of());
    }
  }

  private record Side(Aliases aliases, DefinitionDates dates, ClusterMap other) {
    Side(ClusterMap map, ClusterMap other) {
      this(Aliases.of(map.indexes()), DefinitionDates.of(map), other);
    }

    /** Those of the alias's indexes that only joined it by being created on this side. */
    Map<Long, JsonNode> createdInto(String name) {
      var created = new TreeMap<Long, JsonNode>();
      Map<Long, JsonNode> all = aliases.named(name);
      all.forEach(
          (id, options) -> {
            if (all.size() > 1
                && other.index(id) == null
                && !dates.hasChangeOfAlias(id, name)
                && !options.path("is_write_index").asBoolean()) {
              created.put(id, options);
            }
          });
      return created;
    }
  }

  private final Side later;
  private final Side earlier;

  ForkedAliases(ClusterMap later, ClusterMap earlier) {
    this.later = new Side(later, earlier);
    this.earlier = new Side(earlier, later);
  }

  /** The indexes, which were joined one by one, with each alias as one of the forks has it. */
  List<IndexInfo> settledIn(List<IndexInfo> joined) {
    var byId = new TreeMap<Long, IndexInfo>();
    joined.forEach(index -> byId.put(index.id(), index));
    var settled = new TreeMap<String, Map<Long, JsonNode>>();
    for (var alias : Aliases.of(joined).byName.entrySet()) {
      Map<Long, JsonNode> kept = asOn(later, earlier, alias.getKey(), byId);
      if (!alias.getValue().equals(kept)
          && !alias.getValue().equals(asOn(earlier, later, alias.getKey(), byId))) {
        settled.put(alias.getKey(), kept);
      }
    }
    return joined.stream().map(index -> with(new Aliases(settled), index)).toList();
  }

  private static Map<Long, JsonNode> asOn(
      Side side, Side other, String name, Map<Long, IndexInfo> indexes) {
    var named = new TreeMap<>(side.aliases.named(name));
    named.putAll(other.createdInto(name));
    named.keySet().retainAll(indexes.keySet());
    return named;
  }

  private static IndexInfo with(Aliases settled, IndexInfo index) {
    JsonNode before = AddedFields.read(index.definition());
    JsonNode after = before.deepCopy();
    settled.byName.forEach(
        (name, indexes) -> {
          JsonNode options = indexes.get(index.id());
          if (options != null && after.isObject()) {
            after.withObjectProperty(SECTION).set(name, options);
          } else if (after.path(SECTION).has(name)) {
            after.withObjectProperty(SECTION).remove(name);
          }
        });
    return after.equals(before) ? index : index.definedAs(after.toString());
  }
}
