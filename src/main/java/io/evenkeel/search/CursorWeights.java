package io.evenkeel.search;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.evenkeel.index.Edition;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Futures;
import io.evenkeel.schema.Schema;
import io.evenkeel.statistics.KeptNotes;
import io.evenkeel.statistics.Statistics;
import io.evenkeel.statistics.StatisticsClient;
import io.evenkeel.statistics.StatisticsClients;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds the weights that a {@linkplain Cursors cursor's} mark stands for. A mark covers all that
 * decides an unchanged listing's score: the statistics' version, and how queries are read. A page
 * has the weights of the page before, or fails. Thread-safe.
 */
public final class CursorWeights {
  /** The statistics of each of some indexes, and the mark that stands for them all. */
  public record Pinned(List<Statistics> statistics, int mark) {}

  /** An index, and all but its statistics that decides the scores of one search there. */
  public record Scoring(IndexInfo index, int newestField) {
    private int hash() {
      int reading = reading(Schema.parse(index.definition()));
      return Math.floorMod(Hashes.of(reading + " " + newestField), MARKS);
    }
  }

  /** Each index's own mark. */
  record Combination(List<Integer> marks) {}

  private static final Codec<Combination> COMBINATIONS = Codec.of(Combination.class);
  private static final int MARKS = (1 << Statistics.VERSION_BITS) - 1;

  private static final LoadingCache<Schema, Integer> READINGS =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(CursorWeights::hashOfReading);

  private final StatisticsClients statistics;

  CursorWeights(StatisticsClients statistics) {
    this.statistics = statistics;
  }

  public KeptNotes notes() {
    return statistics.notes();
  }

  /** A number that changes with the way in which an index reads queries. */
  public static int reading(Schema schema) {
    return READINGS.get(schema);
  }

  private static int hashOfReading(Schema schema) {
    String text =
        schema.edition()
            + " "
            + schema.searchAnalyzerChanges()
            + schema.settings().path("analysis");
    return Math.floorMod(Hashes.of(text), MARKS);
  }

  /** The 404 for a page that cannot have the weights of the one before. */
  public static ApiException lost(String cause) {
    return new ApiException(
        404, "search_context_missing_exception", cause + ". Start again from the first page");
  }

  private static ApiException expired() {
    return lost(
        "the scores in [search_after] have lost digits, or were made with term statistics that are no longer kept, or for other indexes, fields or analyzers");
  }

  /** Marks are above 0, as versions are. */
  static int mark(Scoring scoring, int version) {
    return shifted(version, scoring.hash());
  }

  /** Whether a plan's cursors have marks. */
  public static boolean applyTo(Plan plan) {
    return Cursors.hasScores(plan);
  }

  /**
   * The mark of a search that weighs no term, whose scores only a new field can change. It throws
   * if the plan's cursor has another.
   */
  static int unweighedMark(List<Scoring> indexes, Plan plan) {
    String fields = indexes.stream().map(Scoring::newestField).toList().toString();
    int mark = 1 + Math.floorMod(Hashes.of(fields), MARKS);
    int wanted = Cursors.markIn(plan);
    if (wanted != 0 && wanted != mark) {
      throw expired();
    }
    return mark;
  }

  private static int shifted(int number, int by) {
    return 1 + Math.floorMod(number - 1 + by, MARKS);
  }

  /** The statistics that a mark of one index stands for. */
  CompletableFuture<Statistics> find(Scoring scoring, int mark) {
    return kept(scoring, mark).thenApply(found -> found.orElseThrow(CursorWeights::expired));
  }

  private CompletableFuture<Optional<Statistics>> kept(Scoring scoring, int mark) {
    return of(scoring.index).pinned(shifted(mark, -scoring.hash()));
  }

  /** The newest statistics of an index, once there are any. */
  public CompletableFuture<Statistics> newest(IndexInfo index) {
    return of(index).first();
  }

  /** The same for a search of several indexes that weighs no term. */
  public CompletableFuture<Pinned> unweighed(List<Scoring> indexes, Plan plan) {
    return Futures.all(indexes.stream().map(each -> newest(each.index)).toList())
        .thenApply(newest -> new Pinned(newest, unweighedMark(indexes, plan)));
  }

  /** The weights for a search of several indexes. Their mark is a hash of each one's own. */
  public CompletableFuture<Pinned> find(List<Scoring> indexes, Plan plan) {
    int wanted = Cursors.markIn(plan);
    List<Long> ids = indexes.stream().map(each -> each.index.id()).toList();
    return Futures.all(indexes.stream().map(each -> newest(each.index)).toList())
        .thenCompose(
            newest -> {
              List<Integer> marks =
                  IntStream.range(0, indexes.size())
                      .mapToObj(i -> mark(indexes.get(i), newest.get(i).version()))
                      .toList();
              int mark = 1 + Math.floorMod(Hashes.of(marks.toString()), MARKS);
              return wanted == 0 || wanted == mark
                  ? notes()
                      .remember(mark + " of " + ids, COMBINATIONS.encode(new Combination(marks)))
                      .thenApply(_ -> new Pinned(newest, mark))
                  : notes()
                      .find(
                          wanted + " of " + ids,
                          note -> allKept(indexes, COMBINATIONS.decode(note).marks))
                      .thenApply(
                          found -> new Pinned(found.orElseThrow(CursorWeights::expired), wanted));
            });
  }

  private CompletableFuture<Optional<List<Statistics>>> allKept(
      List<Scoring> indexes, List<Integer> marks) {
    return Futures.all(
            IntStream.range(0, marks.size())
                .mapToObj(i -> kept(indexes.get(i), marks.get(i)))
                .toList())
        .thenApply(
            each ->
                Optional.of(each.stream().flatMap(Optional::stream).toList())
                    .filter(found -> found.size() == marks.size()));
  }

  private StatisticsClient of(IndexInfo index) {
    return statistics.of(Edition.searched(index));
  }
}
