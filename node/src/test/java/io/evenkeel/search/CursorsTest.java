package io.evenkeel.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.index.Recheck;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.query.ScoreBasis;
import io.evenkeel.query.ScoreMarks;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.Hit;
import io.evenkeel.runtime.Address;
import io.evenkeel.schema.Editions;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.statistics.Statistics;
import io.evenkeel.statistics.StatisticsClients;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CursorsTest {
  private static final float SCORE = 7.654321f;
  private static final int VERSION = 0xFFFFFF;
  private static final String MAPPINGS =
      "{\"mappings\": {\"properties\": {\"posted\": {\"type\": \"date\"}}}}";
  private static final IndexInfo INDEX =
      new IndexInfo(1, "jobs", Schema.define(MAPPINGS.getBytes(UTF_8)), 1, 0);

  @Test
  void aScoreSentBackAsTextGivesTheVersionAndTheExactScore() {
    var hit = new Hit("a", 0, 1, 1, 0, SCORE, List.of(SortValue.ofDouble(SCORE)));
    double shown =
        Cursors.marked(after(0), hit, new Cursors.Mark(VERSION, null)).sort().getFirst().asDouble();

    Plan next = after(Double.parseDouble(Double.toString(shown)));

    assertThat(Cursors.markIn(next, false)).isEqualTo(VERSION);
    assertThat(Cursors.unmarked(next).after()).isEqualTo(hit.sort());
  }

  @Test
  void aScoreCopiedFromTheHitItselfStillPages() {
    Plan next = after(7.654321);
    assertThat(Cursors.markIn(next, false)).isZero();
    assertThat(Cursors.unmarked(next).after()).containsExactly(SortValue.ofDouble(SCORE));
  }

  @Test
  void noScoreThatIsPrintedAsAFloatIsTakenForAMark() {
    new SplittableRandom(1)
        .doubles(10_000, 0.01, 50)
        .map(score -> Double.parseDouble(Float.toString((float) score)))
        .forEach(score -> assertThat(Cursors.markIn(after(score), true)).isZero());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'function_score': {'gauss': {'posted': {'origin': 'now-1h', 'scale': '7d'}}}}",
        "{'function_score': {'random_score': {}}}",
        "{'function_score': {'functions': [{'weight': 2, 'filter': FRESH}]}}",
        "{'boosting': {'positive': {'match_all': {}}, 'negative': FRESH, 'negative_boost': 0.5}}",
        "{'bool': {'must': {'match_all': {}}, 'should': FRESH}}"
      })
  void aCursorKeepsTheTimeOfItsScoresOrIsRefused(String query) {
    SearchRequest first = parse(query, "", 0);
    int mark = markOf(first);
    String cursor = ", 'search_after': [%s, 'a']".formatted(ScoreMarks.marked(SCORE, mark));

    for (int minutes = -2; minutes <= 26; minutes++) {
      SearchRequest next = parse(query, cursor, minutes);
      assertThat(next.plan().query()).isEqualTo(first.plan().query());
      assertThat(markOf(next)).isEqualTo(mark);
    }
    assertThat(parse(query, "", 2).plan().query()).isNotEqualTo(first.plan().query());
    for (int minutes = 28; minutes < 200; minutes++) {
      SearchRequest late = parse(query, cursor, minutes);
      assertThatThrownBy(() -> markOf(late)).hasMessageContaining("too long ago");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"FRESH", "{'bool': {'filter': FRESH}}", "{'bool': {'should': FRESH}}"})
  void whatDecidesMatchesFollowsTheRealTime(String query) {
    assertThat(parse(query, "", 0).basis().period()).isZero();
    assertThat(parse(query, "", 1).plan().query()).isNotEqualTo(parse(query, "", 0).plan().query());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'function_score': {DECAY}}, 'min_score': 0.1",
        "{'function_score': {DECAY, 'min_score': 0.1}}",
        "{'function_score': {DECAY, 'min_score': 0.1}}, 'min_score': 0.2",
        "{'bool': {'must': {'match_all': {}}, 'should': {'function_score': {DECAY, '_name': 'a'}}}}",
        "{'bool': {'must': {'match_all': {}}, 'should': {'bool': {'must': FRESH, '_name': 'a'}}}}"
      })
  void aClockThatAlsoDecidesMatchesMovesNoScoreBetweenPages(String shape) {
    String query = shape.replace("DECAY", "'exp': {'posted': {'scale': '1d'}}");
    SearchRequest first = parse(query, "", 0);
    float score = hitOfYesterday(first).score();
    String cursor = ", 'search_after': [%s, '']".formatted(ScoreMarks.marked(score, markOf(first)));

    assertThat(hitOfYesterday(parse(query, cursor, 10)).score()).isEqualTo(score);
  }

  @Test
  void aMinScoreGoesByTheRealTime() {
    String query = "{'bool': {'must': {'match_all': {}}, 'should': FRESH}}, 'min_score': 1.5";

    assertThat(hitOfYesterday(parse(query, "", 0))).isNotNull();
    assertThat(hitOfYesterday(parse(query, "", 1))).isNull();
  }

  @Test
  void noMarkStandsForTwoKeptVersionsAsFieldsAreAdded() {
    var marks = new HashSet<Integer>();
    for (int field = 0; field < 1000; field++) {
      var scoring = new CursorWeights.Scoring(INDEX, new ScoreBasis(field, true, 0));
      for (int version = 1; version <= 256; version++) {
        marks.add(CursorWeights.mark(scoring, version));
      }
    }

    assertThat(marks.size()).as("the distinct marks").isEqualTo(256_000);
  }

  @Test
  void theMarkOfASearchOfSeveralIndexesNamesNoVersionOfOne() {
    var scoring = new CursorWeights.Scoring(INDEX, new ScoreBasis(0, true, 0));

    assertThat(
            IntStream.rangeClosed(1, 65_536)
                .map(mark -> CursorWeights.versionOf(scoring, ScoreMarks.of(mark, 0)))
                .distinct())
        .containsExactly(0);
  }

  @Test
  void norDoTwoSetsOfIndexesShareAMark() {
    var world = new SimWorld(1);
    SimNode node = world.boot(new Address("router", 1));
    var maps = new LocalCoordinator(ClusterMap.EMPTY, world::nowNanos);
    var weights = new CursorWeights(new StatisticsClients(node, node.calls(), maps, Set::of, node));
    var other =
        new CursorWeights.Scoring(
            new IndexInfo(2, "other", INDEX.definition(), 1, 0), new ScoreBasis(0, true, 0));

    assertThat(weights.register(List.of(scoring(INDEX.definition())), List.of(1), 7).resultNow())
        .isNotEqualTo(weights.register(List.of(other), List.of(1), 7).resultNow());
  }

  @Test
  void newSynonymsAgeAMarkByOneStride() {
    String settings =
        """
        {"settings": {"analysis": {
          "filter": {"same": {"type": "synonym_graph", "synonyms": ["nurse, %s"]}},
          "analyzer": {"asking": {"tokenizer": "standard", "filter": ["same"]}}}}}""";
    String before = Schema.define(settings.formatted("rn").getBytes(UTF_8));
    String changed =
        Editions.begin(
            Schema.parse(before), StrictJson.stored(settings.formatted("carer")), 2, 0, 17);

    assertThat(CursorWeights.versionOf(scoring(changed), CursorWeights.mark(scoring(before), 9000)))
        .isEqualTo(9000 - Statistics.VERSION_STRIDE);
  }

  @Test
  void soDoesARespelledWord() {
    var respelled = new CursorWeights.Scoring(INDEX, new ScoreBasis(0, true, 0, true));

    assertThat(
            CursorWeights.versionOf(
                respelled, CursorWeights.mark(scoring(INDEX.definition()), 9000)))
        .isEqualTo(9000 - Statistics.VERSION_STRIDE);
  }

  @ParameterizedTest
  @ValueSource(floats = {SCORE, 1, 2, -1, Float.MIN_VALUE, Float.MIN_NORMAL, Float.MAX_VALUE, 0})
  void aMarkNamesItsVersionAndLeavesItsScore(float score) {
    var random = new SplittableRandom(2);
    for (int i = 0; i < 2000; i++) {
      long period = score == 0 || i % 4 < 2 ? 15_000_000 + i : 0;
      var scoring = new CursorWeights.Scoring(INDEX, new ScoreBasis(i, true, period));
      int version = 1 + random.nextInt(VERSION);
      double shown = ScoreMarks.marked(score, CursorWeights.mark(scoring, version));

      assertThat((float) shown).isEqualTo(score);
      assertThat(CursorWeights.versionOf(scoring, ScoreMarks.in(shown, period != 0)))
          .isEqualTo(version);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {13, 14, 15, 16})
  void aScoreThatHasLostDigitsNamesNoOtherKeptVersion(int digits) {
    CursorWeights.Scoring scoring = scoring(INDEX.definition());
    for (int version = 5000; version < 5256; version++) {
      double shown = ScoreMarks.marked(SCORE, CursorWeights.mark(scoring, version));
      double sent = new BigDecimal(shown).round(new MathContext(digits)).doubleValue();
      int named = CursorWeights.versionOf(scoring, ScoreMarks.in(sent, false));

      assertThat(named == version || Math.abs(named - version) > 256)
          .as("%d for %d", named, version)
          .isTrue();
    }
  }

  private static CursorWeights.Scoring scoring(String definition) {
    return new CursorWeights.Scoring(
        new IndexInfo(1, "jobs", definition, 1, 0), new ScoreBasis(0, true, 0));
  }

  private static Hit hitOfYesterday(SearchRequest search) {
    byte[] source =
        "{\"posted\": %d}".formatted(Duration.ofDays(19_999).toMillis()).getBytes(UTF_8);
    var listing = new Listing(1, 0, "a", source, 1, false, 0, 1, 1, new Owner(0, 0, 0));
    return Recheck.hit(Schema.parse(INDEX.definition()), Cursors.unmarked(search.plan()), listing);
  }

  private static SearchRequest parse(String query, String cursor, int minutes) {
    String body =
        "{'sort': ['_score', '_id'], 'query': %s%s}"
            .formatted(query, cursor)
            .replace("FRESH", "{'range': {'posted': {'gte': 'now-1d'}}}");
    long nowMillis = Duration.ofDays(20_000).plusMinutes(minutes).toMillis();
    return new SearchParser("jobs", Schema.parse(INDEX.definition()), new NoStatistics(), nowMillis)
        .search(body.replace('\'', '"').getBytes(UTF_8), Map.of());
  }

  private static int markOf(SearchRequest search) {
    return CursorWeights.unweighedMark(
        List.of(new CursorWeights.Scoring(INDEX, search.basis())), search.plan());
  }

  private static Plan after(double score) {
    return new Plan(
        Node.ALL,
        null,
        List.of(new SortKey.Score(true)),
        List.of(SortValue.ofDouble(score)),
        10,
        true,
        List.of());
  }
}
