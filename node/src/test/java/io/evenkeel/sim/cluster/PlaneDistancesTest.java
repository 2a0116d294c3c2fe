package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** From 60°N 0°E, "east" is nearer than "south" along the arc, and farther on a plane. */
class PlaneDistancesTest {
  @Test
  void aSortMeasuresAsItIsAsked() {
    play(
        run -> {
          load(run);

          assertThat(sorted(run, "'at': '60,0'")).containsExactly("east 4605", "south 4781");
          for (String origins :
              List.of(
                  "'at': '60,0'",
                  "'at': ['60,0', '-80,0']",
                  "'sites.at': '60,0', 'nested': {'path': 'sites'}")) {
            assertThat(sorted(run, origins + ", 'distance_type': 'plane'"))
                .containsExactly("south 4781", "east 5004");
          }
        });
  }

  @Test
  void thePlaneGoesTheShortWayRound() {
    play(
        run -> {
          load(run);

          assertThat(sorted(run, "'at': '60,-180', 'distance_type': 'plane'"))
              .startsWith("east 5004");
        });
  }

  @Test
  void ringsMeasureAsTheyAreAsked() {
    play(
        run -> {
          load(run);

          var answer =
              run.ok(
                  "POST",
                  "/new/_search",
                  """
                  {'aggs': {'rings': {'geo_distance': {
                    'field': 'at', 'origin': '60,0', 'unit': 'km', 'distance_type': 'plane',
                    'ranges': [{'to': 4700}, {'from': 4700, 'to': 5000}, {'from': 5000}]}}}}""");
          assertThat(answer.at("/aggregations/rings/buckets"))
              .extracting(bucket -> bucket.path("doc_count").asInt())
              .containsExactly(0, 1, 1);
        });
  }

  private static void load(BackupScript run) {
    run.ok(
        "PUT",
        "/new",
        """
        {'mappings': {'properties': {'at': {'type': 'geo_point'},
          'sites': {'type': 'nested', 'properties': {'at': {'type': 'geo_point'}}}}}}""");
    run.ok(
        "POST",
        "/new/_bulk?refresh",
        """
        {'index': {'_id': 'east'}}
        {'at': '60,90', 'sites': {'at': '60,90'}}
        {'index': {'_id': 'south'}}
        {'at': '17,0', 'sites': {'at': '17,0'}}
        """);
  }

  private static List<String> sorted(BackupScript run, String options) {
    return run.ok(
            "POST",
            "/new/_search",
            "{'sort': {'_geo_distance': {'unit': 'km', %s}}}".formatted(options))
        .at("/hits/hits")
        .valueStream()
        .map(hit -> hit.path("_id").asText() + " " + Math.round(hit.at("/sort/0").asDouble()))
        .toList();
  }
}
