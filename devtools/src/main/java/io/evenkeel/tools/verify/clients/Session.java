package io.evenkeel.tools.verify.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.verify.clients.Routers.Reply;
import io.evenkeel.tools.verify.history.AnchorQuestion;
import io.evenkeel.tools.verify.history.Event;
import io.evenkeel.tools.verify.history.Event.Admin;
import io.evenkeel.tools.verify.history.Event.Awaited;
import io.evenkeel.tools.verify.history.Event.Call;
import io.evenkeel.tools.verify.history.Event.Census;
import io.evenkeel.tools.verify.history.Event.Count;
import io.evenkeel.tools.verify.history.Event.Coverage;
import io.evenkeel.tools.verify.history.Event.Drop;
import io.evenkeel.tools.verify.history.Event.Get;
import io.evenkeel.tools.verify.history.Event.Receipt;
import io.evenkeel.tools.verify.history.Event.Refresh;
import io.evenkeel.tools.verify.history.Event.Search;
import io.evenkeel.tools.verify.history.Event.Shown;
import io.evenkeel.tools.verify.history.Event.Sweep;
import io.evenkeel.tools.verify.history.Event.Write;
import io.evenkeel.tools.verify.history.Promise;
import io.evenkeel.tools.verify.history.Recorder;
import io.evenkeel.tools.verify.history.WriteIntent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** Sends the requests that are checked, and records each with its reply. */
public final class Session {
  static final String NO_REFRESH = "false";

  private static final JsonNode NO_MATCHES =
      ClientJson.object().put("count", 0).set("_shards", ClientJson.object().put("failed", 0));

  private final Routers routers;
  private final Recorder recorder;
  private final Listings listings;
  private final WriteRequests requests;
  private final Map<String, Set<String>> idsByBlock = new ConcurrentHashMap<>();
  private final Map<String, String> generatedIds = new ConcurrentHashMap<>();

  public Session(Routers routers, Recorder recorder, Listings listings) {
    this.routers = routers;
    this.recorder = recorder;
    this.listings = listings;
    this.requests = new WriteRequests(listings);
  }

  public Routers routers() {
    return routers;
  }

  public Recorder recorder() {
    return recorder;
  }

  public Listings listings() {
    return listings;
  }

  /** A session that works in another index, and shares this one's history. */
  Session in(Listings other) {
    return new Session(routers, recorder, other);
  }

  /** The blocks that any write has been sent to. */
  List<String> blocks() {
    return List.copyOf(idsByBlock.keySet());
  }

  /** The ids that any write has been sent to. */
  List<String> ids() {
    return idsByBlock.values().stream().flatMap(Set::stream).toList();
  }

  /** Sends one change on its own, or several to different ids as a bulk. */
  public List<Write> write(int router, List<WriteIntent> changes) {
    return write(router, changes, NO_REFRESH);
  }

  /** The same, with a value for the {@code refresh} parameter. */
  List<Write> write(int router, List<WriteIntent> changes, String refresh) {
    for (WriteIntent change : changes) {
      // Readers must never find a block without ids.
      idsByBlock
          .computeIfAbsent(
              WriteIntent.blockOf(change.id()),
              _ -> new ConcurrentSkipListSet<>(Set.of(change.id())))
          .add(change.id());
    }
    if (changes.size() == 1) {
      return List.of(writeOne(router, changes.getFirst(), refresh));
    }
    Reply reply = routers.send(router, requests.bulk(changes, refresh));
    var writes = new ArrayList<Write>();
    for (WriteIntent change : changes) {
      JsonNode item =
          reply.body().path("items").path(writes.size()).path(WriteRequests.action(change));
      writes.add(record(change, ofItem(reply.call(), item), item, refresh));
    }
    return writes;
  }

  /** Sends a change to a listing that others write too. It is in none of the {@link #blocks}. */
  void race(int router, WriteIntent change) {
    var _ = writeOne(router, change, NO_REFRESH);
  }

  private Write writeOne(int router, WriteIntent change, String refresh) {
    Reply reply = routers.send(router, requests.single(change, refresh));
    return record(change, reply.call(), reply.body(), refresh);
  }

  /** The request for a change that is to be sent in some other way. */
  Request wording(WriteIntent change) {
    return requests.single(change, NO_REFRESH);
  }

  /** Reads every listing of a block, and returns whether all could be read. */
  public boolean get(int router, String block) {
    List<String> ids =
        Objects.requireNonNull(idsByBlock.get(block)).stream()
            .filter(id -> !WriteRequests.isPosted(id) || generatedIds.containsKey(id))
            .toList();
    return ids.isEmpty() || get(router, ids);
  }

  boolean get(int router, List<String> ids) {
    var asked = Map.of("ids", ids.stream().map(id -> generatedIds.getOrDefault(id, id)).toList());
    Reply reply = routers.send(router, Request.post(listings.path("/_mget"), asked));
    var found = new ArrayList<Shown>();
    var absent = new ArrayList<String>();
    for (int i = 0; i < ids.size(); i++) {
      JsonNode listing = reply.body().path("docs").path(i);
      if (listing.path("found").asBoolean() && shown(listing).id().equals(ids.get(i))) {
        found.add(shown(listing));
      } else if (listing.has("found") || lacksIndex(listing)) {
        absent.add(ids.get(i));
      }
    }
    recorder.add(new Get(reply.call(), found, absent));
    return found.size() + absent.size() == ids.size();
  }

  public Search search(int router, String block, int shade) {
    Reply reply = query(router, "/_search", listings.search(block, shade, Listings.BLOCK_LIMIT));
    JsonNode body = reply.body();
    return recorder.add(
        new Search(reply.call(), block, shade, coverage(body), hits(body), facet(body)));
  }

  /** Counts what {@link #search} would find, with its facet or by {@code _count}. */
  Count count(int router, String block, int shade, boolean faceted) {
    Reply reply =
        faceted
            ? query(router, "/_search", listings.search(block, shade, 0))
            : query(router, "/_count", listings.count(block, shade));
    JsonNode body = reply.body();
    return recorder.add(
        new Count(reply.call(), block, shade, coverage(body), faceted, facet(body)));
  }

  /** To say that there is no index is to say that nothing matches. */
  private Reply query(int router, String endpoint, String body) {
    Reply reply = routers.send(router, Request.post(listings.path(endpoint), body));
    return lacksIndex(reply.body()) ? new Reply(withStatus(reply.call(), 200), NO_MATCHES) : reply;
  }

  public Census census(int router, AnchorQuestion question, boolean strict) {
    String endpoint = Listings.isCount(question) ? "/_count" : "/_search";
    String path = listings.path(endpoint + "?allow_partial_search_results=" + !strict);
    Reply reply = routers.send(router, Request.post(path, listings.census(question)));
    JsonNode body = reply.body();
    return recorder.add(
        new Census(reply.call(), question, strict, coverage(body), anchors(body), facet(body)));
  }

  /** Deletes the listings of a block that have a shade. */
  Sweep sweep(int router, String block, int shade, long revision, boolean refresh) {
    String query = "{\"query\": " + Listings.allOf(Listings.shaded(block, shade)) + "}";
    String path = listings.path("/_delete_by_query?scroll_size=4&refresh=" + refresh);
    Reply reply = routers.send(router, Request.post(path, query));
    long deleted = reply.body().path("deleted").asLong(Sweep.NO_COUNT);
    return recorder.add(new Sweep(reply.call(), block, shade, revision, deleted, refresh));
  }

  /** Adds a block's own field to the mapping, and returns whether every server confirmed it. */
  public boolean declare(int router, String block) {
    var request = Request.put(listings.path("/_mapping"), Listings.mappingOf(block));
    return admin(router, request).body().path("acknowledged").asBoolean();
  }

  /** Sends a request that changes an index, an alias or the cluster, through any router. */
  public Reply admin(Request request) {
    return admin(routers.any(), request);
  }

  private Reply admin(int router, Request request) {
    Reply reply = routers.send(router, request);
    recorder.add(eventOf(request, reply));
    return reply;
  }

  /**
   * Insists on a request that removes something. A 404 counts only after a try that may have been
   * carried out.
   */
  boolean insistOnRemoval(String what, Request request) {
    var inDoubt = new AtomicBoolean();
    return insist(
        what,
        () -> {
          Reply reply = admin(request);
          if (eventOf(request, reply).inDoubt()) {
            inDoubt.set(true);
          }
          return reply.ok() || (reply.call().status() == 404 && inDoubt.get());
        });
  }

  private static Admin eventOf(Request request, Reply reply) {
    String text =
        String.join(" ", request.method(), request.path(), new String(request.body(), UTF_8));
    return new Admin(reply.call(), text, reply.body().at("/error/type").asText());
  }

  /** Deletes the index, which holds only this block. */
  Drop drop(int router, String block, long revision) {
    Reply reply = routers.send(router, Request.delete(listings.path("")));
    boolean confirmed = reply.body().path("acknowledged").asBoolean();
    return recorder.add(new Drop(reply.call(), block, revision, confirmed));
  }

  /** Tries for as long as a recovery may take, and records whether it succeeded. */
  public boolean insist(String what, BooleanSupplier attempt) {
    boolean came = Wait.until(Observer.RECOVERY_LIMIT, attempt);
    recorder.add(new Awaited(recorder.now(), Promise.RECOVERS, came, what));
    return came;
  }

  void refresh(int router) {
    Reply reply = routers.send(router, Request.post(listings.path("/_refresh")));
    recorder.add(new Refresh(reply.call(), noServerFailed(reply.body())));
  }

  static Receipt receipt(JsonNode result, String refresh) {
    return new Receipt(
        result.path("_version").asLong(),
        result.path("_seq_no").asLong(),
        result.path("_primary_term").asLong(),
        result.at("/_shards/total").asInt(),
        !refresh.equals(NO_REFRESH) && noServerFailed(result));
  }

  private Write record(WriteIntent change, Call call, JsonNode result, String refresh) {
    var write = new Write(call, change, receipt(result, refresh));
    if (write.acknowledged()) {
      requests.remember(write);
      if (WriteRequests.isPosted(change.id())) {
        generatedIds.put(change.id(), result.path("_id").asText());
      }
    }
    return recorder.add(write);
  }

  /** A bulk's 200 says nothing of an item that it lacks, so that gets a status that is an error. */
  private static Call ofItem(Call bulk, JsonNode item) {
    int status = Routers.statusOf(item.path("status").asInt(Event.BROKEN), item);
    return bulk.status() == 200 ? withStatus(bulk, status) : bulk;
  }

  private static Call withStatus(Call call, int status) {
    return new Call(call.router(), call.start(), call.end(), status);
  }

  private static boolean lacksIndex(JsonNode body) {
    return body.at("/error/type").asText().equals("index_not_found_exception");
  }

  private static boolean noServerFailed(JsonNode body) {
    return body.at("/_shards/failed").asInt(-1) == 0;
  }

  static Shown shown(JsonNode listing) {
    String key = listing.at("/_source/key").asText();
    return new Shown(
        WriteRequests.isPosted(key) ? key : listing.path("_id").asText(),
        listing.at("/_source/number").asLong(),
        listing.path("_version").asLong());
  }

  /** The numbers of a census's hits. */
  static List<Integer> anchors(JsonNode body) {
    return hits(body).stream().map(hit -> (int) hit.revision()).toList();
  }

  private static List<Shown> hits(JsonNode body) {
    return body.at("/hits/hits").valueStream().map(Session::shown).toList();
  }

  private static Map<String, Long> facet(JsonNode body) {
    var counts = new TreeMap<String, Long>();
    for (JsonNode bucket : body.at("/aggregations/keys/buckets")) {
      counts.merge(bucket.path("key").asText(), bucket.path("doc_count").asLong(), Long::sum);
    }
    return counts;
  }

  private static Coverage coverage(JsonNode body) {
    List<String> missing =
        body.at("/_shards/failures").valueStream().map(f -> f.path("node").asText()).toList();
    return body.has("count")
        ? new Coverage(body.path("count").asLong(), noServerFailed(body), missing)
        : new Coverage(
            body.at("/hits/total/value").asLong(),
            body.at("/hits/total/relation").asText().equals("eq"),
            missing);
  }
}
