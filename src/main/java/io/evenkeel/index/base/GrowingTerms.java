package io.evenkeel.index.base;

import io.evenkeel.index.segment.KeywordNotes;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TermLetters;
import io.evenkeel.schema.DistinctTerms;
import io.evenkeel.schema.FieldTokens;
import io.evenkeel.wire.Hashes;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/**
 * A text or keyword field of a delta, which is laid out as a base's is. It takes its paired terms
 * and its average length from a <em>model</em>: the same field of an earlier segment.
 */
public final class GrowingTerms {
  /** How many slots its bitmaps have room for. */
  public static final int CAPACITY = 4 * Slots.RUN;

  /** Its other keys are numbered from here, since terms are still to come. */
  private static final int MOST_TERMS = 1 << 25;

  private static final BytesRef NO_SPELLING = new BytesRef();
  private static final Contents.Dictionary UNSORTED = new Contents.Dictionary(0, 0, 0, 0);

  /** Working memory for one field of one listing, which all the fields of a delta share. */
  public static final class Buffer {
    private final DistinctTerms given = new DistinctTerms();
    private final BytesRef term = new BytesRef();

    /** By frequency, in the slot at hand. */
    private final int[] peaks = new int[8];

    // By a term's index among the given ones. A tally is as Detail.ofTerm takes it.
    private int[] indexes = {};
    private int[] places = {};
    private int[] numbers = {};
    private int[] tallies = {};

    private int[] tokens = {};
    private char[] units = {};
    private int[] pairs = {};
    private long[] lines = {};

    /** By pair. All are 0 between listings. */
    private int[] pairTallies = {};

    private void reserve(FieldTokens field, int paired) {
      if (indexes.length < field.terms()) {
        indexes = ArrayUtil.growNoCopy(indexes, field.terms());
        Arrays.setAll(indexes, i -> i);
        places = new int[indexes.length];
        numbers = new int[indexes.length];
        tallies = new int[indexes.length];
      }
      tokens = ArrayUtil.growNoCopy(tokens, 2 * field.size() + 1);
      pairs = ArrayUtil.growNoCopy(pairs, Math.min(field.size(), paired * paired) + 1);
      lines = ArrayUtil.growNoCopy(lines, 3 * Math.max(field.terms(), pairs.length));
      pairTallies = ArrayUtil.growNoCopy(pairTallies, paired * paired + 1);
    }

    private BytesRef term(int index) {
      term.offset = given.start(index);
      term.length = given.end(index) - term.offset;
      return term;
    }

    public long heapBytes() {
      return 32L * indexes.length
          + 2L * units.length
          + 8L * lines.length
          + 4L * (tokens.length + pairs.length + pairTallies.length);
    }
  }

  private final Region region;
  private final Buffer buffer;
  private final boolean text;
  private final Keys keys;
  private final float averageLength;
  private final int normFloor;
  private final GrowingDictionary dictionary;
  private final GrowingTexts texts;
  private final Region.Array norms;

  /** The places of the keys that are not terms. */
  private final long otherPlaces;

  private final TermOrder order = new TermOrder();
  private final TermLetters letters = new TermLetters(false);
  private final KeywordNotes notes = new KeywordNotes();
  private int slots;
  private int listings;
  private long tokenCount;

  // Of the last slot.
  private byte norm;
  private int normDetail;

  private @Nullable TermField view;

  /** An empty field for terms of the same kind as {@code first}. */
  public GrowingTerms(Region region, Buffer buffer, FieldTokens first, @Nullable Model model) {
    this.region = region;
    this.buffer = buffer;
    text = first.isText();
    Model own = text && model != null ? model : new Model(first.size(), new BytesRef[0]);
    keys = new Keys(MOST_TERMS, own.paired.length);
    averageLength = Math.max(1, own.averageLength);
    normFloor = Detail.normFloor(averageLength);
    texts = new GrowingTexts(region, text);
    norms = region.new Array();
    otherPlaces = region.take(4L * (keys.size() - MOST_TERMS), Integer.BYTES);
    dictionary = new GrowingDictionary(region);
    dictionary.reserve(keys.paired());
    for (BytesRef term : own.paired) {
      dictionary.cellOf(term, Hashes.of(term.bytes, term.offset, term.length));
    }
  }

  /** What a text field of a delta takes over from an earlier segment. */
  public static final class Model {
    private final float averageLength;
    private final BytesRef[] paired;

    private Model(float averageLength, BytesRef[] paired) {
      this.averageLength = averageLength;
      this.paired = paired;
    }

    /** Null unless it is a text field of a base. */
    public static @Nullable Model of(TermField field) {
      if (!(field instanceof BaseTerms base) || field instanceof DeltaTerms || !field.isText()) {
        return null;
      }
      // A delta has about an eighth of its base's listings at most.
      int listings = Math.min(CAPACITY, base.totals().listings() / 8);
      int paired = Keys.ofText(base.keys().paired(), listings).paired();
      var terms = new BytesRef[paired];
      Arrays.setAll(terms, number -> base.term(number, new BytesRefBuilder()));
      return new Model(base.averageLength(), terms);
    }
  }

  /**
   * The room to make for something that has come to {@code used} in that many slots, but no more
   * than so many times that. Most deltas are folded when they are about half full.
   */
  static long foresee(long used, int slots, int mostTimes) {
    int horizon = slots < CAPACITY * 3 / 8 ? CAPACITY * 9 / 16 : CAPACITY * 9 / 8;
    return Math.clamp(used * horizon / slots, used + used / 4 + 1, used * mostTimes + 1);
  }

  /** Takes the terms of a slot that is above all earlier ones. */
  public void add(int slot, FieldTokens field) {
    view = null;
    slots = slot + 1;
    listings += Math.min(1, field.size());
    tokenCount += field.size();
    buffer.reserve(field, keys.paired());
    number(field);

    int[] tokens = buffer.tokens;
    int length = field.size();
    if (text) {
      length = field.writeTokens(buffer.indexes, tokens, 0);
    } else {
      System.arraycopy(buffer.indexes, 0, tokens, 0, length);
    }
    int stacked = length > field.size() ? stacked(tokens, length) : 0;
    if (length == 0) {
      tokens[length++] = TermField.gap(1);
    }
    setNorm(slot, text ? field.size() - stacked : 1);

    int pairCount = tally(slot, field.terms(), length);
    addTerms(slot, field.terms());
    buffer.term.bytes = BytesRef.EMPTY_BYTES;
    addPairs(slot, pairCount);
    addOther(keys.present(), slot, Detail.HINTS);
    if (stacked > 0) {
      addOther(keys.stacked(), slot, Detail.HINTS);
    }
  }

  /** Finds each term's entry and number. */
  private void number(FieldTokens field) {
    DistinctTerms given = buffer.given;
    given.read(field);
    buffer.term.bytes = field.spellings();
    int count = field.terms();
    dictionary.reserve(count);
    long[] lines = buffer.lines;
    for (int i = 0; i < count; i++) {
      lines[i] = dictionary.firstCell(given.hash(i));
      lines[count + i] = lines[i] + 8L * (GrowingDictionary.LIKELY_CELLS - 1);
    }
    fetch(lines, 2 * count);
    for (int i = 0; i < count; i++) {
      lines[i] = dictionary.likelyEntry(given.hash(i), lines[i]);
    }
    fetch(lines, count);

    long start = region.start();
    for (int i = 0; i < count; i++) {
      BytesRef term = buffer.term(i);
      long place = lines[i] - start;
      if (place == 0 || !Entry.spells(lines[i], term)) {
        place = dictionary.placeIn(dictionary.cellOf(term, given.hash(i)));
      }
      buffer.places[i] = (int) place;
      buffer.numbers[i] = Memory.i32(region.start() + place + Entry.NUMBER);
    }
  }

  /** See {@link Fetch}. */
  static void fetch(long[] addresses, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += Memory.u8(addresses[i]);
    }
    Fetch.keep(sum);
  }

  /** How many tokens share a position with the one before, and so add nothing to the length. */
  private static int stacked(int[] tokens, int length) {
    int count = 0;
    for (int i = 0; i < length; i++) {
      count += tokens[i] == TermField.gap(0) ? 1 : 0;
    }
    return count;
  }

  private void setNorm(int slot, int length) {
    norm = SmallFloat.intToByte4(length);
    normDetail = Detail.ofNorm(norm, normFloor);
    for (int frequency = 1; frequency < (text ? buffer.peaks.length : 2); frequency++) {
      buffer.peaks[frequency] = Entry.peak(frequency, norm, averageLength);
    }
    if (text) {
      Memory.put8(norms.reserve(slots) + slot, norm);
    }
  }

  /** Stores the slot's units, tallies its terms and its pairs, and counts the distinct pairs. */
  private int tally(int slot, int terms, int length) {
    int[] tokens = buffer.tokens;
    int[] numbers = buffer.numbers;
    buffer.units = ArrayUtil.grow(buffer.units, 2 * length);
    int unit = 0;
    for (int i = 0; i < length; i++) {
      unit = Units.write(tokens[i] < 0 ? tokens[i] : numbers[tokens[i]], buffer.units, unit);
    }
    texts.add(slot, buffer.units, unit);

    int[] tallies = buffer.tallies;
    int[] pairTallies = buffer.pairTallies;
    Arrays.fill(tallies, 0, terms, 0);
    long hintsPerUnit = Detail.hintsPerUnit(unit);
    int pairCount = 0;
    // It goes backwards, so that the hint that stays is that of the first time.
    for (int i = length - 1, next = -1; i >= 0; i--) {
      int token = tokens[i] < 0 ? tokens[i] : numbers[tokens[i]];
      unit -= Units.length(token);
      int once = Detail.HINTS + (int) ((unit * hintsPerUnit) >>> 32);
      if (token >= 0) {
        tallies[tokens[i]] = (tallies[tokens[i]] & -Detail.HINTS) + once;
      }
      // Two tokens that make no pair are tallied at 0, which spares a branch.
      int isPair = keys.arePaired(token, next);
      int pair = (keys.pair(token, next) - MOST_TERMS + 1) & -isPair;
      int before = pairTallies[pair];
      pairTallies[pair] = ((before & -Detail.HINTS) + once) & -isPair;
      buffer.pairs[pairCount] = pair;
      pairCount += isPair & (before - 1) >>> 31;
      next = token;
    }
    return pairCount;
  }

  private void addTerms(int slot, int count) {
    int[] places = buffer.places;
    int lines = 0;
    for (int i = 0; i < count; i++) {
      long entry = region.start() + places[i];
      lines = EntryAppender.listLines(entry, slot, buffer.lines, lines);
    }
    fetch(buffer.lines, lines);

    for (int i = 0; i < count; i++) {
      long place = places[i];
      if (EntryAppender.isFull(region.start() + place)) {
        place = EntryAppender.enlarge(region, place, slots);
        dictionary.follow(dictionary.cellOf(buffer.term(i), buffer.given.hash(i)), place);
      }
      post(place, slot, buffer.tallies[i]);
    }
  }

  private void addPairs(int slot, int count) {
    int[] pairs = buffer.pairs;
    for (int i = 0; i < count; i++) {
      buffer.lines[i] = region.start() + Memory.u32(otherPlace(MOST_TERMS + pairs[i] - 1));
    }
    fetch(buffer.lines, count);
    int lines = 0;
    for (int i = 0; i < count; i++) {
      long place = Memory.u32(otherPlace(MOST_TERMS + pairs[i] - 1));
      if (place != 0) {
        lines = EntryAppender.listLines(region.start() + place, slot, buffer.lines, lines);
      }
    }
    fetch(buffer.lines, lines);

    for (int i = 0; i < count; i++) {
      addOther(MOST_TERMS + pairs[i] - 1, slot, buffer.pairTallies[pairs[i]]);
      buffer.pairTallies[pairs[i]] = 0;
    }
  }

  /** The address at which the place of a key that is no term is kept. */
  private long otherPlace(int key) {
    return region.start() + otherPlaces + 4L * (key - MOST_TERMS);
  }

  private void addOther(int key, int slot, int tally) {
    long place = Memory.u32(otherPlace(key));
    if (place == 0 || EntryAppender.isFull(region.start() + place)) {
      place =
          place == 0
              ? EntryAppender.create(region, key, NO_SPELLING)
              : EntryAppender.enlarge(region, place, slots);
      VarHandle.storeStoreFence();
      Memory.put32(otherPlace(key), (int) place);
    }
    post(place, slot, tally);
  }

  private void post(long place, int slot, int tally) {
    int frequency = tally >>> Detail.HINT_BITS;
    int peak =
        frequency < buffer.peaks.length
            ? buffer.peaks[frequency]
            : Entry.peak(frequency, norm, averageLength);
    EntryAppender.add(region.start() + place, slot, normDetail | Detail.ofTerm(tally), peak);
  }

  /** How many distinct terms it has. */
  public int size() {
    return dictionary.size();
  }

  /** The field as it is now, in a delta of that many slots. */
  public TermField view(int deltaSlots) {
    if (texts.cover(deltaSlots) || view == null) {
      var contents =
          new Contents.Terms(
              "",
              text,
              keys,
              new TermField.Totals(listings, tokenCount),
              0,
              dictionary.places(),
              dictionary.cells(),
              dictionary.cellCount(),
              UNSORTED,
              norms.place(),
              texts.contents(),
              null);
      var growth =
          new BaseTerms.Growth(size(), CAPACITY, otherPlaces, averageLength, notes, letters);
      view = new DeltaTerms(contents, region.start(), slots, growth, order, dictionary.termBytes());
    }
    return view;
  }
}
