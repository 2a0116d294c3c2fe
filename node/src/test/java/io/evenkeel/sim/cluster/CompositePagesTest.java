package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompositePagesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'calendar_interval': 'day', 'offset': '+6h'",
        "'calendar_interval': 'hour', 'order': 'desc'",
        "'calendar_interval': 'day'"
      })
  void pagesCountEachListingOnceThoughTheFormatDropsTheHours(String interval) {
    play(
        run -> {
          load(run);
          String source =
              "{'date_histogram': {'field': 'at', 'format': 'yyyy-MM-dd', %s}}".formatted(interval);
          var counts = new ArrayList<Integer>();

          JsonNode page = page(run, source, "null");
          while (page.has("after_key") && counts.size() < 9) {
            counts.add(page.at("/buckets/0/doc_count").asInt());
            page = page(run, source, page.get("after_key").toString());
          }

          assertThat(counts.stream().mapToInt(count -> count).sum()).as("%s", counts).isEqualTo(3);
        });
  }

  @Test
  void aDescendingPageAfterAValueInsideABucketStartsWithThatBucket() {
    play(
        run -> {
          load(run);
          String source = "{'histogram': {'field': 'pay', 'interval': 10, 'order': 'desc'}}";

          assertThat(page(run, source, "{'s': 22}").at("/after_key/s").asInt()).isEqualTo(20);
          assertThat(page(run, source, "{'s': 20}").at("/after_key/s").asInt()).isEqualTo(10);
        });
  }

  private static void load(BackupScript run) {
    run.ok(
        "POST",
        "/new/_bulk?refresh",
        """
        {'index': {}}
        {'at': '2024-01-01T12:00:00Z', 'pay': 10}
        {'index': {}}
        {'at': '2024-01-02T12:00:00Z', 'pay': 20}
        {'index': {}}
        {'at': '2024-01-02T15:00:00Z', 'pay': 30}
        """);
  }

  private static JsonNode page(BackupScript run, String source, String after) {
    return run.ok(
            "POST",
            "/new/_search",
            "{'aggs': {'c': {'composite': {'size': 1, 'sources': [{'s': %s}]%s}}}}"
                .formatted(source, after.equals("null") ? "" : ", 'after': " + after))
        .at("/aggregations/c");
  }
}
