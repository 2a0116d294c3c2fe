package io.evenkeel.store;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Hold;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.wire.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A group's running totals as of one entry. Each entry carries them whole.
 *
 * @param mapVersion the leader's map, which a member must have before it applies the entry
 * @param counters one for each index that is not deleted or is under a {@link Hold}, in order of
 *     id. An entry that lacks an index discards its listings
 * @param generation the placement generation of the last batch of moves
 * @param oldestMapVersion the listings no longer tell who owned them before this version
 * @param clockNanos the group's clock, which rises with every entry. Each leader runs it on from
 *     the last entry that it has, so it can lose time and never gains any
 */
public record Marks(
    long mapVersion,
    List<Counter> counters,
    long generation,
    long oldestMapVersion,
    @Since(5) Long clockNanos) {
  public static final Marks NONE = new Marks(0, List.of(), 0, 0);

  /** Sequence numbers count from 0 in each index. */
  public record Counter(long indexId, long nextSeqNo) {}

  public Marks {
    clockNanos = Objects.requireNonNullElse(clockNanos, 0L);
  }

  /** Marks from before the clock started. */
  Marks(long mapVersion, List<Counter> counters, long generation, long oldestMapVersion) {
    this(mapVersion, counters, generation, oldestMapVersion, 0L);
  }

  /** These marks under that map. A map that merely lacks an index may be old, so that one stays. */
  public Marks under(ClusterMap map) {
    List<Counter> kept =
        listsTheSameAs(map)
            ? counters
            : Stream.concat(
                    map.indexes().stream().map(IndexInfo::id),
                    counters.stream()
                        .map(Counter::indexId)
                        .filter(id -> !map.lineage().explainsAbsence(id) || Hold.isOn(id, map)))
                .distinct()
                .sorted()
                .map(id -> new Counter(id, nextSeqNo(id)))
                .toList();
    return new Marks(map.version(), kept, generation, oldestMapVersion, clockNanos);
  }

  /** Whether they have the map's counters, and follow every write to an index that it holds. */
  public boolean hasIndexesOf(ClusterMap map) {
    return listsTheSameAs(map)
        || (under(map).counters.equals(counters)
            && Hold.in(map).stream().allMatch(hold -> hold.version() <= mapVersion));
  }

  private boolean listsTheSameAs(ClusterMap map) {
    boolean same = counters.size() == map.indexes().size();
    for (int i = 0; same && i < counters.size(); i++) {
      same = counters.get(i).indexId == map.indexes().get(i).id();
    }
    return same;
  }

  public boolean has(long indexId) {
    return placeOf(indexId) >= 0;
  }

  public long nextSeqNo(long indexId) {
    int place = placeOf(indexId);
    return place < 0 ? 0 : counters.get(place).nextSeqNo;
  }

  private int placeOf(long indexId) {
    int place = counters.size() - 1;
    while (place >= 0 && counters.get(place).indexId != indexId) {
      place--;
    }
    return place;
  }

  /** The index must be one of these marks'. */
  public Marks withNextSeqNo(long indexId, long seqNo) {
    var next = new ArrayList<>(counters);
    next.set(placeOf(indexId), new Counter(indexId, seqNo));
    return new Marks(mapVersion, next, generation, oldestMapVersion, clockNanos);
  }

  public Marks withGeneration(long newGeneration) {
    return new Marks(mapVersion, counters, newGeneration, oldestMapVersion, clockNanos);
  }

  /** These marks, with searches before that map version ruled out. */
  public Marks notBefore(long version) {
    return new Marks(
        mapVersion, counters, generation, Math.max(oldestMapVersion, version), clockNanos);
  }

  public Marks withClock(long nanos) {
    return new Marks(mapVersion, counters, generation, oldestMapVersion, nanos);
  }
}
