package io.evenkeel.index.segment;

import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds phrases of adjacent words quickly. It knows nothing of listings with <em>stacked</em>
 * terms, which share a position.
 */
public interface PhraseIndex {
  /** Counts one phrase. */
  interface Counter {
    /** Writes its {@linkplain Postings presence} in some slots that have all its words. */
    void count(int[] slots, int count, int[] out);
  }

  /** Counts one phrase with slop, as Lucene would, wherever its matches do not crowd each other. */
  interface NearCounter {
    /** The frequency in a listing whose words could be grouped into matches in several ways. */
    float UNSURE = -1;

    /** Writes the frequency and the norm of some slots that have all its words. */
    void count(int[] slots, int count, float[] frequencies, int[] norms);
  }

  /** Every place where one term follows another. */
  interface PairList {
    /** It has no more places than this, and takes time in proportion. */
    int size();

    /** Adds its slots in some runs to a bitmap of every slot. Other runs may get rubbish. */
    void addTo(long[] bitmap, long runs);

    /**
     * Writes how often each of some slots, which are in order, has the pair. It needs an int of
     * room for each slot of a run.
     */
    void frequencies(int[] slots, int count, int[] out, int[] room);
  }

  /** The slots with stacked terms, or null if there are none. */
  @Nullable Postings stacked(Postings.Buffer buffer);

  /** Whether the term is so common that its pairs with other such terms have postings. */
  boolean isPaired(int number);

  /** The slots in which one paired term follows another, or null if there are none. */
  @Nullable Postings pair(int first, int second, Postings.Buffer buffer);

  /** For terms that are not both paired. It is null unless both are in thousands of listings. */
  default @Nullable PairList pairList(int first, int second) {
    return null;
  }

  /**
   * Prepares to count a phrase.
   *
   * @param numbers its terms
   * @param next if not null, the terms of which one must follow them
   * @param anchor the postings of the term or pair that starts at {@code numbers[anchorAt]}
   */
  Counter counter(int[] numbers, @Nullable IntPredicate next, Postings anchor, int anchorAt);

  /**
   * Prepares to count a phrase with slop, which copes with stacked terms too.
   *
   * @param anchor the postings of its rarest term
   * @param others its other terms, all different, the rarest first
   * @param offsets their positions from the anchor's
   */
  NearCounter nearCounter(Postings anchor, int[] others, int[] offsets, int slop);
}
