package io.evenkeel.placement.steering;

import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.util.IntroSelector;

/**
 * The counts of a list of words, combined over servers.
 *
 * @param servers how many the sums are over
 * @param busiest for each word, the server that has its {@code max}
 */
public record WordTally(int servers, long[] sums, int[] max, int[] busiest) {
  /** How many of each index's commonest words carry the promise. */
  public static final int TRACKED_WORDS = 5_000;

  public static final WordTally NONE = new WordTally(0, new long[0], new int[0], new int[0]);

  /** One server's counts. */
  public static WordTally of(int server, int[] counts) {
    int[] busiest = new int[counts.length];
    Arrays.fill(busiest, server);
    return new WordTally(1, Arrays.stream(counts).asLongStream().toArray(), counts, busiest);
  }

  /** The same, of a server that is in the maxima but in no mean. */
  public static WordTally ofLeaving(int server, int[] counts) {
    return new WordTally(0, new long[counts.length], counts, of(server, counts).busiest);
  }

  public WordTally merge(WordTally other) {
    if (sums.length == 0 || other.sums.length == 0) {
      return sums.length == 0 ? other : this;
    }
    var merged = new WordTally(servers + other.servers, sums.clone(), max.clone(), busiest.clone());
    for (int i = 0; i < sums.length; i++) {
      merged.sums[i] += other.sums[i];
      if (other.max[i] > max[i] || (other.max[i] == max[i] && other.busiest[i] < busiest[i])) {
        merged.max[i] = other.max[i];
        merged.busiest[i] = other.busiest[i];
      }
    }
    return merged;
  }

  public double mean(int position) {
    return (double) sums[position] / servers;
  }

  public float[] means() {
    float[] means = new float[sums.length];
    for (int i = 0; i < means.length; i++) {
      means[i] = (float) mean(i);
    }
    return means;
  }

  public double ratio(int position) {
    return max[position] / mean(position);
  }

  /** The 5,000th largest of these values, or 0 if there are fewer. It reorders them. */
  public static long ofRarestTracked(long[] values) {
    if (values.length < TRACKED_WORDS) {
      return 0;
    }
    int place = values.length - TRACKED_WORDS;
    new IntroSelector() {
      private long pivot;

      @Override
      protected void setPivot(int at) {
        pivot = values[at];
      }

      @Override
      protected int comparePivot(int at) {
        return Long.compare(pivot, values[at]);
      }

      @Override
      protected void swap(int one, int other) {
        long held = values[one];
        values[one] = values[other];
        values[other] = held;
      }
    }.select(0, values.length, place);
    return values[place];
  }

  /** The positions of each index's commonest words, in list order. The total is not a word. */
  private IntStream commonest(long[] words) {
    return IntStream.iterate(
            1, from -> from < sums.length, from -> SteeredWords.endOfSpace(words, from))
        .flatMap(from -> commonest(from, SteeredWords.endOfSpace(words, from)));
  }

  private IntStream commonest(int from, int to) {
    if (to - from <= TRACKED_WORDS) {
      return IntStream.range(from, to);
    }
    // The position in the low bits breaks ties the same way everywhere.
    long[] keys = IntStream.range(from, to).mapToLong(i -> sums[i] << 20 | i).toArray();
    long least = ofRarestTracked(keys);
    return IntStream.range(from, to).filter(i -> (sums[i] << 20 | i) >= least);
  }

  /** The positions of the tracked words. That depends on frequency alone, never on balance. */
  public int[] tracked(long[] words, Set<Long> pinned) {
    IntStream ofPinned =
        pinned.isEmpty()
            ? IntStream.empty()
            : IntStream.range(1, sums.length).filter(i -> pinned.contains(words[i]));
    IntStream all = commonest(words);
    return (pinned.isEmpty() ? all : IntStream.concat(all, ofPinned).distinct())
        .filter(i -> mean(i) >= Means.FLOOR)
        .toArray();
  }

  /** The highest ratio at these positions, or 0 if there are none. */
  public double worstRatio(int[] positions) {
    return Arrays.stream(positions).mapToDouble(this::ratio).max().orElse(0);
  }
}
