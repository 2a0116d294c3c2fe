package io.evenkeel.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.FieldNames;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.ClientOptions;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Terminal;
import io.evenkeel.tools.load.Mappings;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "search", description = "Search the index's text fields and show the best hits.")
final class SearchCommand implements Runnable {
  private static final int SHOWN_FIELDS = 2;

  /**
   * A text field.
   *
   * @param source where a listing has its text, which for a sub-field is in the parent
   * @param nested the innermost nested object around it, or "" if there is none
   */
  private record Field(String path, String source, String nested) {
    boolean isTitle() {
      return source.toLowerCase(Locale.ROOT).endsWith("title");
    }
  }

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
      List<Field> text = textFields(indexes);
      JsonNode answer =
          client.send(Request.post(base + "/_search", body(indexes, text))).orThrow().json();
      if (json) {
        System.out.println(answer.toPrettyString());
      } else {
        show(answer, text);
      }
      requireComplete(answer);
    }
  }

  private ObjectNode body(JsonNode indexes, List<Field> text) {
    var byNested = new TreeMap<String, Set<String>>();
    BiConsumer<String, String> add =
        (nested, field) -> byNested.computeIfAbsent(nested, _ -> new LinkedHashSet<>()).add(field);
    if (fields.isEmpty()) {
      text.forEach(
          field -> add.accept(field.nested(), field.path() + (field.isTitle() ? "^3" : "")));
    }
    for (JsonNode one : indexes) {
      Map<String, JsonNode> mapped = Mappings.fieldsOf(one.path("mappings"));
      fields.forEach(field -> add.accept(nestedAround(field, mapped), field));
    }
    if (byNested.isEmpty()) {
      throw new CommandException("The index has no text fields; name others with --fields.");
    }
    for (JsonNode one : indexes) {
      Mappings.fieldsOf(one.path("mappings"))
          .forEach(
              (path, mapping) -> {
                if (byNested.containsKey(path) && !isNested(mapping)) {
                  throw new CommandException(
                      "'%s' is nested in one index and not in another; choose one with --index."
                          .formatted(Terminal.plain(path, 60)));
                }
              });
    }
    ObjectNode body = ClientJson.object().put("size", size).put("track_total_hits", true);
    List<ObjectNode> queries =
        byNested.entrySet().stream().map(group -> query(group.getKey(), group.getValue())).toList();
    return body.putPOJO(
        "query",
        queries.size() == 1 ? queries.getFirst() : Map.of("bool", Map.of("should", queries)));
  }

  private ObjectNode query(String nested, Set<String> searched) {
    ObjectNode query = ClientJson.object();
    ObjectNode inner =
        nested.isEmpty()
            ? query
            : query
                .putObject("nested")
                .put("path", nested)
                .put("ignore_unmapped", true)
                .put("score_mode", "max")
                .putObject("query");
    inner
        .putObject("multi_match")
        .put("query", String.join(" ", words))
        .putPOJO("fields", searched)
        .put("lenient", fields.isEmpty()); // One index's text may be another's number.
    return query;
  }

  /** Those of all the indexes, titles first. */
  private static List<Field> textFields(JsonNode indexes) {
    var text = new LinkedHashSet<Field>();
    for (JsonNode index : indexes) {
      Map<String, JsonNode> mapped = Mappings.fieldsOf(index.path("mappings"));
      mapped.forEach(
          (path, mapping) -> {
            String nested = nestedAround(path, mapped);
            if (isText(mapping)) {
              text.add(new Field(path, path, nested));
            }
            mapping
                .path("fields")
                .forEachEntry(
                    (name, sub) -> {
                      if (isText(sub)) {
                        text.add(new Field(path + "." + name, path, nested));
                      }
                    });
          });
    }
    return text.stream().sorted(Comparator.comparing(Field::isTitle).reversed()).toList();
  }

  private static boolean isText(JsonNode mapping) {
    return List.of("text", "search_as_you_type").contains(mapping.path("type").asText())
        && mapping.path("index").asBoolean(true);
  }

  private static boolean isNested(JsonNode mapping) {
    return mapping.path("type").asText().equals("nested");
  }

  private static String nestedAround(String path, Map<String, JsonNode> mapped) {
    for (int dot = path.lastIndexOf('.'); dot > 0; dot = path.lastIndexOf('.', dot - 1)) {
      JsonNode parent = mapped.get(path.substring(0, dot));
      if (parent != null && isNested(parent)) {
        return path.substring(0, dot);
      }
    }
    return "";
  }

  /** The texts at a path, through any arrays and dotted keys on the way. */
  private static Stream<String> textsAt(JsonNode value, String pathAndDot) {
    if (value.isArray()) {
      return value.valueStream().flatMap(element -> textsAt(element, pathAndDot));
    }
    if (pathAndDot.isEmpty()) {
      return Stream.ofNullable(value.textValue());
    }
    return value
        .propertyStream()
        .map(field -> Map.entry(FieldNames.of(field.getKey()), field.getValue()))
        .filter(field -> pathAndDot.startsWith(field.getKey() + "."))
        .flatMap(
            field -> textsAt(field.getValue(), pathAndDot.substring(field.getKey().length() + 1)));
  }

  private static void show(JsonNode answer, List<Field> text) {
    JsonNode hits = answer.path("hits");
    System.out.printf(
        "%,d matches in %d ms%n",
        hits.path("total").path("value").asLong(), answer.path("took").asLong());
    for (JsonNode hit : hits.path("hits")) {
      String summary =
          text.stream()
              .map(Field::source)
              .distinct()
              .map(
                  path ->
                      textsAt(hit.path("_source"), path + ".").collect(Collectors.joining(", ")))
              .filter(value -> !value.isEmpty())
              .limit(SHOWN_FIELDS)
              .map(value -> Terminal.plain(value, 60))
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
