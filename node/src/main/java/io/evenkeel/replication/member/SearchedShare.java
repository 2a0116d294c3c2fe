package io.evenkeel.replication.member;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.store.Overwrites.Logged;
import io.evenkeel.store.Overwrites.Target;
import java.util.function.IntPredicate;

/** One owner's listings of an index and a group, as the map that a search names places them. */
public record SearchedShare(long indexId, long mapVersion, long generation, int owner) {
  public static SearchedShare of(int group, int owner, long indexId, ClusterMap asOf) {
    return new SearchedShare(indexId, asOf.version(), asOf.group(group).generation(), owner);
  }

  long searchable(Member member) {
    return member.host.index.searchablePosition(member.id, indexId, mapVersion);
  }

  /** The same, but no further than the edits that are not timed. */
  long searchableUntimed(Member member) {
    return Math.min(searchable(member), member.timetable().timedAfter());
  }

  boolean isEditedIn(Logged entry) {
    return isEditedIn(entry, _ -> true);
  }

  /**
   * Whether the entry edits a listing of the share that the server does not own. While a listing
   * moves, two maps name two owners. Only the new one counts, so the old one acts as a cover.
   */
  boolean isCoveredIn(Logged entry, int server) {
    return isEditedIn(entry, each -> each != server);
  }

  /** Whether the entry edits a listing of the share that such a server owns. */
  boolean isEditedIn(Logged entry, IntPredicate owners) {
    for (Target target : entry.targets()) {
      if (target.indexId() == indexId
          && target.owner().at(generation) == owner
          && owners.test(target.owner().server())) {
        return true;
      }
    }
    return false;
  }
}
