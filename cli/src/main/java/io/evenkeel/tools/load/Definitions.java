package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.client.Terminal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** An index's <em>definition</em> is the body of the request that would create it again. */
final class Definitions {
  private Definitions() {}

  /** An index's own name, what tells it from others of that name, and its definition. */
  record Found(String name, String uuid, JsonNode definition) {}

  /** From the reply to {@code GET /INDEX}. The definition lacks what the cluster stamped on it. */
  static Found of(Response reply) {
    JsonNode all = JsonRows.parse(reply.orThrow().body());
    if (all.size() != 1) {
      throw new CommandException(
          "That name stands for " + all.size() + " indexes; name one of them.");
    }
    JsonNode found = all.elements().next();
    String uuid = uuid(found);
    ObjectNode definition = ClientJson.object().set("mappings", found.required("mappings"));
    if (found.path("settings").path("index") instanceof ObjectNode settings) {
      settings.remove(List.of("uuid", "creation_date", "provided_name", "version"));
      definition.putObject("settings").set("index", settings);
    }
    if (!found.path("aliases").isEmpty()) {
      definition.set("aliases", found.get("aliases"));
    }
    return new Found(all.fieldNames().next(), uuid, definition);
  }

  static String uuid(JsonNode index) {
    return index.at("/settings/index/uuid").asText();
  }

  /**
   * Says how an index would treat listings otherwise than one with the wanted definition. Fields
   * that only the index has make no difference.
   */
  static Optional<String> difference(JsonNode wanted, JsonNode index) {
    if (!analysis("", wanted.path("settings")).equals(analysis("", index.path("settings")))) {
      return Optional.of("its analysis settings differ");
    }
    Map<String, JsonNode> fields = Mappings.fieldsOf(index.path("mappings"));
    for (var field : Mappings.fieldsOf(wanted.path("mappings")).entrySet()) {
      JsonNode mapping = fields.get(field.getKey());
      if (mapping == null) {
        return Optional.of("it lacks the field " + Quote.of(field.getKey()));
      }
      if (!own(mapping).equals(own(field.getValue()))) {
        return Optional.of(contrast(Quote.of(field.getKey()), mapping, field.getValue()));
      }
    }
    return own(index.path("mappings")).equals(own(wanted.path("mappings")))
        ? Optional.empty()
        : Optional.of(contrast("its mapping", index.path("mappings"), wanted.path("mappings")));
  }

  /** The settings of analysis by their dotted names, which is the same however they are nested. */
  private static Map<String, String> analysis(String name, JsonNode value) {
    var flat = new HashMap<String, String>();
    value.forEachEntry((key, inner) -> flat.putAll(analysis(name + "." + key, inner)));
    String plain = name.replaceFirst("^\\.(index\\.)?", "");
    if (plain.startsWith("analysis.") && !value.isObject() && !value.isNull()) {
      flat.put(plain, value.isArray() ? value.toString() : value.asText());
    }
    return flat;
  }

  private static String contrast(String what, JsonNode found, JsonNode wanted) {
    return "%s is %s, not %s"
        .formatted(
            what,
            Terminal.plain(own(found).toString(), 120),
            Terminal.plain(own(wanted).toString(), 120));
  }

  /** A mapping without the fields inside it. */
  private static JsonNode own(JsonNode mapping) {
    ObjectNode own = ClientJson.object();
    mapping.forEachEntry(own::set);
    own.remove("properties");
    FeedRecord.removeFrom(own);
    mapping.optional("dynamic").ifPresent(dynamic -> own.put("dynamic", dynamic.asText()));
    return own.path("type").asText().equals("object") ? own.without("type") : own;
  }
}
