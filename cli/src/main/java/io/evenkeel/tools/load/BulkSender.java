package io.evenkeel.tools.load;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.load.BulkItem.Guard;
import io.evenkeel.tools.load.RowTally.Fate;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
    for (List<BulkItem> round : rounds(batch)) {
      var usual = new Delivery(false);
      usual.send(round);
      new Delivery(true).send(usual.misfits);
    }
  }

  /** The first item of each id, then the second of each, and so on. */
  private static List<List<BulkItem>> rounds(List<BulkItem> batch) {
    var rounds = new ArrayList<List<BulkItem>>();
    var counts = new HashMap<String, Integer>();
    for (BulkItem item : batch) {
      int count = counts.merge(item.id(), 1, Integer::sum);
      if (count > rounds.size()) {
        rounds.add(new ArrayList<>());
      }
      rounds.get(count - 1).add(item);
    }
    return rounds;
  }

  /** Items with distinct ids, on their way through one endpoint. */
  private final class Delivery {
    private final boolean lenient;
    private final Preconditions conditions = new Preconditions(target, tally);
    private final List<BulkItem> misfits = new ArrayList<>();

    Delivery(boolean lenient) {
      this.lenient = lenient;
    }

    void send(List<BulkItem> batch) {
      var retry = new Retry();
      for (List<BulkItem> left = conditions.check(batch); !left.isEmpty(); left = recheck(left)) {
        List<BulkItem> sent = left;
        Response response =
            retry.attempt(
                target.client(), request(sent), () -> sent.forEach(conditions::mayBeApplied));
        if (response == null) {
          continue;
        } else if (response.status() == 400 || response.status() == 413) {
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

    private List<BulkItem> recheck(List<BulkItem> items) {
      List<BulkItem> due = conditions.check(items);
      if (!due.isEmpty()) {
        // Reads and writes alternate, so of two routers the failing one could get every write.
        target.client().shuffleTurns();
      }
      return due;
    }

    /** Returns the items to send again. */
    private List<BulkItem> settle(List<BulkItem> items, JsonNode results, Retry retry) {
      var again = new ArrayList<BulkItem>();
      var conflicts = new ArrayList<BulkItem>();
      String trouble = "";
      for (int i = 0; i < items.size(); i++) {
        BulkItem item = items.get(i);
        JsonNode result = results.get(i).elements().next();
        int status = result.path("status").asInt();
        if (Retry.mayPass(status)) {
          again.add(item);
          trouble = trouble.isEmpty() ? reason(result) : trouble;
          if (Retry.mayHaveApplied(status)) {
            conditions.mayBeApplied(item);
          }
        } else if (item.source() == null) {
          settleDelete(item, status, result);
        } else if (status == 409 && item.guard() == Guard.EXTERNAL) {
          conflicts.add(item);
        } else if (status == 409) {
          again.add(item);
          trouble = trouble.isEmpty() ? reason(result) : trouble;
          conditions.conflicted(item, reason(result));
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
        tally.add(status == 201 ? Fate.CREATED : Fate.REPLACED);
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
      Map<String, Stored> stored =
          target.read(conflicts.stream().map(BulkItem::id).toList(), false);
      for (BulkItem item : conflicts) {
        if (requireNonNull(stored.get(item.id())).found()) {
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
      items.forEach(item -> item.writeTo(body, conditions.of(item)));
      return Request.ndjson(target.path() + (lenient ? "/_restore" : "/_bulk"), body.toByteArray());
    }
  }

  private static String reason(JsonNode result) {
    JsonNode error = result.path("error");
    JsonNode cause = error.path("caused_by").path("reason");
    return error.path("reason").asText() + (cause.isTextual() ? ": " + cause.asText() : "");
  }
}
