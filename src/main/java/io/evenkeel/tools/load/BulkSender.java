package io.evenkeel.tools.load;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.client.CommandException;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.load.BulkItem.Guard;
import io.evenkeel.tools.load.RowTally.Fate;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Sends one batch until each of its items is stored or refused for good. */
record BulkSender(TargetIndex target, Purpose purpose, RowTally tally) {
  enum Purpose {
    /** Any file but an export. */
    FEED,
    /** An export, into an index that is defined otherwise. */
    CONVERT,
    /** An export, into an index like its own, which had the listings whether they fit or not. */
    RESTORE
  }

  void send(List<BulkItem> batch) {
    var usual = new Delivery(false);
    usual.send(batch);
    new Delivery(true).send(usual.misfits);
  }

  /** Items on their way through one endpoint. */
  private final class Delivery {
    private final boolean lenient;
    private final Set<BulkItem> inDoubt = new HashSet<>();
    private final List<BulkItem> misfits = new ArrayList<>();

    Delivery(boolean lenient) {
      this.lenient = lenient;
    }

    void send(List<BulkItem> batch) {
      var retry = new Retry();
      List<BulkItem> left = batch;
      while (!left.isEmpty()) {
        Response response = retry.send(target.client(), request(left));
        if (retry.isInDoubt()) {
          inDoubt.addAll(left);
        }
        if (response.status() == 400 || response.status() == 413) {
          findTheCulprits(left, response);
          return;
        } else if (response.status() == 403 && lenient) {
          String reason = "it does not fit the mapping, so only the admin can restore it";
          left.forEach(item -> tally.refuse(item.line(), reason));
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
    private List<BulkItem> settle(List<BulkItem> items, JsonNode results, Retry retry) {
      var again = new ArrayList<BulkItem>();
      var conflicts = new ArrayList<BulkItem>();
      var idsAgain = new HashSet<String>();
      String trouble = "";
      for (int i = 0; i < items.size(); i++) {
        BulkItem item = items.get(i);
        JsonNode result = results.get(i).elements().next();
        int status = result.path("status").asInt();
        // Later rows with the same id go again too, so that the file's last one still wins.
        if (Retry.mayPass(status) || idsAgain.contains(item.id())) {
          again.add(item);
          idsAgain.add(item.id());
          trouble = trouble.isEmpty() ? reason(result) : trouble;
          if (Retry.mayHaveApplied(status)) {
            inDoubt.add(item);
          }
        } else if (item.source() == null) {
          settleDelete(item, status, result);
        } else if (status == 409
            && (item.guard() == Guard.ABSENT || item.guard() == Guard.EXTERNAL)) {
          conflicts.add(item);
        } else {
          settleListing(item, status, result);
        }
      }
      explain(conflicts);
      if (!again.isEmpty()) {
        retry.pause(target.client(), trouble);
      }
      return again;
    }

    private void settleListing(BulkItem item, int status, JsonNode result) {
      if (status == 200 || status == 201) {
        tally.add(
            status == 201 ? Fate.CREATED : inDoubt.contains(item) ? Fate.RESENT : Fate.REPLACED);
        if (lenient) {
          tally.add(Fate.MISFIT);
        }
      } else if (status == 400 && purpose == Purpose.RESTORE && !lenient) {
        misfits.add(item);
      } else {
        tally.refuse(item.line(), reason(result));
      }
    }

    /** After a 409 the index has something that outranks the delete, so nothing is lost. */
    private void settleDelete(BulkItem item, int status, JsonNode result) {
      if (!result.has("error")) {
        tally.add(status == 200 ? Fate.DELETE_APPLIED : Fate.DELETE_RECORDED);
      } else if (status != 409) {
        tally.refuse(item.line(), reason(result));
      }
    }

    /** A 409 does not say what was in the way, so this looks. */
    private void explain(List<BulkItem> conflicts) {
      Map<String, Optional<JsonNode>> stored =
          target.listings(conflicts.stream().map(BulkItem::id).toList());
      for (BulkItem item : conflicts) {
        JsonNode found = requireNonNull(stored.get(item.id())).orElse(null);
        if (item.guard() == Guard.ABSENT) {
          if (JsonRows.parse(requireNonNull(item.source())).equals(found)) {
            tally.add(inDoubt.contains(item) ? Fate.RESENT : Fate.NOT_NEWER);
          } else {
            tally.refuse(
                item.line(), "another listing took the id " + Quote.of(item.id()) + " meanwhile");
          }
        } else if (found != null) {
          tally.add(Fate.NOT_NEWER);
        } else if (purpose == Purpose.FEED) {
          tally.add(Fate.DELETED_SINCE);
        } else {
          tally.refuse(item.line(), "it was deleted at a later version; restore into a new index");
        }
      }
    }

    /** Halves a batch that was refused whole, so that one row does not take the others with it. */
    private void findTheCulprits(List<BulkItem> items, Response refusal) {
      if (items.size() == 1) {
        tally.refuse(items.getFirst().line(), refusal.reason());
      } else {
        send(items.subList(0, items.size() / 2));
        send(items.subList(items.size() / 2, items.size()));
      }
    }

    private Request request(List<BulkItem> items) {
      var body = new ByteArrayOutputStream(items.stream().mapToInt(i -> i.bytes() + 64).sum());
      items.forEach(item -> item.writeTo(body));
      return Request.ndjson(target.path() + (lenient ? "/_restore" : "/_bulk"), body.toByteArray());
    }
  }

  private static String reason(JsonNode result) {
    JsonNode error = result.path("error");
    JsonNode cause = error.path("caused_by").path("reason");
    return error.path("reason").asText() + (cause.isTextual() ? ": " + cause.asText() : "");
  }
}
