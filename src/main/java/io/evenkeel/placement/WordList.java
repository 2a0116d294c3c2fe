package io.evenkeel.placement;

import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Keeps the steered list in step with the data, one census after another. A word that the news
 * brings up is counted in the next census, and joins the list with a mean that is already exact.
 *
 * <p>Nothing here needs to survive: a successor starts from the last list and finds risers again.
 */
public final class WordList {
  /** The tracked words, and those near enough that a burst could make them so within seconds. */
  static final int ADMITTED_RANKS = 9_000;

  /**
   * A word leaves a little below the rank and mean that admit one, so the list does not flutter.
   */
  private static final int KEPT_RANKS = 9_500;

  private static final double KEPT_FROM = 0.95;

  /** After this many words join at once, more are likely to be waiting behind them. */
  private static final int MANY_JOINED = 300;

  private static final long NOMINATION_NANOS = Duration.ofSeconds(30).toNanos();

  /**
   * What to ask the servers.
   *
   * @param words the words to count, ascending
   * @param nominateFrom the count from which a server names other words, or 0 for none
   */
  public record Question(long[] words, int nominateFrom) {}

  private final Risers risers = new Risers();
  private SteeredWords list;
  private long[] nominated = {};
  private long[] rising = {};
  private int nominateFrom = 1;
  private long changesSinceNomination;
  private long nominatedAtNanos;

  public WordList(SteeredWords list) {
    this.list = list;
  }

  public Question question(Set<Long> pinned) {
    long[] others = pinned.stream().mapToLong(Long::longValue).toArray();
    return new Question(union(list.hashes(), nominated, rising, others), nominateFrom);
  }

  /** Whether words are waiting to be counted, so that the next census should not wait. */
  public boolean hasWordsWaiting() {
    return rising.length > 0 || nominated.length > 0;
  }

  /** Takes the answer to {@link #question}, and returns the new list's means. */
  public Means update(Question asked, Tally tally, News news, Set<Long> pinned, long nowNanos) {
    long[] words = asked.words();
    for (long word : rising) {
      risers.admit(word, tally.sums()[Arrays.binarySearch(words, word)], nowNanos);
    }
    risers.review(word -> tally.sums()[Arrays.binarySearch(words, word)], nowNanos);
    int[] admitted = tally.commonest(ADMITTED_RANKS);
    double admittedFrom = leastAdmittedMean(tally, admitted);
    int[] kept = keep(words, tally, admitted, admittedFrom, pinned);
    long[] hashes = Arrays.stream(kept).mapToLong(i -> words[i]).toArray();
    long joined = Arrays.stream(hashes).filter(word -> list.slotOf(word) < 0).count();
    if (!Arrays.equals(hashes, list.hashes())) {
      list = new SteeredWords(hashes);
    }
    rising = Arrays.stream(risers.spot(news, nowNanos)).filter(w -> list.slotOf(w) < 0).toArray();
    nominated = news.nominees().wordsFrom(1, ADMITTED_RANKS);
    boolean due = nominationIsDue(asked, tally, news, nowNanos) || joined > MANY_JOINED;
    nominateFrom = due ? (int) Math.ceil(admittedFrom) : 0;
    float[] means = new float[kept.length];
    for (int slot = 0; slot < kept.length; slot++) {
      means[slot] = (float) tally.mean(kept[slot]);
    }
    return new Means(list, means, pinned);
  }

  /** The positions of the words that stay or join. */
  private int[] keep(
      long[] words, Tally tally, int[] admitted, double admittedFrom, Set<Long> pinned) {
    boolean[] keep = new boolean[words.length];
    for (int i : tally.commonest(KEPT_RANKS)) {
      keep[i] = tally.mean(i) >= KEPT_FROM * admittedFrom && list.slotOf(words[i]) >= 0;
    }
    for (int i : admitted) {
      keep[i] |= tally.mean(i) >= 1;
    }
    keep[SteeredWords.TOTAL] = true;
    for (Set<Long> chosen : Arrays.asList(pinned, risers.words())) {
      chosen.stream()
          .mapToInt(word -> Arrays.binarySearch(words, word))
          .filter(i -> i >= 0)
          .forEach(i -> keep[i] = true);
    }
    return IntStream.range(0, words.length).filter(i -> keep[i]).toArray();
  }

  /** Nominating makes every server read its whole vocabulary, so it waits for enough change. */
  private boolean nominationIsDue(Question asked, Tally tally, News news, long nowNanos) {
    if (asked.nominateFrom() > 0) {
      changesSinceNomination = 0;
      nominatedAtNanos = nowNanos;
    }
    changesSinceNomination += news.changes();
    boolean overdue = nowNanos - nominatedAtNanos >= NOMINATION_NANOS;
    boolean muchChanged = changesSinceNomination * 100 >= tally.sums()[SteeredWords.TOTAL];
    return changesSinceNomination > 0 && (overdue || muchChanged);
  }

  private static double leastAdmittedMean(Tally tally, int[] admitted) {
    double least = Arrays.stream(admitted).mapToDouble(tally::mean).min().orElse(0);
    return admitted.length < ADMITTED_RANKS ? 1 : Math.max(1, least);
  }

  private static long[] union(long[] sorted, long[]... others) {
    long[] extra =
        Arrays.stream(others)
            .flatMapToLong(Arrays::stream)
            .filter(word -> Arrays.binarySearch(sorted, word) < 0)
            .distinct()
            .toArray();
    return extra.length == 0
        ? sorted
        : LongStream.concat(Arrays.stream(sorted), Arrays.stream(extra)).sorted().toArray();
  }
}
