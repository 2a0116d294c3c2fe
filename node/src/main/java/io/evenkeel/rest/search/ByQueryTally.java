package io.evenkeel.rest.search;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Audit;
import io.evenkeel.http.Errors;
import io.evenkeel.http.Json;
import io.evenkeel.http.RestResponse;
import io.evenkeel.query.script.ScriptException;
import io.evenkeel.rest.document.Rewrites;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Platform;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a reindex, or a delete or update by query, has done so far, in OpenSearch's shapes.
 * Thread-safe.
 */
final class ByQueryTally {
  /** A server keeps the results of many tasks in its memory. */
  private static final int MOST_FAILURES_KEPT = 10;

  private final ByQueryRequest request;
  private final Audit audit;
  private final long startNanos = Platform.nanoTime();
  private final ArrayNode failures = Json.MAPPER.createArrayNode();
  private int status = 200;
  private @Nullable ApiException refusal;
  private @Nullable ApiException failedScript;
  private long total;
  private long written;
  private long created;
  private long deleted;
  private long noops;
  private long conflicts;
  private int batches;
  private int writeRetries;
  private int searchRetries;
  private long throttledNanos;
  private long pausedUntilNanos = startNanos;
  private boolean inDoubt;
  private boolean cancelled;

  ByQueryTally(ByQueryRequest request, Audit audit) {
    this.audit = audit;
    this.request = request;
  }

  synchronized void matched(long matches) {
    total = Math.min(request.maxDocs(), total + matches);
  }

  synchronized void beginBatch() {
    batches++;
  }

  /** Takes the result of one write. */
  synchronized void add(String index, String id, Rewrites.Result result) {
    ApiException error = result.error();
    if (result.done().equals("noop")) {
      noops++;
      return;
    } else if (error == null) {
      written++;
      created += result.done().equals("created") ? 1 : 0;
      deleted += deletes() || result.done().equals("deleted") ? 1 : 0;
      return;
    }
    failedScript = error instanceof ScriptException ? error : failedScript;
    inDoubt |= error.status() == 500;
    conflicts += error.status() == 409 ? 1 : 0;
    if (error.status() != 409 || !request.proceedsOnConflict()) {
      list(index, id, error);
    }
  }

  /** Takes an error that ends the whole operation. */
  synchronized void fail(String index, ApiException error) {
    if (batches == 0) {
      refusal = error;
    }
    list(index, "", error);
  }

  private void list(String index, String id, ApiException error) {
    status = status == 200 || status == 409 ? error.status() : Math.max(status, error.status());
    ObjectNode failure = failures.addObject().put("index", index).put("id", id);
    failure.put("status", error.status()).set("cause", Errors.cause(audit.noted(error)));
  }

  synchronized void retried(boolean search) {
    searchRetries += search ? 1 : 0;
    writeRetries += search ? 0 : 1;
  }

  /** Notes a pause that the client's limit on the rate calls for. */
  synchronized void throttle(Duration pause) {
    throttledNanos += pause.toNanos();
    pausedUntilNanos = Platform.nanoTime() + pause.toNanos();
  }

  synchronized void cancel() {
    cancelled = true;
    throttledNanos -= pauseLeftNanos();
    pausedUntilNanos = startNanos;
  }

  /** How many more listings it may write. */
  synchronized long room() {
    return failures.isEmpty() && !cancelled ? request.maxDocs() - written : 0;
  }

  /** A task's {@code status}. */
  synchronized ObjectNode progress() {
    ObjectNode counts =
        Json.object()
            .put("total", Math.max(total, Math.min(request.maxDocs(), written + conflicts + noops)))
            .put("updated", written - created - deleted)
            .put("created", created)
            .put("deleted", deleted)
            .put("batches", batches)
            .put("version_conflicts", conflicts)
            .put("noops", noops);
    counts.putObject("retries").put("bulk", writeRetries).put("search", searchRetries);
    long left = pauseLeftNanos();
    counts
        .put("throttled_millis", (throttledNanos - left) / 1_000_000)
        .put("requests_per_second", request.perSecond());
    if (cancelled) {
      counts.put("canceled", "by user request");
    }
    return counts.put("throttled_until_millis", left / 1_000_000);
  }

  /** The last fields of {@code GET _tasks/ID}. */
  synchronized ObjectNode result() {
    if (refusal != null) {
      return Json.object().set("error", Errors.cause(refusal));
    }
    ObjectNode report = report();
    report.putArray("failures").addAll(failures.valueStream().limit(MOST_FAILURES_KEPT).toList());
    return Json.object().set("response", report);
  }

  /** The reply to a client that waited. */
  synchronized RestResponse response() {
    if (refusal != null) {
      throw refusal;
    } else if (failedScript != null && written == 0 && !inDoubt) {
      throw failedScript;
    }
    ObjectNode report = report().set("failures", failures);
    if (request.kind() != ByQueryRequest.Kind.REINDEX) {
      report.remove("created");
    }
    if (deletes()) {
      report.remove("updated");
    }
    if (status == 200 || status == 409 || (written == 0 && !inDoubt)) {
      return RestResponse.json(status, report);
    }
    // A 429 or 503 would say that nothing was applied, and clients would resend the latter.
    String reason = "stopped after " + written + " listings; see [failures]";
    ObjectNode cause = Errors.cause(new ApiException(500, "partially_applied_exception", reason));
    report.putObject("error").<ObjectNode>setAll(cause).putArray("root_cause").add(cause);
    return RestResponse.json(500, report.put("status", 500));
  }

  private boolean deletes() {
    return request.kind() == ByQueryRequest.Kind.DELETE;
  }

  private ObjectNode report() {
    long tookMillis = (Platform.nanoTime() - startNanos) / 1_000_000;
    return Json.object().put("took", tookMillis).put("timed_out", false).setAll(progress());
  }

  private long pauseLeftNanos() {
    return Math.max(0, pausedUntilNanos - Platform.nanoTime());
  }
}
