package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static io.evenkeel.sim.cluster.SnapshotRun.REPOSITORY;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.snapshot.blob.FolderBlobs;
import io.evenkeel.testing.KnownBug;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the API should answer, where an open bug makes it answer otherwise. */
class OpenBugsOfTheApiTest {
  @Test
  @KnownBug(value = "moment-during-a-restore-is-refused", failsAt = "another index had its name")
  void aMomentDuringARestoreInPlaceCanBeRestored() {
    play(
        run -> {
          assertThat(run.send("PUT", "/firms/_doc/1", "{}").status()).isEqualTo(201);
          run.begin("1s");
          run.ok("DELETE", "/jobs", "");
          run.ok("POST", REPOSITORY + "/s/_restore", "{'indices': 'jobs'}");
          run.pass(15);
          long moment = run.ok("GET", "/jobs/_settings", "").findPath("creation_date").asLong() + 1;

          Answer answer =
              run.send(
                  "POST",
                  REPOSITORY + "/s/_restore?wait_for_completion",
                  "{'rename_pattern': '(.+)', 'rename_replacement': 'copy-$1', 'until': %d}"
                      .formatted(moment));

          assertThat(answer.status()).as("%s", answer).isEqualTo(200);
          assertThat(run.ok("GET", "/copy-firms/_count", "").path("count").asInt()).isOne();
        });
  }

  @Test
  @KnownBug(value = "empty-readonly-folder-fails-status", failsAt = "the status of all snapshots")
  void anEmptyReadonlyFolderHidesNoOtherRepositorysStatus() {
    play(
        run -> {
          run.begin("1s");
          assertThat(((FolderBlobs) run.blobs()).root().resolveSibling("theirs").toFile().mkdir())
              .isTrue();
          run.ok(
              "PUT",
              "/_snapshot/theirs",
              "{'type': 'fs', 'settings': {'location': 'theirs', 'readonly': true}}");

          Answer answer = run.send("GET", "/_snapshot/_status", "");

          assertThat(answer.status()).as("the status of all snapshots: %s", answer).isEqualTo(200);
        });
  }

  @Test
  @KnownBug(value = "small-facet-refused", failsAt = "too_many_buckets_exception")
  void aSmallFacetInOrderOfAMetricMayShowEmptyBuckets() {
    play(
        run -> {
          run.ok(
              "PUT",
              "/new",
              "{'mappings': {'properties': {'firm': {'type': 'keyword'}, 'pay': {'type': 'long'}}}}");
          run.ok(
              "POST",
              "/new/_bulk?refresh",
              IntStream.range(0, 3_000)
                  .mapToObj(
                      n ->
                          "{'index': {'_id': '%d'}}\n{'firm': 'f%d', 'pay': %d}\n"
                              .formatted(n, n, n))
                  .collect(joining()));
          String bands =
              IntStream.range(0, 200).mapToObj(n -> "{'from': " + n + "}").collect(joining(","));

          Answer answer =
              run.send(
                  "POST",
                  "/new/_search",
                  """
                  {'size': 0, 'aggs': {'best': {
                    'terms': {'field': 'firm', 'size': 3, 'min_doc_count': 0, 'order': {'most': 'desc'}},
                    'aggs': {'most': {'max': {'field': 'pay'}}, 'bands': {'range': {'field': 'pay', 'ranges': [%s]}}}}}}"""
                      .formatted(bands));

          assertThat(answer.status()).as("%s", answer).isEqualTo(200);
          assertThat(answer.json().at("/aggregations/best/buckets"))
              .extracting(bucket -> bucket.path("key").asText())
              .containsExactly("f2999", "f2998", "f2997");
        });
  }

  @Test
  @KnownBug(value = "plane-distance-is-an-arc", failsAt = "kilometres along the parallel")
  void aPlaneDistanceIsMeasuredOnAPlane() {
    play(
        run -> {
          run.ok("PUT", "/new", "{'mappings': {'properties': {'at': {'type': 'geo_point'}}}}");
          assertThat(run.send("PUT", "/new/_doc/1?refresh", "{'at': '60,90'}").status())
              .isEqualTo(201);

          var hits =
              run.ok(
                      "POST",
                      "/new/_search",
                      "{'sort': [{'_geo_distance': {'at': '60,0', 'unit': 'km', 'distance_type': 'plane'}}]}")
                  .at("/hits/hits");

          assertThat(hits).hasSize(1);
          assertThat(hits.at("/0/sort/0").asDouble())
              .as("kilometres along the parallel")
              .isBetween(5_000.0, 5_010.0);
        });
  }
}
