package io.evenkeel.tools.bench.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.corpus.Search;

/** A search, when it was sent and answered on {@link System#nanoTime}, and the reply's body. */
public record TimedReply(Search search, long sentNanos, long receivedNanos, JsonNode body) {
  /** Whether a reply claims to cover every listing. */
  public static boolean isComplete(JsonNode body) {
    JsonNode shards = body.path("_shards");
    return !body.path("timed_out").asBoolean()
        && shards.path("failed").asInt() == 0
        && shards.path("successful").asInt() == shards.path("total").asInt()
        && body.path("hits").path("total").path("relation").asText().equals("eq");
  }

  public static long total(JsonNode body) {
    return body.path("hits").path("total").path("value").asLong(-1);
  }

  JsonNode hits() {
    return body.path("hits").path("hits");
  }
}
