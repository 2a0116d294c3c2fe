package io.evenkeel.rest.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.schema.json.Surrogates;
import java.util.ArrayList;
import java.util.List;

/**
 * A stack of the ids that a scroll has passed, and will show at its end. The top is in the scroll's
 * id, and names a note with the next part, which names the next. Every method blocks.
 */
final class DeferredIds {
  private static final int MOST_BYTES_IN_ID = 4 << 10;

  private final ScrollIds keeper;
  private ObjectNode top;

  /** Takes what {@link #top} gave, or a missing node. */
  DeferredIds(ScrollIds keeper, JsonNode top) {
    this.keeper = keeper;
    this.top = top instanceof ObjectNode given ? given : Json.object();
  }

  boolean isEmpty() {
    return ids().isEmpty() && !top.has("below");
  }

  void add(String id) {
    ids().add(id);
  }

  List<String> take(int most) {
    var taken = new ArrayList<String>();
    while (taken.size() < most && !isEmpty()) {
      if (ids().isEmpty()) {
        top = Json.parseObject(keeper.kept(top.path("below").asText()));
      } else {
        taken.add(ids().remove(ids().size() - 1).asText());
      }
    }
    return taken;
  }

  /** Leaves all but the top with the keepers, as far as they take it. */
  JsonNode top() {
    keeper.remind(
        top.path("below").textValue(), part -> Json.parseObject(part).path("below").textValue());
    ArrayNode all = ids();
    top.putArray("ids");
    long bytes = 0;
    boolean keeping = true;
    for (JsonNode id : all) {
      if (keeping && bytes > MOST_BYTES_IN_ID) {
        String key = keeper.keep(Surrogates.escaped(top.toString()).getBytes(UTF_8));
        keeping = key != null;
        top = keeping ? Json.object().put("below", key) : top;
        bytes = 0;
      }
      ids().add(id);
      bytes += id.asText().getBytes(UTF_8).length;
    }
    return top;
  }

  private ArrayNode ids() {
    return top.get("ids") instanceof ArrayNode ids ? ids : top.putArray("ids");
  }
}
