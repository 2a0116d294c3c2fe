package io.evenkeel.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.client.ClusterClient;
import io.evenkeel.client.CommandException;
import io.evenkeel.client.Json;
import io.evenkeel.client.Request;
import io.evenkeel.load.BulkSender.Item;
import java.util.List;
import java.util.Map;

/**
 * Tells a later copy of a feed from another feed that numbers its listings alike. With ids that
 * were only guessed, the first must replace what the index has, and the second must not.
 */
final class Namesakes {
  private Namesakes() {}

  /** Throws if most of the sample's ids that the index has belong to other listings. */
  static void refuse(ClusterClient client, String indexPath, String idField, List<Item> sample) {
    var ids = Map.of("ids", sample.stream().map(Item::id).toList());
    JsonNode stored =
        new Retry().send(client, Request.post(indexPath + "/_mget", ids)).orThrow().json();
    int strangers = 0;
    for (int i = 0; i < sample.size(); i++) {
      JsonNode old = stored.path("docs").path(i).path("_source");
      if (old.isObject()) {
        strangers += isAlike(old, Json.parse(sample.get(i).source()), idField) ? -1 : 1;
      }
    }
    if (strangers > 0) {
      throw new CommandException(
          "The index has other listings under this file's values of %s; pass --id-field %s to replace them, or --content-ids to keep them."
              .formatted(Quote.of(idField), Quote.of(idField)));
    }
  }

  /** Whether the values that are unchanged make up a third of the listing's text. */
  private static boolean isAlike(JsonNode old, JsonNode listing, String idField) {
    long same = 0;
    long all = 0;
    for (Map.Entry<String, JsonNode> field : listing.properties()) {
      int length = field.getKey().equals(idField) ? 0 : field.getValue().toString().length();
      same += field.getValue().equals(old.get(field.getKey())) ? length : 0;
      all += length;
    }
    return 3 * same >= all;
  }
}
