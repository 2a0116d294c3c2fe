package io.evenkeel.tools.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.schema.PlacementWords;
import io.evenkeel.schema.Schema;
import io.evenkeel.tools.corpus.Advert;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.wire.Hashes;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;

/** The counts that servers would have if a hash of each id chose among them with equal odds. */
final class HashBaseline {
  private final int servers;
  private final Map<String, int[]> counts = new HashMap<>();

  HashBaseline(Corpus corpus, int servers) {
    this.servers = servers;
    byte[] creation = ("{\"mappings\": " + Corpus.mapping() + "}").getBytes(UTF_8);
    Schema schema = Schema.parse(Schema.define(creation));
    Map<Long, int[]> byHash = new HashMap<>();
    for (long number = 0; number < corpus.size(); number++) {
      Advert job = corpus.job(number);
      int server = (int) Math.unsignedMultiplyHigh(Hashes.of(job.id()), servers);
      PlacementWords words =
          schema.analyse(job.json(), Integer.MAX_VALUE).words(schema.wordSpace());
      for (int i = 0; i < words.hashes().length; i++) {
        int index = i;
        byHash
            .computeIfAbsent(
                words.hashes()[i], _ -> counts(new String(words.spelling(index), UTF_8)))[server]++;
      }
    }
  }

  /** By server. */
  int[] counts(String word) {
    return counts.computeIfAbsent(word, _ -> new int[servers]);
  }

  /** The busiest server's count over the mean. */
  static double ratio(int[] counts) {
    IntSummaryStatistics summary = IntStream.of(counts).summaryStatistics();
    return summary.getMax() / summary.getAverage();
  }
}
