package io.evenkeel.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Terminal;
import io.evenkeel.tools.load.Mappings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Checks that a word is spelled as some index would hold it, since a pin of any other tracks
 * nothing. A word for fields that no index has yet gets the benefit of the doubt.
 */
final class PinSpelling {
  private record Field(String index, String path, String type) {}

  private final ClusterClient client;
  private final List<Field> fields = new ArrayList<>();

  PinSpelling(ClusterClient client) {
    this.client = client;
    client.send(Request.get("/_mapping")).orThrow().json().forEachEntry(this::addIndex);
  }

  private void addIndex(String index, JsonNode definition) {
    Mappings.fieldsOf(definition.path("mappings"))
        .forEach(
            (path, mapping) -> {
              add(index, path, mapping);
              mapping
                  .path("fields")
                  .forEachEntry((name, sub) -> add(index, path + "." + name, sub));
            });
  }

  private void add(String index, String path, JsonNode mapping) {
    if (mapping.path("index").asBoolean(true)) {
      String type = mapping.path("type").asText();
      fields.add(new Field(index, path, type.equals("search_as_you_type") ? "text" : type));
    }
  }

  void require(String word) {
    int equals = word.indexOf('=');
    String prefix = word.substring(0, equals + 1);
    String term = word.substring(equals + 1);
    List<Field> named = fields.stream().filter(field -> prefix.equals(field.path() + "=")).toList();
    List<Field> holders = equals < 0 ? ofType(fields, "text") : ofType(named, "keyword");
    if (holders.isEmpty() && !named.isEmpty()) {
      throw refusal(
          word,
          "its field is not a keyword; try a sub-field such as "
              + named.getFirst().path()
              + ".keyword");
    }
    // A stemmer may change even a stem, so a term that some listing has is right too.
    if (!holders.isEmpty()
        && holders.stream()
            .noneMatch(field -> terms(field, term).contains(term) || has(field, term))) {
      List<String> terms = terms(holders.getFirst(), term);
      throw refusal(
          word,
          terms.isEmpty()
              ? "it is not indexed"
              : "it is indexed as '" + prefix + String.join("' and '", terms) + "'");
    }
  }

  private static List<Field> ofType(List<Field> some, String type) {
    return some.stream().filter(field -> field.type().equals(type)).toList();
  }

  private List<String> terms(Field field, String text) {
    return ask(field, "/_analyze", Map.of("field", field.path(), "text", text))
        .findValuesAsText("token");
  }

  /** Only for text, since a keyword's query is normalized and would find other spellings. */
  private boolean has(Field field, String term) {
    var query = Map.of("query", Map.of("term", Map.of(field.path(), term)));
    return field.type().equals("text") && ask(field, "/_count", query).path("count").asLong() > 0;
  }

  private JsonNode ask(Field field, String endpoint, Object body) {
    String path = "/" + Request.escape(field.index()) + endpoint;
    return client.send(Request.post(path, body)).orThrow().json();
  }

  private static CommandException refusal(String word, String why) {
    return new CommandException(
        Terminal.plain(
            "Nothing was pinned, since no listing could have '" + word + "': " + why + ".", 900));
  }
}
