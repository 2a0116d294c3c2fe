package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.testing.StubServer;
import io.evenkeel.testing.StubServer.Reply;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.client.Request;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BulkSenderTest {
  private final Map<String, String> stored = new ConcurrentHashMap<>();
  private final Map<String, Integer> versions = new ConcurrentHashMap<>();
  private final Set<String> seen = new HashSet<>();
  private final ByteArrayOutputStream errors = new ByteArrayOutputStream();
  private final RowTally tally = new RowTally(new PrintStream(errors, true, UTF_8));
  private int requests;

  @Test
  void theLastRowOfAnIdWinsThroughRefusalsAndUnknownOutcomes() throws IOException {
    var expected = new HashMap<String, String>();
    try (var server = new StubServer((_, body) -> bulk(body));
        var client = new ClusterClient(Endpoint.of(List.of(server.url())))) {
      var lanes = new Lanes(sender(client)::send, 3);
      for (int line = 0; line < 7000; line++) {
        String source = line % 7 == 0 ? "busy-" + line : "row-" + line;
        lanes.add(item(line, "id-" + line % 101, source));
        expected.put("id-" + line % 101, source);
      }
      lanes.finish();
    }

    assertThat(stored).isEqualTo(expected);
    assertThat(tally.loaded()).isEqualTo(7000);
    assertThat(tally.refused()).isZero();
  }

  @Test
  void aRowThatSpoilsItsWholeRequestIsFoundAndTheOthersLoad() throws IOException {
    try (var server = new StubServer((_, body) -> bulk(body));
        var client = new ClusterClient(Endpoint.of(List.of(server.url())))) {
      sender(client)
          .send(
              List.of(
                  item(1, "a", "x"),
                  item(2, "b", "poison"),
                  item(3, "c", "bad"),
                  item(4, "d", "y")));
    }

    assertThat(stored).containsOnlyKeys("a", "d");
    assertThat(errors.toString(UTF_8).lines())
        .containsExactly("Line 2 was not loaded: too large", "Line 3 was not loaded: bad value");
  }

  @Test
  void aRowThatWasRefusedAndThenReplacedAListingIsCountedAsThat() throws IOException {
    stored.put("a", "old");
    requests = 1;
    try (var server = new StubServer((_, body) -> bulk(body));
        var client = new ClusterClient(Endpoint.of(List.of(server.url())))) {
      sender(client).send(List.of(item(1, "a", "busy")));
    }

    assertThat(tally.describe()).isEqualTo("0 new, 1 replaced a listing with the same id");
  }

  @ParameterizedTest
  @EnumSource(Failure.class)
  void aRouterThatTimedOutTakesOverWhenTheOtherFails(Failure failure) throws IOException {
    var thaw = new CompletableFuture<Reply>();
    try (var thawed =
            new StubServer((path, body) -> path.startsWith("/jobs/_") ? bulk(body) : thaw.join());
        var failing =
            new StubServer(
                (path, body) ->
                    switch (path) {
                      case "/" -> Reply.json(200, "{}");
                      case "/jobs/_mget" -> read(body);
                      default -> failure.reply();
                    });
        var client = new ClusterClient(Endpoint.of(List.of(thawed.url(), failing.url())))) {
      try {
        Request hasty = Request.get("/jobs").withTimeout(Duration.ofSeconds(1));
        assertThatThrownBy(() -> client.send(hasty)).isInstanceOf(CommandException.class);
      } finally {
        thaw.complete(Reply.json(200, "{}"));
      }

      sender(client).send(List.of(item(1, "a", "x")));
    }

    assertThat(stored).containsOnlyKeys("a");
  }

  enum Failure {
    HANGS_UP,
    BAD_GATEWAY,
    REFUSES_EACH_ROW;

    Reply reply() {
      return switch (this) {
        case HANGS_UP -> throw new IllegalStateException("the stub closes the connection");
        case BAD_GATEWAY -> Reply.json(502, "{}");
        case REFUSES_EACH_ROW -> Reply.json(200, "{\"items\": [{\"index\": {\"status\": 503}}]}");
      };
    }
  }

  private BulkSender sender(ClusterClient client) {
    return new BulkSender(new TargetIndex(client, "jobs"), BulkSender.Purpose.FEED, tally);
  }

  private static BulkItem item(int line, String id, String source) {
    return new BulkItem(line, id, BulkItem.Guard.NONE, 0, ClientJson.bytes(Map.of("text", source)));
  }

  private Reply read(String body) {
    ObjectNode reply = ClientJson.object();
    for (JsonNode id : ClientJson.parse(body.getBytes(UTF_8)).get("ids")) {
      String text = stored.get(id.asText());
      ObjectNode doc = reply.withArrayProperty("docs").addObject().put("found", text != null);
      doc.put("_version", versions.get(id.asText())).putObject("_source").put("text", text);
    }
    return Reply.json(200, reply);
  }

  /** Refuses a busy row once, and loses every fourth reply after storing its rows. */
  private Reply bulk(String body) {
    if (body.startsWith("{\"ids\"")) {
      return read(body);
    }
    if (body.contains("poison")) {
      return Reply.json(413, "{\"error\":{\"reason\":\"too large\"}}");
    }
    ObjectNode reply = ClientJson.object();
    ArrayNode items = reply.putArray("items");
    List<String> lines = body.lines().toList();
    for (int i = 0; i < lines.size(); i += 2) {
      String id = ClientJson.parse(lines.get(i).getBytes(UTF_8)).findValue("_id").asText();
      String source = ClientJson.parse(lines.get(i + 1).getBytes(UTF_8)).get("text").asText();
      ObjectNode result = items.addObject().putObject("index");
      if (source.equals("bad")) {
        result.put("status", 400).putObject("error").put("reason", "bad value");
      } else if (source.startsWith("busy") && seen.add(source)) {
        result.put("status", 429);
      } else {
        versions.merge(id, 1, Integer::sum);
        result.put("status", stored.put(id, source) == null ? 201 : 200);
      }
    }
    return ++requests % 4 == 1 ? Reply.json(504, "{}") : Reply.json(200, reply);
  }
}
