package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeFacetBoundsTest {
  @ParameterizedTest
  @CsvSource({
    "range, n, 17280000000000003, 17280000000000003",
    "range, n, -17280000000000005, -17280000000000005",
    "range, n, 9223372036854775806, 9223372036854775806",
    "range, d, 1700000003, 1700000003000",
    "date_range, d, 1700000003, 1700000003"
  })
  void aValueAtABoundIsInTheUpperBucket(String facet, String field, long value, long bound) {
    play(
        run -> {
          run.ok(
              "PUT",
              "/new",
              "{'mappings': {'properties': {'d': {'type': 'date', 'format': 'epoch_second'}}}}");
          run.send("PUT", "/new/_doc/1", "{'%s': %d}".formatted(field, value - 4096));
          run.send("PUT", "/new/_doc/2?refresh", "{'%s': %d}".formatted(field, value));
          String search =
              "{'aggs': {'a': {'%s': {'field': '%s', 'ranges': [{'to': %d}, {'from': %d}]}}}}"
                  .formatted(facet, field, bound, bound);

          assertThat(run.ok("POST", "/new/_search", search).findValuesAsText("doc_count"))
              .containsExactly("1", "1");
        });
  }

  @Test
  void soIsTheValueThatStandsInForAMissingFloat() {
    play(
        run -> {
          run.ok("PUT", "/new", "{'mappings': {'properties': {'f': {'type': 'float'}}}}");
          run.ok("POST", "/new/_bulk?refresh", "{'index': {}}\n{'f': 0.3}\n{'index': {}}\n{}\n");
          String search =
              "{'aggs': {'a': {'range': {'field': 'f', 'missing': 0.3, 'ranges': [{'to': 0.3}, {'from': 0.3}]}}}}";

          assertThat(run.ok("POST", "/new/_search", search).findValuesAsText("doc_count"))
              .containsExactly("0", "2");
        });
  }

  @Test
  void aDatePastAllLongsIsRefused() {
    play(
        run -> {
          run.ok("PUT", "/new", "{'mappings': {'properties': {'d': {'type': 'date'}}}}");
          String search =
              "{'aggs': {'a': {'date_range': {'field': 'd', 'ranges': [{'to': 1e19}]}}}}";

          assertThat(run.send("POST", "/new/_search", search).status()).isEqualTo(400);
        });
  }
}
