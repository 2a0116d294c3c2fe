package io.evenkeel.tools.simulate;

import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.corpus.Vocabulary;
import java.util.stream.LongStream;

/**
 * The simulator's listings as bulk lines for a real cluster. Two in five of those loaded are
 * <b>kept</b>: no scenario touches them, so every answer about them is known. Thread-safe.
 *
 * @param loaded the number of listings that the load writes, numbered from 0
 */
record LiveListings(Texts texts, long loaded) {
  static final String INDEX = "/scenarios";
  static final int LOTS = 4;

  static final String DEFINITION =
      """
      {"mappings": {"properties": {"text": {"type": "text"}, "number": {"type": "long"},
        "kept": {"type": "boolean"}, "lot": {"type": "keyword"},
        "city": {"type": "keyword"}, "employer": {"type": "keyword"}}}}""";

  boolean isKept(long number) {
    return number < loaded && number % 5 >= 3;
  }

  /** The i-th loaded listing that is not kept. */
  static long changeable(long i) {
    return i / 3 * 5 + i % 3;
  }

  long changeableCount() {
    return loaded / 5 * 3;
  }

  LongStream keptBetween(long from, long to) {
    return LongStream.range(from, to).filter(this::isKept);
  }

  static String searchOn(String server) {
    return INDEX + "/_search?preference=_only_nodes:" + Request.escape(server);
  }

  static String lot(long number) {
    return "lot" + number % LOTS;
  }

  /** A city has one listing in 35. All of the first city's are changeable. */
  static String city(long number) {
    return "city" + number % 35;
  }

  static String employer(int kind) {
    return "employer" + kind;
  }

  static String word(int rank) {
    return Vocabulary.word(rank % Vocabulary.SIZE);
  }

  void index(StringBuilder bulk, long number, int kind, String extraWord) {
    bulk.append("{\"index\":{\"_id\":\"").append(number).append("\"}}\n{\"text\":\"");
    int[] ranks = texts.ranks(number, kind);
    for (int i = 1; i < ranks.length; i++) {
      bulk.append(word(ranks[i])).append(' ');
    }
    bulk.append(extraWord).append("\",\"number\":").append(number);
    bulk.append(",\"kept\":").append(isKept(number));
    bulk.append(",\"city\":\"").append(city(number));
    bulk.append("\",\"employer\":\"").append(employer(kind)).append('"');
    bulk.append(",\"lot\":\"").append(lot(number)).append("\"}\n");
  }

  static void delete(StringBuilder bulk, long number) {
    bulk.append("{\"delete\":{\"_id\":\"").append(number).append("\"}}\n");
  }
}
