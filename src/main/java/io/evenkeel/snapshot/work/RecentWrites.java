package io.evenkeel.snapshot.work;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Replica;
import io.evenkeel.snapshot.Item;
import io.evenkeel.snapshot.Mark;
import io.evenkeel.snapshot.Stretch;
import io.evenkeel.store.Change;
import io.evenkeel.store.ChangeListener;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LogPoint;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * The last minutes' writes to this server's groups, with their times, while some repository takes a
 * log. Every member keeps them, so that a new leader can ship what the last one had not. Confined
 * to the replication loop.
 */
public final class RecentWrites implements ChangeListener {
  /** How the keys start under which the map's registry lists the jobs that ship a log. */
  private static final String LOG_JOBS = "job/LOG/";

  private static final long KEPT_MILLIS = Duration.ofMinutes(5).toMillis();
  private static final int OVERHEAD_BYTES = 128;

  private record Kept(Trail trail, Mark after, Stretch.Write write) {}

  /** One index's writes in one group. It has all that follow its floor. */
  private static final class Trail {
    final Deque<Kept> writes = new ArrayDeque<>(0);
    Mark floor;

    Trail(Mark floor) {
      this.floor = floor;
    }
  }

  /** A copy of a group, since it was opened at that version of the map. */
  private static final class Watch {
    final Map<Long, Trail> trails = new HashMap<>();
    final long sinceMapVersion;
    long firstEpoch = Long.MAX_VALUE;

    Watch(long sinceMapVersion) {
      this.sinceMapVersion = sinceMapVersion;
    }

    /** Takes the place of the first write that this could have seen. */
    Trail trail(long indexId, long epoch, long nextSeqNo) {
      return trails.computeIfAbsent(
          indexId,
          _ ->
              new Trail(
                  indexId > sinceMapVersion
                      ? new Mark(0, 0)
                      : new Mark(Math.min(firstEpoch, epoch), nextSeqNo)));
    }
  }

  private final Replica self;
  private final Supplier<ClusterMap> maps;
  private final InstantSource time;
  private final LongUnaryOperator limitWhileHolding;
  private final Map<Integer, Watch> watches = new HashMap<>();
  private final Deque<Kept> oldestFirst = new ArrayDeque<>();
  private long bytes;

  /** {@code limitWhileHolding} is told how many bytes this holds, and says how many it may. */
  public RecentWrites(
      Replica self,
      Supplier<ClusterMap> maps,
      InstantSource time,
      LongUnaryOperator limitWhileHolding) {
    this.self = self;
    this.maps = maps;
    this.time = time;
    this.limitWhileHolding = limitWhileHolding;
  }

  @Override
  public void applied(int group, LogPoint point, List<Change> changes) {
    Watch watch = watch(group);
    watch.firstEpoch = Math.min(watch.firstEpoch, point.epoch());
    boolean keeps = keeps(maps.get(), group);
    for (Change change : changes) {
      Listing write = change.after();
      if (write == null || change.isMove()) {
        continue;
      }
      Trail trail = watch.trail(write.indexId(), write.term(), write.seqNo());
      if (keeps) {
        var kept =
            new Kept(trail, Mark.after(write), new Stretch.Write(time.millis(), Item.of(write)));
        trail.writes.add(kept);
        oldestFirst.add(kept);
        bytes += OVERHEAD_BYTES + kept.write.item().bytes();
      } else {
        trail.floor = Mark.after(write);
      }
    }
    trim();
  }

  /**
   * Only a member that is in sync applies a write before it is acknowledged, and so knows its time.
   */
  private boolean keeps(ClusterMap map, int group) {
    return !map.registry().isEmpty()
        && map.registry().keySet().stream().anyMatch(key -> key.startsWith(LOG_JOBS))
        && map.group(group).inSync().contains(self);
  }

  private void trim() {
    while (!oldestFirst.isEmpty()
        && (bytes > limitWhileHolding.applyAsLong(bytes)
            || time.millis() - oldestFirst.getFirst().write.millis() > KEPT_MILLIS)) {
      Kept oldest = oldestFirst.removeFirst().trail.writes.removeFirst();
      bytes -= OVERHEAD_BYTES + oldest.write.item().bytes();
      if (oldest.trail.floor.isBefore(oldest.after)) {
        oldest.trail.floor = oldest.after;
      }
    }
  }

  @Override
  public void reset(int group) {
    watches.put(group, new Watch(maps.get().version()));
  }

  private Watch watch(int group) {
    return watches.computeIfAbsent(group, _ -> new Watch(Long.MAX_VALUE));
  }

  /**
   * All the writes to an index from one mark up to the group's present one, unless some are not
   * kept.
   */
  Optional<List<Stretch.Write>> between(int group, long indexId, Mark from, Mark now) {
    Watch watch = watch(group);
    // A group forgets a deleted index's sequence numbers.
    if (maps.get().hasDeleted(indexId)
        && indexId <= watch.sinceMapVersion
        && !watch.trails.containsKey(indexId)) {
      return Optional.empty();
    }
    Trail trail = watch.trail(indexId, now.epoch(), now.nextSeqNo());
    return from.isBefore(trail.floor)
        ? Optional.empty()
        : Optional.of(
            trail.writes.stream()
                .filter(kept -> from.isBefore(kept.after))
                .map(Kept::write)
                .toList());
  }
}
