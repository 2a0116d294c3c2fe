package io.evenkeel.placement.counts;

import io.evenkeel.index.Edition;
import io.evenkeel.index.HeldListings;
import io.evenkeel.index.segment.GroupFilter;
import io.evenkeel.index.segment.Identity;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.placement.steering.CountedEdition;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import io.evenkeel.wire.Hashes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.util.BytesRefBuilder;

/** One attempt to take some groups' counts from the search indexes, as of one map. */
record Recount(
    int self, ClusterMap map, RecordReader records, GroupTally tally, WordCounts counts) {
  /**
   * Counts each of the groups that every index has caught up with, and returns those. It waits
   * until all of them are reconciled, since a tally first has to learn the segments' terms, and
   * counts are of no use before they are whole.
   */
  List<Integer> count(Map<Integer, CountProgress> groups, Map<Edition, HeldListings> lent) {
    var editions = new LinkedHashMap<CountedEdition, HeldListings>();
    for (CountedEdition each : CountedEdition.of(map.indexes())) {
      HeldListings held = lent.get(each.edition());
      if (held == null) {
        return List.of();
      }
      editions.put(each, held);
    }

    if (!editions.values().stream()
        .allMatch(held -> held.positions().keySet().containsAll(groups.keySet()))) {
      // Reconciling can take minutes, and will cover all of these.
      groups.values().forEach(CountProgress::dropWaiting);
      return List.of();
    }
    return groups.keySet().stream()
        .filter(group -> count(group, Objects.requireNonNull(groups.get(group)), editions))
        .toList();
  }

  private boolean count(
      int group, CountProgress share, Map<CountedEdition, HeldListings> editions) {
    long generation = group < map.groups().size() ? map.group(group).generation() : 0;
    share.moving.clear();
    for (var each : editions.entrySet()) {
      HeldListings held = each.getValue();
      if (positionOf(held, group) < share.leastIndexed
          || !findMoving(group, share, generation, held, each.getKey())) {
        return false;
      }
    }
    share.generation = generation;
    editions.forEach(
        (edition, held) -> {
          int listings =
              tally.add(
                  group,
                  held.segments(),
                  edition.schema(),
                  GroupFilter.of(map.ranges(), group)
                      .ownedAs(owner -> owner.at(generation) == self));
          if (edition.searched()) {
            counts.addListings(group, listings);
            share.listings.put(held.indexId(), listings);
          }
          share.countedAt.put(edition.wordSpace(), positionOf(held, group));
        });
    long least =
        editions.values().stream().mapToLong(held -> positionOf(held, group)).min().orElse(0);
    share.position = Math.max(share.position, least);
    return true;
  }

  private static long positionOf(HeldListings held, int group) {
    return Objects.requireNonNull(held.positions().get(group));
  }

  /** Notes the group's moving listings. Returns false if one has changed since it was indexed. */
  private boolean findMoving(
      int group, CountProgress share, long generation, HeldListings held, CountedEdition edition) {
    var buffer = new BytesRefBuilder();
    boolean[] current = {true};
    for (LiveSegment live : held.segments()) {
      IndexTally.forEachSlot(
          live,
          GroupFilter.of(map.ranges(), group)
              .ownedAs(
                  owner ->
                      owner.generation() > generation
                          && (owner.server() == self || owner.previous() == self)),
          slot -> {
            String id = live.segment().id(slot, buffer).utf8ToString();
            Listing stored = records.get(group, held.indexId(), Hashes.of(id), id);
            if (stored == null
                || stored.deleted()
                || Identity.stamp(stored) != live.segment().stamp(slot)) {
              current[0] = false;
            } else {
              var words = new Words(edition.schema(), stored, Change.UNANALYSED);
              share.noteMoving(new CountProgress.Version(stored, edition, words));
            }
          });
    }
    return current[0];
  }
}
