package io.evenkeel.rest.document;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.RestResponse;
import io.evenkeel.replication.Condition;
import io.evenkeel.rest.Shards;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteResponseTest {
  @Test
  void aSavedWriteWhoseRefreshTimedOutStillCountsItsCopies() throws IOException {
    var receipt =
        new WriteResponse(
            List.of(new Action(Action.Type.INDEX, "jobs", "a", Condition.NONE, Action.NO_BODY, 0)),
            List.of(new ActionResult.Done("jobs", 201, "created", 1, 0, 1, 3, null)),
            true,
            IntStream.range(0, 3).mapToObj(i -> new Shards.Failure(i, "s" + i, "late")).toList());
    var bytes = new ByteArrayOutputStream();
    try (var json = Json.MAPPER.createGenerator(bytes)) {
      ((RestResponse.OfJson) receipt.single()).body().writeTo(json);
    }

    JsonNode reply = Json.parseObject(bytes.toByteArray());
    assertThat(reply.at("/_shards/successful").asInt()).isEqualTo(3);
    assertThat(reply.at("/_shards/failures").findValuesAsText("node")).contains("s0", "s1", "s2");
    assertThat(reply.has("forced_refresh")).isFalse();
  }
}
