package io.evenkeel.tools.simulate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.tools.client.ClientJson;
import org.junit.jupiter.api.Test;

class LiveSearchesTest {
  @Test
  void aListingDoubledOrDroppedInTheTotalTheHitsOrAFacetIsCaught() {
    assertThat(isRight(2, 4, 1)).isTrue();
    assertThat(isRight(3, 4, 1)).isFalse();
    assertThat(isRight(2, 3, 1)).isFalse();
    assertThat(isRight(2, 4, 2)).isFalse();
  }

  private static boolean isRight(int total, int secondHit, int inFirstLot) {
    String answer =
        """
        {"hits": {"total": {"value": %d}, "hits": [{"_id": "3"}, {"_id": "%d"}]},
         "aggregations": {"lots": {"buckets": [
           {"key": "lot0", "doc_count": %d}, {"key": "lot3", "doc_count": 1}]}}}"""
            .formatted(total, secondHit, inFirstLot);
    return LiveSearches.isRight(ClientJson.parse(answer.getBytes(UTF_8)), new long[] {3, 4});
  }
}
