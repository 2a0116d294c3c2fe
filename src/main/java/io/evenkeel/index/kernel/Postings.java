package io.evenkeel.index.kernel;

import java.util.function.IntUnaryOperator;

/** The slots that have a term, a phrase or a filter, and how often each has it. */
sealed interface Postings permits DensePostings, SparsePostings {
  /** These postings with the builder's slots added, all of which come after the present ones. */
  Postings plus(PostingsBuilder builder);

  /** Gives the builder every slot that has a new number, under that number. */
  void renumber(IntUnaryOperator newSlots, PostingsBuilder builder);

  int count();

  long bytes();

  /** A clause for one search. It may be asked for scores only if it is given a weight. */
  Clause clause(TermWeight weight, Scratch scratch);
}
