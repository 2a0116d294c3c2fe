package io.evenkeel.index.rank;

import io.evenkeel.index.match.Filter;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Orders by a keyword or the id. In a base, it rules matches out by their keywords' numbers. */
final class ByKeyword extends Measure {
  private final SortKey.Keyword key;
  private final @Nullable TermField field;
  private final Scratch scratch;
  private final BytesRefBuilder bytes = new BytesRefBuilder();
  private final BytesRefBuilder otherBytes = new BytesRefBuilder();

  ByKeyword(SortKey.Keyword key, @Nullable TermField field, Scratch scratch) {
    this.key = key;
    this.field = field;
    this.scratch = scratch;
  }

  @Override
  long number(int slot, float score) {
    return field == null || field.tokens(slot, scratch.tokens).length == 0
        ? key.missing().number()
        : 0;
  }

  @Override
  @Nullable String text(int slot) {
    int number = field == null ? TermField.NO_TERM : pick(field, slot);
    return field == null || number < 0 ? null : field.term(number, bytes).utf8ToString();
  }

  @Override
  long identity(int slot) {
    return field == null ? TermField.NO_TERM : pick(field, slot);
  }

  /** The number of the slot's keyword that counts, or {@link TermField#NO_TERM}. */
  private int pick(TermField terms, int slot) {
    IntsRef keywords = terms.tokens(slot, scratch.tokens);
    int picked = keywords.length == 0 ? TermField.NO_TERM : keywords.ints[keywords.offset];
    for (int i = 1; i < keywords.length; i++) {
      scratch.budget.spend(1);
      int next = keywords.ints[keywords.offset + i];
      boolean above =
          terms.isNumberedInOrder()
              ? next > picked
              : terms.term(next, bytes).compareTo(terms.term(picked, otherBytes)) > 0;
      picked = above == key.useMax() ? next : picked;
    }
    return picked;
  }

  @Override
  void keepUpTo(SortValue last, Slots matches) {
    keepBeyond(last, key.descending(), matches);
  }

  @Override
  void keepFrom(SortValue first, Slots matches) {
    keepBeyond(first, !key.descending(), matches);
  }

  private void keepBeyond(SortValue bound, boolean upwards, Slots matches) {
    String text = bound.text();
    if (field == null || !field.isNumberedInOrder() || text == null) {
      return;
    }
    int cut = field.ceiling(new BytesRef(text), bytes);
    int missingPlace = key.missing().number() > 0 ? field.size() + 1 : -1;
    TermField terms = field;
    new Filter(scratch) {
      @Override
      protected int keep(int[] slots, int count) {
        int[] column =
            terms.isColumn() ? terms.keywords(slots, 0, count, scratch.tokens).ints : null;
        int kept = 0;
        for (int i = 0; i < count; i++) {
          int number = column == null ? pick(terms, slots[i]) : column[i] - 1;
          int place = number < 0 ? missingPlace : number;
          slots[kept] = slots[i];
          kept += (upwards ? cut - 1 - place : place - cut - 1) >>> 31;
        }
        return kept;
      }
    }.match(matches, matches);
  }

  @Override
  @Nullable SortValue guess(float part, @Nullable SortValue after) {
    if (field == null || !field.isNumberedInOrder() || field.size() == 0) {
      return null;
    }
    String text = after == null ? null : after.text();
    int end = key.descending() ? field.size() - 1 : 0;
    int start = text == null ? end : field.ceiling(new BytesRef(text), bytes);
    int step = (int) (part * field.size());
    int rank = Math.clamp(key.descending() ? start - step : start + step, 0, field.size() - 1);
    return SortValue.of(field.term(rank, bytes).utf8ToString());
  }

  @Override
  boolean places(int[] slots, int count, long[] out) {
    if (field == null || !field.isColumn() || !field.isNumberedInOrder()) {
      return false;
    }
    int[] column = field.keywords(slots, 0, count, scratch.tokens).ints;
    int missing = key.missing().number() > 0 ? Integer.MAX_VALUE : 0;
    int flip = key.descending() ? -1 : 0;
    for (int i = 0; i < count; i++) {
      out[i] = (column[i] == 0 ? missing : column[i]) ^ flip;
    }
    return true;
  }
}
