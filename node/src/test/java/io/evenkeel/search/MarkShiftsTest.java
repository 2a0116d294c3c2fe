package io.evenkeel.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapHistory;
import io.evenkeel.query.ScoreBasis;
import io.evenkeel.runtime.Address;
import io.evenkeel.schema.Editions;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.search.CursorWeights.Scoring;
import io.evenkeel.statistics.Statistics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MarkShiftsTest {
  private static final String SETTINGS =
      """
      {"settings": {"analysis": {
        "filter": {"same": {"type": "synonym_graph", "synonyms": ["nurse, %s"]}},
        "analyzer": {"asking": {"tokenizer": "standard", "filter": ["same"]}}}}}""";

  private long nowNanos;
  private final Maps maps = new Maps();
  private final MarkShifts shifts = new MarkShifts(() -> nowNanos, maps);
  private final String definition = Schema.define(SETTINGS.formatted("rn").getBytes(UTF_8));

  private final class Maps extends MapHistory {
    Maps() {
      super(() -> nowNanos);
    }

    void rise(int level) {
      Map<String, String> registry = Map.of("feature-level", Integer.toString(level));
      advance(
          new ClusterMap(level, List.of(), List.of(), List.of(), List.of(), null, registry, null));
    }

    @Override
    public void heard(Address from, long version) {}
  }

  @Test
  void newSynonymsShiftAMarkByOneStride() {
    maps.rise(MarkShifts.LEVEL);
    String changed =
        Editions.begin(
            Schema.parse(definition),
            StrictJson.stored(SETTINGS.formatted("carer")),
            2,
            0,
            MarkShifts.LEVEL);

    assertThat(shifts.given(scoring(changed)) - shifts.given(scoring(definition)))
        .isEqualTo(Statistics.VERSION_STRIDE);
  }

  @Test
  void aCursorFromBeforeTheLevelRoseIsTakenForAWhile() {
    Scoring scoring = scoring(definition);
    maps.rise(MarkShifts.LEVEL - 1);
    long before = shifts.given(scoring);
    maps.rise(MarkShifts.LEVEL);
    assertThat(shifts.given(scoring)).as("for routers that have yet to hear").isEqualTo(before);

    nowNanos += Duration.ofMinutes(29).toNanos();
    long after = shifts.given(scoring);
    assertThat(shifts.taken(scoring)).containsExactly(after, before).doesNotHaveDuplicates();

    nowNanos += Duration.ofMinutes(2).toNanos();
    assertThat(shifts.taken(scoring)).containsExactly(after);
  }

  /** The level rises as soon as the last old router has stopped. */
  @Test
  void aRouterThatStartsJustAfterTheRiseTakesTheOthersCursors() {
    Scoring scoring = scoring(definition);
    maps.rise(MarkShifts.LEVEL - 1);
    maps.rise(MarkShifts.LEVEL);
    var late = new MarkShifts(() -> nowNanos, maps);

    assertThat(late.taken(scoring)).contains(shifts.given(scoring));
    assertThat(shifts.taken(scoring)).contains(late.given(scoring));
    nowNanos += Duration.ofMinutes(31).toNanos();
    assertThat(late.taken(scoring)).containsExactly(shifts.given(scoring));
  }

  private static Scoring scoring(String definition) {
    return new Scoring(new IndexInfo(1, "jobs", definition, 1, 0), new ScoreBasis(0, true, 0));
  }
}
