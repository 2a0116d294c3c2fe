package io.evenkeel.sim.scale;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.evenkeel.schema.Schema;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.wire.Hashes;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** Some thousands of the benchmark's listings, checked once, which all simulated listings share. */
public final class TextPool {
  private static final int TEXTS = 8_192;

  /** Twice the number of tracked words. Rarer ones are left out of a preloaded server's counts. */
  private static final int COMMON_WORDS = 10_000;

  /** A source, with the ranks of its common words. */
  public record Text(byte[] source, Schema.Checked checked, int[] ranks) {}

  private final Text[] texts = new Text[TEXTS];
  private final Map<Long, Text> bySource = new HashMap<>();
  private final List<Long> byRank;

  TextPool(Schema schema, long seed) {
    var corpus = new Corpus(seed, TEXTS);
    List<byte[]> sources = IntStream.range(0, TEXTS).mapToObj(i -> corpus.job(i).json()).toList();
    List<Schema.Checked> checked = sources.stream().map(schema::check).toList();
    Map<Long, Long> counts =
        checked.stream()
            .flatMap(each -> Arrays.stream(each.words()).boxed())
            .collect(groupingBy(word -> word, counting()));
    byRank =
        new TreeMap<>(counts)
            .keySet().stream()
                .sorted(Comparator.comparing(counts::get).reversed())
                .limit(COMMON_WORDS)
                .toList();
    var ranks = new HashMap<Long, Integer>();
    byRank.forEach(word -> ranks.put(word, ranks.size()));
    for (int i = 0; i < TEXTS; i++) {
      long[] words = checked.get(i).words();
      int[] common = Arrays.stream(words).filter(ranks::containsKey).mapToInt(ranks::get).toArray();
      texts[i] = new Text(sources.get(i), checked.get(i), common);
      bySource.put(hash(sources.get(i)), texts[i]);
    }
  }

  /** The text of that revision of a listing. */
  Text of(long number, long revision) {
    return texts[new SplittableRandom(revision << 32 | number).nextInt(TEXTS)];
  }

  /** The pool repeats without end. */
  Text at(int place) {
    return texts[place % TEXTS];
  }

  public Text withSource(byte[] source) {
    return bySource.get(hash(source));
  }

  private static long hash(byte[] source) {
    return Hashes.of(source, 0, source.length);
  }

  /** Gives each common word, with how many of these texts have it. */
  public void countCommonWords(List<Text> some, ObjIntConsumer<Long> each) {
    int[] counts = new int[byRank.size()];
    for (Text text : some) {
      for (int rank : text.ranks) {
        counts[rank]++;
      }
    }
    for (int rank = 0; rank < counts.length; rank++) {
      each.accept(byRank.get(rank), counts[rank]);
    }
  }
}
