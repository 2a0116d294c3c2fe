package io.evenkeel.index.base;

import io.evenkeel.index.segment.Memory;
import io.evenkeel.wire.Hashes;
import java.lang.invoke.VarHandle;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * The cells and places of a delta's field, as in {@link Contents.Terms}. Terms are numbered in
 * order of arrival. A cell is filled once, and after that only follows its entry to a copy, so
 * readers need no lock.
 */
final class GrowingDictionary {
  static final int LIKELY_CELLS = 4;
  private static final long PLACE = 0xFFFF_FFFFL;

  /** Its other keys are numbered from here, since terms are still to come. */
  private static final int MOST_TERMS = 1 << 25;

  final FieldKeys keys;

  /** Where the places of the keys that are not terms begin. */
  final long otherPlaces;

  private final Region region;
  private final Region.Array places;

  /** For each cell, the half of its term's hash that the cell lacks. */
  private long lowHashes;

  private long cells;
  private int cellCount;
  private int size;
  private long termBytes;

  /** Its {@link FieldKeys} pair that many terms. */
  GrowingDictionary(Region region, int paired) {
    keys = new FieldKeys(MOST_TERMS, paired);
    otherPlaces = region.take(4L * (keys.size() - MOST_TERMS), Integer.BYTES);
    this.region = region;
    places = region.new Array();
  }

  int size() {
    return size;
  }

  long termBytes() {
    return termBytes;
  }

  long cells() {
    return cells;
  }

  int cellCount() {
    return cellCount;
  }

  long places() {
    return places.place();
  }

  /** Makes room for that many more terms, which may move the others to new cells. */
  void reserve(int more) {
    places.reserve(4L * (size + more));
    if (2 * (size + more) < cellCount) {
      return;
    }

    long oldCells = cells;
    long oldHashes = lowHashes;
    int oldCount = cellCount;
    cellCount = 4 * size + 2 * more + 1;
    cells = region.take(8L * (cellCount + LIKELY_CELLS), Long.BYTES);
    lowHashes = region.take(4L * cellCount, Integer.BYTES);
    for (int old = 0; old < oldCount; old++) {
      long cell = Memory.i64(region.start() + oldCells + 8L * old);
      if (cell != 0) {
        int lowHash = Memory.i32(region.start() + oldHashes + 4L * old);
        int at = BaseTerms.firstCell(lowHash, cellCount);
        while (cell(at) != 0) {
          at = next(at);
        }
        fill(at, cell, lowHash);
      }
    }
  }

  private long cell(int at) {
    return Memory.i64(region.start() + cells + 8L * at);
  }

  private int next(int at) {
    return at + 1 == cellCount ? 0 : at + 1;
  }

  private void fill(int at, long cell, int lowHash) {
    Memory.put64(region.start() + cells + 8L * at, cell);
    Memory.put32(region.start() + lowHashes + 4L * at, lowHash);
  }

  /** The address of a hash's first cell. */
  long firstCell(long hash) {
    return region.start() + cells + 8L * BaseTerms.firstCell(hash, cellCount);
  }

  /** The address of a hash's entry if one of its first cells has it, or else the region's start. */
  long likelyEntry(long hash, long firstCell) {
    long place = 0;
    for (int i = 0; i < LIKELY_CELLS; i++) {
      long cell = Memory.i64(firstCell + 8L * i);
      long isSame = (((cell ^ hash) >>> 32) - 1) >> 63;
      place = (place & ~isSame) | (cell & PLACE & isSame);
    }
    return region.start() + place;
  }

  /** The cell of a term, which is added if it is new. There must be room. */
  int cellOf(BytesRef term, long hash) {
    int at = BaseTerms.firstCell(hash, cellCount);
    for (long cell = cell(at); cell != 0; cell = cell(at)) {
      if ((cell ^ hash) >>> 32 == 0 && KeyEntry.spells(region.start() + (cell & PLACE), term)) {
        return at;
      }
      at = next(at);
    }

    termBytes += term.length;
    long place = EntryAppender.create(region, size, term);
    Memory.put32(places.address() + 4L * size++, (int) place);
    VarHandle.storeStoreFence();
    fill(at, (hash & ~PLACE) | place, (int) hash);
    return at;
  }

  /** The place of the entry in a cell. */
  long placeIn(int at) {
    return cell(at) & PLACE;
  }

  /** The place of a key's entry. One that is no term gets its entry now, if it has none. */
  long placeOf(int key) {
    long place = Memory.u32(addressOfPlace(key));
    if (place == 0) {
      place = EntryAppender.create(region, key, new BytesRef());
      follow(place);
    }
    return place;
  }

  private long addressOfPlace(int key) {
    long isTerm = ((long) key - MOST_TERMS) >> 63;
    long array = (places.place() & isTerm) | (otherPlaces & ~isTerm);
    return region.start() + array + 4L * (key & (MOST_TERMS - 1));
  }

  /** Leads readers to a new entry of its key. */
  void follow(long place) {
    VarHandle.storeStoreFence();
    long entry = region.start() + place;
    int key = Memory.i32(entry + KeyEntry.NUMBER);
    Memory.put32(addressOfPlace(key), (int) place);
    if (key < MOST_TERMS) {
      BytesRef term = KeyEntry.term(entry, new BytesRefBuilder());
      int at = cellOf(term, Hashes.of(term.bytes, term.offset, term.length));
      Memory.put64(region.start() + cells + 8L * at, (cell(at) & ~PLACE) | place);
    }
  }
}
