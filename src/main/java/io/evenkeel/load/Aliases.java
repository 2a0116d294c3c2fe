package io.evenkeel.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.client.ClusterClient;
import io.evenkeel.client.Json;
import io.evenkeel.client.Request;
import io.evenkeel.client.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * An export's aliases. A restored index joins one only if no search can then find a listing twice.
 */
final class Aliases {
  private static final String WRITES = "is_write_index";

  private Aliases() {}

  /** For each of an index's aliases, the other indexes that it covers. */
  static JsonNode sharers(ClusterClient client, String index, JsonNode aliases) {
    ObjectNode sharers = Json.object();
    for (String alias : names(aliases)) {
      names(covered(client, alias)).stream()
          .filter(other -> !other.equals(index))
          .sorted()
          .forEach(other -> sharers.withArrayProperty(alias).add(other));
    }
    return sharers;
  }

  /**
   * Removes the aliases that cover any index which they did not share with the exported one.
   *
   * @return those of them that have fewer indexes than they had, and so may be lacking this one
   */
  static List<String> dropThoseInUse(
      ClusterClient client, ObjectNode aliases, ExportFormat.Index exported) {
    var doubtful = new ArrayList<String>();
    for (String alias : names(aliases)) {
      JsonNode covered = covered(client, alias);
      List<String> sharers =
          exported.sharers().path(alias).valueStream().map(JsonNode::asText).toList();
      if (!sharers.containsAll(names(covered))) {
        aliases.remove(alias);
        System.out.printf("The alias %s is in use, and stays where it is.%n", Quote.of(alias));
        if (covered.size() <= sharers.size() && !covered.has(exported.name())) {
          doubtful.add(alias);
        }
      } else if (covered.valueStream().anyMatch(index -> takesWrites(index.path("aliases"), alias))
          && takesWrites(aliases, alias)) {
        aliases.withObjectProperty(alias).remove(WRITES);
        System.out.printf("The alias %s keeps its present write index.%n", Quote.of(alias));
      }
    }
    return doubtful;
  }

  private static boolean takesWrites(JsonNode aliases, String alias) {
    return aliases.path(alias).path(WRITES).asBoolean();
  }

  /** The indexes that the name stands for, with their aliases. */
  private static JsonNode covered(ClusterClient client, String name) {
    Response reply = new Retry().send(client, Request.get("/" + Request.escape(name) + "/_alias"));
    return reply.status() == 404 ? Json.object() : reply.orThrow().json();
  }

  private static List<String> names(JsonNode object) {
    return object.propertyStream().map(Map.Entry::getKey).toList();
  }
}
