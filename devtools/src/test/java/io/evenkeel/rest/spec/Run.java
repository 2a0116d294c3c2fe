package io.evenkeel.rest.spec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.rest.spec.Verdict.Kind;
import io.evenkeel.rest.spec.Verdict.Stop;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Runs the steps of one YAML test, as the README in OpenSearch's jar describes them. */
final class Run {
  private static final int[] VERSION = {3, 0, 0};
  private static final Set<String> FEATURES =
      Set.of("allowed_warnings", "headers", "default_shards", "stash_in_key", "stash_in_path");
  private static final Map<String, Integer> STATUSES =
      Map.of(
          "bad_request",
          400,
          "unauthorized",
          401,
          "forbidden",
          403,
          "missing",
          404,
          "request_timeout",
          408,
          "conflict",
          409,
          "unavailable",
          503);

  private static final Pattern REFRESHES_OFF = Pattern.compile("refresh_interval\":\"?-1");
  private static final Pattern UNSUPPORTED =
      Pattern.compile("not support|unsupported|unrecognized parameter|no column");

  private final SpecFiles spec;
  private final ClusterClient client;
  private final Map<String, JsonNode> stash = new HashMap<>();
  private JsonNode last = MissingNode.getInstance();

  Run(SpecFiles spec, ClusterClient client) {
    this.spec = spec;
    this.client = client;
  }

  Verdict verdict(SpecFiles.Case test) {
    try {
      test.steps().stream()
          .filter(step -> step.has("skip"))
          .forEach(step -> skip(step.get("skip")));
      if (REFRESHES_OFF.matcher(test.steps().toString()).find()) {
        throw new Stop(Kind.SKIPPED, "it turns refreshes off, and would race with them");
      }
      test.steps().forEach(step -> step.forEachEntry(this::step));
      return new Verdict(Kind.PASSED, "");
    } catch (Stop stop) {
      return stop.verdict();
    }
  }

  private void step(String kind, JsonNode argument) {
    switch (kind) {
      case "skip" -> {}
      case "do" -> perform(argument.deepCopy());
      case "set" -> argument.forEachEntry((path, name) -> stash.put("$" + name.asText(), at(path)));
      case "is_true", "is_false" -> check(kind, argument.asText(), argument);
      default -> argument.forEachEntry((path, expected) -> check(kind, path, unstash(expected)));
    }
  }

  private static void skip(JsonNode skip) {
    JsonNode features = skip.path("features");
    if (features.isTextual()
        ? !FEATURES.contains(features.asText())
        : features.valueStream().anyMatch(feature -> !FEATURES.contains(feature.asText()))) {
      throw new Stop(Kind.SKIPPED, "runner feature " + features);
    }
    for (String range : skip.path("version").asText().split(",", -1)) {
      String[] ends = range.split("-", -1);
      if (range.strip().equals("all")
          || (ends.length == 2
              && compareVersion(ends[0], 1) >= 0
              && compareVersion(ends[1], -1) <= 0)) {
        throw new Stop(Kind.SKIPPED, "version " + range);
      }
    }
  }

  private static int compareVersion(String bound, int ifOpen) {
    return bound.isBlank()
        ? ifOpen
        : Arrays.compare(
            VERSION,
            Arrays.stream(bound.strip().split("\\.")).mapToInt(Integer::parseInt).toArray());
  }

  private void perform(ObjectNode step) {
    JsonNode expectedError = step.remove("catch");
    step.remove("allowed_warnings");
    if (step.path("headers").toString().equals("{\"Content-Type\":\"application/json\"}")) {
      step.remove("headers");
    }
    String api = step.fieldNames().next();
    ObjectNode arguments =
        unstash(step.get(api)) instanceof ObjectNode given ? given : step.objectNode();
    if (step.size() > 1 || (expectedError != null && expectedError.asText().equals("param"))) {
      throw new Stop(Kind.SKIPPED, "a test of the client");
    }
    Call call =
        Call.of(api, spec.paths(api), arguments)
            .orElseThrow(() -> new Stop(Kind.SKIPPED, "no path for " + api));
    Response response = client.send(Request.of(call.method(), call.pathAndQuery(), call.body()));
    String text = response.text();
    boolean head = call.method().equals("HEAD");
    last =
        head
            ? BooleanNode.valueOf(response.status() == 200)
            : text.startsWith("{") || text.startsWith("[")
                ? response.json()
                : TextNode.valueOf(text);
    boolean tolerated =
        (head && response.status() == 404)
            || arguments.path("ignore").toString().contains(Integer.toString(response.status()));
    judge(api, response, expectedError == null ? null : expectedError.asText(), tolerated);
  }

  /** A refusal counts as one even where the test expects a 400, unless it expects those words. */
  private void judge(String api, Response response, String expectedError, boolean tolerated) {
    String reason = last.at("/error/reason").asText();
    String detail = api + " gave " + response.status() + " " + reason;
    boolean asExpected =
        expectedError == null
            ? response.status() < 400 || tolerated
            : isCaught(expectedError, response.status(), response.text());
    boolean wordsMatched = asExpected && expectedError != null && expectedError.startsWith("/");
    if (response.status() == 400 && UNSUPPORTED.matcher(reason).find() && !wordsMatched) {
      throw new Stop(Kind.REFUSED, detail);
    }
    if (!asExpected) {
      throw new Stop(
          Kind.DIFFERS, detail + (expectedError == null ? "" : ", not " + expectedError));
    }
  }

  private static boolean isCaught(String expected, int status, String body) {
    if (expected.startsWith("/")) {
      return status >= 400
          && Pattern.compile(expected.substring(1, expected.lastIndexOf('/')))
              .matcher(body.replace("\\\"", "\""))
              .find();
    }
    return expected.equals("request")
        ? status >= 400 && !STATUSES.containsValue(status)
        : STATUSES.getOrDefault(expected, 0) == status;
  }

  private void check(String kind, String path, JsonNode expected) {
    JsonNode actual = at(path);
    if (!Checks.holds(kind, actual, expected)) {
      throw new Stop(
          Kind.DIFFERS,
          "%s %s: expected %.100s, got %.100s".formatted(kind, path, expected, actual));
    }
  }

  private JsonNode at(String path) {
    JsonNode node = last;
    for (String step : path.split("(?<!\\\\)\\.", -1)) {
      String name = stash.containsKey(step) ? stash.get(step).asText() : step.replace("\\.", ".");
      if (!name.isEmpty() && !name.equals("$body")) {
        node =
            node.isArray() && name.matches("\\d+")
                ? node.path(Integer.parseInt(name))
                : node.path(name);
      }
    }
    return node;
  }

  private JsonNode unstash(JsonNode node) {
    if (node.isObject()) {
      ObjectNode copy = SpecFiles.JSON.createObjectNode();
      node.forEachEntry((name, value) -> copy.set(name, unstash(value)));
      return copy;
    }
    if (node.isArray()) {
      return SpecFiles.JSON
          .createArrayNode()
          .addAll(node.valueStream().map(this::unstash).toList());
    }
    return stash.getOrDefault(node.asText(), node);
  }
}
