package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * An export's aliases. A restored index joins one only if no search can then find a listing twice.
 */
final class ExportedAliases {
  private static final String WRITES = "is_write_index";

  private ExportedAliases() {}

  /** For each of an index's aliases, the other indexes that it covers. */
  static JsonNode sharers(ClusterClient client, String index, JsonNode aliases) {
    ObjectNode sharers = ClientJson.object();
    for (String alias : names(aliases)) {
      names(covered(client, alias)).stream()
          .filter(other -> !other.equals(index))
          .sorted()
          .forEach(other -> sharers.withArrayProperty(alias).add(other));
    }
    return sharers;
  }

  /**
   * Gives an index the aliases that cover no index but those which shared them with the exported
   * one. Call it once the index is whole: clients use an alias from the moment that it exists.
   *
   * @return those of the others that seem to be lacking this index
   */
  static List<String> restore(ClusterClient client, String index, ExportFormat.Index exported) {
    var withheld = new ArrayList<String>();
    ArrayNode actions = ClientJson.MAPPER.createArrayNode();
    JsonNode aliases = exported.definition().path("aliases");
    for (String alias : names(aliases)) {
      JsonNode covered = covered(client, alias);
      List<String> sharers =
          exported.sharers().path(alias).valueStream().map(JsonNode::asText).toList();
      if (covered.has(index)) {
        continue; // By an earlier run, or because the index has the alias's name.
      }
      if (sharers.containsAll(names(covered))) {
        ObjectNode add =
            actions.addObject().putObject("add").put("index", index).put("alias", alias);
        aliases.path(alias).forEachEntry(add::set);
        if (takesWrites(aliases, alias)
            && covered.valueStream().anyMatch(other -> takesWrites(other.path("aliases"), alias))) {
          add.remove(WRITES);
          System.out.printf("The alias %s keeps its present write index.%n", Quote.of(alias));
        }
      } else {
        System.out.printf("The alias %s is in use, and stays where it is.%n", Quote.of(alias));
        // A write to a missing alias creates an index of its name.
        if ((covered.has(alias) || covered.size() <= sharers.size())
            && !covered.has(exported.name())) {
          withheld.add(alias);
        }
      }
    }
    if (!actions.isEmpty()) {
      new Retry()
          .send(client, Request.post("/_aliases?restored=true", Map.of("actions", actions)))
          .orThrow();
    }
    return withheld;
  }

  private static boolean takesWrites(JsonNode aliases, String alias) {
    return aliases.path(alias).path(WRITES).asBoolean();
  }

  /** The indexes that the name stands for, with their aliases. */
  private static JsonNode covered(ClusterClient client, String name) {
    Response reply = new Retry().send(client, Request.get("/" + Request.escape(name) + "/_alias"));
    return reply.status() == 404 ? ClientJson.object() : reply.orThrow().json();
  }

  private static List<String> names(JsonNode object) {
    return object.propertyStream().map(Map.Entry::getKey).toList();
  }
}
