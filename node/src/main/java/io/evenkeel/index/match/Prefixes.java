package io.evenkeel.index.match;

import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.TermField;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** Finds the slots that have a term with some prefix, by joining those terms' postings. */
final class Prefixes {
  static final int MOST_TERMS = 256;

  private Prefixes() {}

  /** Null if more than {@code most} terms have the prefix. */
  static @Nullable Clause of(TermField field, BytesRef prefix, int most, Scratch scratch) {
    var buffer = new BytesRefBuilder();
    int first = field.ceiling(prefix, buffer);
    IntPredicate fits =
        rank -> rank < field.size() && StringHelper.startsWith(field.termAt(rank, buffer), prefix);
    if (fits.test(first + most)) {
      return null;
    }
    List<Postings> terms = new ArrayList<>();
    for (int rank = first; fits.test(rank); rank++) {
      terms.add(field.postings(field.numberAt(rank), scratch.buffer));
    }
    scratch.budget.spend(terms.size());
    return terms.isEmpty()
        ? Clause.NONE
        : AnyTerm.of(terms.toArray(Postings[]::new), field.slots(), scratch);
  }
}
