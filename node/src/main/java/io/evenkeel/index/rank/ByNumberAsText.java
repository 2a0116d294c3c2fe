package io.evenkeel.index.rank;

import com.carrotsearch.hppc.LongIntHashMap;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import org.jspecify.annotations.Nullable;

/** Reads a {@link SortKey.NumberAsText}. */
final class ByNumberAsText extends Measure {
  private final @Nullable NumberField field;

  /** From 1, in the order of meeting, since a long has no room for every number and for none. */
  private final LongIntHashMap identities = new LongIntHashMap();

  ByNumberAsText(@Nullable NumberField field) {
    this.field = field;
  }

  private @Nullable NumberField having(int slot) {
    return field == null || field.start(slot) == field.end(slot) ? null : field;
  }

  @Override
  long number(int slot, float score) {
    return having(slot) == null ? SortKey.NumberAsText.MISSING.number() : 0;
  }

  @Override
  @Nullable String text(int slot) {
    NumberField numbers = having(slot);
    return numbers == null ? null : SortKey.NumberAsText.text(numbers.value(numbers.start(slot)));
  }

  @Override
  long identity(int slot) {
    NumberField numbers = having(slot);
    if (numbers == null) {
      return 0;
    }
    long value = numbers.value(numbers.start(slot));
    return identities.putOrAdd(value, identities.size() + 1, 0);
  }

  @Override
  void keepUpTo(SortValue last, Slots matches) {}
}
