package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.Caller;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** At the oldest feature level, nothing is stored that the release before could not read. */
class WritingInAnUpgradeTest {
  private static final String TYPED = "{'type': 'search_as_you_type', 'doc_values': false}";

  @Test
  void aMappingThatOnlyThisReleaseReadsWaitsForTheLevel() {
    String[] requests = {
      "PUT /a/_mapping {'properties': {'s': %s}}".formatted(TYPED),
      "PUT /a/_mapping {'properties': {'t': {'type': 'text', 'fields': {'s': %s}}}}"
          .formatted(TYPED),
      "PUT /b {'mappings': {'dynamic_templates': [{'all': {'mapping': %s}}]}}".formatted(TYPED),
      "PUT /c {'mappings': {'properties': {'s': {'type': 'search_as_you_type'}}}}"
    };

    assertThat(statuses(SeededRun::atOldestLevel, requests)).containsExactly(400, 400, 400, 200);
    assertThat(statuses(run -> run, requests)).containsOnly(200);
  }

  @Test
  void soDoesAPointInDottedKeysButNothingThatTheReleaseBeforeTakes() {
    String[] requests = {
      "PUT /a/_doc/1 {'place.lat': 50, 'place.lon': 8}",
      "PUT /a/_doc/2 {'hint.input': 'nurse', 'hint.weight': 3, 'lax.lat': 50, 'lax.lon': 8}",
      "PUT /a/_doc/3 {'place': {'lat': 50, 'lon': 8}, 'hint.input': 'nurse', 'pay.gte': 1, 'x.y': 2}"
    };

    assertThat(statuses(SeededRun::atOldestLevel, requests)).containsExactly(400, 201, 201);
    assertThat(statuses(run -> run, requests)).containsOnly(201);
  }

  private static List<Integer> statuses(UnaryOperator<SeededRun> level, String... requests) {
    var statuses = new ArrayList<Integer>();
    var script =
        new BackupScript(
            run -> {
              run.ok(
                  Caller.LOCAL,
                  "PUT /a {'mappings': {'properties': {'place': {'type': 'geo_point'}, 'lax': {'type': 'geo_point', 'ignore_malformed': true}, 'hint': {'type': 'completion'}, 'pay': {'type': 'integer_range'}}}}");
              for (String request : requests) {
                statuses.add(run.send(0, Caller.LOCAL, request).get().status());
              }
            });
    level.apply(script).run();
    return statuses;
  }
}
