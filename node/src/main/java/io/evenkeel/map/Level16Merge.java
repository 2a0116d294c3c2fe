package io.evenkeel.map;

import static io.evenkeel.map.Level16Dates.read;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.map.Level16Dates.Items;
import io.evenkeel.map.Level16Dates.Parts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How two catalogs are joined up to feature level 16, where maps have no {@link CatalogHistory}.
 * Frozen, with its faults: a log of that level holds a {@link Command.Merge} and not its result, so
 * every release must replay it to the same map.
 */
final class Level16Merge {
  /** An index as one of the two maps has it. */
  private record Fork(ClusterMap map, IndexInfo index) {
    String joinedWith(Fork other) {
      if (!Items.areIn(map) && !Items.areIn(other.map)) {
        return index.definition();
      }
      String joined = Parts.of(map).join(index, other.index, Parts.of(other.map));
      return withFields(joined, other.index.definition());
    }
  }

  private Level16Merge() {}

  static boolean covers(ClusterMap map, ClusterMap known) {
    return coversRegistry(map, known)
        && known.indexes().stream().allMatch(each -> covers(map, known, each))
        && map.indexes().stream().noneMatch(known.lineage()::deletes);
  }

  private static boolean coversRegistry(ClusterMap map, ClusterMap known) {
    return !Items.areIn(known) || (Items.areIn(map) && Items.of(map).covers(Items.of(known)));
  }

  private static boolean covers(ClusterMap map, ClusterMap known, IndexInfo index) {
    IndexInfo listed = map.index(index.id());
    return map.lineage().deletes(index)
        || (listed != null
            && definition(new Fork(map, listed), new Fork(known, index)).equals(listed));
  }

  /** The lineage is that of both. */
  static Catalog catalog(ClusterMap map, ClusterMap found, Lineage lineage) {
    ClusterMap later = found.version() > map.version() ? found : map;
    ClusterMap earlier = found.version() > map.version() ? map : found;
    List<IndexInfo> indexes = indexes(map, found, lineage);
    if (!Items.areIn(later) || !Items.areIn(earlier)) {
      return new Catalog(
          indexes,
          (earlier.lineage().pinnedAt() > later.lineage().pinnedAt() ? earlier : later)
              .pinnedWords(),
          (earlier.featureLevel() > later.featureLevel() ? earlier : later).registry());
    }
    Items items = Items.of(later).mergedWith(Items.of(earlier));
    return new Catalog(
        new ForkedAliases(later, earlier).settledIn(indexes),
        items.pinnedWords(),
        Parts.of(later)
            .mergedWith(Parts.of(earlier))
            .addedTo(items.registry(Math.max(later.featureLevel(), earlier.featureLevel()))));
  }

  /** If a release that recorded no deletions made an index before both maps, both once had it. */
  static List<Lineage.Deleted> unrecordedDeletions(ClusterMap map, ClusterMap found) {
    long sharedUpTo = Math.min(map.lineage().upgradedAt(), found.lineage().upgradedAt());
    return Stream.concat(map.indexes().stream(), found.indexes().stream())
        .filter(index -> index.id() <= sharedUpTo)
        .filter(index -> map.index(index.id()) == null || found.index(index.id()) == null)
        .map(Lineage.Deleted::of)
        .toList();
  }

  private static List<IndexInfo> indexes(ClusterMap map, ClusterMap found, Lineage lineage) {
    var byId = new TreeMap<Long, IndexInfo>();
    Stream.concat(map.indexes().stream(), found.indexes().stream())
        .filter(index -> !lineage.deletes(index))
        .forEach(
            index ->
                byId.merge(
                    index.id(), index, (a, b) -> definition(new Fork(map, a), new Fork(found, b))));
    // A write may have created a missing index again. The first of that name keeps it.
    var byAge = new ArrayList<>(byId.values());
    byAge.sort(Comparator.comparingLong(IndexInfo::createdMillis));
    var names = new HashSet<String>();
    for (IndexInfo index : byAge) {
      if (!names.add(index.name())) {
        byId.put(index.id(), index.named(index.name() + "-" + index.id()));
      }
    }
    return List.copyOf(byId.values());
  }

  /** Of two definitions with one number, the server's is the one that listings were written to. */
  private static IndexInfo definition(Fork listed, Fork found) {
    if (listed.index.equals(found.index)) {
      return listed.index;
    }
    int lead = listed.index.mappingVersion() - found.index.mappingVersion();
    IndexInfo kept = (lead > 0 ? listed : found).index;
    String joined = lead > 0 ? listed.joinedWith(found) : found.joinedWith(listed);
    return joined.equals(kept.definition()) && lead != 0 ? kept : kept.definedAs(joined);
  }

  /**
   * The first definition, with the other's fields. It is unchanged if either has been redefined.
   * Its {@code added} gives the mapping version that brought each field.
   */
  private static String withFields(String definition, String other) {
    JsonNode own = read(definition);
    JsonNode theirs = read(other);
    if (!own.isObject()
        || own.has("next")
        || !own.path("edition").equals(theirs.path("edition"))
        || !own.at("/settings/analysis").equals(theirs.at("/settings/analysis"))) {
      return definition;
    }
    var lacking =
        theirs
            .path("added")
            .propertyStream()
            .filter(
                field ->
                    field.getValue().asInt()
                        < own.path("added").path(field.getKey()).asInt(Integer.MAX_VALUE))
            .toList();
    if (lacking.isEmpty()) {
      return definition;
    }
    lacking.forEach(field -> own.withObjectProperty("added").set(field.getKey(), field.getValue()));
    addFields(own.path("mappings"), theirs.path("mappings"));
    return own.toString();
  }

  /** A field that the two have given different types stays as it is. */
  private static void addFields(JsonNode mapping, JsonNode other) {
    if (!mapping.path("type").asText("object").equals(other.path("type").asText("object"))) {
      return;
    }
    for (String kind : List.of("properties", "fields")) {
      other
          .path(kind)
          .forEachEntry(
              (name, field) -> {
                JsonNode known = mapping.withObjectProperty(kind).putIfAbsent(name, field);
                if (known != null) {
                  addFields(known, field);
                }
              });
    }
  }

  /**
   * Gives an alias that two forks both changed the indexes that the later fork gave it. Joined
   * index by index, an alias that each had moved would name both targets.
   *
   * <p>An index that was created into an alias of several, as by a template, is no change of that
   * alias, and stays in it.
   */
  private static final class ForkedAliases {
    private static final String SECTION = "aliases";

    /** Each alias's options, by its name and then by the id of each index that it names. */
    private record Aliases(Map<String, Map<Long, JsonNode>> byName) {
      static Aliases of(List<IndexInfo> indexes) {
        var byName = new TreeMap<String, Map<Long, JsonNode>>();
        for (IndexInfo index : indexes) {
          for (var alias : read(index.definition()).path(SECTION).properties()) {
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

    private record Side(Aliases aliases, Parts dates, ClusterMap other) {
      Side(ClusterMap map, ClusterMap other) {
        this(Aliases.of(map.indexes()), Parts.of(map), other);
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
      JsonNode before = read(index.definition());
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
}
