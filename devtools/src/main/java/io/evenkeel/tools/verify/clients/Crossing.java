package io.evenkeel.tools.verify.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.verify.clients.Connection.Pending;
import io.evenkeel.tools.verify.clients.Routers.Reply;
import io.evenkeel.tools.verify.history.Event.Awaited;
import io.evenkeel.tools.verify.history.Event.Write;
import io.evenkeel.tools.verify.history.Promise;
import io.evenkeel.tools.verify.history.Window;
import io.evenkeel.tools.verify.history.WriteIntent;
import io.evenkeel.tools.verify.history.WriteIntent.Condition;
import io.evenkeel.tools.verify.history.WriteIntent.Verb;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Two requests for a fresh listing of a raced block. The second is sent while something holds up
 * the first. Call {@link #prepare}, {@link #play} and {@link #read}, in that order.
 */
public final class Crossing {
  private static final Request GREETING = Request.get("/");

  /** More than a socket takes in while nobody reads it. */
  private static final String PADDING = " ".repeat(160_000);

  /** How the first request is sent. */
  public enum Manner {
    PLAIN,
    /** On a connection that is opened for it. */
    NEW_CONNECTION,
    /** Its client hangs up before it sends the second. */
    GIVEN_UP,
    LARGE,
    /** Another request follows it on its connection, just after the second is sent. */
    PIPELINED,
    /** Its head goes first, and its body well after the second request. */
    SLOW_BODY
  }

  /** What the two ask for. */
  public enum Pair {
    PUT_THEN_DELETE(Verb.PUT, Verb.DELETE),
    PUT_THEN_PUT(Verb.PUT, Verb.PUT),
    PUT_THEN_UPSERT(Verb.PUT, Verb.UPSERT),
    DELETE_THEN_PUT(Verb.DELETE, Verb.PUT),
    UPSERT_THEN_DELETE(Verb.UPSERT, Verb.DELETE),
    UPDATE_THEN_UPDATE(Verb.UPDATE, Verb.UPDATE),
    /** There is no listing yet, so an update that goes first gets a 404. */
    ADDITION_THEN_UPDATE(Verb.PUT, Verb.UPDATE),
    /** Each would create the listing, and only the first has a key for it. They set one value. */
    EQUAL_UPSERTS(Verb.UPSERT, Verb.UPSERT),
    /** The same, but they set different fields. */
    DISJOINT_UPSERTS(Verb.UPSERT, Verb.UPSERT);

    private final Verb first;
    private final Verb second;

    Pair(Verb first, Verb second) {
      this.first = first;
      this.second = second;
    }

    /** Revisions cannot express these, so they are checked here and not in the history. */
    private boolean isOfUpserts() {
      return first == Verb.UPSERT && second == Verb.UPSERT;
    }
  }

  private final Session session;
  private final String id;
  private final Manner manner;
  private final Pair pair;
  private final WriteIntent firstChange;
  private final WriteIntent secondChange;
  private final Connection first;
  private final Connection second;
  private final int secondRouter;

  public Crossing(
      Session session, String id, Manner manner, Pair pair, int firstRouter, int secondRouter) {
    this.session = session;
    this.id = id;
    this.manner = manner;
    this.pair = pair;
    this.secondRouter = secondRouter;
    firstChange = new WriteIntent(id, 2, pair.first, Condition.NONE, 0);
    secondChange = new WriteIntent(id, 3, pair.second, Condition.NONE, 0);
    first = session.routers().connect(firstRouter);
    second = session.routers().connect(secondRouter);
  }

  /** Opens the connections and stores the listing. The first request's router gets no write. */
  public void prepare() {
    if (pair != Pair.ADDITION_THEN_UPDATE && !pair.isOfUpserts()) {
      session.race(secondRouter, WriteIntent.put(id, 1, Condition.NONE));
    }
    if (manner != Manner.NEW_CONNECTION) {
      first.receive(first.send(GREETING, Duration.ZERO));
    }
    second.receive(second.send(GREETING, Duration.ZERO));
  }

  /** Sends the two with a gap between them, and waits for their replies. */
  public void play(Duration gap) {
    try (first;
        second) {
      Request firstRequest = firstRequest();
      Request secondRequest = secondRequest();
      var bodyDelay = manner == Manner.SLOW_BODY ? gap.multipliedBy(2) : Duration.ZERO;
      var sending =
          CompletableFuture.supplyAsync(
              () -> first.send(firstRequest, bodyDelay), Thread::startVirtualThread);
      if (manner != Manner.SLOW_BODY) {
        sending.join();
      }
      Wait.sleep(gap);
      if (manner == Manner.GIVEN_UP) {
        first.hangUp();
      }
      Pending later = second.send(secondRequest, Duration.ZERO);
      if (manner == Manner.PIPELINED) {
        var _ = first.send(GREETING, Duration.ZERO);
      }
      Reply laterReply = second.receive(later);
      Pending earlier = sending.join();
      Reply earlierReply = first.receive(earlier);
      if (pair.isOfUpserts()) {
        checkUpsert(earlier, earlierReply, laterReply);
      } else {
        record(firstChange, earlier, earlierReply);
        record(secondChange, later, laterReply);
      }
    }
  }

  /** Shows what has become of a request that got no reply. */
  public void read() {
    if (!pair.isOfUpserts()) {
      session.get(secondRouter, List.of(id));
    }
  }

  private Request firstRequest() {
    Request request =
        pair.isOfUpserts()
            ? update(Map.of("doc", Map.of("number", 1), "upsert", Map.of("number", 1, "key", id)))
            : session.wording(firstChange);
    return manner == Manner.LARGE && request.body().length > 0
        ? Request.of(request.method(), request.path(), PADDING + new String(request.body(), UTF_8))
        : request;
  }

  private Request secondRequest() {
    if (!pair.isOfUpserts()) {
      return session.wording(secondChange);
    }
    var fields = pair == Pair.EQUAL_UPSERTS ? Map.of("number", 1) : Map.of("text", "crossed");
    return update(Map.of("doc", fields, "doc_as_upsert", true));
  }

  private Request update(Object body) {
    return Request.post(session.listings().path("/_update/" + id), body);
  }

  /** If the earlier one succeeded, it went first, and so the listing is its upsert. */
  private void checkUpsert(Pending earlier, Reply reply, Reply later) {
    if (reply.ok() && Window.separates(reply.call(), earlier.sent(), later.call())) {
      Reply got = session.routers().send(Request.get(session.listings().path("/_doc/" + id)));
      if (got.body().has("found")) {
        boolean held = got.body().at("/_source/key").asText().equals(id);
        String what = held ? id : "an upsert got %s, and left %s".formatted(reply, got.body());
        session.recorder().add(new Awaited(got.call().end(), Promise.ORDERED, held, what));
      }
    }
  }

  private void record(WriteIntent change, Pending request, Reply reply) {
    var receipt = Session.receipt(reply.body(), Session.NO_REFRESH);
    session.recorder().add(new Write(reply.call(), change, receipt, request.sent()));
  }
}
