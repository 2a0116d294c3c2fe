package io.evenkeel.index.base;

import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.PhraseIndex;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.Vectors;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts a phrase by looking for its units in each listing's text. The phrase's rarest term or pair
 * is its <em>anchor</em>. The anchor's postings say where it first comes and how often, so most
 * listings are settled by one cache line of their text.
 */
final class PhraseCounter implements PhraseIndex.Counter {

  static final int TOUCHED_AHEAD = Slots.WORDS;
  private static final int BYTES_NEAR_HINT = 40;

  /** Where a text must be read on, the processor fetches the rest by itself. */
  private static final int BYTES_AHEAD = 192;

  private final BaseTerms field;
  private final @Nullable IntPredicate next;
  private final BasePostings anchor;
  private final char[] units;

  /** For each unit, it and the next three as a text would have them. */
  private final long[] fours;

  private final int length;
  private final int anchorFrom;
  private final int anchorTo;

  /** Which unit is looked for: the anchor's rarest. */
  private final int sought;

  PhraseCounter(
      BaseTerms field,
      int[] numbers,
      @Nullable IntPredicate next,
      BasePostings anchor,
      int anchorAt) {
    this.field = field;
    this.next = next;
    this.anchor = anchor;
    units = new char[2 * numbers.length + 3];
    int at = 0;
    int from = 0;
    for (int i = 0; i < numbers.length; i++) {
      from = i == anchorAt ? at : from;
      at = TokenUnits.write(numbers[i], units, at);
    }
    length = at;
    fours = new long[length];
    for (int i = 0; i < length; i++) {
      for (int unit = 0; unit < 4; unit++) {
        fours[i] |=
            (long) units[i + unit] << (Character.SIZE * (Memory.LITTLE_ENDIAN ? unit : 3 - unit));
      }
    }
    anchorFrom = from;
    anchorTo =
        from + (anchor.number() == TermField.NO_TERM ? 2 : TokenUnits.length(anchor.number()));
    sought = units[anchorTo - 1] > units[anchorFrom] ? anchorTo - 1 : anchorFrom;
  }

  @Override
  public void count(int[] slots, int count, int[] out) {
    CostlyPhrases.Frequencies known = next == null ? field.costlyPhrases.find(units) : null;
    if (known == null) {
      read(slots, count, out);
      field.costlyPhrases.noteReads(units, next == null ? count : 0, field.slots());
      return;
    }
    int unknown = 0;
    for (int i = 0; i < count; i++) {
      out[i] = Postings.presence(known.get(slots[i]), field.norm(slots[i]));
      unknown += out[i] >>> 31;
    }
    if (unknown > 0) {
      readUnknown(slots, out, unknown, known);
    }
  }

  /** Replaces the presences that are negative, which are that many, and notes them. */
  private void readUnknown(int[] slots, int[] out, int unknown, CostlyPhrases.Frequencies known) {
    int[] unread = new int[unknown];
    int[] presences = new int[unknown];
    for (int i = 0, at = 0; at < unknown; at += out[i++] >>> 31) {
      unread[at] = slots[i];
    }
    read(unread, unknown, presences);
    for (int i = 0, at = 0; at < unknown; i++) {
      if (out[i] < 0) {
        out[i] = presences[at++];
        known.set(slots[i], Postings.frequency(out[i]));
      }
    }
  }

  private void read(int[] slots, int count, int[] out) {
    anchor.details(slots, count, out);
    for (int from = 0; from < count; from += TOUCHED_AHEAD) {
      int to = Math.min(count, from + TOUCHED_AHEAD);
      touch(field, anchor, slots, out, from, to);
      for (int i = from; i < to; i++) {
        out[i] = Postings.presence(count(slots[i], out[i]), field.norm(slots[i], out[i]));
      }
    }
  }

  /** Brings the texts into the cache in short loops, so that the misses overlap. */
  static void touch(
      BaseTerms field, BasePostings anchor, int[] slots, int[] details, int from, int to) {
    for (int i = from; i < to; i++) {
      long end = field.unitsOf(slots[i] + 1);
      long hinted = hinted(field.unitsOf(slots[i]), end, details[i]);
      anchor.buffer.lines.add(
          hinted,
          Detail.mostTimes(details[i]) > 1
              ? Math.min(end, hinted + BYTES_AHEAD)
              : hinted + BYTES_NEAR_HINT);
    }
    anchor.buffer.lines.fetch();
  }

  static long hinted(long start, long end, int detail) {
    return start + ((((end - start) * Detail.hint(detail)) >>> Detail.HINT_BITS) & -2L);
  }

  private int count(int slot, int detail) {
    long start = field.unitsOf(slot);
    long end = field.unitsOf(slot + 1);
    int anchorsLeft = Detail.mostTimes(detail);
    int found = 0;
    for (long at = hinted(start, end, detail) & -Vectors.BYTES;
        anchorsLeft > 0 && at < end;
        at += Vectors.BYTES) {
      for (long equal = Vectors.places(at, units[sought]); equal != 0; equal &= equal - 1) {
        long phrase = at + 2L * (Long.numberOfTrailingZeros(equal) - sought);
        if (has(phrase, anchorFrom, anchorTo, start, end)) {
          anchorsLeft--;
          found += has(phrase, 0, length, start, end) && isCompleted(phrase, end) ? 1 : 0;
        }
      }
    }
    return found;
  }

  /** Whether some of the phrase's units stand in a text, if the phrase starts at that address. */
  private boolean has(long phrase, int from, int to, long start, long end) {
    if (phrase + 2L * from < start || phrase + 2L * to > end) {
      return false;
    }
    // The first four are compared outside the loop, which costs more to enter than they do.
    long differs = differences(phrase, from, to);
    for (int i = from + 4; i < to; i += 4) {
      differs |= differences(phrase, i, to);
    }
    return differs == 0;
  }

  /** Zero if the four units from one, or as many as come before {@code to}, are the phrase's. */
  private long differences(long phrase, int from, int to) {
    long differs = Memory.i64(phrase + 2L * from) ^ fours[from];
    int spare = Character.SIZE * Math.max(0, from + 4 - to);
    return Memory.LITTLE_ENDIAN ? differs << spare : differs >>> spare;
  }

  private boolean isCompleted(long phrase, long end) {
    if (next == null) {
      return true;
    }
    long after = phrase + 2L * length;
    return after < end && TokenUnits.read(after) >= 0 && next.test(TokenUnits.read(after));
  }
}
