package io.evenkeel.index.base;

import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.plan.Bm25;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;

/**
 * Turns each listing's tokens into a posting for each of its distinct keys. Whether a token is new
 * to its listing is as good as random, so the loops here decide that with arithmetic, not branches.
 */
final class Inverter {
  private static final int ONCE = 1 << Entry.HINT_BITS;

  private final EntriesWriter entries;
  private final Keys keys;
  private final float averageLength;

  /** For each key, its detail in the listing at hand, or 0. */
  private final int[] details;

  private int[] distinct = {};
  private int[] pairs = {};

  Inverter(EntriesWriter entries, Keys keys, float averageLength) {
    this.entries = entries;
    this.keys = keys;
    this.averageLength = averageLength;
    details = new int[keys.spare() + 1];
  }

  /** Takes the tokens of the next slot, which come to that many units. */
  void add(int slot, IntsRef tokens, int units, byte norm) {
    if (tokens.length == 0) {
      return;
    }
    distinct = ArrayUtil.growNoCopy(distinct, 2 * tokens.length + 2);
    pairs = ArrayUtil.growNoCopy(pairs, tokens.length + 1);
    int count = note(keys.present(), 0, noteAll(tokens.ints, tokens.length, units));
    entries.add(slot, distinct, count, details, Bm25.lengthFactor(norm, averageLength));
  }

  private int noteAll(int[] tokens, int length, int units) {
    long hintsPerUnit = ((long) ONCE << 32) / (units + 1);
    int count = 0;
    int pairCount = 0;
    int previous = -1;
    int previousHint = 0;
    int unit = 0;
    for (int i = 0; i < length; i++) {
      int token = tokens[i];
      int hint = units == 0 ? 0 : (int) ((unit * hintsPerUnit) >>> 32);
      if (token >= 0) {
        count = note(token, hint, count);
      } else if (token == TermField.gap(0)) {
        count = note(keys.stacked(), 0, count);
      }
      int pair = keys.pairOrSpare(previous, token);
      pairs[pairCount] = pair << Entry.HINT_BITS | previousHint;
      pairCount += (pair - keys.spare()) >>> 31;
      previous = token;
      previousHint = hint;
      unit += Units.length(token);
    }
    for (int i = 0; i < pairCount; i++) {
      count = note(pairs[i] >>> Entry.HINT_BITS, pairs[i] & Entry.HINT_MASK, count);
    }
    return count;
  }

  private int note(int key, int hint, int count) {
    int detail = details[key];
    int isNew = (detail - 1) >>> 31;
    details[key] = (detail | (hint & -isNew)) + ONCE;
    distinct[count] = key;
    return count + isNew;
  }
}
