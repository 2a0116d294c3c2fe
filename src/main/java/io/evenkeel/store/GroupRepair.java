package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads a copy that has a {@link Flaw}, and works out the writes that mend it. It is made on the
 * log's loop and then used on any thread, which is safe because such a log stands still.
 */
public final class GroupRepair {
  /**
   * Some of a group's listings and tombstones.
   *
   * @param next where the following page starts, or null after the last
   */
  public record Page(List<Listing> listings, byte @Nullable [] next) {}

  /** Where the first page starts. */
  public static final byte[] FIRST_PAGE = Keys.of(0, Keys.LISTING);

  private final RecordStore store;
  private final int group;
  private final int slot;
  private final GroupLog log;
  private final GroupState state;
  private final List<Entry> unapplied;

  public GroupRepair(RecordStore store, int group, GroupLog log) {
    this.store = store;
    this.group = group;
    this.log = log;
    slot = store.slot(group);
    state = log.state();
    unapplied = log.unapplied();
  }

  /** About that many bytes of the listings as of a position, from the applied one to the last. */
  public Page page(long position, byte[] from, long bytes) {
    var listings = new ArrayList<Listing>();
    try (Disk.Cursor cursor = listingsFrom(Keys.movedTo(slot, from))) {
      long left = bytes;
      for (Disk.Row row; (row = cursor.next()) != null; left -= row.value().length) {
        if (left <= 0) {
          return new Page(listings, row.key());
        }
        Listing stored = store.decode(RecordStore.LISTING, row.value());
        add(log.listingAt(position, stored.indexId(), stored.hash(), stored.id()), listings);
      }
    }
    unapplied.stream()
        .filter(entry -> entry.position() <= position)
        .flatMap(entry -> entry.edits().stream())
        .forEach(
            edit -> add(log.listingAt(position, edit.indexId(), edit.hash(), edit.id()), listings));
    return new Page(listings, null);
  }

  private static void add(@Nullable Listing listing, List<Listing> to) {
    if (listing != null) {
      to.add(listing);
    }
  }

  private Disk.Cursor listingsFrom(byte[] key) {
    return store.cursor(key, Keys.of(slot, Keys.LISTING + 1));
  }

  /** Stores those of the listings that are missing. They must be as of the applied position. */
  public List<Disk.Step> fill(List<Listing> listings) {
    return listings.stream()
        .filter(each -> state.marks().has(each.indexId()))
        .filter(each -> store.get(group, each.indexId(), each.hash(), each.id()) == null)
        .flatMap(each -> rowsOf(slot, each).stream())
        .toList();
  }

  /** The listing's own row, and a tombstone's place in the list of those. */
  static List<Disk.Step> rowsOf(int slot, Listing listing) {
    byte[] key = Keys.listing(slot, listing.indexId(), listing.hash(), listing.id());
    Disk.Step own = RecordStore.put(key, RecordStore.LISTING.encode(listing));
    return listing.deleted()
        ? List.of(own, RecordStore.put(Keys.tombstone(slot, listing), listing.id().getBytes(UTF_8)))
        : List.of(own);
  }

  /** Ends the flaw if the copy has as many listings as its state counts. Empty if it has not. */
  public List<Disk.Step> endIfWhole() {
    return countShares().equals(state.shares())
        ? List.of(RecordStore.mark(slot, Flaw.NONE))
        : List.of();
  }

  /**
   * Ends the flaw by giving up what is missing. The kept log then starts at the applied position,
   * so no copy that is behind can follow it without being replaced.
   */
  public List<Disk.Step> giveUpTheRest() {
    var counted = new GroupState(state.applied(), state.marks(), state.moved(), countShares());
    var steps = new ArrayList<>(RecordStore.begin(slot, counted));
    var present = new HashMap<ListingId, Boolean>();
    for (Entry entry : unapplied) {
      var edits = new ArrayList<Edit>();
      for (Edit edit : entry.edits()) {
        var id = new ListingId(edit.indexId(), edit.id());
        boolean stored =
            present.computeIfAbsent(
                id, _ -> store.get(group, edit.indexId(), edit.hash(), edit.id()) != null);
        if (edit instanceof Edit.Write write) {
          edits.add(new Edit.Write(write.listing(), !stored));
          present.put(id, true);
        } else if (stored) {
          edits.add(edit);
          present.put(id, edit instanceof Edit.Reown);
        }
      }
      var fitted = new Entry(entry.point(), entry.marks(), edits, entry.receipt());
      steps.add(
          new Disk.Step.Put(
              Disk.Table.LOG,
              Keys.entry(slot, entry.position()),
              RecordStore.ENTRY.encode(fitted)));
    }
    steps.add(RecordStore.mark(slot, Flaw.NONE));
    return steps;
  }

  private Map<Long, Map<Integer, Long>> countShares() {
    var shares = new TreeMap<Long, Map<Integer, Long>>();
    try (Disk.Cursor cursor = listingsFrom(Keys.of(slot, Keys.LISTING))) {
      for (Disk.Row row; (row = cursor.next()) != null; ) {
        Listing listing = store.decode(RecordStore.LISTING, row.value());
        shares
            .computeIfAbsent(listing.indexId(), _ -> new TreeMap<>())
            .merge(listing.owner().server(), 1L, Long::sum);
      }
    }
    return shares;
  }
}
