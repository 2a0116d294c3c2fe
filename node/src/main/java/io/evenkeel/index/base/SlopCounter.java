package io.evenkeel.index.base;

import io.evenkeel.index.segment.PhraseIndex;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.Vectors;
import java.util.Arrays;

/**
 * Counts a phrase with slop by looking only around its rarest word, the <em>anchor</em>.
 *
 * <p>A word's <em>shift</em> is how far it stands from where the exact phrase would have it. The
 * words match if their shifts differ by no more than the slop, and add {@code 1 / (1 + difference)}
 * to the frequency. If a word could take either of two places, Lucene's choice depends on the rest
 * of the text, so such a listing is left unsure.
 */
final class SlopCounter implements PhraseIndex.NearCounter {
  private final BaseTerms field;
  private final BasePostings anchor;
  private final int[] others;
  private final int[] offsets;
  private final int slop;

  /** The bit of each other word's number, modulo 64, so that most tokens take one test. */
  private final long sieve;

  private final int reachBack;
  private final int reachOn;

  // The rarest of the other words, and the bytes around an anchor in which plain text may have it.
  private final long neighbour;
  private final int nearFrom;
  private final int nearTo;

  // What has been found around one anchor. A bit of seen stands for each of the other words.
  private int seen;
  private int leastShift;
  private int mostShift;
  private boolean crowded;

  SlopCounter(BaseTerms field, BasePostings anchor, int[] others, int[] offsets, int slop) {
    this.field = field;
    this.anchor = anchor;
    this.others = others;
    this.offsets = offsets;
    this.slop = slop;
    sieve = Arrays.stream(others).mapToLong(number -> 1L << number).reduce(0, (a, b) -> a | b);
    // Two anchors can share a word if they are up to twice the slop apart. The later one notices.
    reachBack = Math.max(2 * slop, slop - Arrays.stream(offsets).min().orElseThrow());
    reachOn = slop + Arrays.stream(offsets).max().orElseThrow();
    neighbour = TokenUnits.sought(others[0]);
    // One more unit on each side shows whether the farthest word in reach is stacked.
    nearFrom = 2 * (Math.min(0, offsets[0] - slop) - 1);
    nearTo = 2 * (Math.max(0, offsets[0] + slop) + 1);
  }

  @Override
  public void count(int[] slots, int count, float[] frequencies, int[] norms) {
    int[] details = norms;
    anchor.details(slots, count, details);
    for (int from = 0; from < count; from += PhraseCounter.TOUCHED_AHEAD) {
      int to = Math.min(count, from + PhraseCounter.TOUCHED_AHEAD);
      PhraseCounter.touch(field, anchor, slots, details, from, to);
      for (int i = from; i < to; i++) {
        frequencies[i] = count(field.unitsOf(slots[i]), field.unitsOf(slots[i] + 1), details[i]);
        norms[i] = field.norm(slots[i], details[i]);
      }
    }
  }

  private float count(long start, long end, int detail) {
    int number = anchor.number();
    char wanted = (char) TokenUnits.sought(number);
    int lastUnit = TokenUnits.length(number) - 1;
    int anchorsLeft = Detail.mostTimes(detail);
    long from = PhraseCounter.hinted(start, end, detail) & -Vectors.BYTES;
    float frequency = 0;
    for (long at = from; anchorsLeft > 0 && at < end; at += Vectors.BYTES) {
      for (long equal = Vectors.places(at, wanted); equal != 0; equal &= equal - 1) {
        long token = at + 2L * (Long.numberOfTrailingZeros(equal) - lastUnit);
        if (token < start || token >= end || (lastUnit > 0 && TokenUnits.read(token) != number)) {
          continue;
        }
        anchorsLeft--;
        if (mayMatch(token, start, end) && hasEveryWordNear(token, start, end)) {
          if (crowded) {
            return UNSURE;
          }
          int difference = mostShift - leastShift;
          frequency += difference <= slop ? 1f / (1f + difference) : 0;
        }
      }
    }
    return frequency;
  }

  /** Rules out most anchors without decoding: each unit nearby is a whole word, but another. */
  private boolean mayMatch(long token, long start, long end) {
    if (token + nearFrom < start || token + nearTo >= end) {
      return true;
    }
    long notable = 0;
    for (long at = token + nearFrom; at <= token + nearTo; at += Long.BYTES) {
      notable |= TokenUnits.notable(at, neighbour);
    }
    return notable != 0;
  }

  private boolean hasEveryWordNear(long anchorToken, long start, long end) {
    seen = 0;
    leastShift = 0;
    mostShift = 0;
    crowded = false;
    int position = 0;
    int step = 1;
    for (long at = anchorToken; at > start && position >= -reachBack; ) {
      at = TokenUnits.before(at);
      int token = TokenUnits.read(at);
      if (token >= 0) {
        position -= step;
        note(token, position);
        crowded |= token == anchor.number() && position >= -2 * slop;
      }
      step = token < 0 ? TermField.increment(token) : 1;
    }
    position = 0;
    step = 0;
    for (long at = anchorToken; at < end && position <= reachOn; ) {
      int token = TokenUnits.read(at);
      at += 2L * TokenUnits.length(token);
      if (token >= 0) {
        position += step;
        note(token, position);
      }
      step = token < 0 ? TermField.increment(token) : 1;
    }
    return Integer.bitCount(seen) == others.length;
  }

  private void note(int token, int position) {
    if ((sieve >>> token & 1) == 0) {
      return;
    }
    for (int word = 0; word < others.length; word++) {
      if (token == others[word] && Math.abs(position - offsets[word]) <= slop) {
        int shift = position - offsets[word];
        crowded |= (seen & 1 << word) != 0;
        seen |= 1 << word;
        leastShift = Math.min(leastShift, shift);
        mostShift = Math.max(mostShift, shift);
      }
    }
  }
}
