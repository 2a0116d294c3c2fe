package io.evenkeel.replication.member;

import io.evenkeel.replication.DeleteQuery;
import io.evenkeel.replication.PeerMessage.DeleteAge;
import io.evenkeel.replication.Timing;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The deletes by query that a member knows of. They leave no stamps on the ids that they did not
 * find, so earlier writes are judged by this. A task can be earlier by days, so they are kept for
 * as long as their index exists. Times are on the server's clock.
 */
public final class RecentDeletes {
  private static final int MOST_BYTES = 64 << 10;

  /**
   * A delete whose request had reached its router by that time.
   *
   * @param router that router's run, or 0
   * @param routerNanos when it came, on that router's clock
   */
  public record Delete(
      long indexId, long askedNanos, long router, long routerNanos, DeleteQuery query) {
    private Delete ofAnything() {
      return new Delete(indexId, askedNanos, router, routerNanos, DeleteQuery.ANY);
    }

    private int bytes() {
      return 80 + query.plan().length;
    }
  }

  private final ArrayDeque<Delete> kept = new ArrayDeque<>();
  private int keptBytes;

  /** By index, the latest of those whose query is not kept. */
  private final Map<Long, Delete> others = new TreeMap<>();

  /** Until when there may have been deletes that nobody has told this member of. */
  private OptionalLong untoldUntilNanos;

  /** None that it knows of is later. */
  private long latestNanos;

  private final LongPredicate indexExists;

  RecentDeletes(long nowNanos, LongPredicate indexExists) {
    this.indexExists = indexExists;
    latestNanos = nowNanos;
    untoldUntilNanos = OptionalLong.of(nowNanos);
  }

  /**
   * For a member that begins to lead. No delete by query is logged, so if all members have
   * restarted, there may have been one of everything just before.
   *
   * @param indexIds those in which there can have been any
   */
  public void assumeUntold(LongStream indexIds) {
    untoldUntilNanos.ifPresent(nanos -> indexIds.forEach(id -> addUnknown(id, nanos)));
    untoldUntilNanos = OptionalLong.empty();
  }

  public void add(Delete delete) {
    note(delete.askedNanos);
    kept.add(delete);
    keptBytes += delete.bytes();
    while (keptBytes > MOST_BYTES) {
      dropOldestQuery();
    }
  }

  /** Notes only the date of a delete, which may then have matched anything. */
  public void addUnknown(long indexId, long askedNanos) {
    addOther(new Delete(indexId, askedNanos, 0, 0, DeleteQuery.ANY));
  }

  private void addOther(Delete delete) {
    note(delete.askedNanos);
    putLatest(others, delete);
  }

  private void note(long askedNanos) {
    latestNanos = askedNanos - latestNanos > 0 ? askedNanos : latestNanos;
  }

  private void dropOldestQuery() {
    Delete oldest = kept.remove();
    keptBytes -= oldest.bytes();
    putLatest(others, oldest.ofAnything());
  }

  /** Those in the index that were asked for after that time, the latest first. */
  public List<Delete> after(long indexId, long nanos) {
    if (latestNanos - nanos <= 0) {
      return List.of();
    }
    return Stream.concat(kept.stream(), others.values().stream())
        .filter(delete -> delete.indexId == indexId && delete.askedNanos - nanos > 0)
        .sorted(Comparator.comparingLong(delete -> nanos - delete.askedNanos))
        .toList();
  }

  /** What a follower is told: the age of each index's latest. */
  public List<DeleteAge> ages(long nowNanos) {
    var latest = new TreeMap<>(others);
    kept.forEach(delete -> putLatest(latest, delete));
    return latest.values().stream()
        .map(
            delete ->
                new DeleteAge(
                    delete.indexId,
                    nowNanos - delete.askedNanos,
                    delete.router,
                    delete.routerNanos))
        .toList();
  }

  public void learn(List<DeleteAge> ages, long nowNanos) {
    for (DeleteAge age : ages) {
      addOther(
          new Delete(
              age.indexId(),
              nowNanos - age.nanos(),
              age.router(),
              age.routerNanos(),
              DeleteQuery.ANY));
    }
    untoldUntilNanos = OptionalLong.empty();
    forgetOld(nowNanos);
  }

  void inherit(RecentDeletes whole) {
    untoldUntilNanos = whole.untoldUntilNanos;
    whole.others.values().forEach(this::addOther);
    whole.kept.forEach(this::add);
  }

  public void forgetOld(long nowNanos) {
    while (!kept.isEmpty() && isOld(kept.getFirst(), nowNanos)) {
      dropOldestQuery();
    }
    others.values().removeIf(delete -> isOld(delete, nowNanos));
  }

  private boolean isOld(Delete delete, long nowNanos) {
    return nowNanos - delete.askedNanos > Timing.LONGEST_REQUEST
        && !indexExists.test(delete.indexId);
  }

  private static void putLatest(Map<Long, Delete> byIndex, Delete delete) {
    byIndex.merge(delete.indexId, delete, (a, b) -> a.askedNanos - b.askedNanos > 0 ? a : b);
  }
}
