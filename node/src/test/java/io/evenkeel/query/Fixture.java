package io.evenkeel.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.Arguments;

/** A small index, and searches on it, that cover the search language. */
final class Fixture {
  private Fixture() {}

  static String read(String name) {
    try (InputStream in = Fixture.class.getResourceAsStream(name)) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Schema schema() {
    return schema("");
  }

  /** The schema of another fixture, whose files' names start with the prefix. */
  static Schema schema(String prefix) {
    return Schema.parse(Schema.define(read(prefix + "index.json").getBytes(UTF_8)));
  }

  /** The listings. Each one's id is its place in the list. */
  static List<String> listings() {
    return listings("");
  }

  static List<String> listings(String prefix) {
    return read(prefix + "listings.jsonl").lines().toList();
  }

  static List<String> searches() {
    return searches("searches.txt");
  }

  static List<String> searches(String file) {
    return read(file).lines().filter(line -> !line.startsWith("#")).toList();
  }

  /** Each search of a file, with OpenSearch's answer from another. */
  static Stream<Arguments> withAnswers(String searchesFile, String answersFile) {
    List<String> searches = searches(searchesFile);
    List<String> answers = read(answersFile).lines().toList();
    assertThat(answers).hasSameSizeAs(searches);
    return IntStream.range(0, searches.size())
        .mapToObj(i -> Arguments.of(searches.get(i), answers.get(i)));
  }

  static ObjectNode json(String text) {
    return StrictJson.object(text.getBytes(UTF_8), "test");
  }

  /** A search as it is sent: for all hits and no sources, unless it says otherwise. */
  static String complete(String search) {
    ObjectNode body = StrictJson.newObject().put("size", 100).put("_source", false);
    return body.setAll(json(search)).toString();
  }

  /** What a line of a file asks: it is a search's body, or a method, a path and perhaps a body. */
  record Call(String method, String path, String body) {
    static Call of(String line) {
      String[] parts = (line + " ").split(" ", 3);
      return line.startsWith("{")
          ? new Call("POST", "/fixture/_search?typed_keys=true", complete(line))
          : new Call(parts[0], parts[1], parts[2].strip());
    }
  }

  /** What is compared of the response to a line. Of anything but a search's body, that is all. */
  static JsonNode essence(String line, JsonNode response) {
    Stream.of("explanation", "_explanation")
        .flatMap(name -> response.findValues(name).stream())
        .filter(found -> found.has("description"))
        .forEach(Fixture::tidyExplanation);
    return line.startsWith("{") || response.has("error") ? essence(response) : response;
  }

  /**
   * Drops Lucene's number for a listing, its order of clauses, and the filter by which OpenSearch
   * leaves nested objects out.
   */
  private static void tidyExplanation(JsonNode part) {
    ((ArrayNode) part.get("details"))
        .removeIf(each -> each.toString().contains("_primary_term"))
        .forEach(Fixture::tidyExplanation);
    List<JsonNode> details =
        part.get("details")
            .valueStream()
            .sorted(Comparator.comparing(each -> each.get("description").asText()))
            .toList();
    ((ObjectNode) part)
        .put("description", part.get("description").asText().replaceAll(" in \\d+\\)", ")"))
        .putArray("details")
        .addAll(details);
    if (details.size() == 1 && part.get("description").asText().equals("sum of:")) {
      ((ObjectNode) part).setAll((ObjectNode) details.getFirst());
    }
  }

  /** What is compared of a response. Unsorted hits are keyed by id, because ties have no order. */
  static ObjectNode essence(JsonNode response) {
    ObjectNode essence = StrictJson.newObject();
    if (response.has("status")) {
      return essence.set("status", response.get("status"));
    }
    response.findParents("_ignored").forEach(hit -> ((ObjectNode) hit).remove("_ignored"));
    essence.set("total", response.at("/hits/total/value"));
    for (JsonNode hit : response.at("/hits/hits")) {
      ObjectNode kept =
          ((ObjectNode) hit)
              .retain(
                  "_id",
                  "_score",
                  "sort",
                  "_source",
                  "highlight",
                  "fields",
                  "inner_hits",
                  "matched_queries");
      if (kept.has("sort")) {
        essence
            .withArrayProperty("sorted")
            .add(kept.get("_score").isNull() ? kept.without("_score") : kept);
      } else {
        String id = kept.remove("_id").asText();
        essence.withObjectProperty("hits").set(id, kept.size() == 1 ? kept.get("_score") : kept);
      }
    }
    return response.has("aggregations")
        ? essence.set("aggs", response.get("aggregations"))
        : essence;
  }
}
