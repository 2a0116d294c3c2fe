package io.evenkeel.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.query.SearchParser;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.schema.Schema;
import io.evenkeel.tools.corpus.Corpus;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlanCostTest {
  private final Schema schema =
      Schema.parse(Schema.define(("{\"mappings\":" + Corpus.mapping() + "}").getBytes(UTF_8)));

  @Test
  void aSeekersListOfSeenJobsLeavesASearchCheapUnlessItIsLong() {
    assertThat(isCostlyLeavingOut(50)).isFalse();
    assertThat(isCostlyLeavingOut(130)).isTrue();
  }

  private boolean isCostlyLeavingOut(int count) {
    String ids =
        IntStream.range(0, count).mapToObj(id -> "\"job-" + id + "\"").collect(joining(","));
    String body =
        """
        {"query": {"bool": {
          "must": {"multi_match": {"query": "a b c d e", "fields": ["title", "description"]}},
          "should": {"match_phrase": {"description": "f g h i j k"}},
          "must_not": {"ids": {"values": [%s]}}}}}
        """
            .formatted(ids);
    var parser = new SearchParser("jobs", schema, new NoStatistics(), 0);
    return PlanCost.isCostly(parser.search(body.getBytes(UTF_8), Map.of()).plan());
  }
}
