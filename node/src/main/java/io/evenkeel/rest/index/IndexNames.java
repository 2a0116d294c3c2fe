package io.evenkeel.rest.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.Surrogates;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** OpenSearch's rules for the name of a new index or alias, and of the like. */
public final class IndexNames {
  private static final String FORBIDDEN = "\\/*?\"<>| ,#:";
  public static final int MAX_BYTES = 255;

  private IndexNames() {}

  public static void checkLowercase(String kind, String name) {
    String problem =
        name.toLowerCase(Locale.ROOT).equals(name) ? problem(name) : "must be lowercase";
    if (problem != null) {
      throw invalid(kind, name, problem);
    }
  }

  static void checkAlias(String alias) {
    check("alias", alias);
  }

  public static void check(String kind, String name) {
    String problem = problem(name);
    if (problem != null) {
      throw invalid(kind, name, problem);
    }
  }

  static ApiException invalid(String kind, String name, String problem) {
    return new ApiException(
        400,
        "invalid_" + kind + "_name_exception",
        "Invalid %s name [%s], %s".formatted(kind, name, problem));
  }

  private static @Nullable String problem(String name) {
    if (name.isEmpty() || name.equals(".") || name.equals("..")) {
      return "must not be empty, '.' or '..'";
    }
    if (name.chars().anyMatch(c -> FORBIDDEN.indexOf(c) >= 0 || Character.isISOControl(c))) {
      return "must not contain control characters or any of [" + FORBIDDEN + "]";
    }
    if (Surrogates.hasHalf(name)) {
      return "must not contain half of a surrogate pair";
    }
    if ("_-+".indexOf(name.charAt(0)) >= 0) {
      return "must not start with '_', '-', or '+'";
    }
    return name.getBytes(UTF_8).length > MAX_BYTES
        ? "must not be longer than " + MAX_BYTES + " bytes"
        : null;
  }
}
