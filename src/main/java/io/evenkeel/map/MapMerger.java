package io.evenkeel.map;

import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares and joins the coordinators' map and one that a server knows. They differ only if the
 * coordinators lost changes, and may then both have changes that the other lacks.
 *
 * <p>Groups can be joined one by one. A group that is down restarts only when its holders have
 * registered, and a server registers only in a map that covers its own. So the coordinators have
 * every epoch in which a holder took a write before they give the group another.
 */
public final class MapMerger {
  private record Essentials(
      Lineage lineage, List<String> servers, List<Long> epochs, List<IndexInfo> indexes) {}

  /** An index as one of the two maps has it. */
  private record Fork(ClusterMap map, IndexInfo index) {
    String joinedWith(Fork other) {
      if (!ChangeDates.areIn(map) && !ChangeDates.areIn(other.map)) {
        return index.definition();
      }
      String joined =
          DefinitionDates.of(map).join(index, other.index, DefinitionDates.of(other.map));
      return AddedFields.join(joined, other.index.definition());
    }
  }

  private static final String OTHER_CLUSTER =
      "is that of another cluster, which --new-cluster made from the same settings";
  private static final Codec<Essentials> ESSENTIALS = Codec.of(Essentials.class);
  private static final Codec<ClusterMap> WHOLE = Codec.of(ClusterMap.class);

  private MapMerger() {}

  /**
   * Two maps with one fingerprint {@linkplain #covers cover} each other, but for their versions.
   */
  public static long fingerprint(ClusterMap map) {
    byte[] bytes =
        ESSENTIALS.encode(
            new Essentials(
                map.lineage(),
                map.servers().stream().map(ServerInfo::name).toList(),
                map.groups().stream().map(Group::epoch).toList(),
                map.indexes()));
    return Hashes.of(bytes, 0, bytes.length)
        + Hashes.of(map.registry().getOrDefault(ChangeDates.ENTRY, ""));
  }

  /** Two maps with one checksum are equal. */
  public static long checksum(ClusterMap map) {
    byte[] bytes = WHOLE.encode(map);
    return Hashes.of(bytes, 0, bytes.length);
  }

  /** Whether a server that has acted on the known map can act on the other and lose nothing. */
  public static boolean covers(ClusterMap map, ClusterMap known) {
    return map.laidOut()
        && conflict(map, known) == null
        && map.version() >= known.version()
        && map.lineage().upgradedAt() >= known.lineage().upgradedAt()
        && map.lineage().pinnedAt() >= known.lineage().pinnedAt()
        && coversRegistry(map, known)
        && map.servers().size() >= known.servers().size()
        && map.groups().size() >= known.groups().size()
        && splitUpTo(map.groups().size(), known).stream()
            .allMatch(each -> map.group(each.id()).epoch() >= each.epoch())
        && known.indexes().stream().allMatch(each -> covers(map, known, each))
        && map.indexes().stream().noneMatch(known.lineage()::deletes);
  }

  private static boolean coversRegistry(ClusterMap map, ClusterMap known) {
    return !ChangeDates.areIn(known)
        || (ChangeDates.areIn(map) && ChangeDates.of(map).covers(ChangeDates.of(known)));
  }

  private static boolean covers(ClusterMap map, ClusterMap known, IndexInfo index) {
    IndexInfo listed = map.index(index.id());
    return map.lineage().deletes(index)
        || (listed != null
            && definition(new Fork(map, listed), new Fork(known, index)).equals(listed));
  }

  /** Why the two cannot be joined, as the end of a sentence about the coordinators' map. */
  public static @Nullable String conflict(ClusterMap map, ClusterMap known) {
    String obstacle = obstacle(map, known);
    return obstacle == null && (lacksThePastOf(map, known) || lacksThePastOf(known, map))
        ? OTHER_CLUSTER
        : obstacle;
  }

  /**
   * Tells apart clusters that have no founding. A map that was upgraded no later than another has
   * had each of the other's indexes that had been made by then, unless either has been merged.
   */
  private static boolean lacksThePastOf(ClusterMap map, ClusterMap other) {
    long upgradedAt = map.lineage().upgradedAt();
    return Stream.of(map, other)
            .allMatch(each -> each.laidOut() && each.lineage().wasUpgradedOnce())
        && upgradedAt <= other.lineage().upgradedAt()
        && other.indexes().stream()
            .filter(index -> index.id() <= upgradedAt)
            .anyMatch(index -> map.index(index.id()) == null && !map.lineage().deletes(index));
  }

  /** Those conflicts that the state machine knows, which must be the same in every release. */
  static @Nullable String obstacle(ClusterMap map, ClusterMap known) {
    if (!map.laidOut() || known.lineage().equals(Lineage.LOST)) {
      return null;
    }
    if (map.lineage().founding() != known.lineage().founding()
        || (known.laidOut() && known.ranges().founded() != map.ranges().founded())) {
      return OTHER_CLUSTER;
    }
    if (!known.laidOut()
        && !map.needsUpgrade()
        && map.lineage().upgradedAt() < known.lineage().upgradedAt()) {
      return "is older than this store, which an earlier release left. Start the coordinators on their newest disks";
    }
    for (int id = 0; id < Math.min(map.servers().size(), known.servers().size()); id++) {
      if (!map.server(id).name().equals(known.server(id).name())) {
        return "went back in time, and gave the number of %s to %s"
            .formatted(known.server(id).name(), map.server(id).name());
      }
    }
    for (IndexInfo index : known.indexes()) {
      IndexInfo listed = map.index(index.id());
      if (listed != null
          && listed.createdMillis() != index.createdMillis()
          && !map.lineage().deletes(index)) {
        return "went back in time, and gave the id of index %s to a new index %s, which must be deleted"
            .formatted(index.name(), listed.name());
      }
    }
    return null;
  }

  /** A map that covers both, at the higher of their versions. They must not conflict. */
  static ClusterMap merge(ClusterMap map, ClusterMap found) {
    if (!map.laidOut() || !found.laidOut()) {
      return (found.laidOut() ? found : map).withVersion(Math.max(map.version(), found.version()));
    }
    ClusterMap later = found.version() > map.version() ? found : map;
    ClusterMap earlier = found.version() > map.version() ? map : found;
    ClusterMap pinned = earlier.lineage().pinnedAt() > later.lineage().pinnedAt() ? earlier : later;
    Lineage lineage =
        map.lineage()
            .with(found.lineage().deleted())
            .with(unrecordedDeletions(map, found))
            .pinnedAt(pinned.lineage().pinnedAt());
    ChangeDates items = ChangeDates.of(later).mergedWith(ChangeDates.of(earlier));
    boolean dated = ChangeDates.areIn(later) && ChangeDates.areIn(earlier);
    List<IndexInfo> indexes = indexes(map, found, lineage);
    return new ClusterMap(
        later.version(),
        IntStream.range(0, Math.max(later.servers().size(), earlier.servers().size()))
            .mapToObj(id -> server(id, later, earlier))
            .toList(),
        groups(later, earlier),
        dated ? new ForkedAliases(later, earlier).settledIn(indexes) : indexes,
        dated ? items.pinnedWords() : pinned.pinnedWords(),
        lineage,
        dated
            ? DefinitionDates.of(later)
                .mergedWith(DefinitionDates.of(earlier))
                .addedTo(items.registry(Math.max(later.featureLevel(), earlier.featureLevel())))
            : (earlier.featureLevel() > later.featureLevel() ? earlier : later).registry(),
        (map.growth().wanted() > found.growth().wanted() ? map : found).growth());
  }

  private static List<Group> groups(ClusterMap later, ClusterMap earlier) {
    int count = Math.max(later.groups().size(), earlier.groups().size());
    List<Group> others = splitUpTo(count, earlier);
    return splitUpTo(count, later).stream()
        .map(each -> group(each, others.get(each.id())))
        .toList();
  }

  /** A group may have gone on whole in one map after it split in the other, so both halves have. */
  private static List<Group> splitUpTo(int count, ClusterMap map) {
    var groups = new ArrayList<>(map.groups());
    while (map.laidOut() && groups.size() < count) {
      Group whole = groups.get(map.ranges().parentOf(groups.size()));
      groups.set(whole.id(), whole.half(whole.id()));
      groups.add(whole.half(groups.size()));
    }
    return groups;
  }

  /** If a release that recorded no deletions made an index before both maps, both once had it. */
  private static List<Lineage.Deleted> unrecordedDeletions(ClusterMap map, ClusterMap found) {
    long sharedUpTo = Math.min(map.lineage().upgradedAt(), found.lineage().upgradedAt());
    return Stream.concat(map.indexes().stream(), found.indexes().stream())
        .filter(index -> index.id() <= sharedUpTo)
        .filter(index -> map.index(index.id()) == null || found.index(index.id()) == null)
        .map(Lineage.Deleted::of)
        .toList();
  }

  private static ServerInfo server(int id, ClusterMap later, ClusterMap earlier) {
    boolean gone =
        id < earlier.servers().size() && earlier.server(id).state() == ServerInfo.State.GONE;
    return gone || id >= later.servers().size() ? earlier.server(id) : later.server(id);
  }

  /** An owner too many is dropped again by the group's leader. */
  private static Group group(Group later, Group earlier) {
    Group kept = earlier.epoch() > later.epoch() ? earlier : later;
    if (earlier.epoch() == later.epoch()) {
      kept =
          kept.withOwners(
              Stream.concat(later.owners().stream(), earlier.owners().stream())
                  .distinct()
                  .toList());
    }
    return kept.withGeneration(Math.max(later.generation(), earlier.generation()));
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
}
