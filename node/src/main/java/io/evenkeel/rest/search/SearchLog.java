package io.evenkeel.rest.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.http.JsonBody;
import io.evenkeel.http.Params;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.Traffic;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Platform;
import io.evenkeel.search.PlanCost;
import io.evenkeel.search.SearchResult;
import io.evenkeel.vitals.SlowLog;
import io.evenkeel.vitals.SlowSearch;
import java.io.IOException;
import java.time.InstantSource;
import java.util.TreeMap;

/** Counts and times each search, and describes the slow ones to the slow log. Thread-safe. */
public record SearchLog(
    String router,
    Traffic traffic,
    SlowLog slowLog,
    Coordination coordination,
    InstantSource clock) {
  private static final int MAX_TEXT_BYTES = 2000;

  /** One search, from the start of its request until its answer is written or it fails. */
  final class Entry {
    private final long startNanos;
    private final Params params;
    private final byte[] body;
    private volatile boolean costly;

    Entry(long startNanos, Params params, byte[] body) {
      this.startNanos = startNanos;
      this.params = params;
      this.body = body;
    }

    Params params() {
      return params;
    }

    /** It is not kept, or a search that is parsed again would be held twice and charged once. */
    SearchRequest parsed(SearchRequest request) {
      if (request.highlighter() != null || PlanCost.isCostly(request.plan())) {
        costly = true;
      }
      return request;
    }

    void slowToParse() {
      costly = true;
    }

    /** Writes the answer, which ends the search: highlighting is part of what it costs. */
    void write(SearchResponse answer, JsonBody writer, JsonGenerator json) throws IOException {
      try {
        writer.writeTo(json);
      } catch (RuntimeException e) {
        failed(e);
        throw e;
      }
      SearchResult result = answer.result();
      end(answer.isComplete() ? "ok" : "partial", result == null ? -1 : result.slowest());
    }

    void failed(Throwable failure) {
      end(Futures.cause(failure) instanceof ApiException api ? api.type() : "exception", -1);
    }

    private void end(String outcome, int lastServer) {
      int complete = outcome.equals("ok") ? 1 : 0;
      traffic.record(complete, 1 - complete, startNanos);
      long tookMillis = (Platform.nanoTime() - startNanos) / 1_000_000;
      if (slowLog.isSlow(tookMillis)) {
        String server = lastServer < 0 ? "" : coordination.map().server(lastServer).name();
        slowLog.add(
            tookMillis,
            costly,
            () ->
                new SlowSearch(
                    clock.millis(), router, tookMillis, costly, outcome, server, text()));
      }
    }

    private String text() {
      var own = new TreeMap<>(params.values());
      own.remove("index");
      String text =
          (own.isEmpty() ? "" : own + " ")
              + new String(body, 0, Math.min(body.length, MAX_TEXT_BYTES + 1), UTF_8);
      return text.length() <= MAX_TEXT_BYTES ? text : text.substring(0, MAX_TEXT_BYTES) + "...";
    }
  }
}
