package io.evenkeel.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.evenkeel.index.Edition;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.query.ScoreBasis;
import io.evenkeel.query.ScoreMarks;
import io.evenkeel.query.SearchRequest;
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
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds the weights that a {@linkplain Cursors cursor's} mark stands for. A mark covers all that
 * decides an unchanged listing's score: the statistics' version, how queries are read, and the
 * time. A page has the weights of the page before, or fails. Thread-safe.
 */
public final class CursorWeights {
  /** The statistics of each of some indexes, and the mark that stands for them all. */
  public record Pinned(List<Statistics> statistics, Cursors.Mark mark) {}

  /** An index, and all but its statistics that decides the scores of one search there. */
  public record Scoring(IndexInfo index, ScoreBasis basis) {}

  /** Each index's own mark. */
  record Combination(List<Integer> marks) {}

  private static final Codec<Combination> COMBINATIONS = Codec.of(Combination.class);

  static final int MARKS = (1 << Statistics.VERSION_BITS) - 1;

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
        "the scores in [search_after] have lost digits, or were made with term statistics that are no longer kept, or with a [now] that is too long ago, or for other indexes, fields or analyzers");
  }

  /** Marks are above 0, as versions are. */
  static int mark(Scoring scoring, int version) {
    return ScoreMarks.counted(shifted(version, shift(scoring)), scoring.basis.period());
  }

  /**
   * The version of the statistics that a mark names, if it was given for that scoring. It is 0 for
   * one of a search of several indexes, or of one that weighed no term.
   */
  static int versionOf(Scoring scoring, int mark) {
    return ScoreMarks.isCounted(mark) ? shifted(ScoreMarks.weightsOf(mark), -shift(scoring)) : 0;
  }

  /**
   * What a mark adds to its version. Every other change to a search's scores adds a stride, so a
   * mark from before it names no version that is kept.
   */
  private static long shift(Scoring scoring) {
    int changes = Schema.parse(scoring.index.definition()).searchAnalyzerChanges();
    return Statistics.VERSION_STRIDE * (scoring.basis.period() + changes + scoring.basis.reading());
  }

  /**
   * The mark with the check that a sort by {@code _weights} asks for: a hash of the indexes and of
   * all that their scores rest on.
   */
  static Cursors.Mark checked(int mark, List<Scoring> indexes, List<Statistics> used, Plan plan) {
    if (!Cursors.hasCheck(plan)) {
      return new Cursors.Mark(mark, null);
    }
    var text = new StringBuilder();
    for (int i = 0; i < indexes.size(); i++) {
      Scoring each = indexes.get(i);
      Schema schema = Schema.parse(each.index.definition());
      text.append(
          List.of(
              each.index.id(),
              schema.edition(),
              schema.searchAnalyzerChanges(),
              each.basis.reading(),
              each.basis.period(),
              each.basis.weighsTerms() ? used.get(i).digest() : 0L));
    }
    return new Cursors.Mark(mark, HexFormat.of().toHexDigits(Hashes.of(text.toString())));
  }

  /** Throws if the plan's cursor has another check. */
  static Cursors.Mark verified(Cursors.Mark mark, Plan plan) {
    String wanted = Cursors.checkIn(plan);
    if (wanted != null && !wanted.equals(mark.check())) {
      throw expired();
    }
    return mark;
  }

  private static Pinned pinned(int mark, List<Scoring> indexes, List<Statistics> used, Plan plan) {
    return new Pinned(used, verified(checked(mark, indexes, used, plan), plan));
  }

  private static int timed(int weights, List<Scoring> indexes) {
    return ScoreMarks.of(weights, period(indexes));
  }

  /** It is the same in all the indexes that have one. */
  private static long period(List<Scoring> indexes) {
    return indexes.stream().mapToLong(each -> each.basis.period()).max().orElse(0);
  }

  /** The mark in a plan's cursor, or 0. */
  static int wanted(List<Scoring> indexes, Plan plan) {
    return Cursors.markIn(plan, period(indexes) != 0);
  }

  /** Whether the order of a search's hits, and so its cursors, depend on the terms' weights. */
  public static boolean decideOrder(SearchRequest search) {
    return applyTo(search.plan()) && search.basis().weighsTerms();
  }

  /** Whether a plan's cursors have marks. */
  public static boolean applyTo(Plan plan) {
    return Cursors.hasScores(plan);
  }

  /**
   * The mark of a search that weighs no term, whose scores only a new field or the time can change.
   * It throws if the plan's cursor has another.
   */
  static int unweighedMark(List<Scoring> indexes, Plan plan) {
    String fields = indexes.stream().map(each -> each.basis.reading()).toList().toString();
    int mark = timed(1 + Math.floorMod(Hashes.of(fields) + period(indexes), MARKS), indexes);
    int wanted = wanted(indexes, plan);
    if (wanted != 0 && wanted != mark) {
      throw expired();
    }
    return mark;
  }

  private static int shifted(int number, long by) {
    return 1 + Math.floorMod(number - 1 + by, MARKS);
  }

  /** The statistics that a mark of one index stands for. */
  CompletableFuture<Statistics> find(Scoring scoring, int mark) {
    int version = versionOf(scoring, mark);
    return version == 0
        ? CompletableFuture.failedFuture(expired())
        : ofVersion(scoring.index, version)
            .thenApply(found -> found.orElseThrow(CursorWeights::expired));
  }

  /** The newest statistics of an index, once there are any. */
  public CompletableFuture<Statistics> newest(IndexInfo index) {
    return of(index).first();
  }

  /** Those of a version, if they are still kept. */
  public CompletableFuture<Optional<Statistics>> ofVersion(IndexInfo index, int version) {
    return of(index).pinned(version);
  }

  /** As {@link #find}, for a search of several indexes that weighs no term. */
  public CompletableFuture<Pinned> unweighed(List<Scoring> indexes, Plan plan) {
    return Futures.all(indexes.stream().map(each -> newest(each.index)).toList())
        .thenApply(newest -> pinned(unweighedMark(indexes, plan), indexes, newest, plan));
  }

  /**
   * The weights for a search of several indexes. Their mark is the key of a note with each one's
   * own.
   */
  public CompletableFuture<Pinned> find(List<Scoring> indexes, Plan plan) {
    int wanted = wanted(indexes, plan);
    return Futures.all(indexes.stream().map(each -> newest(each.index)).toList())
        .thenCompose(
            newest -> {
              List<Integer> marks =
                  IntStream.range(0, indexes.size())
                      .mapToObj(i -> mark(indexes.get(i), newest.get(i).version()))
                      .toList();
              return register(indexes, marks, Hashes.of(marks.toString()))
                  .thenCompose(
                      mark ->
                          wanted == 0 || wanted == mark
                              ? CompletableFuture.completedFuture(
                                  pinned(mark, indexes, newest, plan))
                              : registered(indexes, wanted, plan));
            });
  }

  /** Takes the first number from that one on which stands for no other indexes or marks. */
  CompletableFuture<Integer> register(List<Scoring> indexes, List<Integer> marks, long number) {
    int mark = timed(1 + Math.floorMod(number, MARKS), indexes);
    String key = key(indexes, mark);
    return notes()
        .remember("mark " + mark, key.getBytes(UTF_8))
        .thenCompose(
            outcome ->
                outcome == KeptNotes.Outcome.KEY_TAKEN
                    ? CompletableFuture.completedFuture(outcome)
                    : notes().remember(key, COMBINATIONS.encode(new Combination(marks))))
        .thenCompose(
            outcome ->
                outcome == KeptNotes.Outcome.KEY_TAKEN
                    ? register(indexes, marks, number + 1)
                    : CompletableFuture.completedFuture(mark));
  }

  private static String key(List<Scoring> indexes, int mark) {
    return mark + " of " + indexes.stream().map(each -> each.index.id()).toList();
  }

  private CompletableFuture<Pinned> registered(List<Scoring> indexes, int mark, Plan plan) {
    return notes()
        .find(key(indexes, mark))
        .thenApply(note -> COMBINATIONS.decode(note.orElseThrow(CursorWeights::expired)).marks)
        .thenCompose(
            marks ->
                Futures.all(
                    IntStream.range(0, marks.size())
                        .mapToObj(i -> find(indexes.get(i), marks.get(i)))
                        .toList()))
        .thenApply(found -> pinned(mark, indexes, found, plan));
  }

  private StatisticsClient of(IndexInfo index) {
    return statistics.of(Edition.searched(index));
  }
}
