package io.evenkeel.index.base;

import io.evenkeel.index.segment.KeywordNotes;
import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TermLetters;
import io.evenkeel.schema.DistinctTerms;
import io.evenkeel.schema.FieldTokens;
import io.evenkeel.wire.Hashes;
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

  private static final Contents.Dictionary UNSORTED = new Contents.Dictionary(0, 0, 0, 0);

  /** Working memory for one field of one listing, which all the fields of a delta share. */
  public static final class Buffer {
    private final DistinctTerms given = new DistinctTerms();
    private final BytesRef term = new BytesRef();

    private int[] numbers = {};
    private long[] lines = {};
    private int[] tokens = {};
    private char[] units = {};

    private BytesRef term(int index) {
      term.offset = given.start(index);
      term.length = given.end(index) - term.offset;
      return term;
    }

    public long heapBytes() {
      return 36L * numbers.length + 4L * tokens.length + 2L * units.length;
    }
  }

  private final Region region;
  private final Buffer buffer;
  private final boolean text;
  private final float averageLength;
  private final GrowingDictionary dictionary;
  private final GrowingTexts texts;
  private final Region.Array norms;

  private final TermOrder order = new TermOrder();
  private final TermLetters letters = new TermLetters(false);
  private final KeywordNotes notes = new KeywordNotes();
  private int slots;
  private int listings;
  private long tokenCount;

  /** The slots below this one have their postings. */
  private int invertedSlots;

  private @Nullable TermField view;

  /** An empty field for terms of the same kind as {@code first}. */
  public GrowingTerms(Region region, Buffer buffer, FieldTokens first, @Nullable Model model) {
    this.region = region;
    this.buffer = buffer;
    text = first.isText();
    Model own = text && model != null ? model : new Model(first.size(), new BytesRef[0]);
    averageLength = Math.max(1, own.averageLength);
    texts = new GrowingTexts(region, text);
    norms = region.new Array();
    dictionary = new GrowingDictionary(region, own.paired.length);
    dictionary.reserve(own.paired.length);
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
      int paired = FieldKeys.ofText(base.keys().paired(), listings).paired();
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

  /** Takes the terms of a slot that is above all earlier ones. It has no postings yet. */
  public void add(int slot, FieldTokens field) {
    view = null;
    slots = slot + 1;
    listings += Math.min(1, field.size());
    tokenCount += field.size();
    number(field);

    buffer.tokens = ArrayUtil.growNoCopy(buffer.tokens, 2 * field.size() + 1);
    int[] tokens = buffer.tokens;
    int length = field.size();
    if (text) {
      length = field.writeTokens(buffer.numbers, tokens, 0);
      int stacked = length > field.size() ? stacked(tokens, length) : 0;
      Memory.put8(norms.reserve(slots) + slot, SmallFloat.intToByte4(field.size() - stacked));
    } else {
      System.arraycopy(buffer.numbers, 0, tokens, 0, length);
    }
    if (length == 0) {
      tokens[length++] = TermField.gap(1);
    }
    buffer.units = ArrayUtil.grow(buffer.units, 2 * length);
    texts.add(slot, buffer.units, TokenUnits.write(tokens, length, buffer.units, 0));
  }

  /** Finds each term's number. */
  private void number(FieldTokens field) {
    DistinctTerms given = buffer.given;
    given.read(field);
    buffer.term.bytes = field.spellings();
    int count = field.terms();
    dictionary.reserve(count);
    buffer.numbers = ArrayUtil.growNoCopy(buffer.numbers, count);
    buffer.lines = ArrayUtil.growNoCopy(buffer.lines, 2 * count);
    long[] lines = buffer.lines;
    for (int i = 0; i < count; i++) {
      lines[i] = dictionary.firstCell(given.hash(i));
      lines[count + i] = lines[i] + 8L * (GrowingDictionary.LIKELY_CELLS - 1);
    }
    CacheFill.each(0, lines, 2 * count);
    for (int i = 0; i < count; i++) {
      lines[i] = dictionary.likelyEntry(given.hash(i), lines[i]);
    }
    CacheFill.each(0, lines, count);

    long start = region.start();
    for (int i = 0; i < count; i++) {
      BytesRef term = buffer.term(i);
      long place = lines[i] - start;
      if (place == 0 || !KeyEntry.spells(lines[i], term)) {
        place = dictionary.placeIn(dictionary.cellOf(term, given.hash(i)));
      }
      buffer.numbers[i] = Memory.i32(region.start() + place + KeyEntry.NUMBER);
    }
  }

  /** How many tokens share a position with the one before, and so add nothing to the length. */
  private static int stacked(int[] tokens, int length) {
    int count = 0;
    for (int i = 0; i < length; i++) {
      count += tokens[i] == TermField.gap(0) ? 1 : 0;
    }
    return count;
  }

  /** Gives postings to the slots below one. */
  public void invertBelow(int slot) {
    int end = Math.min(slot, slots);
    if (invertedSlots < end) {
      var inverter = new Inverter(region, dictionary, newView());
      while (invertedSlots < end) {
        inverter.add(invertedSlots++);
      }
      view = null;
    }
  }

  private boolean isInverted() {
    return invertedSlots == slots;
  }

  /** How many distinct terms it has. */
  public int size() {
    return dictionary.size();
  }

  /** The field as it is now, in a delta of that many slots. */
  public TermField view(int deltaSlots) {
    if (texts.cover(deltaSlots) || view == null) {
      view = newView();
    }
    return view;
  }

  private BaseTerms newView() {
    var contents =
        new Contents.Terms(
            "",
            text,
            dictionary.keys,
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
        new BaseTerms.Growth(
            size(), CAPACITY, dictionary.otherPlaces, averageLength, notes, letters);
    long termBytes = dictionary.termBytes();
    return isInverted()
        ? new DeltaTerms(contents, region.start(), slots, growth, order, termBytes)
        : new UninvertedTerms(contents, region.start(), slots, growth, order, termBytes);
  }
}
