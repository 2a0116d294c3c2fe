package io.evenkeel.tools.verify.clients;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.verify.clients.Routers.Reply;
import io.evenkeel.tools.verify.history.Event;
import io.evenkeel.tools.verify.history.Event.Awaited;
import io.evenkeel.tools.verify.history.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Adds to one {@link Counter} by scripts, from several threads and through every router at once. It
 * moves on to a new one when an outcome is unknown, and keeps reading the old ones.
 */
final class Clicker {
  /** The last is of another family than the others, so a late one is refused. */
  private static final List<String> SCRIPTS =
      List.of(
          "ctx._source.number += 1",
          "ctx._source.number++",
          "ctx._source.number = 1 + ctx._source.number");

  private static final int MOST_IN_A_BULK = 5;

  private final Session session;
  private final List<Counter> counters = new ArrayList<>();

  Clicker(Session session) {
    this.session = session;
  }

  /** Any thread may call. */
  void step(int router, SplittableRandom random) {
    Counter counter = current();
    String body =
        "{\"script\": \"%s\", \"upsert\": {\"number\": 1}}"
            .formatted(SCRIPTS.get(random.nextInt(SCRIPTS.size())));
    if (random.nextBoolean()) {
      addInBulk(router, counter, body, 1 + random.nextInt(MOST_IN_A_BULK));
    } else {
      counter.sending(1);
      String path = "/_update/" + counter.id + "?_source=" + random.nextBoolean();
      Reply reply =
          session.routers().send(router, Request.post(session.listings().path(path), body));
      counter.answered(reply.call().status());
    }
    check(random.nextInt(4) == 0 ? any(random) : counter);
  }

  private void addInBulk(int router, Counter counter, String body, int count) {
    String lines =
        "{\"update\": {\"_id\": \"%s\"}}\n%s\n".formatted(counter.id, body).repeat(count);
    counter.sending(count);
    Reply reply =
        session.routers().send(router, Request.ndjson(session.listings().path("/_bulk"), lines));
    for (int i = 0; i < count; i++) {
      JsonNode item = reply.body().path("items").path(i).path("update");
      counter.answered(
          reply.ok() ? item.path("status").asInt(Event.BROKEN) : reply.call().status());
    }
  }

  private void check(Counter counter) {
    long before = counter.acknowledged();
    Reply reply =
        session.routers().send(Request.get(session.listings().path("/_doc/" + counter.id)));
    if (reply.body().has("found")) {
      boolean held =
          counter.allows(
              before,
              reply.body().at("/_source/number").asLong(),
              reply.body().path("_version").asLong());
      String what = held ? counter.id : "after %d, %s met %s".formatted(before, counter, reply);
      session.recorder().add(new Awaited(reply.call().end(), Promise.INCREMENTS, held, what));
    }
  }

  private synchronized Counter current() {
    if (counters.isEmpty() || counters.getLast().isInDoubt()) {
      counters.add(new Counter(session.listings().run() + "counter-" + counters.size()));
    }
    return counters.getLast();
  }

  private synchronized Counter any(SplittableRandom random) {
    return counters.get(random.nextInt(counters.size()));
  }
}
