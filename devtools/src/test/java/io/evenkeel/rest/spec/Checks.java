package io.evenkeel.rest.spec;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.rest.spec.Verdict.Kind;
import java.util.List;
import java.util.regex.Pattern;

/** The assertions of the YAML tests. */
final class Checks {
  private Checks() {}

  static boolean holds(String check, JsonNode actual, JsonNode expected) {
    return switch (check) {
      case "match" -> matches(actual, expected);
      case "is_true" -> isTrue(actual);
      case "is_false" -> !isTrue(actual);
      case "length" ->
          (actual.isTextual()
                  ? actual.asText().length()
                  : actual.isContainerNode() ? actual.size() : -1)
              == expected.asInt();
      case "gt" -> actual.isNumber() && actual.asDouble() > expected.asDouble();
      case "gte" -> actual.isNumber() && actual.asDouble() >= expected.asDouble();
      case "lt" -> actual.isNumber() && actual.asDouble() < expected.asDouble();
      case "lte" -> actual.isNumber() && actual.asDouble() <= expected.asDouble();
      default -> throw new Verdict.Stop(Kind.SKIPPED, "the check " + check);
    };
  }

  private static boolean matches(JsonNode actual, JsonNode expected) {
    String text = expected.asText().strip();
    if (expected.isTextual() && text.length() > 2 && text.startsWith("/") && text.endsWith("/")) {
      return Pattern.compile(text.substring(1, text.length() - 1), Pattern.COMMENTS)
          .matcher(actual.asText())
          .find();
    }
    return (expected.isNull() && actual.isMissingNode())
        || expected.equals(Checks::compare, actual);
  }

  private static int compare(JsonNode a, JsonNode b) {
    if (a.isNumber() && b.isNumber()) {
      return a.decimalValue().compareTo(b.decimalValue());
    }
    return a.equals(b) ? 0 : 1;
  }

  private static boolean isTrue(JsonNode value) {
    return value.isContainerNode()
        || !(value.isNull() || List.of("", "false", "0").contains(value.asText()));
  }
}
