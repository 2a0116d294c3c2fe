package io.evenkeel.index.base;

import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TokenBuffer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;

/** Appends the postings of some slots of a delta's field, from their tokens. It is used once. */
final class Inverter {
  /** So many tokens, or keys, have their cache misses together. */
  private static final int AT_ONCE = 256;

  private final Region region;
  private final GrowingDictionary dictionary;
  private final BaseTerms field;
  private final FieldKeys keys;
  private final TokenBuffer tokenBuffer = new TokenBuffer();
  private final int atOnce;
  private final long[] lines;

  /** Each is a key above its hint. */
  private final int[] sightings;

  /** The places of the entries that the slot at hand goes in. */
  private int[] distinct = {};

  private int distinctCount;

  /** By frequency, in the slot at hand. */
  private final int[] peaks = new int[4];

  /** It reads only the tokens and norms of {@code field}. */
  Inverter(Region region, GrowingDictionary dictionary, BaseTerms field) {
    this.region = region;
    this.dictionary = dictionary;
    this.field = field;
    keys = field.keys();
    atOnce = field.isText() ? AT_ONCE : 4;
    sightings = new int[2 * atOnce + 2];
    lines = new long[3 * atOnce];
  }

  /** Takes a slot that is above all that have postings. */
  void add(int slot) {
    IntsRef tokens = field.tokens(slot, tokenBuffer);
    if (tokens.length > 0) {
      distinctCount = 0;
      sight(tokens.ints, tokens.length);
      post(slot);
    }
  }

  private void sight(int[] tokens, int length) {
    int units = 0;
    for (int i = 0; i < length; i++) {
      units += TokenUnits.length(tokens[i]);
    }

    long hintsPerUnit = Detail.hintsPerUnit(units);
    sightings[0] = keys.present() << Detail.HINT_BITS;
    for (int from = 0, unit = 0, count = 1; from < length; from += atOnce, count = 0) {
      for (int i = from; i < Math.min(length, from + atOnce); i++) {
        int token = tokens[i];
        int next = i + 1 < length ? tokens[i + 1] : TermField.NO_TERM;
        int hint = (int) ((unit * hintsPerUnit) >>> 32);
        if (token >= TermField.gap(0)) {
          sightings[count++] = (token >= 0 ? token : keys.stacked()) << Detail.HINT_BITS | hint;
        }
        sightings[count] = keys.pair(token, next) << Detail.HINT_BITS | hint;
        count += keys.arePaired(token, next);
        unit += TokenUnits.length(token);
      }
      tally(count);
    }
  }

  private void tally(int count) {
    for (int i = 0; i < count; i++) {
      lines[i] = dictionary.placeOf(sightings[i] >>> Detail.HINT_BITS);
    }
    long start = region.start();
    CacheFill.each(start, lines, count);

    distinct = ArrayUtil.grow(distinct, distinctCount + count);
    int end = distinctCount;
    for (int i = 0; i < count; i++) {
      distinct[end] = (int) lines[i];
      end += EntryAppender.tally(start + lines[i], sightings[i] & (Detail.HINTS - 1));
    }
    distinctCount = end;
  }

  private void post(int slot) {
    byte norm = field.norm(slot);
    for (int frequency = 1; frequency < peaks.length; frequency++) {
      peaks[frequency] = KeyEntry.peak(frequency, norm, field.averageLength());
    }

    for (int from = 0; from < distinctCount; from += atOnce) {
      int to = Math.min(distinctCount, from + atOnce);
      int count = 0;
      for (int i = from; i < to; i++) {
        count = EntryAppender.listLines(region.start() + distinct[i], slot, lines, count);
      }
      CacheFill.each(0, lines, count);
      post(slot, norm, from, to);
    }
  }

  private void post(int slot, byte norm, int from, int to) {
    int normDetail = Detail.ofNorm(norm, field.normFloor());
    for (int i = from; i < to; i++) {
      long place = distinct[i];
      int tally = EntryAppender.takeTally(region.start() + place);
      if (EntryAppender.isFull(region.start() + place)) {
        place = EntryAppender.enlarge(region, place, slot + 1);
        dictionary.follow(place);
      }
      int frequency = tally >>> Detail.HINT_BITS;
      int peak =
          frequency < peaks.length
              ? peaks[frequency]
              : KeyEntry.peak(frequency, norm, field.averageLength());
      EntryAppender.add(region.start() + place, slot, normDetail | Detail.ofTerm(tally), peak);
    }
  }
}
