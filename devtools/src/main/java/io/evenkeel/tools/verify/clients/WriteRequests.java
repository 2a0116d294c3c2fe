package io.evenkeel.tools.verify.clients;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.verify.history.BlockKind;
import io.evenkeel.tools.verify.history.Event.Receipt;
import io.evenkeel.tools.verify.history.Event.Write;
import io.evenkeel.tools.verify.history.WriteIntent;
import io.evenkeel.tools.verify.history.WriteIntent.Condition;
import io.evenkeel.tools.verify.history.WriteIntent.Verb;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Words changes as requests, with the sequence numbers that they quote. Thread-safe. */
final class WriteRequests {
  private record Revision(String id, long revision) {}

  private final Listings listings;
  private final Map<Revision, Receipt> receipts = new ConcurrentHashMap<>();

  WriteRequests(Listings listings) {
    this.listings = listings;
  }

  void remember(Write write) {
    receipts.put(new Revision(write.change().id(), write.change().revision()), write.receipt());
  }

  Request single(WriteIntent change, String refresh) {
    String parameters =
        conditions(change)
            .put("refresh", refresh)
            .propertyStream()
            .map(parameter -> parameter.getKey() + "=" + parameter.getValue().asText())
            .collect(Collectors.joining("&"));
    if (isPosted(change.id())) {
      return Request.post(listings.path("/_doc?" + parameters), body(change));
    }
    String rest = "/" + change.id() + "?" + parameters;
    return switch (action(change)) {
      case "delete" -> Request.delete(listings.path("/_doc" + rest));
      case "create" -> Request.put(listings.path("/_create" + rest), body(change));
      case "update" -> Request.post(listings.path("/_update" + rest), body(change));
      default -> Request.put(listings.path("/_doc" + rest), body(change));
    };
  }

  Request bulk(List<WriteIntent> changes, String refresh) {
    var lines = new StringBuilder();
    for (WriteIntent change : changes) {
      ObjectNode action = ClientJson.object();
      ObjectNode options = conditions(change);
      action.set(action(change), isPosted(change.id()) ? options : options.put("_id", change.id()));
      lines.append(action).append('\n');
      if (!change.deletes()) {
        lines.append(body(change)).append('\n');
      }
    }
    return Request.ndjson(listings.path("/_bulk?refresh=" + refresh), lines);
  }

  /** As a bulk names it. */
  static String action(WriteIntent change) {
    return switch (change.verb()) {
      case DELETE, SWEEP -> "delete";
      case UPDATE, UPSERT -> "update";
      case PUT ->
          change.condition() == Condition.CREATE && !isPosted(change.id()) ? "create" : "index";
    };
  }

  /** Whether this is only the history's name for a listing whose id the cluster chooses. */
  static boolean isPosted(String id) {
    return BlockKind.of(WriteIntent.blockOf(id)) == BlockKind.POSTED;
  }

  /** An update leaves out the key. If it failed to keep the old one, the facet would show that. */
  private ObjectNode body(WriteIntent change) {
    ObjectNode listing = listings.changing(change);
    if (!change.updates()) {
      return listing;
    }
    boolean upsert = change.verb() == Verb.UPSERT;
    if (!upsert) {
      listing.remove("key");
    }
    return ClientJson.object().put("doc_as_upsert", upsert).set("doc", listing);
  }

  private ObjectNode conditions(WriteIntent change) {
    return switch (change.condition()) {
      case NONE, CREATE -> ClientJson.object();
      case EXTERNAL ->
          ClientJson.object().put("version", change.revision()).put("version_type", "external");
      case IF_SEQ_NO -> {
        Receipt basis =
            Objects.requireNonNull(receipts.get(new Revision(change.id(), change.basis())));
        yield ClientJson.object()
            .put("if_seq_no", basis.seqNo())
            .put("if_primary_term", basis.term());
      }
    };
  }
}
