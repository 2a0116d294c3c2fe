package io.evenkeel.rest.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.rest.BodyLines;
import io.evenkeel.rest.Bytes;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.Limits;
import io.evenkeel.runtime.ApiException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads a bulk's action lines. A bad one refuses the whole request before anything is written,
 * since what follows it cannot be trusted. The listings themselves are not looked at here.
 */
final class BulkParser {
  private static final Set<String> FIELDS =
      Set.of(
          "_index",
          "_id",
          "if_seq_no",
          "if_primary_term",
          "version",
          "version_type",
          "retry_on_conflict",
          "require_alias",
          "pipeline",
          "op_type");

  /**
   * What an action, its outcome and its part of the response take, beyond its bytes in the body.
   */
  private static final int BYTES_PER_ITEM = 200;

  private static final long ITEMS_PER_CHARGE = 1_000;

  private BulkParser() {}

  static List<Action> parse(RestRequest request) {
    var lines = new BodyLines(request.requiredBody(), "bulk");
    var actions = new ArrayList<Action>();
    while (lines.hasNext()) {
      Bytes line = lines.next();
      if (line.length() == 0) {
        continue;
      }
      if (actions.size() == Limits.BULK_ITEMS) {
        throw ApiException.tooLarge("a bulk may have at most " + Limits.BULK_ITEMS + " items");
      }
      if ((actions.size() + 1) % ITEMS_PER_CHARGE == 0) {
        request.memory().add(ITEMS_PER_CHARGE * BYTES_PER_ITEM);
      }
      actions.add(action(line, lines, request.params().get("index")));
    }
    if (actions.isEmpty()) {
      throw Invalid.request("no requests added");
    }
    return actions;
  }

  private static Action action(Bytes line, BodyLines lines, @Nullable String defaultIndex) {
    int number = lines.number();
    Map.Entry<String, JsonNode> entry = onlyField(line, number);
    JsonNode shown = null;
    if (entry.getValue() instanceof ObjectNode fields) {
      fields.properties().removeIf(field -> field.getValue().isNull());
      shown = entry.getKey().equals("update") ? fields.remove("_source") : null;
    }
    Invalid.refuseUnknownFields("Action/metadata line [" + number + "]", entry.getValue(), FIELDS);
    Params params = Json.scalars(entry.getValue());
    if (entry.getValue().valueStream().anyMatch(JsonNode::isContainerNode)) {
      throw malformed(number, "expected a simple value for each field");
    }
    params.choice("require_alias", "false");
    params.choice("pipeline", "_none");

    Action.Type type = type(entry.getKey(), params, number);
    if (type != Action.Type.DELETE && !lines.hasNext()) {
      throw malformed(number, "no listing follows it");
    }
    Bytes body = type == Action.Type.DELETE ? Action.NO_BODY : lines.next();
    return Action.of(
            type,
            params.has("_index") ? params.get("_index") : defaultIndex,
            params.get("_id"),
            params,
            body)
        .withOption("_source", shown);
  }

  private static Map.Entry<String, JsonNode> onlyField(Bytes line, int number) {
    ObjectNode object;
    try {
      object = line.json();
    } catch (ApiException e) {
      throw malformed(number, e.reason());
    }
    if (object.size() != 1) {
      throw malformed(number, "expected one action but found " + object.size());
    }
    return object.properties().iterator().next();
  }

  private static Action.Type type(String name, Params params, int number) {
    return switch (name) {
      case "index" -> Action.Type.indexOrCreate(params);
      case "create" -> Action.Type.CREATE;
      case "update" -> Action.Type.UPDATE;
      case "delete" -> Action.Type.DELETE;
      default ->
          throw malformed(
              number, "expected one of [create, delete, index, update] but found [" + name + "]");
    };
  }

  private static ApiException malformed(int number, String problem) {
    return ApiException.badRequest("Malformed action/metadata line [" + number + "], " + problem);
  }
}
