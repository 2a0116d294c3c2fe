package io.evenkeel.rescue;

import io.evenkeel.store.Absences;
import io.evenkeel.store.Compressor;
import io.evenkeel.store.DictionaryRows;
import io.evenkeel.store.Disk;
import io.evenkeel.store.Entry;
import io.evenkeel.store.GroupState;
import io.evenkeel.store.Header;
import io.evenkeel.store.KeptMap;
import io.evenkeel.store.Keys;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.Marks;
import io.evenkeel.store.Migration;
import io.evenkeel.store.RecordStore;
import io.evenkeel.store.RocksFolder;
import io.evenkeel.store.Spares;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Makes sense of a damaged store's {@linkplain RocksScraps scraps}. */
final class Gleaning {
  private static final int BATCH_BYTES = 8 << 20;

  /** For a group with listings and no state. It must not pass for one that was never written. */
  private static final GroupState UNKNOWN =
      new GroupState(new LogPoint(0, 1), Marks.NONE, 0, Map.of());

  private static final Comparator<GroupState> BY_AGE =
      Comparator.comparing(GroupState::applied).thenComparing(GroupState::depth);

  private record Stamp(int format, String clusterId) {}

  private record Outdated(int group, Marks marks) {}

  private record Pile(Spares spares, boolean confirmed) {}

  private final RocksFolder folder;
  private final List<Stamp> stamps = new ArrayList<>();

  private final DictionaryRows dictionaries = new DictionaryRows();

  /** Whether any row shows that it compressed its sources. */
  private boolean compressed;

  /** Whether it is of format 1, or was being rewritten from that. */
  private boolean unmigrated;

  private final Map<Integer, GroupState> states = new TreeMap<>();

  /** By group, the slot that had that state. */
  private final Map<Integer, Integer> slots = new HashMap<>();

  /** By group and then by epoch, the first position at which that epoch was seen. */
  private final Map<Integer, NavigableMap<Long, Long>> epochs = new HashMap<>();

  /** By group, the latest epoch that wrote a listing which the store had applied. */
  private final Map<Integer, Long> terms = new HashMap<>();

  private KeptMap.@Nullable Kept kept;

  /** The marks of the copies that were known to be {@linkplain Spares#isOutdated outdated}. */
  private final Set<Outdated> outdated = new HashSet<>();

  private final Map<Pile, List<Listing>> found = new HashMap<>();
  private long foundBytes;

  /** Reads every file once, or twice if it turns out to be of format 1. */
  Gleaning(RocksFolder folder) throws IOException {
    this.folder = folder;
    read(this::survey);
    if (!stamps.isEmpty() && stamps.stream().allMatch(each -> Migration.isDue(each.format))) {
      unmigrated = true;
      List.of(states, slots, epochs).forEach(Map::clear);
      read(this::survey);
    }
  }

  /** False if its stamps are all of another cluster, or of a format whose rows differ. */
  boolean mayBeOf(String clusterId) {
    return stamps.isEmpty()
        || stamps.stream()
            .anyMatch(each -> RecordStore.reads(each.format) && each.clusterId.equals(clusterId));
  }

  GroupState stateIn(byte[] row) {
    return unmigrated ? Migration.stateIn(row) : RecordStore.STATE.decode(row);
  }

  /** The format for the store that takes its place. */
  int format() {
    return compressed ? RecordStore.FORMAT : RecordStore.PLAIN_FORMAT;
  }

  /** Stores its dictionaries on that disk, and gives what reads this store and writes that one. */
  Compressor compressorFor(Disk disk) {
    return Compressor.rescued(disk, dictionaries, compressed);
  }

  private Entry entryIn(byte[] row, Function<byte[], Entry> decoder) {
    return unmigrated ? Migration.entryIn(row) : decoder.apply(row);
  }

  /** An entry of this store as the new one has it, or null if that could not read it. */
  byte @Nullable [] rewritten(byte[] row, Compressor compressor) {
    try {
      Entry entry = entryIn(row, compressor::entryIn);
      return unmigrated ? RecordStore.ENTRY.encode(entry) : row;
    } catch (MalformedException _) {
      return null;
    }
  }

  /** The newest map. */
  KeptMap.@Nullable Kept kept() {
    return kept;
  }

  /** Includes those that the store once had. */
  Set<Integer> groups() {
    return states.keySet();
  }

  /**
   * The newest state of the group. If a listing is of a later epoch, the state that went with it is
   * lost, and this one is moved to the least point that it can have had.
   */
  GroupState state(int group) {
    GroupState state = stored(group);
    long term = terms.getOrDefault(group, 0L);
    return term <= state.applied().epoch()
        ? state
        : new GroupState(
            new LogPoint(term, state.applied().position() + 1),
            state.marks(),
            state.moved(),
            state.shares(),
            state.depth());
  }

  private GroupState stored(int group) {
    return states.getOrDefault(group, UNKNOWN);
  }

  /** What the keys in the files prove of each group's newest state. It reads every file again. */
  Map<Integer, Absences> absences() throws IOException {
    var absences = new HashMap<Integer, Absences>();
    KeyReplay keys = KeyReplay.of(folder);
    if (keys != null) {
      slots.forEach(
          (group, slot) -> absences.compute(group, (_, _) -> keys.absences(slot, stored(group))));
    }
    return absences;
  }

  /** Gives the key of every listing that was ever in the files, unless some key is damaged. */
  void readKeys(Consumer<byte[]> reader) throws IOException {
    if (KeyReplay.hasAllKeys(folder)) {
      RocksScraps.read(
          folder,
          _ -> {},
          (key, _, put) -> {
            if (put && Keys.isOfKind(key, Keys.LISTING)) {
              reader.accept(key);
            }
          });
    }
  }

  private void read(Consumer<Disk.Row> reader) throws IOException {
    RocksScraps.read(
        folder,
        row -> {
          try {
            reader.accept(row);
          } catch (MalformedException _) {
            // It is of an earlier format, or is what the store was condemned for.
          }
        },
        RocksScraps.Steps.IGNORED);
  }

  private void survey(Disk.Row row) {
    byte[] key = row.key();
    compressed |=
        (Keys.isEntry(key) || isListing(key))
            && !isOutdatedMark(key)
            && Compressor.isCompressed(row.value());
    if (dictionaries.offer(row)) {
      compressed = true;
    } else if (Arrays.equals(key, Keys.stamp())) {
      var stamp = new ByteReader(row.value());
      stamps.add(new Stamp(stamp.readInt(), stamp.readString()));
      compressed |= stamps.getLast().format == RecordStore.FORMAT;
    } else if (Arrays.equals(key, Keys.keptMap())) {
      KeptMap.Kept each = KeptMap.decode(row.value());
      kept = kept == null || each.map().version() > kept.map().version() ? each : kept;
    } else if (Keys.isEntry(key)) {
      saw(groupOf(key), entryIn(row.value(), RecordStore.ENTRY::decodeAsStored).point());
    } else if (Keys.isOfKind(key, Keys.STATE)) {
      GroupState state = stateIn(row.value());
      saw(groupOf(key), state.applied());
      if (BY_AGE.compare(state, stored(groupOf(key))) > 0) {
        states.put(groupOf(key), state);
        slots.put(groupOf(key), Keys.slotOf(key));
      }
    } else if (isOutdatedMark(key)) {
      outdated.add(new Outdated(groupOf(key), Spares.MARKS.decode(row.value())));
    } else if (isListing(key)) {
      states.putIfAbsent(groupOf(key), UNKNOWN);
      if (Keys.isOfKind(key, Keys.LISTING)) {
        terms.merge(
            groupOf(key), RecordStore.LISTING.decodeAsStored(row.value()).term(), Math::max);
      }
    }
  }

  private void saw(int group, LogPoint point) {
    if (point.position() > 0) {
      states.putIfAbsent(group, UNKNOWN);
      epochs
          .computeIfAbsent(group, _ -> new TreeMap<>())
          .merge(point.epoch(), point.position(), Math::min);
    }
  }

  /** Whether a release that forgot tombstones may have written to the groups. */
  boolean mayHaveForgotten() {
    return kept == null || kept.map().lineage().mayBeOfAnEarlierRelease();
  }

  boolean wasOutdated(int group) {
    return outdated.contains(new Outdated(group, stored(group).marks()));
  }

  /**
   * Reads every file again, and keeps what it has of those copies' listings. One that is found
   * under another group, on the other side of a split, has no key to confirm it.
   */
  void keep(FlawedCopies copies, Map<Integer, Absences> absences, Compressor compressor)
      throws IOException {
    KeyReplay keys = mayHaveForgotten() ? KeyReplay.ofReadable(folder) : null;
    read(
        row -> {
          for (Listing listing : listingsIn(row, compressor)) {
            int foundIn = groupOf(row.key());
            for (Spares spares : copies.takersOf(foundIn, listing.hash())) {
              int group = Keys.groupIn(spares.slot());
              boolean confirmed =
                  keys == null || (group == foundIn && isConfirmed(listing, row.key(), keys));
              Absences known = absences.get(group);
              add(new Pile(spares, confirmed), known == null ? listing : known.correct(listing));
            }
          }
        });
    flush();
    keepHeaders(copies);
  }

  /** Reads every file once more, now that each header's listing is at hand. */
  private void keepHeaders(FlawedCopies copies) throws IOException {
    read(
        row -> {
          byte[] key = row.key();
          if (!Keys.isHeader(key)) {
            return;
          }
          Header header = Header.CODEC.decode(row.value());
          for (Spares spares : copies.takersOf(groupOf(key), Keys.number(key, 1))) {
            for (Listing listing : spares.changedBy(header, Keys.listingOf(key))) {
              add(new Pile(spares, spares.confirms(listing)), listing);
            }
          }
        });
    flush();
  }

  private void add(Pile pile, Listing listing) {
    found.computeIfAbsent(pile, _ -> new ArrayList<>()).add(listing);
    foundBytes += listing.bytes();
    if (foundBytes >= BATCH_BYTES) {
      flush();
    }
  }

  /** Whether the store's newest copy is known to have had an id that was found under that key. */
  private boolean isConfirmed(Listing listing, byte[] foundAt, KeyReplay keys) {
    int group = groupOf(foundAt);
    int slot = slots.getOrDefault(group, Keys.slotOf(foundAt));
    if (Keys.isOfKind(foundAt, Keys.SPARE)) {
      return slot == Keys.slotOf(foundAt);
    }
    boolean unapplied =
        Keys.isEntry(foundAt)
            && slots.containsKey(group)
            && Arrays.compareUnsigned(
                    Keys.movedTo(slot, foundAt),
                    Keys.entry(slot, stored(group).applied().position()))
                > 0;
    return !wasOutdated(group)
        && (unapplied
            || keys.has(Keys.listing(slot, listing.indexId(), listing.hash(), listing.id())));
  }

  private List<Listing> listingsIn(Disk.Row row, Compressor compressor) {
    if (!Keys.isEntry(row.key())) {
      return isListing(row.key()) ? List.of(compressor.listingIn(row.value())) : List.of();
    }
    Entry entry = entryIn(row.value(), compressor::entryIn);
    return wasReplaced(groupOf(row.key()), entry.point()) ? List.of() : entry.written();
  }

  /** Whether a later epoch has used its position, so that it was never committed. */
  private boolean wasReplaced(int group, LogPoint point) {
    return epochs
        .getOrDefault(group, new TreeMap<>())
        .tailMap(point.epoch(), false)
        .values()
        .stream()
        .anyMatch(first -> first <= point.position());
  }

  private void flush() {
    found.forEach(
        (pile, listings) ->
            RecordStore.writeNow(pile.spares.disk(), pile.spares.keep(listings, pile.confirmed)));
    found.clear();
    foundBytes = 0;
  }

  private static boolean isListing(byte[] key) {
    return Keys.isOfKind(key, Keys.LISTING)
        || Keys.isOfKind(key, Keys.SPARE)
        || (Keys.isOfKind(key, Keys.UNCONFIRMED) && !isOutdatedMark(key));
  }

  private static boolean isOutdatedMark(byte[] key) {
    return Keys.isOfKind(key, Keys.UNCONFIRMED)
        && Arrays.equals(key, Spares.outdatedKey(Keys.slotOf(key)));
  }

  private static int groupOf(byte[] key) {
    return Keys.groupIn(Keys.slotOf(key));
  }
}
