package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.CommandException;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The index that a file is loaded into. A reply with a part missing is asked for again. */
record TargetIndex(ClusterClient client, String name) {
  String path() {
    return "/" + Request.escape(name);
  }

  /** The listing under each id, or nothing if the index has confirmed that there is none. */
  Map<String, Optional<JsonNode>> listings(List<String> ids) {
    var found = new HashMap<String, Optional<JsonNode>>();
    var retry = new Retry();
    for (List<String> left = ids; !left.isEmpty(); ) {
      Response reply = retry.send(client, Request.post(path() + "/_mget", Map.of("ids", left)));
      if (reply.status() == 413 && left.size() > 1) {
        found.putAll(listings(left.subList(0, left.size() / 2)));
        found.putAll(listings(left.subList(left.size() / 2, left.size())));
        break;
      }
      JsonNode docs = JsonRows.parse(reply.orThrow().body()).path("docs");
      if (docs.size() != left.size()) {
        throw new CommandException("The reply to a read does not match its ids.");
      }
      for (int i = 0; i < left.size(); i++) {
        if (docs.get(i).has("found")) {
          found.put(left.get(i), docs.get(i).optional("_source"));
        }
      }
      left = left.stream().filter(id -> !found.containsKey(id)).toList();
      docs.valueStream()
          .filter(doc -> !doc.has("found"))
          .findFirst()
          .ifPresent(failed -> retry.pause(client, failed.at("/error/reason").asText()));
    }
    return found;
  }

  /** Returns once every server has confirmed that it can search what was written. */
  void refresh() {
    var retry = new Retry();
    while (true) {
      JsonNode shards =
          retry.send(client, Request.post(path() + "/_refresh")).orThrow().json().path("_shards");
      if (shards.path("failed").asInt() == 0) {
        return;
      }
      retry.pause(
          client,
          "the rows are stored, but may not be searchable yet on "
              + String.join(", ", shards.findValuesAsText("node")));
    }
  }
}
