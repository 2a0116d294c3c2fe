package io.evenkeel.index.base;

import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.TokenBuffer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;

/** A delta's field that can be read from a listing to its terms, but not yet the other way. */
final class UninvertedTerms extends DeltaTerms {
  UninvertedTerms(
      Contents.Terms field,
      long region,
      int slots,
      Growth growth,
      TermOrder order,
      long termBytes) {
    super(field, region, slots, growth, order, termBytes);
  }

  @Override
  public int[] listings() {
    // For each term, the last slot that had it, above its count. Gaps count as one more term.
    int[] counts = new int[size() + 1];
    var buffer = new TokenBuffer();
    for (int slot = 0; slot < slots(); slot++) {
      IntsRef tokens = tokens(slot, buffer);
      int seen = (slot + 1) << Short.SIZE;
      for (int i = 0; i < tokens.length; i++) {
        int at = Math.max(0, tokens.ints[i] + 1);
        counts[at] = seen | ((char) counts[at] + ((counts[at] - seen) >>> 31));
      }
    }

    int[] byTerm = new int[size()];
    for (int number = 0; number < byTerm.length; number++) {
      byTerm[number] = (char) counts[number + 1];
    }
    return byTerm;
  }

  @Override
  public int listings(int number) {
    throw noPostings();
  }

  @Override
  public Postings postings(int number, Postings.Buffer buffer) {
    throw noPostings();
  }

  @Override
  public Postings postings(BytesRef term, long hash, Postings.Buffer buffer) {
    throw noPostings();
  }

  @Override
  public Postings present(Postings.Buffer buffer) {
    throw noPostings();
  }

  private static IllegalStateException noPostings() {
    return new IllegalStateException("the delta has not been inverted");
  }
}
