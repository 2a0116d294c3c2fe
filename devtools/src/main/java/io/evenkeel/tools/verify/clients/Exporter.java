package io.evenkeel.tools.verify.clients;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.verify.clients.Routers.Reply;
import io.evenkeel.tools.verify.history.Event.Call;
import io.evenkeel.tools.verify.history.Event.Export;
import io.evenkeel.tools.verify.history.Event.Get;
import io.evenkeel.tools.verify.history.Event.Shown;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Exports the index again and again, each page through any router. A page counts as a get of the
 * changing listings on it, and a whole export as a long get that did not find the others.
 */
final class Exporter {
  private static final int EXAMPLES = 20;

  private final Session session;
  private final Set<String> seen = new HashSet<>();
  private final List<String> repeated = new ArrayList<>();
  private Set<String> changing = Set.of();
  private String cursor = "";
  private long start;

  Exporter(Session session) {
    this.session = session;
  }

  /** Asks for the next page, and returns whether that ended an export. */
  boolean step(int size) {
    if (cursor.isEmpty()) {
      begin();
    }
    String path = "/_export?size=" + size + (cursor.isEmpty() ? "" : "&cursor=" + cursor);
    Reply reply = session.routers().send(Request.get(session.listings().path(path)));
    List<Shown> page = reply.body().path("listings").valueStream().map(Session::shown).toList();
    page.stream().map(Shown::id).filter(id -> !seen.add(id)).forEach(repeated::add);
    List<Shown> found = page.stream().filter(shown -> changing.contains(shown.id())).toList();
    session.recorder().add(new Get(reply.call(), found, List.of()));
    if (!reply.ok()) {
      return false;
    }
    JsonNode next = reply.body().path("next");
    cursor = next.isTextual() ? Request.escape(next.asText()) : "";
    if (cursor.isEmpty()) {
      end(new Call(reply.call().router(), start, reply.call().end(), 200));
    }
    return cursor.isEmpty();
  }

  private void begin() {
    start = session.recorder().now();
    changing = Set.copyOf(session.ids());
    seen.clear();
    repeated.clear();
  }

  private void end(Call whole) {
    List<String> absent = changing.stream().filter(id -> !seen.contains(id)).toList();
    session.recorder().add(new Get(whole, List.of(), absent));
    List<String> missing =
        IntStream.range(0, session.listings().anchors())
            .mapToObj(session.listings()::anchorId)
            .filter(id -> !seen.contains(id))
            .limit(EXAMPLES)
            .toList();
    session.recorder().add(new Export(whole, missing, repeated.stream().limit(EXAMPLES).toList()));
  }
}
