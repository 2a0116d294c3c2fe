package io.evenkeel.snapshot.work;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Hold;
import io.evenkeel.map.Ranges;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Permit;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.snapshot.HashRange;
import io.evenkeel.snapshot.Item;
import io.evenkeel.snapshot.Mark;
import io.evenkeel.snapshot.Replay;
import io.evenkeel.snapshot.Stretch;
import io.evenkeel.snapshot.blob.Blobs;
import io.evenkeel.store.Edit;
import io.evenkeel.store.Entry;
import io.evenkeel.store.EntryHistory;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.Marks;
import io.evenkeel.store.RecordReader;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/**
 * A server's part in a round of the log. It ships writes from its {@link EntryHistory}. If that
 * lacks some, as in a new member, another member ships them, and if all lack them, a scan of the
 * record store finds them.
 */
public record Shipper(
    LocalCopies copies,
    EntryHistory history,
    Members members,
    InstantSource time,
    Supplier<Optional<AgreedClock.Dispute>> disputes)
    implements Workshop.Worker<Work.Ship> {
  /** Has a server {@link #recall}. It blocks, and throws if that does not answer. */
  @FunctionalInterface
  public interface Members {
    Work.Shipped ask(int server, Work.Recall recall, Permit permit);
  }

  /** Follows every write, since a deleted index takes no more. */
  private static final Mark END = new Mark(Long.MAX_VALUE, 0);

  /** A write that is dated further ahead than this shows that a clock has gone back. */
  private static final long CLOCK_SLACK_MILLIS = 1_000;

  /** Gives a new entry its {@link Entry#millis}. A doubt thus stays with it until it is shipped. */
  public static long dateEntry(ClusterMap map, AgreedClock clock) {
    if (!isNeededBy(map)) {
      return 0;
    }
    long millis = clock.millis();
    return clock
        .dispute()
        .filter(_ -> canBlur(map))
        .map(dispute -> -millis - dispute.aheadMillis())
        .orElse(millis);
  }

  /** Whether some repository takes a log. */
  public static boolean isNeededBy(ClusterMap map) {
    return !map.registry().isEmpty()
        && map.registry().keySet().stream().anyMatch(key -> key.startsWith(Hold.LOG_JOBS));
  }

  /** A time that every log has been shipped to. Each log's job saves its own now and then. */
  public static long shippedMillis(ClusterMap map) {
    return map.registry().entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(Hold.LOG_JOBS))
        .mapToLong(entry -> StrictJson.stored(entry.getValue()).path("saved").asLong(0))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  @Override
  public Work.Shipped run(Work.Ship ship, Blobs blobs, Permit permit) {
    blobs.requireShared(ship.someFile());
    var out = new Stretch.Writer(blobs, ship.roundMillis());
    List<Stretch> stretches = Lists.map(ship.tails(), tail -> ship(ship, tail, out, permit));
    out.flush();
    return new Work.Shipped(stretches);
  }

  private Stretch ship(Work.Ship round, Work.Tail tail, Stretch.Writer out, Permit permit) {
    ClusterMap map = copies.maps().get();
    boolean deleted = map.hasDeleted(tail.indexId());
    // Read before the lease is checked. Another write may yet be applied in this millisecond.
    long throughMillis =
        deleted
            ? Long.MAX_VALUE
            : time.millis() - 1 - dispute().map(AgreedClock.Dispute::behindMillis).orElse(0L);
    var alone =
        new Work.Ship(round.repository(), round.someFile(), round.roundMillis(), List.of(tail));
    var wanted = new Work.Recall(alone, copies.stateOf(tail.range()), throughMillis);
    if (deleted && !wanted.state().marks().hasIndexesOf(map)) {
      throw ApiException.unanswered("a write to a deleted index may yet be applied");
    }
    Optional<Stretch> exact =
        fromHistory(wanted, out, permit).or(() -> fromMembers(wanted, permit));
    if (exact.isPresent()) {
      return exact.get();
    } else if (copies.hasDiscarded(tail.indexId())) {
      throw ApiException.notFound("an index was deleted before its last writes were shipped");
    }
    try (RecordReader.Scan frozen = copies.freeze(tail.indexId(), tail.range(), wanted.state())) {
      long lastWriteMillis =
          history
              .millisAt(frozen.point(), frozen.depth(), groupAtDepth(tail.range()))
              .orElseGet(time::millis);
      copies.read(
          tail.indexId(),
          frozen,
          permit,
          listings -> listings.forEach(listing -> add(listing, 0, tail, out)));
      return end(wanted, out, lastWriteMillis);
    }
  }

  public Work.Counted find(Work.FindWrite find) {
    boolean found =
        history.hasWriteAfter(
            find.afterMillis(),
            find.indexId(),
            copies.stateOf(find.range()),
            groupAtDepth(find.range()));
    return new Work.Counted(found ? 1 : 0);
  }

  private IntUnaryOperator groupAtDepth(HashRange range) {
    Ranges ranges = copies.maps().get().ranges();
    return depth -> ranges.atDepth(depth).groupOf(range.first());
  }

  /** Does what a leader asks of this member. */
  public Work.Shipped recall(Work.Recall wanted, Blobs blobs, Permit permit) {
    blobs.requireShared(wanted.ship().someFile());
    var out = new Stretch.Writer(blobs, wanted.ship().roundMillis());
    List<Stretch> found = fromHistory(wanted, out, permit).stream().toList();
    out.flush();
    return new Work.Shipped(found);
  }

  private Optional<Stretch> fromHistory(Work.Recall wanted, Stretch.Writer out, Permit permit) {
    Work.Tail tail = wanted.tail();
    return history
        .writesTo(
            tail.indexId(),
            wanted.state(),
            groupAtDepth(tail.range()),
            (point, marks) -> mayFollow(tail, point, marks))
        .map(
            entries -> {
              entries.forEach(entry -> add(entry, tail, out, permit));
              return end(wanted, out, 0);
            });
  }

  /** The round waits for a silent member, and while the members change. */
  private Optional<Stretch> fromMembers(Work.Recall wanted, Permit permit) {
    Group group = copies.maps().get().groupOf(wanted.tail().range().first());
    if (wanted.state().applied().epoch() < group.epoch()) {
      throw ApiException.unanswered("the members of group " + group.id() + " are changing");
    }
    return group.inSync().stream()
        .flatMap(member -> members.ask(member.server(), wanted, permit).stretches().stream())
        .findFirst();
  }

  /** At an earlier level, {@code latest} would stop at the first stretch that one has blurred. */
  private Optional<AgreedClock.Dispute> dispute() {
    return disputes.get().filter(_ -> canBlur());
  }

  private boolean canBlur() {
    return canBlur(copies.maps().get());
  }

  private static boolean canBlur(ClusterMap map) {
    return map.featureLevel() >= Replay.Goal.LEVEL;
  }

  /** Until when the clocks leave the times of a stretch's writes in doubt, or 0. */
  private long doubtedUntilMillis(Stretch.Writer out) {
    long nowMillis = time.millis();
    return Math.max(
        dispute().map(dispute -> nowMillis + dispute.aheadMillis()).orElse(0L),
        canBlur() && out.latestMillis() > nowMillis + CLOCK_SLACK_MILLIS ? out.latestMillis() : 0);
  }

  private Stretch end(Work.Recall wanted, Stretch.Writer out, long scannedMillis) {
    long blurredUntilMillis = Math.max(scannedMillis, doubtedUntilMillis(out));
    Work.Tail tail = wanted.tail();
    Mark to =
        wanted.throughMillis() == Long.MAX_VALUE ? END : Mark.of(wanted.state(), tail.indexId());
    return out.end(tail.range(), tail.from(), to, wanted.throughMillis(), blurredUntilMillis);
  }

  /**
   * Whether the log may have some of the tail's writes by that entry. Marks forget a deleted index,
   * and its id is the version of the map that created it.
   */
  private static boolean mayFollow(Work.Tail tail, LogPoint point, Marks marks) {
    return marks.has(tail.indexId())
        ? tail.from().isBefore(new Mark(point.epoch(), marks.nextSeqNo(tail.indexId())))
        : marks.mapVersion() >= tail.indexId();
  }

  private static void add(Entry entry, Work.Tail tail, Stretch.Writer out, Permit permit) {
    permit.require();
    if (entry.isDoubted()) {
      out.doubt(entry.madeMillis());
    }
    for (Edit edit : entry.edits()) {
      if (edit instanceof Edit.Write write) {
        add(write.listing(), entry.madeMillis(), tail, out);
      }
    }
  }

  private static void add(Listing write, long millis, Work.Tail tail, Stretch.Writer out) {
    if (write.indexId() == tail.indexId()
        && tail.range().contains(write.hash())
        && tail.from().isBefore(Mark.after(write))) {
      out.add(new Stretch.Write(millis, Item.of(write)));
    }
  }
}
