package io.evenkeel.map;

import io.evenkeel.wire.Since;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The step from the version before to this one. It is read in the order of its components.
 *
 * @param servers those that are new or changed
 * @param groups those that are new or changed, except the advanced ones
 * @param advanced a bit for each group, set if its only change is that its generation rose by one
 * @param indexes those that are new or changed
 * @param pinnedWords the new list, or null if it is unchanged
 * @param pinnedAt the {@linkplain Lineage date} of that list, or 0 if it is unchanged
 * @param founding 0 unless this version draws it
 * @param registry the new one, or null if it is unchanged
 * @param growth null if it is unchanged
 * @param follows the end of the history of the version before, or null if that has none
 */
public record MapDelta(
    long version,
    List<ServerInfo> servers,
    List<Group> groups,
    byte[] advanced,
    List<IndexInfo> indexes,
    List<Long> deletedIndexes,
    @Nullable List<String> pinnedWords,
    long pinnedAt,
    long founding,
    @Nullable Map<String, String> registry,
    @Nullable Growth growth,
    CatalogHistory.@Since(CatalogHistory.LEVEL) @Nullable Point follows) {

  /** The map of this version, given the one before. */
  public ClusterMap applyTo(ClusterMap before) {
    if (before.version() != version - 1) {
      throw new IllegalArgumentException("delta " + version + " on map " + before.version());
    }
    return new ClusterMap(
        version,
        SharedList.copyOf(before.servers()).with(servers, ServerInfo::id),
        GroupList.copyOf(before.groups()).with(groups, BitSet.valueOf(advanced)),
        indexesAfter(before.indexes()),
        pinnedWords == null ? before.pinnedWords() : pinnedWords,
        lineageAfter(before),
        registry == null ? before.registry() : registry,
        growth == null ? before.growth() : growth);
  }

  /** False if it was made from a map of another history. */
  boolean mayFollow(ClusterMap before) {
    return follows == null || follows.equals(CatalogHistory.endOf(before));
  }

  /** The length of the text that users have put in it. */
  long chars() {
    return IndexInfo.definitionChars(indexes)
        + Stream.concat(
                pinnedWords == null ? Stream.<String>empty() : pinnedWords.stream(),
                registry == null ? Stream.<String>empty() : registry.values().stream())
            .mapToLong(String::length)
            .sum();
  }

  private Lineage lineageAfter(ClusterMap before) {
    Lineage founded = founding == 0 ? before.lineage() : before.lineage().founded(founding);
    Lineage lineage = pinnedAt == 0 ? founded : founded.pinnedAt(pinnedAt);
    return deletedIndexes.isEmpty()
        ? lineage
        : lineage.with(
            before.indexes().stream()
                .filter(index -> deletedIndexes.contains(index.id()))
                .map(Lineage.Deleted::of)
                .toList());
  }

  private List<IndexInfo> indexesAfter(List<IndexInfo> before) {
    if (indexes.isEmpty() && deletedIndexes.isEmpty()) {
      return before;
    }
    var byId = new TreeMap<Long, IndexInfo>();
    before.forEach(index -> byId.put(index.id(), index));
    indexes.forEach(index -> byId.put(index.id(), index));
    deletedIndexes.forEach(byId::remove);
    return List.copyOf(byId.values());
  }
}
