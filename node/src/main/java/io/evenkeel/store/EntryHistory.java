package io.evenkeel.store;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The recent log entries that have a {@linkplain Entry#millis time}, kept for shipping to a
 * repository. They are synced with the groups' logs, but stored apart, so they outlast a log's
 * trimming, a split and a new copy of the group. Such a copy brings those that are unshipped.
 *
 * <p>Each is linked to the one before it. A reader follows the links back from an applied entry, so
 * it meets only committed ones, and knows if one is missing. Any thread may read. The rest is
 * confined to the replication loop.
 */
public final class EntryHistory {
  /**
   * Entries are kept for this period and the next. One ends early if it has {@link #PERIOD_BYTES}.
   * None ends while a log needs the one before it, unless the disk is nearly full and they take a
   * fair part of it.
   */
  static final Duration PERIOD = Duration.ofMinutes(15);

  /** How far the clock that says what is shipped may be ahead of a leader's. */
  private static final Duration SKEW = Duration.ofMinutes(1);

  static final long PERIOD_BYTES = 1L << 30;

  /** The disk and the logs are looked at after so many bytes, and at this interval. */
  private static final long CHECK_BYTES = 1 << 20;

  private static final Duration CHECK = Duration.ofSeconds(10);

  /** Less of the disk than this is not worth any moment, until even deletes are refused. */
  private static final double PART_WORTH_FREEING = 0.005;

  private static final int LINK_ROW = 0;
  private static final int ENTRY_ROW = 1;
  private static final int KEY_BYTES = Keys.history(0, 0, 0, 0, 0, ENTRY_ROW).length;

  /** An entry's own marks, and the point and marks of the one before it. */
  record EntryLink(Marks marks, LogPoint previous, Marks previousMarks) {}

  static final RowCodec<EntryLink> LINK = new RowCodec<>(EntryLink.class);

  private record Kept(byte[] key, LogPoint point, EntryLink link) {
    boolean writesTo(long indexId) {
      return link.previousMarks.nextSeqNo(indexId) < link.marks.nextSeqNo(indexId);
    }
  }

  private final RecordStore store;
  private volatile LongSupplier clock = () -> 0;
  private volatile LongSupplier shippedMillis = () -> Long.MAX_VALUE;
  private volatile long period = 1;
  private long lastUsedPeriod = -1;
  private long periodBytes;
  private long previousBytes;
  private long checkedBytes;
  private Duration periodAge = Duration.ZERO;

  /** No entry of the period before is later than this. It is 0 until the clock has a time. */
  private long periodStartMillis;

  /** No entry that was dropped to make room is later than this. */
  private volatile long droppedUntilMillis;

  public EntryHistory(RecordStore store) {
    this.store = store;
  }

  /**
   * Takes over what an earlier run kept. Call it before any log is opened.
   *
   * @param millis gives a new entry's {@link Entry#millis}, or 0 while none need be kept
   */
  public void start(Loop loop, LongSupplier millis) {
    clock = millis;
    try (Disk.Cursor rows =
        store.disk().cursor(Disk.Table.LOG, Keys.history(0), Keys.history(Long.MAX_VALUE))) {
      Disk.Row oldest = rows.next();
      if (oldest != null) {
        period = Keys.number(oldest.key(), 0) + 1;
        lastUsedPeriod = period;
        // The counts of the earlier run are lost.
        previousBytes = CHECK_BYTES;
        periodBytes = CHECK_BYTES;
      }
    }
    loop.every(
        CHECK,
        () -> {
          periodAge = periodAge.plus(CHECK);
          endPeriodIfDue();
        });
  }

  /** Says how to find a time up to which no log needs any entry. */
  public void keepAfter(LongSupplier millis) {
    shippedMillis = millis;
  }

  /** What a leader gives a new entry as its time. */
  public long date() {
    return clock.getAsLong();
  }

  private long nowMillis() {
    return Math.abs(date());
  }

  /** Appends an entry to a group's log, and keeps it in the same batch if it has a time. */
  public void append(GroupLog log, LiveEntry live) {
    log.append(
        live,
        () -> keep(log.group(), log.state().depth(), log.last(), log.lastMarks(), live.entry()));
  }

  /** Gives the steps that keep an entry, from its row in the group's log. */
  Function<byte[], List<Disk.Step>> keep(
      int group, int depth, LogPoint previous, Marks previousMarks, Entry entry) {
    if (entry.millis() == 0 || store.space() == DiskSpace.Level.EXHAUSTED) {
      return _ -> List.of();
    }
    count(entry.bytes());
    lastUsedPeriod = period;
    byte[] key = key(period, group, depth, entry.point());
    var link = new EntryLink(entry.marks(), previous, previousMarks);
    return row ->
        List.of(
            new Disk.Step.Put(Disk.Table.LOG, Keys.followedBy(key, LINK_ROW), LINK.encode(link)),
            new Disk.Step.Put(Disk.Table.LOG, Keys.followedBy(key, ENTRY_ROW), row));
  }

  private void count(long bytes) {
    if (periodBytes - checkedBytes >= CHECK_BYTES) {
      endPeriodIfDue();
    }
    periodBytes += bytes;
  }

  private void endPeriodIfDue() {
    checkedBytes = periodBytes;
    periodStartMillis = periodStartMillis == 0 ? nowMillis() : periodStartMillis;
    long shipped = shippedMillis.getAsLong();
    boolean due = periodAge.compareTo(PERIOD) >= 0 || periodBytes >= PERIOD_BYTES;
    boolean tight = lastUsedPeriod >= period - 1 && store.disk().isNearlyFull();
    boolean overgrown = previousBytes > 2 * PERIOD_BYTES || isHeldUp(shipped);
    boolean forRoom = tight && (due || overgrown) && isWorthFreeing();
    if (forRoom || (due && shipped >= periodStartMillis)) {
      if (shipped < periodStartMillis && hasEntriesBefore(period)) {
        droppedUntilMillis = periodStartMillis;
      }
      endPeriod(tight && previousBytes >= CHECK_BYTES ? store.disk()::madeRoom : () -> {});
    }
  }

  /** A log that is well says how far it has shipped several times in a period. */
  private boolean isHeldUp(long shipped) {
    return shipped < nowMillis() - PERIOD.toMillis();
  }

  private boolean isWorthFreeing() {
    return store.space() == DiskSpace.Level.EXHAUSTED
        || store
                .disk()
                .partTaken(Disk.Table.LOG, Keys.history(period - 1), Keys.history(period + 1))
            >= PART_WORTH_FREEING;
  }

  private boolean hasEntriesBefore(long end) {
    try (Disk.Cursor rows =
        store.disk().cursor(Disk.Table.LOG, Keys.history(end - 1), Keys.history(end))) {
      return rows.next() != null;
    }
  }

  /** Whether it has made room by dropping entries that a log which is held up still needs. */
  public boolean hasDroppedUnshipped() {
    long shipped = shippedMillis.getAsLong();
    return shipped < droppedUntilMillis && isHeldUp(shipped);
  }

  private void endPeriod(Runnable whenDeleted) {
    long ended = period;
    if (lastUsedPeriod >= ended - 1) {
      var earlier = new Disk.Step.DeleteRange(Disk.Table.LOG, Keys.history(0), Keys.history(ended));
      store.disk().write(List.of(earlier), whenDeleted);
    }
    period = ended + 1;
    previousBytes = periodBytes;
    periodBytes = 0;
    checkedBytes = 0;
    periodAge = Duration.ZERO;
    periodStartMillis = nowMillis();
  }

  /**
   * The entries that wrote to an index, oldest first, up to a group's applied one. It is empty if
   * some are not kept. The stream reads as it goes, and throws a 503 if it is too late for one.
   *
   * @param groupAtDepth gives the group, or the one that it was split from, for each depth
   * @param isWanted says of an entry's point and marks whether to go back past it
   */
  public Optional<Stream<Entry>> writesTo(
      long indexId,
      GroupState state,
      IntUnaryOperator groupAtDepth,
      BiPredicate<LogPoint, Marks> isWanted) {
    var keys = new ArrayDeque<byte[]>();
    LogPoint point = state.applied();
    Marks marks = state.marks();
    while (isWanted.test(point, marks)) {
      Kept kept = find(point, state.depth(), groupAtDepth);
      // Marks that differ were changed by a repair, which no entry tells of.
      if (kept == null || !kept.link.marks.equals(marks)) {
        return Optional.empty();
      }
      if (kept.writesTo(indexId)) {
        keys.addFirst(kept.key);
      }
      point = kept.link.previous;
      marks = kept.link.previousMarks;
    }
    return Optional.of(keys.stream().map(this::entryAt));
  }

  /** Whether a kept entry from after that time wrote to the index, up to a group's applied one. */
  public boolean hasWriteAfter(
      long millis, long indexId, GroupState state, IntUnaryOperator groupAtDepth) {
    return backFrom(state, groupAtDepth)
        .filter(kept -> kept.writesTo(indexId))
        .limit(1)
        .anyMatch(kept -> entryAt(kept.key).madeMillis() > millis);
  }

  /** The time of a group's entry, if that is kept. */
  public Optional<Long> millisAt(LogPoint point, int depth, IntUnaryOperator groupAtDepth) {
    return Optional.ofNullable(find(point, depth, groupAtDepth))
        .map(kept -> entryAt(kept.key).madeMillis());
  }

  /**
   * Gives the rows of a group's entries that a log may yet need, a few at each call and none at the
   * end, for another server to {@link #take}. One thread at a time may call the result.
   */
  public Supplier<List<Disk.Row>> unshipped(
      GroupState state, IntUnaryOperator groupAtDepth, long bytesAtOnce) {
    long afterMillis = shippedMillis.getAsLong() - SKEW.toMillis();
    Iterator<List<Disk.Row>> entries =
        backFrom(state, groupAtDepth)
            .map(kept -> rowsIfAfter(afterMillis, kept))
            .takeWhile(rows -> !rows.isEmpty())
            .iterator();
    return () -> {
      var rows = new ArrayList<Disk.Row>();
      for (long bytes = 0; bytes < bytesAtOnce && entries.hasNext(); ) {
        for (Disk.Row row : entries.next()) {
          rows.add(row);
          bytes += row.key().length + row.value().length;
        }
      }
      return rows;
    };
  }

  private List<Disk.Row> rowsIfAfter(long millis, Kept kept) {
    byte[] key = Keys.followedBy(kept.key, ENTRY_ROW);
    byte[] row = store.disk().get(Disk.Table.LOG, key);
    Entry entry = row == null ? null : store.entryIn(row);
    return entry == null || entry.madeMillis() <= millis
        ? List.of()
        : List.of(
            new Disk.Row(Keys.followedBy(kept.key, LINK_ROW), LINK.encode(kept.link)),
            new Disk.Row(key, RecordStore.ENTRY.encode(entry)));
  }

  /** Whether a row of the log's table with that key holds an entry, of a log or of the history. */
  static boolean hasEntry(byte[] key) {
    return Keys.isEntry(key)
        || (Keys.isHistory(key) && key.length == KEY_BYTES && key[KEY_BYTES - 1] == ENTRY_ROW);
  }

  /** Keeps those rows of a copy that are {@link #unshipped} entries, and returns the others. */
  public List<Disk.Row> take(List<Disk.Row> rows) {
    var others = new ArrayList<Disk.Row>();
    var steps = new ArrayList<Disk.Step>();
    count(
        rows.stream()
            .filter(row -> Keys.isHistory(row.key()))
            .mapToLong(row -> row.value().length)
            .sum());
    for (Disk.Row row : rows) {
      if (Keys.isHistory(row.key())) {
        steps.add(new Disk.Step.Put(Disk.Table.LOG, Keys.inPeriod(period, row.key()), row.value()));
      } else {
        others.add(row);
      }
    }
    if (!steps.isEmpty()) {
      lastUsedPeriod = period;
      store.disk().write(steps, () -> {});
    }
    return others;
  }

  /** A group's entries from its applied one back, for as long as they are kept. */
  private Stream<Kept> backFrom(GroupState state, IntUnaryOperator groupAtDepth) {
    Function<LogPoint, Optional<Kept>> at =
        point -> Optional.ofNullable(find(point, state.depth(), groupAtDepth));
    return Stream.iterate(
            at.apply(state.applied()),
            Optional::isPresent,
            kept -> at.apply(kept.orElseThrow().link.previous))
        .map(Optional::orElseThrow);
  }

  private @Nullable Kept find(LogPoint point, int deepest, IntUnaryOperator groupAtDepth) {
    long newest = period;
    for (int depth = deepest; depth >= 0; depth--) {
      for (long each = newest; each >= newest - 1; each--) {
        byte[] key = key(each, groupAtDepth.applyAsInt(depth), depth, point);
        byte[] link = store.disk().get(Disk.Table.LOG, Keys.followedBy(key, LINK_ROW));
        if (link != null) {
          return new Kept(key, point, store.decode(LINK, link));
        }
      }
    }
    return null;
  }

  private Entry entryAt(byte[] key) {
    byte[] row = store.disk().get(Disk.Table.LOG, Keys.followedBy(key, ENTRY_ROW));
    if (row == null) {
      throw ApiException.unanswered("some writes are no longer kept");
    }
    return store.entryIn(row);
  }

  private static byte[] key(long period, int group, int depth, LogPoint point) {
    return Keys.history(period, group, depth, point.epoch(), point.position());
  }
}
