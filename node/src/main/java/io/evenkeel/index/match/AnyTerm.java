package io.evenkeel.index.match;

import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;

/** The slots that have any of some terms, whose postings are all added to one bitmap. */
final class AnyTerm extends Clause {
  private final Postings[] terms;
  private final Scratch scratch;

  private AnyTerm(Postings[] terms, float cost, Scratch scratch) {
    super(cost, 0);
    this.terms = terms;
    this.scratch = scratch;
  }

  static Clause of(Postings[] terms, int slots, Scratch scratch) {
    float postings = 0;
    for (Postings term : terms) {
      postings += term.count();
    }
    return new AnyTerm(terms, Math.min(READS_SOME_VALUES, postings / (slots + 1)), scratch);
  }

  @Override
  public void match(Slots in, Slots out) {
    long runs = 0;
    for (Postings term : terms) {
      runs |= term.runs() & in.runs;
    }
    long[] union = scratch.buffer.emptyBitmap(runs);
    for (Postings term : terms) {
      term.addTo(union, in);
    }
    scratch.budget.spend(terms.length * Long.bitCount(runs));
    out.setAnd(in, union, runs);
  }
}
