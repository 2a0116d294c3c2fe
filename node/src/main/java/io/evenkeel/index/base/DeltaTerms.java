package io.evenkeel.index.base;

import io.evenkeel.index.segment.Memory;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * {@link GrowingTerms} as they were at one moment. They are read as a base's field is, except that
 * they have no {@link Contents.Dictionary}.
 */
sealed class DeltaTerms extends BaseTerms permits UninvertedTerms {
  private static final int TOUCHED_AT_ONCE = 128;

  private final long region;
  private final long places;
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
    this.region = region;
    places = region + field.places();
    this.order = order;
    this.termBytes = termBytes;
  }

  @Override
  public BytesRef term(int number, BytesRefBuilder buffer) {
    return KeyEntry.term(entryIfAny(number), buffer);
  }

  @Override
  public BytesRef termAt(int rank, BytesRefBuilder buffer) {
    if (rank % TOUCHED_AT_ONCE == 0) {
      int[] numbers = sorted();
      touchTerms(i -> numbers[i], rank, Math.min(size(), rank + TOUCHED_AT_ONCE));
    }
    return term(numberAt(rank), buffer);
  }

  @Override
  public void findAll(Predicate<BytesRef> test, IntConsumer numbers) {
    var buffer = new BytesRefBuilder();
    for (int number = 0; number < size(); number++) {
      if (number % TOUCHED_AT_ONCE == 0) {
        touchTerms(next -> next, number, Math.min(size(), number + TOUCHED_AT_ONCE));
      }
      if (test.test(term(number, buffer))) {
        numbers.accept(number);
      }
    }
  }

  /** Brings in the entries of the terms that have some indexes. */
  void touchTerms(IntUnaryOperator numberAt, int from, int to) {
    long[] entries = new long[to - from];
    for (int i = from; i < to; i++) {
      entries[i - from] = numberAt.applyAsInt(i);
    }
    for (int i = 0; i < entries.length; i++) {
      entries[i] = Memory.u32(places + 4 * entries[i]);
    }
    CacheFill.each(region, entries, entries.length);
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
      touchTerms(number -> number, from, to);
      for (int number = from; number < to; number++) {
        counts[number] = listings(number);
      }
    }
    return counts;
  }
}
