package io.evenkeel.index.rank;

import com.carrotsearch.hppc.LongLongHashMap;
import io.evenkeel.query.plan.SortValue;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** For a search that collapses: which row stands for each value of the last sort key. */
final class CollapsedRows {
  /** The ranks only save time, so they are forgotten when they are of more groups. */
  private static final int MOST_RANKS = 1 << 14;

  private final Map<SortValue, Row> rows = new HashMap<>();

  /** The best rank offered so far for each group of the current segment, by its identity there. */
  private final LongLongHashMap bestRanks = new LongLongHashMap();

  private final LongLongHashMap theirTieBreaks = new LongLongHashMap();

  private Row.@Nullable Source current;

  /**
   * Whether the segment has offered a better row of the same group, which is quick to tell. The
   * tie-break must be 0 if some other value comes before it.
   */
  @SuppressWarnings("ReferenceEquality") // Each segment has one source.
  boolean isOutranked(Row.Source source, int slot, long rank, long tieBreak) {
    if (source != current || bestRanks.size() == MOST_RANKS) {
      current = source;
      bestRanks.clear();
      theirTieBreaks.clear();
    }
    long group = source.measures().getLast().identity(slot);
    long best = bestRanks.getOrDefault(group, Long.MAX_VALUE);
    if (rank > best
        || (rank == best && tieBreak > theirTieBreaks.getOrDefault(group, Long.MAX_VALUE))) {
      return true;
    }
    bestRanks.put(group, rank);
    theirTieBreaks.put(group, tieBreak);
    return false;
  }

  /** The row that stands for the same group, if any. */
  @Nullable Row rival(Row row) {
    return rows.get(row.values().getLast());
  }

  /** Notes that a row is now kept, perhaps at the cost of another. */
  void replace(@Nullable Row dropped, Row kept) {
    if (dropped != null) {
      rows.remove(dropped.values().getLast());
    }
    rows.put(kept.values().getLast(), kept);
  }
}
