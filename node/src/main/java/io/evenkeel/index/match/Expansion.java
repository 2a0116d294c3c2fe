package io.evenkeel.index.match;

import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.plan.Node;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * The slots that have any of the terms that fit a pattern, a range or a long list. The terms are
 * found only if some candidate is left, and one at a time, so there may be any number.
 */
final class Expansion extends Clause {
  private final TermField field;
  private final Consumer<IntConsumer> terms;
  private final Scratch scratch;

  /** {@code terms} passes on the number of each. */
  Expansion(TermField field, Consumer<IntConsumer> terms, Scratch scratch) {
    super(READS_EVERY_VALUE, 0);
    this.field = field;
    this.terms = terms;
    this.scratch = scratch;
  }

  static Clause ofList(Node.TermSet list, Segment in, Scratch scratch) {
    TermField field = in.terms(list.field());
    if (field == null || field.size() == 0) {
      return NONE;
    }
    return new Expansion(
        field,
        each -> {
          for (String text : list.texts()) {
            scratch.budget.spend(1);
            int number = field.find(scratch.utf8(text));
            if (number != TermField.NO_TERM) {
              each.accept(number);
            }
          }
        },
        scratch);
  }

  @Override
  public void match(Slots in, Slots out) {
    long[] union = scratch.buffer.emptyBitmap(in.runs);
    terms.accept(
        number -> {
          Postings postings = field.postings(number, scratch.buffer);
          scratch.budget.spend(1 + Long.bitCount(in.runs & postings.runs()));
          postings.addTo(union, in);
        });
    out.setAnd(in, union, in.runs);
  }
}
