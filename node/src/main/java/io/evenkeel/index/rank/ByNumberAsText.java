package io.evenkeel.index.rank;

import io.evenkeel.index.match.SearchBudget;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import org.jspecify.annotations.Nullable;

/** Reads a {@link SortKey.NumberAsText}. */
final class ByNumberAsText extends Measure {
  /** The identity of a slot without a number. */
  private static final long NONE = Long.MIN_VALUE;

  private final @Nullable NumberField field;
  private final int slots;
  private final SearchBudget budget;

  /** That of a slot whose number is {@link #NONE}, once one has been met. */
  private long standIn = NONE;

  ByNumberAsText(@Nullable NumberField field, int slots, SearchBudget budget) {
    this.field = field;
    this.slots = slots;
    this.budget = budget;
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
      return NONE;
    }
    long value = numbers.value(numbers.start(slot));
    if (value == NONE && standIn == NONE) {
      do {
        standIn++;
      } while (anyHas(numbers, standIn));
    }
    return value == NONE ? standIn : value;
  }

  private boolean anyHas(NumberField numbers, long number) {
    budget.spend(slots / 8);
    for (int slot = 0; slot < slots; slot++) {
      if (having(slot) != null && numbers.value(numbers.start(slot)) == number) {
        return true;
      }
    }
    return false;
  }

  @Override
  boolean places(int[] some, int count, long[] out) {
    for (int i = 0; i < count; i++) {
      NumberField numbers = having(some[i]);
      out[i] = numbers == null ? NONE : numbers.value(numbers.start(some[i]));
      if (numbers != null && out[i] == NONE) {
        return false;
      }
    }
    return true;
  }

  @Override
  void keepUpTo(SortValue last, Slots matches) {}
}
