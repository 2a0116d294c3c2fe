package io.evenkeel.index.base;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * {@link GrowingTerms} as they were at one moment. They are read as a base's field is, except that
 * they have no {@link Contents.Dictionary}.
 */
sealed class DeltaTerms extends BaseTerms permits UninvertedTerms {
  private static final int TOUCHED_AT_ONCE = 128;

  private final TermOrder order;
  private final long termBytes;
  private volatile int @Nullable [] sorted;

  DeltaTerms(
      Contents.Terms field,
      long region,
      int slots,
      Growth growth,
      TermOrder order,
      long termBytes) {
    super(field, region, slots, growth);
    this.order = order;
    this.termBytes = termBytes;
  }

  @Override
  public BytesRef term(int number, BytesRefBuilder buffer) {
    return Entry.term(entryIfAny(number), buffer);
  }

  @Override
  public BytesRef termAt(int rank, BytesRefBuilder buffer) {
    if (rank % TOUCHED_AT_ONCE == 0) {
      touchTerms(sorted(), rank, Math.min(size(), rank + TOUCHED_AT_ONCE));
    }
    return term(numberAt(rank), buffer);
  }

  void touchTerms(int[] numbers, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += touchTerm(numbers[i]);
    }
    Fetch.keep(sum);
  }

  /** Brings in a term's entry. Its result means nothing. */
  int touchTerm(int number) {
    long entry = entryIfAny(number);
    return Memory.u8(entry) + Memory.u8(entry + 40);
  }

  @Override
  public long termBytes() {
    return termBytes;
  }

  @Override
  public int numberAt(int rank) {
    return sorted()[rank];
  }

  private int[] sorted() {
    int[] numbers = sorted;
    if (numbers == null) {
      numbers = order.of(this);
      sorted = numbers;
    }
    return numbers;
  }

  @Override
  public boolean isNumberedInOrder() {
    return false;
  }

  @Override
  public int listings(int number) {
    return EntryAppender.countBelow(entryIfAny(number), slots());
  }

  @Override
  public int[] listings() {
    int[] counts = new int[size()];
    for (int from = 0; from < counts.length; from += TOUCHED_AT_ONCE) {
      int to = Math.min(counts.length, from + TOUCHED_AT_ONCE);
      int sum = 0;
      for (int number = from; number < to; number++) {
        sum += touchTerm(number);
      }
      Fetch.keep(sum);
      for (int number = from; number < to; number++) {
        counts[number] = listings(number);
      }
    }
    return counts;
  }
}
