package io.evenkeel.query.script;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;

/** The {@code script} of a request. */
public record ScriptText(String source, ObjectNode params) {
  public static ScriptText of(JsonNode json) {
    if (json.isTextual()) {
      return new ScriptText(json.textValue(), StrictJson.newObject());
    }
    var options = new Options(json, "script", "parsing_exception");
    if (options.has("id")) {
      throw options.error("cannot have an [id]: stored scripts are not supported");
    }
    options.allowOnly("lang", "painless");
    String source = options.text(options.has("inline") ? "inline" : "source");
    JsonNode params = options.get("params");
    if (params != null && !params.isObject()) {
      throw options.error("needs an object as its [params]");
    }
    JsonNode given = options.get("options");
    if (given != null && !given.isEmpty()) {
      throw options.unsupported("options", StrictJson.preview(given));
    }
    options.finish();
    return new ScriptText(source, params == null ? StrictJson.newObject() : (ObjectNode) params);
  }
}
