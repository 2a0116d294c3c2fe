package io.evenkeel.index.delta;

import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefComparator;
import org.apache.lucene.util.StringSorter;

/**
 * A growing dictionary's terms in byte order. Only folding and the queries that walk the terms need
 * it, so it is brought up to date when one asks, by sorting just the newer terms. Thread-safe.
 */
final class TermOrder {
  private int[] sorted = {};

  /** The numbers of the dictionary's terms, in byte order. */
  synchronized int[] of(Dictionary terms) {
    if (terms.size() < sorted.length) {
      return Arrays.stream(sorted).filter(number -> number < terms.size()).toArray();
    } else if (terms.size() > sorted.length) {
      sorted = merge(terms, sorted, sortFrom(terms, sorted.length));
    }
    return sorted;
  }

  private static int[] sortFrom(Dictionary terms, int first) {
    int[] numbers = new int[terms.size() - first];
    Arrays.setAll(numbers, i -> first + i);
    new StringSorter(BytesRefComparator.NATURAL) {
      @Override
      protected void get(BytesRefBuilder unused, BytesRef out, int i) {
        terms.term(numbers[i], out);
      }

      @Override
      protected void swap(int i, int j) {
        int number = numbers[i];
        numbers[i] = numbers[j];
        numbers[j] = number;
      }
    }.sort(0, numbers.length);
    return numbers;
  }

  private static int[] merge(Dictionary terms, int[] older, int[] newer) {
    int[] merged = new int[older.length + newer.length];
    var a = new BytesRef();
    var b = new BytesRef();
    int taken = 0;
    for (int i = 0; i < newer.length; i++) {
      terms.term(newer[i], a);
      int low = taken;
      for (int high = older.length; low < high; ) {
        int middle = (low + high) >>> 1;
        if (terms.term(older[middle], b).compareTo(a) < 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      System.arraycopy(older, taken, merged, taken + i, low - taken);
      merged[low + i] = newer[i];
      taken = low;
    }
    System.arraycopy(older, taken, merged, taken + newer.length, older.length - taken);
    return merged;
  }
}
