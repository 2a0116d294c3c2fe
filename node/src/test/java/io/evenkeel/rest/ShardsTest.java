package io.evenkeel.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.Json;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardsTest {
  @Test
  void aWritesFailuresHaveTheNamesThatBothJavaClientsRequire() throws IOException {
    var text = new StringWriter();
    try (var json = Json.MAPPER.createGenerator(text)) {
      json.writeStartObject();
      new Shards(3, 3, List.of(new Shards.Failure(1, "server-1", "late")))
          .write(json, "jobs", false);
      json.writeEndObject();
    }

    assertThat(Json.MAPPER.readTree(text.toString()).at("/_shards/failures/0").fieldNames())
        .toIterable()
        .contains("_index", "_shard", "_node", "status", "primary", "shard", "reason");
  }
}
