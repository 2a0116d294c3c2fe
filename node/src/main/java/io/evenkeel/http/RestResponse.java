package io.evenkeel.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;

/** What a handler answers. */
public sealed interface RestResponse {
  int status();

  /**
   * JSON, to which {@code pretty} and {@code filter_path} apply.
   *
   * @param quick whether writing it takes well under a millisecond. Such a response is rendered by
   *     the thread that completes it, whose caches have its parts
   */
  record OfJson(int status, JsonBody body, boolean quick) implements RestResponse {}

  /** Anything else, sent as it is. */
  record OfBytes(int status, String contentType, byte[] body) implements RestResponse {}

  static RestResponse json(int status, JsonBody body) {
    return new OfJson(status, body, false);
  }

  static RestResponse json(int status, JsonNode tree) {
    return new OfJson(status, json -> Json.MAPPER.writeTree(json, tree), false);
  }

  /** An object, of which the body writes the fields. */
  static RestResponse object(int status, JsonBody fields) {
    return object(status, false, fields);
  }

  /** As {@link #object(int, JsonBody)}, and says whether it is {@link OfJson#quick}. */
  static RestResponse object(int status, boolean quick, JsonBody fields) {
    return new OfJson(
        status,
        json -> {
          json.writeStartObject();
          fields.writeTo(json);
          json.writeEndObject();
        },
        quick);
  }

  static RestResponse ok(JsonNode tree) {
    return json(200, tree);
  }

  static RestResponse text(int status, String text) {
    return new OfBytes(status, "text/plain; charset=UTF-8", text.getBytes(UTF_8));
  }
}
