package io.evenkeel.simulate;

import io.evenkeel.corpus.Zipf;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Draws listings as sets of word ranks: 140 draws from Zipf(1.0) over 200,000 words, and 60 from
 * one of 200 topics, which makes about 150 distinct words. Thread-safe.
 */
final class Texts {
  /** Servers count the ranks below this. A rarer word is in under 0.1% of listings. */
  static final int COUNTED = 16_384;

  /** The pseudo-word of every listing, and a word that only the rising kind holds. */
  static final int EVERY = COUNTED - 1;

  static final int RISING_WORD = COUNTED - 2;

  /** Kinds of listing. Each kind from {@link #FIRST_TEMPLATE} up is near-copies of one text. */
  static final int PLAIN = 0;

  static final int RISING = 1;
  static final int FIRST_TEMPLATE = 2;

  private static final int GENERAL_DRAWS = 140;
  private static final int TOPIC_DRAWS = 60;
  private static final int OWN_DRAWS_IN_COPY = 20;
  private static final int TOPICS = 200;
  private static final int TOPIC_WORDS = 1_000;
  private static final int FIRST_TOPIC_RANK = 200;
  private static final Zipf GENERAL = new Zipf(200_000, 1.0);
  private static final Zipf IN_TOPIC = new Zipf(TOPIC_WORDS, 1.0);

  private final long seed;
  private final int[][] topics = new int[TOPICS][];
  private final ThreadLocal<Draft> drafts;

  Texts(long seed) {
    this.seed = seed;
    var random = new SplittableRandom(seed);
    Arrays.setAll(topics, _ -> random.ints(TOPIC_WORDS, FIRST_TOPIC_RANK, RISING_WORD).toArray());
    drafts = ThreadLocal.withInitial(Draft::new);
  }

  /** A word's hash. It is one to one, which is all that placement needs of it. */
  static long hashOf(int rank) {
    return rank == EVERY ? Long.MIN_VALUE : rank + 1;
  }

  static int rankOf(long hash) {
    return hash == Long.MIN_VALUE ? EVERY : (int) hash - 1;
  }

  /** The listing's distinct ranks, {@link #EVERY} first. */
  int[] ranks(long number, int kind) {
    Draft draft = drafts.get();
    draft.add(EVERY);
    if (kind >= FIRST_TEMPLATE) {
      draw(draft, -kind, GENERAL_DRAWS, TOPIC_DRAWS);
      draw(draft, number, OWN_DRAWS_IN_COPY, 0);
    } else {
      draw(draft, number, GENERAL_DRAWS, TOPIC_DRAWS);
    }
    if (kind == RISING) {
      draft.add(RISING_WORD);
    }
    return draft.take();
  }

  private void draw(Draft draft, long number, int general, int ofTopic) {
    var random = new SplittableRandom(new SplittableRandom(seed ^ number).nextLong());
    for (int i = 0; i < general; i++) {
      int rank = GENERAL.draw(random.nextLong());
      // A template's words become common, so they are kept among those that are counted.
      draft.add(rank < RISING_WORD ? rank : number < 0 ? rank % RISING_WORD : rank + 2);
    }
    int[] topic = topics[random.nextInt(TOPICS)];
    for (int i = 0; i < ofTopic; i++) {
      draft.add(topic[IN_TOPIC.draw(random.nextLong())]);
    }
  }

  /** Collects ranks without repeats. */
  private static final class Draft {
    private final long[] seen = new long[4_096];
    private final int[] ranks = new int[256];
    private int size;

    void add(int rank) {
      long bits = seen[rank >>> 6];
      seen[rank >>> 6] = bits | 1L << rank;
      ranks[size] = rank;
      size += (int) (~bits >>> rank & 1);
    }

    int[] take() {
      int[] taken = Arrays.copyOf(ranks, size);
      for (int rank : taken) {
        seen[rank >>> 6] = 0;
      }
      size = 0;
      return taken;
    }
  }
}
