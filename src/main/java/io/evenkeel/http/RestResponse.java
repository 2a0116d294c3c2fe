package io.evenkeel.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;

/** What a handler answers. */
public sealed interface RestResponse {
  int status();

  /** JSON, to which {@code pretty} and {@code filter_path} apply. */
  record OfJson(int status, JsonBody body) implements RestResponse {}

  /** Anything else, sent as it is. */
  record OfBytes(int status, String contentType, byte[] body) implements RestResponse {}

  static RestResponse json(int status, JsonBody body) {
    return new OfJson(status, body);
  }

  static RestResponse json(int status, JsonNode tree) {
    return new OfJson(status, json -> Json.MAPPER.writeTree(json, tree));
  }

  /** An object, of which the body writes the fields. */
  static RestResponse object(int status, JsonBody fields) {
    return new OfJson(
        status,
        json -> {
          json.writeStartObject();
          fields.writeTo(json);
          json.writeEndObject();
        });
  }

  static RestResponse ok(JsonNode tree) {
    return json(200, tree);
  }

  static RestResponse text(int status, String text) {
    return new OfBytes(status, "text/plain; charset=UTF-8", text.getBytes(UTF_8));
  }
}
