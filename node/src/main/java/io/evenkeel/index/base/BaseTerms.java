package io.evenkeel.index.base;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.index.segment.ColumnVectors;
import io.evenkeel.index.segment.ImpactOrder;
import io.evenkeel.index.segment.KeywordNotes;
import io.evenkeel.index.segment.Lines;
import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.PhraseIndex;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Prefetch;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TermLetters;
import io.evenkeel.index.segment.TokenBuffer;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** A text or keyword field of a base. {@link Contents.Terms} describes its sections. */
sealed class BaseTerms extends TermField implements PhraseIndex permits DeltaTerms {
  /**
   * What follows from a base's contents, and has to be said of a field that is still growing.
   *
   * @param size how many terms it shows. Its cells may lead to later ones
   * @param otherPlaces where the places of the keys that are not terms begin
   */
  record Growth(
      int size,
      int capacity,
      long otherPlaces,
      float averageLength,
      KeywordNotes notes,
      TermLetters letters) {
    static Growth none(Contents.Terms field, int slots) {
      int size = field.keys().terms();
      float length = BaseTerms.averageLength(field.totals().listings(), field.totals().tokens());
      return new Growth(
          size,
          slots,
          field.places() + 4L * size,
          length,
          new KeywordNotes(),
          new TermLetters(true));
    }
  }

  final CostlyPhrases costlyPhrases = new CostlyPhrases();
  private final int size;
  private final int capacity;
  private final long otherPlaces;
  private final boolean text;
  private final FieldKeys keys;
  private final Totals totals;
  private final int slots;
  private final long entries;
  private final long places;
  private final long cells;
  private final int cellCount;
  private final long order;
  private final long spellings;
  private final long spellingStarts;
  private final long listings;
  private final long holders;
  private final long norms;
  private final long starts;
  private final long units;
  private final int width;
  private final float averageLength;
  private final int normFloor;
  private final PairLists pairLists;
  private final KeywordNotes notes;
  private final TermLetters letters;
  private final @Nullable ImpactOrder impacts;

  BaseTerms(Contents.Terms field, long file, int slots) {
    this(field, file, slots, Growth.none(field, slots));
  }

  BaseTerms(Contents.Terms field, long file, int slots, Growth growth) {
    this.slots = slots;
    size = growth.size;
    capacity = growth.capacity;
    otherPlaces = file + growth.otherPlaces;
    notes = growth.notes;
    letters = growth.letters;
    BaseImpacts.Sections byImpact = field.impacts();
    impacts = byImpact == null ? null : new BaseImpacts(byImpact, file, slots);
    text = field.text();
    keys = field.keys();
    totals = field.totals();
    entries = file + field.entries();
    places = file + field.places();
    cells = file + field.cells();
    cellCount = field.cellCount();
    order = file + field.dictionary().numbers();
    spellings = file + field.dictionary().spellings();
    spellingStarts = file + field.dictionary().starts();
    listings = file + field.dictionary().listings();
    holders = SparseSlots.address(file, field.texts().holders());
    norms = file + field.norms();
    starts = file + field.texts().starts();
    units = file + field.texts().units();
    width = field.texts().width();
    averageLength = growth.averageLength;
    pairLists = new PairLists(field.texts().pairLists(), file);
    normFloor = Detail.normFloor(averageLength);
  }

  static float averageLength(int listings, long tokens) {
    return (float) Math.max(1, (double) tokens / Math.max(1, listings));
  }

  /** The cell at which the search for a hash starts. */
  static int firstCell(long hash, int cellCount) {
    return (int) (((hash & 0xFFFF_FFFFL) * cellCount) >>> 32);
  }

  @Override
  public int slots() {
    return slots;
  }

  /** How many slots its bitmaps are laid out for. */
  int capacity() {
    return capacity;
  }

  @Override
  public boolean isText() {
    return text;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Totals totals() {
    return totals;
  }

  @Override
  public float averageLength() {
    return averageLength;
  }

  /** The address of a term's entry, or 0. */
  private long entry(BytesRef term, long hash) {
    for (int at = firstCell(hash, cellCount); ; at = at + 1 == cellCount ? 0 : at + 1) {
      long cell = Memory.i64(cells + 8L * at);
      if (cell == 0) {
        return 0;
      }
      long entry = entries + (cell & 0xFFFF_FFFFL);
      if ((cell ^ hash) >>> 32 == 0 && KeyEntry.spells(entry, term)) {
        return Memory.i32(entry + KeyEntry.NUMBER) < size ? entry : 0;
      }
    }
  }

  private long entry(int key) {
    return entries + Memory.u32(places + 4L * key);
  }

  @Override
  public int find(BytesRef term, long hash) {
    long entry = entry(term, hash);
    return entry == 0 ? NO_TERM : Memory.i32(entry + KeyEntry.NUMBER);
  }

  @Override
  public void expect(long hash, int link, Lines lines) {
    int at = firstCell(hash, cellCount);
    long first = cells + 8L * at;
    long second = cells + 8L * Math.min(at + 1, cellCount - 1);
    if (link == 0) {
      lines.add(first);
      lines.add(second + Long.BYTES);
      return;
    }
    // The term is nearly always in its first cell or the next. If not, this fetches place 0.
    long entry =
        entries
            + Math.max(placeIfSame(Memory.i64(first), hash), placeIfSame(Memory.i64(second), hash));
    lines.add(entry);
    lines.add(entry + Prefetch.LINE);
  }

  private static long placeIfSame(long cell, long hash) {
    return cell & 0xFFFF_FFFFL & (((cell ^ hash) >>> 32) - 1) >> 63;
  }

  @Override
  public BytesRef term(int number, BytesRefBuilder buffer) {
    return text ? KeyEntry.term(entry(number), buffer) : termAt(number, buffer);
  }

  @Override
  public BytesRef termAt(int rank, BytesRefBuilder buffer) {
    int start = Memory.i32(spellingStarts + 4L * rank);
    return Memory.read(
        spellings + start, Memory.i32(spellingStarts + 4L * rank + 4) - start, buffer);
  }

  @Override
  public long termBytes() {
    return Memory.i32(spellingStarts + 4L * size());
  }

  @Override
  public int numberAt(int rank) {
    return text ? Memory.i32(order + 4L * rank) : rank;
  }

  @Override
  public boolean isNumberedInOrder() {
    return !text;
  }

  @Override
  public int listings(int number) {
    return Memory.i32(listings + 4L * number);
  }

  int termOf(int key) {
    return key < keys.terms() ? key : NO_TERM;
  }

  @Override
  public Postings postings(int number, Postings.Buffer buffer) {
    return KeyEntry.postings(this, entry(number), buffer);
  }

  @Override
  public @Nullable Postings postings(BytesRef term, long hash, Postings.Buffer buffer) {
    long entry = entry(term, hash);
    return entry == 0 ? null : KeyEntry.postings(this, entry, buffer);
  }

  private @Nullable Postings postingsIfAny(int key, Postings.Buffer buffer) {
    long entry = entryIfAny(key);
    return entry == 0 ? null : KeyEntry.postings(this, entry, buffer);
  }

  /** The address of a key's entry, or 0. */
  long entryIfAny(int key) {
    long entry =
        key < keys.terms()
            ? entry(key)
            : entries + Memory.u32(otherPlaces + 4L * (key - keys.terms()));
    return entry == entries ? 0 : entry;
  }

  FieldKeys keys() {
    return keys;
  }

  @Override
  public Postings present(Postings.Buffer buffer) {
    return Objects.requireNonNull(postingsIfAny(keys.present(), buffer));
  }

  /** The address of a slot's first unit, which is also the end of the slot before. */
  long unitsOf(int slot) {
    int place = holders == 0 ? Math.min(slot, slots) : SparseSlots.rank(holders, slot);
    return units + 2 * Memory.u32(starts + 4L * place);
  }

  /** A slot's only keyword's number plus one, or 0. */
  private int sole(int slot) {
    return Memory.first(Memory.i32(units + (long) width * slot), Integer.SIZE - Byte.SIZE * width);
  }

  @Override
  public IntsRef tokens(int slot, TokenBuffer buffer) {
    if (width > 0) {
      int[] one = buffer.room(1);
      one[0] = sole(slot) - 1;
      return buffer.view(one, 0, one[0] < 0 ? 0 : 1);
    }
    long from = unitsOf(slot);
    long to = unitsOf(slot + 1);
    Prefetch.range(from, to);
    int[] tokens = buffer.room((int) ((to - from) >>> 1) + 1);
    return buffer.view(tokens, 0, TokenUnits.read(from, to, tokens));
  }

  @Override
  public void positions(int slot, int number, int frequency, IntArrayList out) {
    long from = unitsOf(slot);
    long to = unitsOf(slot + 1);
    Prefetch.range(from, to);
    TokenUnits.find(from, to, number, frequency, out);
  }

  /** How often a slot has a term or a pair, found by reading all its tokens. */
  int keyFrequency(int key, int slot, TokenBuffer buffer) {
    if (key < keys.terms()) {
      return TokenUnits.length(key) == 1
          ? TokenUnits.count(unitsOf(slot), unitsOf(slot + 1), key)
          : frequency(key, slot, buffer);
    }
    IntsRef tokens = tokens(slot, buffer);
    int count = 0;
    for (int at = 1; at < tokens.length; at++) {
      int first = tokens.ints[at - 1];
      int second = tokens.ints[at];
      count += keys.pair(first, second) == key ? keys.arePaired(first, second) : 0;
    }
    return count;
  }

  @Override
  public boolean isColumn() {
    return width > 0;
  }

  @Override
  public IntsRef keywords(int[] matches, int from, int to, TokenBuffer buffer) {
    if (width == 0) {
      return severalKeywords(matches, from, to, buffer);
    }
    int[] out = buffer.room(to - from);
    long column = units;
    // Four bytes are read whatever the width, so that one loop without a branch serves all three.
    int shift = Integer.numberOfTrailingZeros(width);
    int unused = Integer.SIZE - Byte.SIZE * width;
    for (int i = from; i < to; i++) {
      out[i - from] = Memory.first(Memory.i32(column + ((long) matches[i] << shift)), unused);
    }
    return buffer.view(out, 0, to - from);
  }

  /** Each step fetches for all the slots, so that their cache misses overlap. */
  private IntsRef severalKeywords(int[] matches, int from, int to, TokenBuffer buffer) {
    long bytes = 0;
    int touched = 0;
    for (int i = from; i < to; i++) {
      bytes += unitsOf(matches[i] + 1) - unitsOf(matches[i]);
      touched += Memory.u8(unitsOf(matches[i]));
    }
    Prefetch.keep(touched);
    int[] out = buffer.room(Math.toIntExact(bytes / Character.BYTES) + 1);
    int count = 0;
    for (int i = from; i < to; i++) {
      for (long at = unitsOf(matches[i]), end = unitsOf(matches[i] + 1); at < end; count++) {
        int keyword = size <= TokenUnits.SHORT_TERMS ? Memory.u16(at) : TokenUnits.read(at);
        out[count] = keyword + 1;
        at += size <= TokenUnits.SHORT_TERMS ? Character.BYTES : 2L * TokenUnits.length(keyword);
      }
    }
    return buffer.view(out, 0, count);
  }

  @Override
  public @Nullable IntsRef keywordsByWord(Slots set, int run, TokenBuffer buffer) {
    // Only in a base does padding follow the column's last word.
    if (width != Character.BYTES || !ColumnVectors.PACKS || !isNumberedInOrder()) {
      return null;
    }
    int[] out = buffer.room(Slots.RUN);
    return buffer.view(out, 0, ColumnVectors.pack(units, set, run, out));
  }

  @Override
  public KeywordNotes notes() {
    return notes;
  }

  @Override
  public byte norm(int slot) {
    if (!text) {
      return 1;
    }
    int place = holders == 0 ? Math.min(slot, slots) : SparseSlots.rankIfAmong(holders, slot);
    return place < 0 ? 0 : (byte) Memory.u8(norms + place);
  }

  int normFloor() {
    return normFloor;
  }

  /** A slot's norm, from one of its details if that has it. */
  int norm(int slot, int detail) {
    return Detail.hasNorm(detail) ? Detail.norm(detail, normFloor) : norm(slot);
  }

  @Override
  public @Nullable PhraseIndex phrases() {
    return text ? this : null;
  }

  @Override
  public @Nullable Postings stacked(Postings.Buffer buffer) {
    return postingsIfAny(keys.stacked(), buffer);
  }

  @Override
  public boolean isPaired(int number) {
    return number < keys.paired();
  }

  @Override
  public @Nullable Postings pair(int first, int second, Postings.Buffer buffer) {
    return postingsIfAny(keys.pair(first, second), buffer);
  }

  @Override
  public @Nullable PairList pairList(int first, int second) {
    return pairLists.has(first, second) ? pairLists.of(first, second) : null;
  }

  @Override
  public Counter counter(
      int[] numbers, @Nullable IntPredicate next, Postings anchor, int anchorAt) {
    return new PhraseCounter(this, numbers, next, (BasePostings) anchor, anchorAt);
  }

  @Override
  public NearCounter nearCounter(Postings anchor, int[] others, int[] offsets, int slop) {
    return new SlopCounter(this, (BasePostings) anchor, others, offsets, slop);
  }

  @Override
  public @Nullable ImpactOrder impactOrder() {
    return impacts;
  }

  @Override
  public TermLetters letters() {
    return letters;
  }
}
