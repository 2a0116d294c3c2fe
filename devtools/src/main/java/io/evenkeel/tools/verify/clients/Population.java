package io.evenkeel.tools.verify.clients;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.verify.clients.Routers.Reply;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Loads the anchors and the ballast, and then stirs them without changing any census. */
final class Population {
  private static final Duration LOAD_LIMIT = Duration.ofMinutes(2);
  private static final int BULK = 500;

  /** With as much ballast as anchors, a server loses up to a sixth of its listings at a stroke. */
  private static final int HOLLOWED_PART = 3;

  private final Session session;
  private final Routers routers;
  private final Listings listings;
  private List<String> deleted = List.of();

  Population(Session session) {
    this.session = session;
    routers = session.routers();
    listings = session.listings();
  }

  /** Creates the index, or adds the fields to the one that is there. */
  void prepareIndex() {
    Reply reply = listings.isGuest() ? addFields(Listings.FIELDS) : create();
    if (reply.ok() && !listings.isGuest()) {
      // An index that an earlier release left may lack them.
      reply = addFields(Listings.NESTED);
    }
    if (!reply.ok()) {
      String reason =
          reply.body().at("/error/reason").asText("no router answers; check --url and --ca.");
      throw new CommandException("Cannot use the index '" + listings.index() + "': " + reason);
    }
  }

  /** Another run may have been first. */
  Reply create() {
    String body =
        "{\"mappings\": {\"dynamic\": \"strict\", \"properties\": {%s, %s, %s}}}"
            .formatted(Listings.FIELDS, Listings.OBJECTS, Listings.NESTED);
    Reply created = session.admin(Request.put(listings.path(""), body));
    boolean exists =
        created.body().at("/error/type").asText().equals("resource_already_exists_exception");
    return exists ? routers.send(Request.get(listings.path(""))) : created;
  }

  private Reply addFields(String fields) {
    return session.admin(
        Request.put(listings.path("/_mapping"), "{\"properties\": {" + fields + "}}"));
  }

  void load() {
    IntStream.range(0, listings.anchors())
        .mapToObj(n -> anchor(n) + ballast(listings.run() + "ballast-" + n))
        .gather(Gatherers.windowFixed(BULK))
        .forEach(
            lines -> {
              if (!Wait.until(LOAD_LIMIT, () -> send(lines.stream()))) {
                throw new CommandException("The cluster did not take the first listings.");
              }
            });
    // The promise's own bound, after which every census must be exact.
    Wait.sleep(Duration.ofSeconds(2));
  }

  /** Writes some anchors again, so that edits meet moves. */
  void touchAnchors(SplittableRandom random) {
    send(random.ints(5, 0, listings.anchors()).mapToObj(this::anchor));
  }

  /** In turn, deletes ballast from a third of the servers and writes it again. */
  void shiftBallast(SplittableRandom random) {
    if (!deleted.isEmpty()) {
      if (send(deleted.stream().map(this::ballast))) {
        deleted = List.of();
      }
      return;
    }
    List<String> servers = Observer.servers(routers);
    deleted =
        servers.stream()
            .filter(_ -> random.nextInt(3) == 0)
            .flatMap(
                server -> ballastOn(server, listings.anchors() / servers.size() / HOLLOWED_PART))
            .toList();
    if (!deleted.isEmpty()) {
      send(deleted.stream().map("{\"delete\": {\"_id\": \"%s\"}}\n"::formatted));
    }
  }

  private Stream<String> ballastOn(String server, int size) {
    String search =
        "{\"query\": %s, \"size\": %d, \"_source\": false}"
            .formatted(Listings.allOf(listings.run() + "ballast"), Math.min(size, 10_000));
    String path = listings.path("/_search?preference=_only_nodes:" + Request.escape(server));
    JsonNode hits = routers.send(Request.post(path, search)).body().at("/hits/hits");
    return hits.valueStream().map(hit -> hit.path("_id").asText());
  }

  private String anchor(int number) {
    return index(listings.anchorId(number), listings.anchor(number));
  }

  private String ballast(String id) {
    return index(id, listings.ballast(id));
  }

  private static String index(String id, String listing) {
    return "{\"index\": {\"_id\": \"%s\"}}\n%s\n".formatted(id, listing);
  }

  private boolean send(Stream<String> lines) {
    Reply reply =
        routers.send(Request.ndjson(listings.path("/_bulk"), String.join("", lines.toList())));
    return reply.ok() && !reply.body().path("errors").asBoolean();
  }
}
