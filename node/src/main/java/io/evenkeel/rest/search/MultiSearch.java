package io.evenkeel.rest.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Errors;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.rest.BodyLines;
import io.evenkeel.rest.Bytes;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.Limits;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Platform;
import io.evenkeel.store.Entry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One {@code _msearch}: a header line and a body line for each search. It keeps a few of them
 * running, and writes each answer out and lets go of it before it starts more. So it holds about as
 * much as its largest search does, besides the response. For one thread, which it blocks.
 */
final class MultiSearch {
  /** Starts one search. */
  interface Runner {
    CompletableFuture<SearchResponse> run(
        MemoryBudget.Claim payer,
        SearchLog.Entry entry,
        Function<SearchParser, SearchRequest> parse);
  }

  /** The {@code params} are the URL's, overridden by the header line's. */
  private record Item(Params params, Bytes body) {}

  /** A search that has started, with the hits that it asks for and what it has been charged. */
  private record Running(
      SearchLog.Entry entry,
      CompletableFuture<SearchResponse> answer,
      int hits,
      MemoryBudget.Claim charge) {}

  /** So that one {@code _msearch} does not look like an overload. */
  private static final int SEARCHES_AT_ONCE = 64;

  private static final int HITS_AT_ONCE = 10 * SEARCHES_AT_ONCE;

  private static final Set<String> HEADER_FIELDS =
      Stream.of(Searcher.PARAMETERS, SearchEndpoints.IDLE_PARAMETERS, List.of("index"))
          .flatMap(List::stream)
          .collect(Collectors.toSet());

  private final RestRequest request;
  private final SearchLog log;
  private final Runner runner;
  private final SearchResponse.Style style;
  private final int atOnce;
  private final List<Item> items;
  private final ArrayDeque<Running> running = new ArrayDeque<>();
  private int runningHits;

  MultiSearch(RestRequest request, SearchLog log, Runner runner) {
    this.log = log;
    this.request = request;
    this.runner = runner;
    style = SearchResponse.Style.of(request.params());
    long asked = request.params().number("max_concurrent_searches", SEARCHES_AT_ONCE);
    atOnce = Math.clamp(asked, 1, SEARCHES_AT_ONCE);
    items = parse(request);
  }

  /** Writes the fields of the response. */
  void runAndWrite(JsonGenerator json) throws IOException {
    json.writeArrayFieldStart("responses");
    for (Item item : items) {
      while (running.size() >= atOnce || runningHits >= HITS_AT_ONCE) {
        writeOldest(json);
      }
      start(item);
    }
    while (!running.isEmpty()) {
      writeOldest(json);
    }
    json.writeEndArray();
    json.writeNumberField("took", request.elapsedMillis());
  }

  private void start(Item item) {
    MemoryBudget.Claim charge = request.memory().part();
    charge.add((long) SearchEndpoints.PARSED_BYTES_PER_BYTE * item.body().length());
    var reservation = new Reservation(charge);
    byte[] body = item.body().toArray();
    var entry = log.new Entry(Platform.nanoTime(), item.params(), body);
    var size = new AtomicInteger();
    CompletableFuture<SearchResponse> answer =
        runner.run(
            charge,
            entry,
            parser -> {
              SearchRequest search = parser.search(body, Map.of());
              size.set(search.size());
              return reservation.cover(parser.index(), search);
            });
    var started = new Running(entry, answer, size.get(), charge);
    running.add(started);
    runningHits += started.hits();
  }

  private void writeOldest(JsonGenerator json) throws IOException {
    Running oldest = running.removeFirst();
    runningHits -= oldest.hits();
    try {
      SearchResponse answer = oldest.answer().join();
      oldest.entry().write(answer, out -> write(out, answer), json);
    } catch (CompletionException failure) {
      Errors.write(json, request.audit().noted(Errors.explain(failure)));
    }
    oldest.charge().release();
    json.flush(); // This is where the response's limits are checked.
  }

  private void write(JsonGenerator json, SearchResponse answer) throws IOException {
    request.memory().add(answer.sourceBytes());
    json.writeStartObject();
    answer.writeSearch(json, request.elapsedMillis(), style);
    json.writeNumberField("status", 200);
    json.writeEndObject();
    request.memory().add(-answer.sourceBytes());
  }

  private static List<Item> parse(RestRequest request) {
    var lines = new BodyLines(request.requiredBody(), "msearch");
    var items = new ArrayList<Item>();
    while (lines.hasNext()) {
      Bytes header = lines.next();
      if (lines.hasNext()) {
        items.add(new Item(params(header.json(), request.params()), lines.next()));
      } else if (header.length() > 0) {
        throw ApiException.badRequest(
            "no search follows the header on line [" + lines.number() + "]");
      }
      if (items.size() > Limits.MULTI_SEARCH_ITEMS) {
        throw ApiException.badRequest(
            "an _msearch may have at most " + Limits.MULTI_SEARCH_ITEMS + " searches");
      }
    }
    if (items.isEmpty()) {
      throw Invalid.request("no requests added");
    }
    return items;
  }

  private static Params params(ObjectNode header, Params defaults) {
    Invalid.refuseUnknownFields("the msearch header", header, HEADER_FIELDS);
    var values = new HashMap<>(defaults.values());
    header.properties().removeIf(field -> field.getValue().isArray() && field.getValue().isEmpty());
    header.forEachEntry(
        (name, value) ->
            values.put(
                name,
                value.isArray()
                    ? value.valueStream().map(JsonNode::asText).collect(Collectors.joining(","))
                    : value.asText()));
    return new Params(values);
  }
}
