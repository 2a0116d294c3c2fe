package io.evenkeel.tools.verify.clients;

import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.verify.clients.Routers.Reply;
import io.evenkeel.tools.verify.history.Event;
import io.evenkeel.tools.verify.history.Event.Awaited;
import io.evenkeel.tools.verify.history.Promise;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The only writer of a few listings, which it updates to what they should already be. After a
 * failed write that is the value before it, so the update may be a noop, and the failed write must
 * never apply later. A listing can so return to an old value, which revisions cannot express: this
 * client makes its own checks.
 */
final class Repeater {
  private static final int LISTINGS = 16;

  /** A listing, and the value that its last acknowledged request gave it. */
  private record Settled(String id, long value) {}

  private final Session session;
  private final Routers routers;
  private final ArrayDeque<Settled> settled = new ArrayDeque<>();
  private long next;

  Repeater(Session session) {
    this.session = session;
    routers = session.routers();
  }

  /** A listing whose value is in doubt afterwards is left alone for good. */
  void step(SplittableRandom random) {
    long value = ++next;
    if (settled.size() < LISTINGS) {
      String id = session.listings().run() + "repeated-" + value;
      if (put(id, value).ok()) {
        settled.add(new Settled(id, value));
      }
      return;
    }
    Settled listing = settled.remove();
    checkValue(listing);
    if (random.nextBoolean()) {
      repeat(listing, true);
      return;
    }
    Reply written = put(listing.id(), value);
    if (written.ok()) {
      repeat(new Settled(listing.id(), value), true);
    } else if (written.call().status() != Event.NO_REPLY) {
      repeat(listing, written.call().refused());
    }
  }

  private void repeat(Settled listing, boolean mustBeNoop) {
    var body = Map.of("doc", Map.of("number", listing.value()));
    Reply reply = routers.send(Request.post(path("/_update/", listing.id()), body));
    if (reply.ok()) {
      settled.add(listing);
    }
    if (mustBeNoop && (reply.ok() || reply.call().status() == 404)) {
      record(reply.body().path("result").asText().equals("noop"), listing, reply);
    }
  }

  private void checkValue(Settled listing) {
    Reply reply = routers.send(Request.get(path("/_doc/", listing.id())));
    if (reply.ok() || reply.call().status() == 404) {
      record(reply.body().at("/_source/number").asLong() == listing.value(), listing, reply);
    }
  }

  private Reply put(String id, long value) {
    return routers.send(Request.put(path("/_doc/", id), Map.of("number", value)));
  }

  private String path(String endpoint, String id) {
    return session.listings().path(endpoint + id);
  }

  private void record(boolean held, Settled listing, Reply reply) {
    String what = held ? listing.toString() : listing + " met " + reply;
    session.recorder().add(new Awaited(reply.call().end(), Promise.NOOP, held, what));
  }
}
