package io.evenkeel.index.segment;

import io.evenkeel.query.result.FacetValue;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * What facets note about a field's keywords as they meet them, which takes one lookup for each.
 * Threads may race to note the same thing, and then note it twice.
 */
public final class KeywordNotes {
  private static final int LONGEST_KEPT = 256;

  private record Translation(@Nullable TermField into, int[] numbers) {}

  private volatile @Nullable FacetValue[] values = {};
  private volatile Translation translation = new Translation(null, new int[0]);

  /** A keyword of the field that these notes are of. */
  public FacetValue value(TermField field, int number) {
    @Nullable FacetValue[] known = values;
    if (number >= known.length) {
      known = Arrays.copyOf(known, Math.max(field.size(), 2 * known.length));
      values = known;
    }
    FacetValue value = known[number];
    if (value == null) {
      value = new FacetValue(BytesRef.deepCopyOf(field.term(number, new BytesRefBuilder())).bytes);
      known[number] = value.utf8().length <= LONGEST_KEPT ? value : null;
    }
    return value;
  }

  /**
   * A keyword's number in another segment's field, which is numbered in order. If that lacks it,
   * the result is -1 minus the number of the next keyword that it has.
   */
  @SuppressWarnings("ReferenceEquality") // A translation is into one instance of a field.
  public int numberIn(TermField other, TermField field, int number) {
    Translation known = translation;
    if (known.into != other || number >= known.numbers.length) {
      int[] kept = known.into == other ? known.numbers : new int[0];
      known = new Translation(other, Arrays.copyOf(kept, Math.max(field.size(), 2 * kept.length)));
      translation = known;
    }
    // The sign bit is flipped, so that 0 can stand for a keyword that has not been looked up.
    if (known.numbers[number] == 0) {
      BytesRef keyword = field.term(number, new BytesRefBuilder());
      int found = other.find(keyword);
      known.numbers[number] =
          Integer.MIN_VALUE
              ^ (found >= 0 ? found : -1 - other.ceiling(keyword, new BytesRefBuilder()));
    }
    return Integer.MIN_VALUE ^ known.numbers[number];
  }
}
