package io.evenkeel.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.client.ClientOptions;
import io.evenkeel.client.ClusterClient;
import io.evenkeel.client.CommandException;
import io.evenkeel.client.Json;
import io.evenkeel.client.Request;
import io.evenkeel.client.Terminal;
import io.evenkeel.load.Mappings;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "search", description = "Search the index's text fields and show the best hits.")
final class SearchCommand implements Runnable {
  private static final int SHOWN_FIELDS = 2;

  @Parameters(paramLabel = "WORDS", arity = "1..*", description = "A hit has any of them.")
  private List<String> words = List.of();

  @Option(names = "--index", description = "An index or an alias. Default: every index.")
  private @Nullable String index;

  @Option(names = "--size", paramLabel = "N", description = "Hits to show. Default: 10.")
  private int size = 10;

  @Option(
      names = "--fields",
      split = ",",
      paramLabel = "FIELD",
      description = "Where to look, such as title^3. Default: every text field, titles boosted.")
  private List<String> fields = List.of();

  @Option(names = "--json", description = "Print the cluster's whole answer.")
  private boolean json;

  @Mixin private ClientOptions cluster = new ClientOptions();

  @Override
  public void run() {
    try (ClusterClient client = cluster.connect()) {
      String base = index == null ? "" : "/" + Request.escape(index);
      JsonNode indexes = client.send(Request.get(base + "/_mapping")).orThrow().json();
      if (indexes.isEmpty()) {
        throw new CommandException("The cluster has no index yet; 'evenkeel load' makes one.");
      }
      List<String> text = textFields(indexes.elements().next().path("mappings"));
      JsonNode answer = client.send(Request.post(base + "/_search", body(text))).orThrow().json();
      if (json) {
        System.out.println(answer.toPrettyString());
      } else {
        show(answer, text);
      }
      requireComplete(answer);
    }
  }

  private ObjectNode body(List<String> text) {
    List<String> searched =
        fields.isEmpty() ? text.stream().map(f -> isTitle(f) ? f + "^3" : f).toList() : fields;
    if (searched.isEmpty()) {
      throw new CommandException("The index has no text fields; name others with --fields.");
    }
    ObjectNode body = Json.object().put("size", size).put("track_total_hits", true);
    ObjectNode match = body.putObject("query").putObject("multi_match");
    match.put("query", String.join(" ", words)).putPOJO("fields", searched);
    return body;
  }

  /** Titles first. */
  private static List<String> textFields(JsonNode mappings) {
    return Mappings.fieldsOf(mappings).entrySet().stream()
        .filter(field -> field.getValue().path("type").asText().equals("text"))
        .filter(field -> field.getValue().path("index").asBoolean(true))
        .map(Map.Entry::getKey)
        .sorted((a, b) -> Boolean.compare(isTitle(b), isTitle(a)))
        .toList();
  }

  private static boolean isTitle(String field) {
    return field.toLowerCase(Locale.ROOT).endsWith("title");
  }

  private static void show(JsonNode answer, List<String> text) {
    JsonNode hits = answer.path("hits");
    System.out.printf(
        "%,d matches in %d ms%n",
        hits.path("total").path("value").asLong(), answer.path("took").asLong());
    for (JsonNode hit : hits.path("hits")) {
      String summary =
          text.stream()
              .map(field -> hit.path("_source").at("/" + field.replace('.', '/')))
              .filter(value -> value.isTextual() || value.isArray())
              .limit(SHOWN_FIELDS)
              .map(value -> Terminal.plain(value.isArray() ? value.toString() : value.asText(), 60))
              .collect(Collectors.joining(" | "));
      String id = Terminal.plain(hit.path("_id").asText(), 60);
      System.out.printf("%7.2f  %s  [%s]%n", hit.path("_score").asDouble(), summary, id);
    }
  }

  private static void requireComplete(JsonNode answer) {
    List<String> missing = answer.path("_shards").path("failures").findValuesAsText("node");
    if (!missing.isEmpty()) {
      throw new CommandException(
          "This answer is partial: it lacks " + String.join(", ", missing) + ".");
    }
  }
}
