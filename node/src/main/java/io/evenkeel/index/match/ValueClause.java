package io.evenkeel.index.match;

import io.evenkeel.index.segment.NumberField;
import java.util.function.LongPredicate;

/** The slots that have a number that passes a test, found by reading each. */
final class ValueClause extends Filter {
  private final NumberField field;
  private final LongPredicate test;

  ValueClause(NumberField field, LongPredicate test, Scratch scratch) {
    super(scratch);
    this.field = field;
    this.test = test;
  }

  @Override
  protected int keep(int[] slots, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int slot = slots[i];
      int passed = 0;
      for (int index = field.start(slot), end = field.end(slot); index < end; index++) {
        passed |= test.test(field.value(index)) ? 1 : 0;
      }
      scratch.budget.spend(field.end(slot) - field.start(slot));
      slots[kept] = slot;
      kept += passed;
    }
    return kept;
  }
}
