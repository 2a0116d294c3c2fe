package io.evenkeel.rest.spec;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.rest.spec.Verdict.Kind;
import io.evenkeel.tools.client.Request;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** The HTTP request for a test's {@code do} step. */
record Call(String method, String pathAndQuery, String body) {
  private static final List<String> LINE_BY_LINE = List.of("bulk", "msearch");

  /** Takes the longest path whose parts are all given; nothing if there is none. */
  static Optional<Call> of(String api, JsonNode paths, ObjectNode arguments) {
    return paths
        .valueStream()
        .filter(
            path ->
                path.path("parts")
                    .propertyStream()
                    .allMatch(
                        part ->
                            arguments.hasNonNull(part.getKey())
                                && !text(arguments.get(part.getKey())).isEmpty()))
        .max(Comparator.comparingInt(path -> path.path("parts").size()))
        .map(path -> build(api, paths, path, arguments.deepCopy()));
  }

  private static Call build(String api, JsonNode paths, JsonNode path, ObjectNode arguments) {
    JsonNode body = arguments.remove("body");
    arguments.remove("ignore");
    String url = path.get("path").asText();
    for (var part : path.path("parts").properties()) {
      url =
          url.replace(
              "{" + part.getKey() + "}", Request.escape(text(arguments.get(part.getKey()))));
    }
    paths.forEach(other -> other.path("parts").fieldNames().forEachRemaining(arguments::remove));
    var query = new StringJoiner("&", "?", "").setEmptyValue("");
    arguments.forEachEntry((name, value) -> query.add(name + "=" + Request.escape(text(value))));
    List<String> methods = path.get("methods").valueStream().map(JsonNode::asText).toList();
    String method = body != null && methods.contains("POST") ? "POST" : methods.getFirst();
    return new Call(
        method,
        url + query,
        body == null ? "" : LINE_BY_LINE.contains(api) ? lines(body) : json(body));
  }

  private static String text(JsonNode value) {
    return value.isArray()
        ? value.valueStream().map(JsonNode::asText).collect(Collectors.joining(","))
        : value.asText();
  }

  private static String lines(JsonNode body) {
    if (body.isTextual()) {
      return body.asText().endsWith("\n") ? body.asText() : body.asText() + "\n";
    }
    return body.valueStream()
        .map(line -> (line.isTextual() ? line.asText().strip() : line.toString()) + "\n")
        .collect(Collectors.joining());
  }

  /** A body given as a string is YAML, of which JSON is a subset. */
  private static String json(JsonNode body) {
    try {
      return body.isTextual() ? SpecFiles.YAML.readTree(body.asText()).toString() : body.toString();
    } catch (JsonProcessingException e) {
      throw new Verdict.Stop(Kind.SKIPPED, "a body that is not YAML");
    }
  }
}
