package io.evenkeel.schema.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.ApiException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A JSON object of options. It remembers which were read, so that {@link #finish} can refuse the
 * rest by name. As in OpenSearch, numbers and booleans may be written as strings.
 */
public final class Options {
  /** Looking through this many is quicker than hashing them. */
  private static final int FEW_KEYS = 16;

  private final ObjectNode json;
  private final String name;
  private final String errorType;
  private final Collection<String> read;

  /** Errors are 400s of type {@code errorType} that start with {@code [name]}. */
  public Options(JsonNode json, String name, String errorType) {
    this.name = name;
    this.errorType = errorType;
    if (!(json instanceof ObjectNode object)) {
      throw error("must be an object, but is [" + StrictJson.preview(json) + "]");
    }
    this.json = object;
    read = object.size() <= FEW_KEYS ? new ArrayList<>(object.size()) : new HashSet<>();
  }

  /** The same options, of which the same have been read so far. */
  public Options copy() {
    var copy = new Options(json, name, errorType);
    copy.read.addAll(read);
    return copy;
  }

  public ApiException error(String problem) {
    return new ApiException(400, errorType, "[" + name + "] " + problem);
  }

  public ApiException unsupported(String key, String value) {
    return error("does not support [" + value + "] for [" + key + "]");
  }

  public boolean has(String key) {
    return json.hasNonNull(key);
  }

  /** The option's value, or null if it is absent or JSON's null. */
  public @Nullable JsonNode get(String key) {
    JsonNode value = json.get(key);
    if (value == null) {
      return null;
    }
    if (!read.contains(key)) {
      read.add(key);
    }
    return value.isNull() ? null : value;
  }

  public JsonNode require(String key) {
    JsonNode value = get(key);
    if (value == null) {
      throw error("requires [" + key + "]");
    }
    return value;
  }

  /** A nested object of options, which is empty if absent. */
  public Options object(String key) {
    JsonNode value = get(key);
    return new Options(value == null ? StrictJson.newObject() : value, key, errorType);
  }

  /** As {@link #object}, but the option does not count as read. */
  public Options peek(String key) {
    return new Options(json.path(key), key, errorType);
  }

  /** An option that is one value or an array of them. */
  public List<JsonNode> list(String key) {
    JsonNode value = get(key);
    return value == null ? List.of() : StrictJson.oneOrMany(value);
  }

  public List<String> texts(String key) {
    List<JsonNode> values = list(key);
    List<String> texts = new ArrayList<>(values.size());
    for (int i = 0; i < values.size(); i++) {
      texts.add(scalar(key, values.get(i)));
    }
    return texts;
  }

  public String text(String key) {
    return scalar(key, require(key));
  }

  public String text(String key, String fallback) {
    return Objects.requireNonNullElse(optionalText(key), fallback);
  }

  public @Nullable String optionalText(String key) {
    JsonNode value = get(key);
    return value == null ? null : scalar(key, value);
  }

  public boolean flag(String key, boolean fallback) {
    String text = optionalText(key);
    return switch (text) {
      case null -> fallback;
      case "true" -> true;
      case "false" -> false;
      default -> throw error("[" + key + "] must be true or false, but is [" + text + "]");
    };
  }

  /** A finite number. */
  public double number(String key, double fallback) {
    JsonNode value = get(key);
    if (value == null) {
      return fallback;
    } else if (value.isInt()) {
      return value.intValue();
    }
    String text = scalar(key, value);
    try {
      double number = Double.parseDouble(text);
      if (Double.isFinite(number)) {
        return number;
      }
    } catch (NumberFormatException _) {
      // Reported below.
    }
    throw error("[" + key + "] must be a number, but is [" + text + "]");
  }

  /** A whole number from {@code min} to {@code max}. */
  public int integer(String key, int fallback, int min, int max) {
    double number = number(key, fallback);
    if (number < min || number > max || number != Math.rint(number)) {
      throw error(
          "[%s] must be a whole number from %d to %d, but is [%s]"
              .formatted(key, min, max, json.path(key).asText()));
    }
    return (int) number;
  }

  /** One of an enum's constants, in any case. */
  public <E extends Enum<E>> E choice(String key, E fallback) {
    String text = optionalText(key);
    if (text == null) {
      return fallback;
    }
    for (E constant : fallback.getDeclaringClass().getEnumConstants()) {
      if (constant.name().equalsIgnoreCase(text)) {
        return constant;
      }
    }
    throw unsupported(key, text);
  }

  /** Accepts an option only with its default, which client libraries often spell out. */
  public void allowOnly(String key, String only) {
    String text = optionalText(key);
    if (text != null && !text.equalsIgnoreCase(only)) {
      throw unsupported(key, text);
    }
  }

  /** The names not read so far, in order. */
  public List<String> remaining() {
    List<String> keys = new ArrayList<>();
    for (Map.Entry<String, JsonNode> entry : json.properties()) {
      if (!read.contains(entry.getKey())) {
        keys.add(entry.getKey());
      }
    }
    return keys;
  }

  /** The one name not read so far, such as a query's field. {@code what} says what it names. */
  public String soleRemaining(String what) {
    if (read.isEmpty() && json.size() == 1) {
      return json.fieldNames().next();
    }
    List<String> keys = remaining();
    if (keys.size() != 1) {
      throw error("takes exactly one " + what + ", but found " + keys.stream().limit(10).toList());
    }
    return keys.getFirst();
  }

  /** Refuses any option that was not read. */
  public void finish() {
    if (read.size() < json.size()) {
      throw error("does not support [" + remaining().getFirst() + "]");
    }
  }

  private String scalar(String key, JsonNode value) {
    if (!value.isValueNode() || value.isNull()) {
      throw error(
          "[" + key + "] must be a single value, but is [" + StrictJson.preview(value) + "]");
    }
    return value.asText();
  }
}
