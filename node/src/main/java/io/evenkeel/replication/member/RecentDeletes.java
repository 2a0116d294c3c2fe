package io.evenkeel.replication.member;

import com.github.benmanes.caffeine.cache.Interner;
import io.evenkeel.replication.DeleteQuery;
import io.evenkeel.replication.GroupTime;
import io.evenkeel.replication.PeerMessage.DeleteAge;
import io.evenkeel.replication.Timing;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The deletes by query that a member knows of. They leave no stamps on the ids that they did not
 * find, so earlier writes are judged by this. A task can be earlier by days, so their dates are
 * kept for as long as their index exists, and so are the queries of the latest. Times are on the
 * server's clock.
 */
public final class RecentDeletes {
  private static final int MOST_BYTES = 1 << 20;

  /** While no task is writing. Each new epoch sends the followers all that is kept. */
  private static final int USUAL_BYTES = 128 << 10;

  /** How long a task may take to make its first write. */
  private static final long FIRST_WRITE_NANOS = 120 * Timing.SECOND;

  /** Every group of a server is sent the same queries. */
  private static final Interner<DeleteQuery> QUERIES = Interner.newWeakInterner();

  /**
   * A delete whose request had reached its router by that time.
   *
   * @param router that router's run, or 0
   * @param routerNanos when it came, on that router's clock
   * @param date the same on the group's clock, if that is known
   */
  public record Delete(
      long indexId,
      long askedNanos,
      long router,
      long routerNanos,
      @Nullable GroupTime date,
      DeleteQuery query) {
    private Delete with(@Nullable GroupTime otherDate, DeleteQuery otherQuery) {
      return new Delete(indexId, askedNanos, router, routerNanos, otherDate, otherQuery);
    }

    /** One that stands for both. */
    private Delete or(Delete other) {
      GroupTime both = date == null || other.date == null ? null : date.orLater(other.date);
      boolean younger = askedNanos - other.askedNanos > 0;
      // An age can be off by a message's delay, and its router's writes go by the last alone.
      Delete last =
          ((date == null || other.date == null) ? younger : date.nanos() > other.date.nanos())
              ? this
              : other;
      return new Delete(
          indexId,
          younger ? askedNanos : other.askedNanos,
          last.router,
          last.routerNanos,
          both,
          DeleteQuery.ANY);
    }

    private DeleteAge age(long nowNanos, @Nullable DeleteQuery told) {
      return new DeleteAge(indexId, nowNanos - askedNanos, router, routerNanos, date, told);
    }

    private int bytes() {
      return 512 + query.plan().length;
    }
  }

  /** It is the same on every member. */
  private record Key(long indexId, long router, long routerNanos, @Nullable GroupTime date) {}

  private record Kept(long number, Delete delete) {}

  /** In the order of their numbers. */
  private final LinkedHashMap<Key, Kept> kept = new LinkedHashMap<>();

  private int keptBytes;
  private long lastNumber;

  /** By index, one that stands for all those whose query is not kept. */
  private final Map<Long, Delete> others = new TreeMap<>();

  /** Until when there may have been deletes that nobody has told this member of. */
  private OptionalLong untoldUntilNanos;

  /** None that it knows of is later. */
  private long latestNanos;

  /** Until when a task may want more than the usual queries. */
  private long wantedUntilNanos;

  private final LongPredicate indexExists;

  RecentDeletes(long nowNanos, LongPredicate indexExists) {
    this.indexExists = indexExists;
    latestNanos = nowNanos;
    wantedUntilNanos = nowNanos;
    untoldUntilNanos = OptionalLong.of(nowNanos);
  }

  /**
   * For a member that begins to lead. No delete by query is logged, so if all members have
   * restarted, there may have been one of everything just before.
   *
   * @param indexIds those in which there can have been any
   * @param dates puts a time on the group's clock
   */
  public void assumeUntold(LongStream indexIds, LongFunction<GroupTime> dates) {
    untoldUntilNanos.ifPresent(nanos -> indexIds.forEach(id -> addUnknown(id, nanos)));
    untoldUntilNanos = OptionalLong.empty();
    others.replaceAll(
        (_, each) ->
            each.date != null ? each : each.with(dates.apply(each.askedNanos), each.query));
  }

  public void add(Delete delete) {
    var key = new Key(delete.indexId, delete.router, delete.routerNanos, delete.date);
    if (!kept.containsKey(key)) {
      note(delete.askedNanos);
      kept.put(key, new Kept(++lastNumber, delete.with(delete.date, QUERIES.intern(delete.query))));
      keptBytes += delete.bytes();
      dropQueriesOver(MOST_BYTES);
    }
  }

  /** Notes only the date of a delete, which may then have matched anything. */
  public void addUnknown(long indexId, long askedNanos) {
    addOther(new Delete(indexId, askedNanos, 0, 0, null, DeleteQuery.ANY));
  }

  private void addOther(Delete delete) {
    note(delete.askedNanos);
    others.merge(delete.indexId, delete.with(delete.date, DeleteQuery.ANY), Delete::or);
  }

  private void note(long askedNanos) {
    latestNanos = askedNanos - latestNanos > 0 ? askedNanos : latestNanos;
  }

  private void dropQueriesOver(int bytes) {
    while (keptBytes > bytes) {
      dropOldestQuery();
    }
  }

  private void dropOldestQuery() {
    Delete oldest = kept.pollFirstEntry().getValue().delete;
    keptBytes -= oldest.bytes();
    addOther(oldest);
  }

  private @Nullable Delete oldestKept() {
    return kept.isEmpty() ? null : kept.firstEntry().getValue().delete;
  }

  /** Those in the index that were asked for after that time, the latest first. */
  public List<Delete> after(long indexId, long nanos) {
    if (latestNanos - nanos <= 0) {
      return List.of();
    }
    return Stream.concat(kept.values().stream().map(Kept::delete), others.values().stream())
        .filter(delete -> delete.indexId == indexId && delete.askedNanos - nanos > 0)
        .sorted(Comparator.comparingLong(delete -> nanos - delete.askedNanos))
        .toList();
  }

  /** The number of the last query that it has taken. They count from 1. */
  public long lastNumber() {
    return lastNumber;
  }

  /** What a follower is told, if it has the queries up to that number. */
  public List<DeleteAge> ages(long nowNanos, long known) {
    Stream<Kept> news = known == lastNumber ? Stream.empty() : kept.values().stream();
    return Stream.concat(
            others.values().stream().map(each -> each.age(nowNanos, null)),
            news.filter(each -> each.number > known)
                .map(each -> each.delete.age(nowNanos, each.delete.query)))
        .toList();
  }

  public void learn(List<DeleteAge> ages, long nowNanos) {
    for (DeleteAge age : ages) {
      DeleteQuery query = age.query();
      var delete =
          new Delete(
              age.indexId(),
              nowNanos - age.nanos(),
              age.router(),
              age.routerNanos(),
              age.date(),
              query == null ? DeleteQuery.ANY : query);
      if (query == null) {
        addOther(delete);
      } else {
        add(delete);
      }
    }
    untoldUntilNanos = OptionalLong.empty();
    // Only the leader knows whether a task is writing.
    wantedUntilNanos = nowNanos + FIRST_WRITE_NANOS;
    forgetOld(nowNanos);
  }

  /** Says that a task is writing, which will want the queries that follow its start. */
  public void keepForTask(long nowNanos) {
    wantedUntilNanos = nowNanos + 2 * Timing.LONGEST_REQUEST;
  }

  void inherit(RecentDeletes whole) {
    untoldUntilNanos = whole.untoldUntilNanos;
    wantedUntilNanos = whole.wantedUntilNanos;
    whole.others.values().forEach(this::addOther);
    whole.kept.values().forEach(each -> add(each.delete));
  }

  public void forgetOld(long nowNanos) {
    for (Delete oldest = oldestKept();
        oldest != null
            && (isOld(oldest, nowNanos) || isSpare(oldest, nowNanos) || isStoodFor(oldest));
        oldest = oldestKept()) {
      dropOldestQuery();
    }
    others.values().removeIf(delete -> isOld(delete, nowNanos));
  }

  private boolean isOld(Delete delete, long nowNanos) {
    return nowNanos - delete.askedNanos > Timing.LONGEST_REQUEST
        && !indexExists.test(delete.indexId);
  }

  private boolean isSpare(Delete delete, long nowNanos) {
    return keptBytes > USUAL_BYTES
        && nowNanos - wantedUntilNanos > 0
        && nowNanos - delete.askedNanos > FIRST_WRITE_NANOS;
  }

  /** So a follower drops the queries that its leader has dropped. */
  private boolean isStoodFor(Delete delete) {
    Delete any = others.get(delete.indexId);
    return any != null
        && any.date != null
        && delete.date != null
        && delete.date.isNoLaterThan(any.date);
  }
}
