package io.evenkeel.backup;

import io.evenkeel.http.Params;
import io.evenkeel.runtime.ApiException;

/**
 * How a restore changes the names of indexes, or of aliases.
 *
 * @param option what the request's two fields for it start with
 */
public record Renaming(String option, String pattern, String replacement) {
  public static Renaming of(String option, Params options) {
    return options.has(option + "_pattern") || options.has(option + "_replacement")
        ? new Renaming(
            option, options.require(option + "_pattern"), options.require(option + "_replacement"))
        : new Renaming(option, "^", "");
  }

  /** Throws a 400 if the pattern or its replacement is wrong. */
  public String apply(String name) {
    try {
      return name.replaceAll(pattern, replacement);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw ApiException.badRequest(
          "[%s_pattern] or its replacement is wrong: %s".formatted(option, e.getMessage()));
    }
  }
}
