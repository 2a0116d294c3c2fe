package io.evenkeel.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.client.ClusterClient;
import io.evenkeel.client.CommandException;
import io.evenkeel.client.Json;
import io.evenkeel.client.Request;
import io.evenkeel.client.Response;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends one batch until each of its items is stored or refused for good. */
record BulkSender(ClusterClient client, String index, Tally tally) {
  /** Every item has an id, so sending it twice stores it once. */
  record Item(long line, String id, @Nullable Long version, byte[] source) {
    private void writeTo(ByteArrayOutputStream body) {
      ObjectNode action = Json.object();
      ObjectNode target = action.putObject("index").put("_id", id);
      if (version != null) {
        target.put("version", version).put("version_type", "external");
      }
      body.writeBytes(Json.bytes(action));
      body.write('\n');
      body.writeBytes(source);
      body.write('\n');
    }
  }

  void send(List<Item> batch) {
    var retry = new Retry();
    List<Item> left = batch;
    while (!left.isEmpty()) {
      Response response = retry.send(client, request(left));
      if (response.status() == 400 || response.status() == 413) {
        findTheCulprits(left, response);
        return;
      }
      JsonNode results = response.orThrow().json().path("items");
      if (results.size() != left.size()) {
        throw new CommandException("The reply to a bulk request does not match its items.");
      }
      left = settle(left, results, retry);
    }
  }

  /** Returns the items to send again. */
  private List<Item> settle(List<Item> items, JsonNode results, Retry retry) {
    var again = new ArrayList<Item>();
    var idsAgain = new HashSet<String>();
    String trouble = "";
    for (int i = 0; i < items.size(); i++) {
      Item item = items.get(i);
      JsonNode result = results.get(i).path("index");
      int status = result.path("status").asInt();
      // Later rows with the same id go again too, so that the file's last one still wins.
      if (Retry.mayPass(status) || idsAgain.contains(item.id())) {
        again.add(item);
        idsAgain.add(item.id());
        trouble = trouble.isEmpty() ? reason(result) : trouble;
      } else {
        tally.add(item.line(), status, reason(result), retry.hasWaited());
      }
    }
    if (!again.isEmpty()) {
      retry.pause(trouble);
    }
    return again;
  }

  /** Halves a batch that was refused whole, so that one row does not take the others with it. */
  private void findTheCulprits(List<Item> items, Response refusal) {
    if (items.size() == 1) {
      tally.refuse(items.getFirst().line(), refusal.reason());
    } else {
      send(items.subList(0, items.size() / 2));
      send(items.subList(items.size() / 2, items.size()));
    }
  }

  private Request request(List<Item> items) {
    var body =
        new ByteArrayOutputStream(items.stream().mapToInt(i -> i.source().length + 64).sum());
    items.forEach(item -> item.writeTo(body));
    return Request.ndjson("/" + Request.escape(index) + "/_bulk", body.toByteArray());
  }

  private static String reason(JsonNode result) {
    JsonNode error = result.path("error");
    JsonNode cause = error.path("caused_by").path("reason");
    return error.path("reason").asText() + (cause.isTextual() ? ": " + cause.asText() : "");
  }
}
