package io.evenkeel.http;

import io.evenkeel.runtime.ApiException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Named text values, from a URL or a bulk action line, read by type. A bad value is a 400. */
public record Params(Map<String, String> values) {
  private static final Pattern DURATION = Pattern.compile("(\\d{1,9})(nanos|micros|ms|s|m|h|d)");

  /** Languages with one type of number write a whole one so. */
  private static final Pattern ZERO_FRACTION = Pattern.compile("\\.0{1,20}$");

  public boolean has(String name) {
    return values.containsKey(name);
  }

  public @Nullable String get(String name) {
    return values.get(name);
  }

  public String get(String name, String otherwise) {
    return values.getOrDefault(name, otherwise);
  }

  /** A value that must be there, such as a placeholder of the route's path. */
  public String require(String name) {
    String value = values.get(name);
    if (value == null) {
      throw ApiException.badRequest("[" + name + "] is missing");
    }
    return value;
  }

  /** A flag. Naming it without a value turns it on. */
  public boolean flag(String name, boolean otherwise) {
    String value = values.get(name);
    return switch (value) {
      case null -> otherwise;
      case "", "true" -> true;
      case "false" -> false;
      default ->
          throw ApiException.badRequest(
              "Failed to parse value ["
                  + value
                  + "] of ["
                  + name
                  + "] as only [true] or [false] are allowed.");
    };
  }

  public long number(String name, long otherwise) {
    String value = values.get(name);
    try {
      return value == null
          ? otherwise
          : Long.parseLong(ZERO_FRACTION.matcher(value).replaceFirst(""));
    } catch (NumberFormatException e) {
      throw ApiException.badRequest(
          "Failed to parse [" + name + "] with value [" + value + "] as a whole number");
    }
  }

  /** A whole number from 0 to {@code max}. */
  public int count(String name, int otherwise, int max) {
    long value = number(name, otherwise);
    if (value < 0 || value > max) {
      throw ApiException.badRequest(
          "[" + name + "] must be from 0 to " + max + " but was [" + value + "]");
    }
    return (int) value;
  }

  /** One of the allowed words, the first of which is the default. */
  public String choice(String name, String... allowed) {
    String value = values.getOrDefault(name, allowed[0]);
    if (!Arrays.asList(allowed).contains(value)) {
      throw ApiException.badRequest(
          "[" + name + "] does not support [" + value + "]; it takes " + Arrays.toString(allowed));
    }
    return value;
  }

  /** Comma-separated values. */
  public List<String> list(String name) {
    List<String> parts = new ArrayList<>(1);
    for (String part : get(name, "").split(",", -1)) {
      if (!part.isBlank()) {
        parts.add(part.strip());
      }
    }
    return parts;
  }

  /**
   * Comma-separated names or patterns, and none only if the parameter is absent. A blank one is a
   * 400, since no names mean all, and so would an exclusion of nothing.
   */
  public List<String> names(String name) {
    String value = values.get(name);
    if (value == null) {
      return List.of();
    }
    List<String> names = Arrays.asList(value.split(",", -1));
    for (String each : names) {
      if (each.isBlank() || each.equals("-")) {
        throw ApiException.badRequest("[" + name + "] has a blank name: [" + value + "]");
      }
    }
    for (String each : names) {
      // Passing over " -kept" would delete what it was meant to keep, and stripping "jobs " what it
      // never named.
      if (!each.equals(each.strip())) {
        throw ApiException.badRequest("[" + name + "] has a space around a name: [" + value + "]");
      }
    }
    return names;
  }

  /** A time such as {@code 30s}. */
  public Duration duration(String name, Duration otherwise) {
    String value = values.get(name);
    if (value == null) {
      return otherwise;
    }
    Matcher parts = DURATION.matcher(value.equals("0") ? "0s" : value);
    if (!parts.matches()) {
      throw ApiException.badRequest(
          "failed to parse setting ["
              + name
              + "] with value ["
              + value
              + "] as a time value: unit is missing or unrecognized");
    }
    long amount = Long.parseLong(parts.group(1));
    return switch (parts.group(2)) {
      case "nanos" -> Duration.ofNanos(amount);
      case "micros" -> Duration.ofNanos(amount * 1000);
      case "ms" -> Duration.ofMillis(amount);
      case "s" -> Duration.ofSeconds(amount);
      case "m" -> Duration.ofMinutes(amount);
      case "h" -> Duration.ofHours(amount);
      default -> Duration.ofDays(amount);
    };
  }
}
