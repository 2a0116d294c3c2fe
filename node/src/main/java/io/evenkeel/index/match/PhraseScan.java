package io.evenkeel.index.match;

import io.evenkeel.index.segment.PhraseIndex;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TokenBuffer;
import java.util.function.IntPredicate;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/**
 * Counts any exact phrase by reading all of each listing's tokens. It copes with gaps in the phrase
 * or the text, and with stacked terms.
 */
final class PhraseScan implements PhraseIndex.Counter {
  private final TermField field;
  private final int[] numbers;
  private final int[] offsets;
  private final @Nullable IntPredicate completes;
  private final TokenBuffer buffer;

  /**
   * Prepares to count.
   *
   * @param offsets each word's position from the first's. If {@code completes} is given, the last
   *     is that of a word that it must accept, which has no number
   */
  PhraseScan(
      TermField field,
      int[] numbers,
      int[] offsets,
      @Nullable IntPredicate completes,
      TokenBuffer buffer) {
    this.field = field;
    this.numbers = numbers;
    this.offsets = offsets;
    this.completes = completes;
    this.buffer = buffer;
  }

  @Override
  public void count(int[] slots, int count, int[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = Postings.presence(count(field.tokens(slots[i], buffer)), field.norm(slots[i]));
    }
  }

  private int count(IntsRef text) {
    int[] tokens = text.ints;
    int end = text.offset + text.length;
    int first = numbers[0];
    int found = 0;
    for (int at = text.offset; at < end; at++) {
      if (tokens[at] == first) {
        found += standsAt(tokens, at, end) ? 1 : 0;
      }
    }
    return found;
  }

  /** Whether the rest of the phrase follows its first word, which is at that index. */
  private boolean standsAt(int[] tokens, int first, int end) {
    int word = 1;
    int position = 0;
    int step = 1;
    for (int at = first + 1; at < end && word < offsets.length; at++) {
      int token = tokens[at];
      if (token < 0) {
        step = TermField.increment(token);
        continue;
      }
      position += step;
      step = 1;
      if (position > offsets[word]) {
        return false;
      } else if (position == offsets[word] && accepts(word, token)) {
        word++;
      }
    }
    return word == offsets.length;
  }

  private boolean accepts(int word, int token) {
    return word < numbers.length
        ? token == numbers[word]
        : completes != null && completes.test(token);
  }
}
