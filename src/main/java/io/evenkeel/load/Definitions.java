package io.evenkeel.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.client.ClusterClient;
import io.evenkeel.client.CommandException;
import io.evenkeel.client.Json;
import io.evenkeel.client.Request;
import io.evenkeel.client.Response;
import io.evenkeel.client.Terminal;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** An index's <em>definition</em> is the body of the request that would create it again. */
final class Definitions {
  private Definitions() {}

  static JsonNode fetch(ClusterClient client, String indexPath) {
    return of(new Retry().send(client, Request.get(indexPath)));
  }

  /** From the reply to {@code GET /INDEX}, without what the cluster stamped on the index. */
  static JsonNode of(Response reply) {
    JsonNode all = reply.orThrow().json();
    if (all.size() != 1) {
      throw new CommandException(
          "That name stands for " + all.size() + " indexes; name one of them.");
    }
    JsonNode found = all.elements().next();
    ObjectNode definition = Json.object().set("mappings", found.required("mappings"));
    if (found.path("settings").path("index") instanceof ObjectNode settings) {
      settings.remove(List.of("uuid", "creation_date", "provided_name", "version"));
      definition.putObject("settings").set("index", settings);
    }
    return found.path("aliases").isEmpty()
        ? definition
        : definition.set("aliases", found.get("aliases"));
  }

  /**
   * A restore beside the original must not join its aliases, or searches would find each listing
   * twice.
   */
  static void dropAliasesInUse(ClusterClient client, ObjectNode aliases) {
    for (String alias : aliases.propertyStream().map(Map.Entry::getKey).toList()) {
      if (new Retry().send(client, Request.get("/" + Request.escape(alias) + "/_alias")).status()
          != 404) {
        aliases.remove(alias);
        System.out.printf("The alias %s is in use, and stays where it is.%n", Quote.of(alias));
      }
    }
  }

  /**
   * Says how an index would treat an export's listings otherwise than the index that they came
   * from. Fields that only the index has make no difference.
   */
  static Optional<String> difference(JsonNode exported, JsonNode index) {
    String analysis = "/settings/index/analysis";
    if (!exported.at(analysis).equals(index.at(analysis))) {
      return Optional.of("its analysis settings differ");
    }
    Map<String, JsonNode> fields = Mappings.fieldsOf(index.path("mappings"));
    for (var field : Mappings.fieldsOf(exported.path("mappings")).entrySet()) {
      JsonNode mapping = fields.get(field.getKey());
      if (mapping == null) {
        return Optional.of("it lacks the field " + Quote.of(field.getKey()));
      }
      if (!own(mapping).equals(own(field.getValue()))) {
        return Optional.of(contrast(Quote.of(field.getKey()), mapping, field.getValue()));
      }
    }
    return own(index.path("mappings")).equals(own(exported.path("mappings")))
        ? Optional.empty()
        : Optional.of(contrast("its mapping", index.path("mappings"), exported.path("mappings")));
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
    ObjectNode own = Json.object();
    mapping.forEachEntry(own::set);
    own.remove("properties");
    return own.path("type").asText().equals("object") ? own.without("type") : own;
  }
}
