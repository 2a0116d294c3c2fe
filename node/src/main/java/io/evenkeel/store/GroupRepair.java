package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a copy that has a {@link Flaw}, and works out the writes that mend it. It is made on the
 * log's loop and then used on any thread, which is safe because such a log stands still.
 */
public final class GroupRepair {
  private static final Logger LOG = LoggerFactory.getLogger(GroupRepair.class);

  /**
   * Some of a group's listings and tombstones.
   *
   * @param confirmed false if they {@linkplain Spares may have been deleted}
   * @param next where the following page starts, or null after the last
   */
  public record Page(List<Listing> listings, boolean confirmed, byte @Nullable [] next) {}

  /** Where the first page starts. */
  public static final byte[] FIRST_PAGE = Keys.of(0, Keys.LISTING);

  /** More entries than another copy's log could have beyond this one's, in the same epoch. */
  private static final long GAP = 1L << 40;

  private final RecordStore store;
  private final int group;
  private final int slot;
  private final GroupLog log;
  private final GroupState state;
  private final List<Entry> unapplied;
  private final LogPoint last;
  private final Marks lastMarks;
  private final Spares spares;

  public GroupRepair(RecordStore store, int group, GroupLog log) {
    this.store = store;
    this.group = group;
    this.log = log;
    slot = store.slot(group);
    state = log.state();
    unapplied = log.unapplied();
    last = log.last();
    lastMarks = log.lastMarks();
    spares = store.spares(slot);
  }

  /**
   * About that many bytes of the listings as of a position, from the applied one to the last.
   *
   * @param withSpares whether the {@link Spares} follow, so that an id can come more than once
   */
  public Page page(long position, boolean withSpares, byte[] from, long bytes) {
    var listings = new ArrayList<Listing>();
    int kind = Keys.kindOf(from);
    boolean inSpares = kind != Keys.LISTING;
    boolean confirmed = inSpares ? kind == Keys.SPARE : !spares.isOutdated();
    byte[] end = Keys.of(slot, kind + 1);
    try (Disk.Cursor cursor = store.cursor(Keys.movedTo(slot, from), end)) {
      long left = bytes;
      for (Disk.Row row; (row = cursor.next()) != null; ) {
        if (Keys.isHeader(row.key())) {
          continue;
        }
        if (left <= 0) {
          return new Page(listings, confirmed, row.key());
        }
        Listing stored = store.listingIn(row.value());
        left -= stored.bytes(); // It is sent as JSON, which can be a thousand times its row.
        add(
            inSpares
                ? stored
                : log.listingAt(position, stored.indexId(), stored.hash(), stored.id()),
            listings);
      }
    }
    if (inSpares) {
      return new Page(listings, confirmed, confirmed ? Keys.of(0, Keys.UNCONFIRMED, 0) : null);
    }
    listings.addAll(editedUpTo(position));
    return new Page(listings, confirmed, withSpares ? Keys.of(0, Keys.SPARE) : null);
  }

  private List<Listing> editedUpTo(long position) {
    var listings = new ArrayList<Listing>();
    unapplied.stream()
        .filter(entry -> entry.position() <= position)
        .flatMap(entry -> entry.edits().stream())
        .forEach(
            edit -> add(log.listingAt(position, edit.indexId(), edit.hash(), edit.id()), listings));
    return listings;
  }

  private static void add(@Nullable Listing listing, List<Listing> to) {
    if (listing != null) {
      to.add(listing);
    }
  }

  /** Stores those of the listings that are missing. They must be as of the applied position. */
  public List<Disk.Step> fill(List<Listing> listings) {
    return listings.stream()
        .filter(each -> state.marks().has(each.indexId()))
        .filter(each -> store.get(group, each.indexId(), each.hash(), each.id()) == null)
        .flatMap(each -> rowsOf(store.compressor::encode, slot, each).stream())
        .toList();
  }

  /** The listing's own row, and a tombstone's place in the list of those. */
  public static List<Disk.Step> rowsOf(
      Function<Listing, byte[]> encoder, int slot, Listing listing) {
    byte[] key = Keys.listing(slot, listing);
    Disk.Step own = RecordStore.put(key, encoder.apply(listing));
    return listing.isOwnedTombstone()
        ? List.of(own, RecordStore.put(Keys.tombstone(slot, listing), listing.id().getBytes(UTF_8)))
        : List.of(own);
  }

  /** Keeps as spares those that are newer than what the copy has, or their tombstones. */
  public List<Disk.Step> pool(List<Listing> listings, boolean confirmed) {
    Holes holes = store.read(Keys.of(slot, Keys.HOLES), Holes.CODEC);
    return spares.keep(
        holes == null
            ? listings
            : listings.stream().map(holes.absences(store.disk(), slot)::correct).toList(),
        confirmed);
  }

  /**
   * Makes the copy an untrusted one at that later point, so that it outlasts whoever knew of it.
   *
   * @param outdated whether it may have missed deletes whose tombstones were forgotten
   */
  public List<Disk.Step> fallShortOf(LogPoint committed, boolean outdated) {
    var steps = new ArrayList<>(pool(editedUpTo(last.position()), !outdated));
    if (outdated) {
      steps.add(spares.markOutdated(lastMarks));
    }
    steps.addAll(
        RecordStore.begin(
            slot,
            new GroupState(committed, lastMarks, state.moved(), state.shares(), state.depth())));
    steps.addAll(List.of(RecordStore.dropLog(slot), RecordStore.mark(slot, Flaw.UNTRUSTED)));
    return steps;
  }

  /** Ends the flaw if the copy has as many listings as its state counts. Empty if it has not. */
  public List<Disk.Step> endIfWhole() {
    return count(_ -> true).equals(state.shares())
        ? List.of(spares.dropAll(), RecordStore.mark(slot, Flaw.NONE))
        : List.of();
  }

  /** Those of one of this copy's pages that an earlier release cannot have deleted. */
  public List<Listing> confirmedOf(Page page) {
    return page.confirmed
        ? page.listings
        : page.listings.stream().filter(spares::confirms).toList();
  }

  /**
   * The first part of giving up, for each of the copy's own pages: stores as listings those that
   * are newer. No count can show the copy whole after that.
   */
  public List<Disk.Step> promote(List<Listing> listings) {
    var steps = new ArrayList<>(List.of(RecordStore.mark(slot, Flaw.UNTRUSTED)));
    for (Listing listing : Spares.newest(listings)) {
      Listing stored = store.get(group, listing.indexId(), listing.hash(), listing.id());
      if (Spares.isNewer(listing, stored)) {
        if (stored != null && stored.isOwnedTombstone()) {
          steps.add(RecordStore.delete(Keys.tombstone(slot, stored)));
        }
        steps.addAll(rowsOf(store.compressor::encode, slot, listing));
      }
    }
    return steps;
  }

  /**
   * Ends the flaw by giving up what is still missing. The log is then empty, and starts far past
   * its old end, so every other copy is behind it and must be replaced. What nothing confirms is
   * {@link SetAside} first.
   *
   * @param inRange whether a listing is the group's at that depth. Any other is dropped, since a
   *     rescued copy can have its rows from before a split and its state from after
   */
  public List<Disk.Step> giveUpTheRest(long mapVersion, int depth, Predicate<Listing> inRange) {
    Map<ListingId, byte[]> unconfirmed = setAsideUnconfirmed(inRange);
    var steps = new ArrayList<Disk.Step>();
    var nextSeqNos = new TreeMap<Long, Long>();
    lastMarks.counters().forEach(each -> nextSeqNos.put(each.indexId(), each.nextSeqNo()));
    var generation = new LongAccumulator(Math::max, lastMarks.generation());
    var clock = new LongAccumulator(Math::max, lastMarks.clockNanos());
    Map<Long, Map<Integer, Long>> shares =
        count(
            listing -> {
              nextSeqNos.merge(listing.indexId(), listing.seqNo() + 1, Math::max);
              generation.accumulate(listing.owner().generation());
              clock.accumulate(listing.stamps().loggedAt());
              boolean stays =
                  inRange.test(listing)
                      && (listing.deleted() || !unconfirmed.containsKey(listing.fullId()));
              if (!stays) {
                byte[] key = Keys.listing(slot, listing);
                steps.addAll(
                    List.of(RecordStore.delete(key), RecordStore.delete(Keys.headerOf(key))));
                if (listing.isOwnedTombstone()) {
                  steps.add(RecordStore.delete(Keys.tombstone(slot, listing)));
                }
              }
              return stays;
            });
    var marks =
        new Marks(
            Math.max(mapVersion, lastMarks.mapVersion()),
            nextSeqNos.entrySet().stream()
                .map(each -> new Marks.Counter(each.getKey(), each.getValue()))
                .toList(),
            generation.get(),
            lastMarks.oldestMapVersion(),
            clock.get());
    var start = new LogPoint(last.epoch(), last.position() + GAP);
    steps.addAll(
        RecordStore.begin(slot, new GroupState(start, marks, state.moved(), shares, depth)));
    steps.addAll(
        List.of(RecordStore.dropLog(slot), spares.dropAll(), RecordStore.mark(slot, Flaw.NONE)));
    return steps;
  }

  /** Returns the key of each row that it has set aside. */
  private Map<ListingId, byte[]> setAsideUnconfirmed(Predicate<Listing> inRange) {
    var keys = new LinkedHashMap<ListingId, byte[]>();
    for (int kind :
        spares.isOutdated() ? List.of(Keys.LISTING, Keys.UNCONFIRMED) : List.of(Keys.UNCONFIRMED)) {
      try (Disk.Cursor cursor = store.cursor(Keys.of(slot, kind, 0), Keys.of(slot, kind + 1))) {
        for (Disk.Row row; (row = cursor.next()) != null; ) {
          Listing listing = Keys.isHeader(row.key()) ? null : store.rowsAt(row.key()).listing();
          if (listing != null
              && inRange.test(listing)
              && !spares.confirms(listing)
              && spares.isNewest(listing)) {
            keys.put(listing.fullId(), row.key());
          }
        }
      }
    }
    keys.keySet().stream()
        .collect(Collectors.groupingBy(ListingId::indexId))
        .forEach(
            (indexId, ids) -> {
              Iterable<Listing> listings =
                  () ->
                      ids.stream()
                          .map(
                              id ->
                                  requireNonNull(
                                      store.rowsAt(requireNonNull(keys.get(id))).listing()))
                          .iterator();
              LOG.error(
                  "Group {} goes on without the listings that no readable key confirms, since an earlier"
                      + " release may have deleted them. They are in the data folder's {}",
                  group,
                  SetAside.write(
                      store::writeBeside, SetAside.name(indexId, group, last), listings));
            });
    return keys;
  }

  /** Counts the shares of the listings that pass the test. */
  private Map<Long, Map<Integer, Long>> count(Predicate<Listing> counts) {
    var shares = new TreeMap<Long, Map<Integer, Long>>();
    try (Disk.Cursor cursor =
        store.cursor(Keys.of(slot, Keys.LISTING), Keys.of(slot, Keys.LISTING + 1))) {
      var listings = new ListingCursor(store, cursor);
      for (Listing listing; (listing = listings.next()) != null; ) {
        if (counts.test(listing)) {
          shares
              .computeIfAbsent(listing.indexId(), _ -> new TreeMap<>())
              .merge(listing.owner().server(), 1L, Long::sum);
        }
      }
    }
    return shares;
  }
}
