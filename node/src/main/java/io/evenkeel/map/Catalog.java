package io.evenkeel.map;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The part of a map that users define. Two catalogs are never mixed: one is taken whole. */
public record Catalog(
    List<IndexInfo> indexes, List<String> pinnedWords, Map<String, String> registry) {
  /** The entries of the registry that are about the map itself. */
  private static final Set<String> BOOKKEEPING =
      Set.of(
          ClusterMap.LEVEL_ENTRY,
          CatalogHistory.ENTRY,
          ChangeDate.ENTRY,
          Level16Dates.ITEMS_ENTRY,
          Level16Dates.PARTS_ENTRY);

  static Catalog of(ClusterMap map) {
    return new Catalog(map.indexes(), map.pinnedWords(), map.registry());
  }

  /** The entries that users have made. */
  TreeMap<String, String> entries() {
    var entries = new TreeMap<>(registry);
    entries.keySet().removeAll(BOOKKEEPING);
    return entries;
  }

  boolean hasEntriesAndPinsOf(Catalog other) {
    return entries().equals(other.entries()) && pinnedWords.equals(other.pinnedWords);
  }

  /** The name under which a node saves the catalog of a map that the cluster went on without. */
  public static String fileName(ClusterMap map) {
    return "catalog-" + map.version() + ".json";
  }

  /** What that file holds, for an operator to read. */
  public static byte[] fileContents(ClusterMap map) {
    ObjectNode file = JsonNodeFactory.instance.objectNode();
    ArrayNode indexes = file.putArray("indexes");
    for (IndexInfo index : map.indexes()) {
      indexes
          .addObject()
          .put("id", index.id())
          .put("name", index.name())
          .putRawValue("definition", new RawValue(index.definition()));
    }
    map.pinnedWords().forEach(file.putArray("pinned_words")::add);
    of(map).entries().forEach(file.putObject("registry")::put);
    return (file.toPrettyString() + "\n").getBytes(UTF_8);
  }
}
