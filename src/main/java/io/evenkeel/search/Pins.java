package io.evenkeel.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.evenkeel.index.Edition;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Futures;
import io.evenkeel.schema.Schema;
import io.evenkeel.statistics.Statistics;
import io.evenkeel.statistics.StatisticsClient;
import io.evenkeel.statistics.StatisticsClients;
import io.evenkeel.wire.Hashes;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds the weights that a {@linkplain Cursors cursor's} mark stands for. A mark covers all that
 * decides an unchanged listing's score: the statistics' version, and how queries are read. A page
 * has the weights of the page before, or fails. Thread-safe.
 */
public final class Pins {
  /** The statistics of each of some indexes, and the mark that stands for them all. */
  public record Pinned(List<Statistics> statistics, int mark) {}

  private static final int MARKS = (1 << Statistics.VERSION_BITS) - 1;
  private static final int COMBINATIONS_KEPT = 1000;

  private static final LoadingCache<Schema, Integer> READINGS =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(Pins::hashOfReading);

  private final StatisticsClients statistics;

  /** By the mark that this router gave to a search of several indexes, each one's own mark. */
  private final Cache<Integer, List<Integer>> combinations =
      Caffeine.newBuilder().maximumSize(COMBINATIONS_KEPT).executor(Runnable::run).build();

  Pins(StatisticsClients statistics) {
    this.statistics = statistics;
  }

  /** A number that changes with the way in which an index reads queries. */
  public static int reading(Schema schema) {
    return READINGS.get(schema);
  }

  private static int hashOfReading(Schema schema) {
    Map<String, String> analyzers = new TreeMap<>();
    findSearchAnalyzers("", schema.mappings(), analyzers);
    String text = schema.edition() + " " + analyzers + schema.settings().path("analysis");
    return Math.floorMod(Hashes.of(text), MARKS);
  }

  private static void findSearchAnalyzers(
      String path, JsonNode mapping, Map<String, String> found) {
    if (mapping.path("search_analyzer").isTextual()) {
      found.put(path, mapping.get("search_analyzer").asText());
    }
    mapping.forEachEntry((name, within) -> findSearchAnalyzers(path + "/" + name, within, found));
  }

  /** The 404 for a page that cannot have the weights of the one before. */
  public static ApiException lost(String cause) {
    return new ApiException(
        404, "search_context_missing_exception", cause + ". Start again from the first page");
  }

  private static ApiException expired() {
    return lost(
        "the scores in [search_after] have lost digits, or were made with term statistics that are no longer kept, or for other indexes or analyzers");
  }

  /** Marks are above 0, as versions are. */
  static int mark(IndexInfo index, int version) {
    return shifted(version, reading(Schema.parse(index.definition())));
  }

  private static int shifted(int number, int by) {
    return 1 + Math.floorMod(number - 1 + by, MARKS);
  }

  /** The statistics that a mark of one index stands for. */
  CompletableFuture<Statistics> find(IndexInfo index, int mark) {
    return of(index)
        .pinned(shifted(mark, -reading(Schema.parse(index.definition()))))
        .thenApply(found -> found.orElseThrow(Pins::expired));
  }

  /** The newest statistics of an index, once there are any. */
  public CompletableFuture<Statistics> newest(IndexInfo index) {
    return of(index).first();
  }

  /**
   * The weights for a search of several indexes. Their mark is a hash, so only a router that has
   * seen those weights together, or still has them as its newest, can find them again.
   */
  public CompletableFuture<Pinned> find(List<IndexInfo> indexes, Plan plan) {
    int wanted = Cursors.markIn(plan);
    List<Integer> known = combinations.getIfPresent(wanted);
    boolean remembered = known != null && known.size() == indexes.size();
    return Futures.all(
            IntStream.range(0, indexes.size())
                .mapToObj(
                    i ->
                        known != null && remembered
                            ? find(indexes.get(i), known.get(i))
                            : newest(indexes.get(i)))
                .toList())
        .thenApply(
            found -> {
              List<Integer> marks =
                  IntStream.range(0, indexes.size())
                      .mapToObj(i -> mark(indexes.get(i), found.get(i).version()))
                      .toList();
              int mark = 1 + Math.floorMod(Hashes.of(marks.toString()), MARKS);
              if (wanted != 0 && wanted != mark) {
                throw expired();
              }
              combinations.put(mark, marks);
              return new Pinned(found, mark);
            });
  }

  private StatisticsClient of(IndexInfo index) {
    return statistics.of(Edition.searched(index));
  }
}
