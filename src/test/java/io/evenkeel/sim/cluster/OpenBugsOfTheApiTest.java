package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.testing.KnownBug;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the API should answer, where an open bug makes it answer otherwise. */
class OpenBugsOfTheApiTest {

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
}
