package io.evenkeel.snapshot.work;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Hold;
import io.evenkeel.replication.ClientMessage;
import io.evenkeel.replication.ScanPage;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.snapshot.HashRange;
import io.evenkeel.snapshot.Mark;
import io.evenkeel.store.GroupState;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * This server's copies of its groups, read under its leases and at a pace that spares searches.
 *
 * @param searches how many this server has answered
 */
public record LocalCopies(
    Source source, Loop loop, Supplier<ClusterMap> maps, Headroom headroom, LongSupplier searches) {
  /** About 2 ms of work, which is how long a search may have to wait for the core. */
  private static final int PAGE_BYTES = 64 << 10;

  /** The first page has so many, and no other has fewer. */
  private static final int LEAST_PAGE_LISTINGS = 20;

  private static final int MOST_PAGE_LISTINGS = 250;

  /**
   * The part of a core that a scan takes while searches come, and the least that it ever takes,
   * since a backup that never ends is none. See journal/snapshots.md.
   */
  private static final float LEAST_SHARE = 1 / 16f;

  private static final long QUIET_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long LONGEST_READ_NANOS = 300_000;
  private static final int PAGE_TRIES = 20;
  private static final Duration PAUSE = Duration.ofMillis(200);

  /** Tells this job from the sending of any group. */
  private static final long NO_GROUP = -1;

  /**
   * What replication provides. The first two are called on the loop, and throw a 503 without the
   * leases.
   */
  public record Source(
      Function<ClientMessage.ScanGroup, CompletableFuture<ScanPage>> scan,
      IntFunction<GroupState> stateOfGroup,
      RecordReader store) {}

  /** The state of the group that has the whole range, or a 503. Blocks. */
  GroupState stateOf(HashRange range) {
    return CompletableFuture.supplyAsync(() -> source.stateOfGroup.apply(groupOf(range)), loop)
        .join();
  }

  /**
   * Gives the listings of each hash in turn, tombstones included. Blocks.
   *
   * @return a mark before which it has shown every write
   */
  Mark scan(long indexId, HashRange range, Permit permit, Consumer<List<Listing>> reader) {
    Mark mark = Mark.of(stateOf(range), indexId);
    readPages(
        indexId,
        range.first(),
        (from, limit) -> page(indexId, new HashRange(from, range.last()), limit),
        permit,
        reader);
    return mark;
  }

  /** The range's listings as they are at this call, and no older than that state, or a 503. */
  RecordReader.Scan freeze(long indexId, HashRange range, GroupState state) {
    RecordReader.Scan frozen = source.store.scanFrom(groupOf(range), indexId, range.first());
    if (frozen.position() < state.applied().position() || frozen.depth() != state.depth()) {
      frozen.close();
      throw ApiException.unanswered("a group's copy is changing");
    }
    return frozen;
  }

  /** Gives those listings, at the pace of a scan. Blocks. */
  void read(long indexId, RecordReader.Scan frozen, Permit permit, Consumer<List<Listing>> reader) {
    readPages(
        indexId,
        0,
        (_, limit) -> {
          List<Listing> page = new ArrayList<>();
          for (Listing next; page.size() < limit && (next = frozen.next()) != null; ) {
            page.add(next);
          }
          return new ScanPage(page, page.size() < limit ? null : page.getLast().hash());
        },
        permit,
        reader);
  }

  private void readPages(
      long indexId,
      long firstHash,
      BiFunction<Long, Integer, ScanPage> pages,
      Permit permit,
      Consumer<List<Listing>> reader) {
    long searched = searches.getAsLong();
    long quietFromNanos = loop.nowNanos();
    int limit = LEAST_PAGE_LISTINGS;
    for (Long from = firstHash; from != null; ) {
      permit.require();
      long startNanos = Platform.threadCpuNanos();
      long askedNanos = loop.nowNanos();
      ScanPage page = pages.apply(from, limit);
      long readNanos = loop.nowNanos() - askedNanos;
      page.listings().stream()
          .collect(Collectors.groupingBy(Listing::hash, LinkedHashMap::new, Collectors.toList()))
          .values()
          .forEach(reader);
      from = page.next();
      limit = limitAfter(page);
      float share =
          headroom.share(Headroom.Work.SENDING, NO_GROUP, Headroom.Need.ELECTIVE, loop.nowNanos());
      if (searches.getAsLong() != searched) {
        searched = searches.getAsLong();
        quietFromNanos = loop.nowNanos() + QUIET_NANOS;
      }
      share = loop.nowNanos() - quietFromNanos < 0 ? LEAST_SHARE : Math.max(share, LEAST_SHARE);
      // On a busy machine, most of a read's time is spent waiting for a core.
      long workedNanos =
          Platform.threadCpuNanos() - startNanos + Math.min(readNanos, LONGEST_READ_NANOS);
      Platform.parkNanos(Headroom.restNanos(workedNanos, share));
    }
    if (hasDiscarded(indexId)) {
      throw ApiException.unanswered("the index has been deleted");
    }
  }

  /** A page has a cost of its own, which would be most of the work if listings are short. */
  private static int limitAfter(ScanPage page) {
    long bytes = page.listings().stream().mapToLong(Listing::bytes).sum();
    return Math.clamp(
        (long) PAGE_BYTES * page.listings().size() / Math.max(1, bytes),
        LEAST_PAGE_LISTINGS,
        MOST_PAGE_LISTINGS);
  }

  /** It outwaits a change of members, so that the pages so far need not be read again. */
  private ScanPage page(long indexId, HashRange range, int limit) {
    for (int tries = 1; ; tries++) {
      var request =
          new ClientMessage.ScanGroup(groupOf(range), indexId, range.first(), range.last(), limit);
      try {
        return completedFuture(request).thenComposeAsync(source.scan, loop).join();
      } catch (CompletionException e) {
        if (tries == PAGE_TRIES || hasDiscarded(indexId)) {
          throw e;
        }
        Platform.parkNanos(PAUSE.toNanos());
      }
    }
  }

  /** Whether the index's listings may be gone. */
  boolean hasDiscarded(long indexId) {
    ClusterMap map = maps.get();
    return map.hasDeleted(indexId) && !Hold.isOn(indexId, map);
  }

  private int groupOf(HashRange range) {
    ClusterMap map = maps.get();
    if (!map.laidOut() || range.cutBy(map.ranges()).size() > 1) {
      throw ApiException.unanswered("the range is not that of one group");
    }
    return map.groupOf(range.first()).id();
  }
}
