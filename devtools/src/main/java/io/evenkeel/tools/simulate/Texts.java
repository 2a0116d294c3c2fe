package io.evenkeel.tools.simulate;

import io.evenkeel.tools.corpus.Zipf;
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

  /** Words are taken ten at a time from long streams drawn in advance, which is much quicker. */
  private static final int RUN = 10;

  private static final int GENERAL_RUNS = 14;
  private static final int TOPIC_RUNS = 6;
  private static final int OWN_RUNS_IN_COPY = 2;
  private static final int WORDS = 200_000;
  private static final int TOPICS = 200;
  private static final int TOPIC_WORDS = 1_000;
  private static final int FIRST_TOPIC_RANK = 200;

  private final long seed;
  private final int[] general;
  private final int[] counted;
  private final int[][] topics = new int[TOPICS][];
  private final ThreadLocal<Draft> drafts;

  Texts(long seed) {
    this.seed = seed;
    var random = new SplittableRandom(seed);
    general =
        random
            .longs(1 << 20)
            .mapToInt(new Zipf(WORDS, 1.0)::draw)
            .map(rank -> rank < RISING_WORD ? rank : rank + 2)
            .toArray();
    counted = Arrays.stream(general).map(rank -> rank % RISING_WORD).toArray();
    var inTopic = new Zipf(TOPIC_WORDS, 1.0);
    for (int topic = 0; topic < TOPICS; topic++) {
      int[] words = random.ints(TOPIC_WORDS, FIRST_TOPIC_RANK, RISING_WORD).toArray();
      topics[topic] = random.longs(1 << 13).mapToInt(bits -> words[inTopic.draw(bits)]).toArray();
    }
    drafts = ThreadLocal.withInitial(Draft::new);
  }

  /** A word's hash. It is one to one, which is all that placement needs of it. */
  static long hashOf(int rank) {
    return rank == EVERY ? Long.MIN_VALUE : rank + 1;
  }

  /** The hashes of the real words among the ranks. */
  static long[] hashesOf(int[] ranks) {
    int first = ranks[0] == EVERY ? 1 : 0;
    long[] words = new long[ranks.length - first];
    for (int i = 0; i < words.length; i++) {
      words[i] = hashOf(ranks[first + i]);
    }
    return words;
  }

  static int rankOf(long hash) {
    return hash == Long.MIN_VALUE ? EVERY : (int) hash - 1;
  }

  /** The listing's distinct ranks, {@link #EVERY} first. */
  int[] ranks(long number, int kind) {
    Draft draft = drafts.get();
    draft.add(EVERY);
    if (kind >= FIRST_TEMPLATE) {
      draw(draft, -kind, GENERAL_RUNS, TOPIC_RUNS);
      draw(draft, number, OWN_RUNS_IN_COPY, 0);
    } else {
      draw(draft, number, GENERAL_RUNS, TOPIC_RUNS);
    }
    if (kind == RISING) {
      draft.add(RISING_WORD);
    }
    return draft.take();
  }

  private void draw(Draft draft, long number, int generalRuns, int topicRuns) {
    var random = new SplittableRandom(new SplittableRandom(seed ^ number).nextLong());
    // A template's words become common, so they are kept among those that are counted.
    int[] stream = number < 0 ? counted : general;
    for (int run = 0; run < generalRuns; run++) {
      draft.addRun(stream, random.nextInt(stream.length - RUN));
    }
    int[] topic = topics[random.nextInt(TOPICS)];
    for (int run = 0; run < topicRuns; run++) {
      draft.addRun(topic, random.nextInt(topic.length - RUN));
    }
  }

  /** Collects ranks, and then drops repeats of the counted ones with no branch to mispredict. */
  private static final class Draft {
    final int[] ranks = new int[256];
    int size;
    private final byte[] seen = new byte[COUNTED + 1];

    void add(int rank) {
      ranks[size++] = rank;
    }

    void addRun(int[] stream, int from) {
      for (int i = 0; i < RUN; i++) {
        ranks[size + i] = stream[from + i];
      }
      size += RUN;
    }

    int[] take() {
      int kept = 0;
      for (int i = 0; i < size; i++) {
        int rank = ranks[i];
        int flag = Math.min(rank, COUNTED);
        ranks[kept] = rank;
        kept += 1 - seen[flag];
        seen[flag] = (byte) ((rank - COUNTED) >>> 31);
      }
      for (int i = 0; i < kept; i++) {
        seen[Math.min(ranks[i], COUNTED)] = 0;
      }
      size = 0;
      return Arrays.copyOf(ranks, kept);
    }
  }
}
