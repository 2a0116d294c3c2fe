package io.evenkeel.tools.simulate;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.client.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * The live scenarios in which a client changes much at once, as fast as the cluster lets it. Single
 * writes go on beside each, and are timed.
 */
final class Upheavals {
  private static final int SINGLE_WRITES_PER_SECOND = 50;
  private static final int CALM_SECONDS = 3;
  private static final int BULK = 500;
  private static final int LARGEST_PAGE = 10_000;
  private static final Object CHANGEABLE = term("kept", false);

  private final LiveRun run;
  private final LiveScenario.Setting setting;
  private final int employer =
      Texts.FIRST_TEMPLATE + ThreadLocalRandom.current().nextInt(1_000_000);

  Upheavals(LiveRun run, LiveScenario.Setting setting) {
    this.run = run;
    this.setting = setting;
    run.keepWritingSingly(SINGLE_WRITES_PER_SECOND);
    run.watchFor(CALM_SECONDS);
  }

  /** Adds a twelfth more listings that are near-copies of one text, and deletes them by query. */
  String employer() {
    return addEmployer() + ", " + deleteEmployer();
  }

  /** The same, but it deletes them once someone has stopped a server, and waits for its return. */
  String restart() {
    addEmployer();
    run.log(LiveScenario.CUE);
    run.watchUntil(() -> !isInSync());
    String deleted = deleteEmployer();
    run.watchUntil(this::isInSync);
    return deleted + ", " + untilLevel() + " of its return";
  }

  /** Waits for someone to add servers, and for them to fill. */
  String growth() {
    run.log(LiveScenario.CUE);
    run.watchUntil(
        () -> !LiveCluster.servers(run.cluster.status(), "up").equals(setting.servers()));
    double start = run.seconds();
    run.watchFor(CALM_SECONDS);
    run.watchUntil(() -> run.cluster.status().path("health").asText().equals("green"));
    return String.format(Locale.ROOT, "green in %.1f s, and ", run.seconds() - start)
        + untilLevel();
  }

  private boolean isInSync() {
    JsonNode groups = run.cluster.status().path("groups");
    return groups.path("whole").equals(groups.path("total"));
  }

  private String untilLevel() {
    double start = run.seconds();
    run.watchFor(0.01);
    run.watchUntil(run::isLevel);
    String level = String.format(Locale.ROOT, "level within %.1f s", run.seconds() - start);
    run.watchFor(CALM_SECONDS);
    return level;
  }

  private String addEmployer() {
    return timed(
        () -> {
          for (long left = setting.listings() / 12; left > 0; left -= BULK) {
            run.writes.addAll((int) Math.min(left, BULK), employer);
          }
          return "added";
        });
  }

  private String deleteEmployer() {
    return timed(() -> deleteByQuery(term("employer", LiveListings.employer(employer))));
  }

  /** Deletes 30% of the listings by query, from the oldest half. */
  String purge() {
    var old = Map.of("range", Map.of("number", Map.of("lt", setting.listings() / 2)));
    return timed(() -> deleteByQuery(all(CHANGEABLE, old)));
  }

  /** Adds a word to 6% of one server's listings, in one bulk. */
  String lopsidedWord() {
    List<Long> edited = servedBy(setting.servers().getFirst(), CHANGEABLE, perServer() * 6 / 100);
    return timed(
        () -> {
          run.writes.writeAll(edited, "lopsided" + System.currentTimeMillis());
          return edited.size() + " edited";
        });
  }

  /** Deletes 60% of one server's listings, in one bulk. */
  String lopsidedPurge() {
    List<Long> doomed = servedBy(setting.servers().getFirst(), CHANGEABLE, perServer() * 6 / 10);
    return timed(() -> run.writes.deleteAll(doomed) + " deleted");
  }

  /** Deletes a city's listings one by one, from all servers but one. */
  String city() {
    Object inCity = all(CHANGEABLE, term("city", LiveListings.city(0)));
    var doomed = new ArrayList<Long>();
    setting.servers().stream()
        .skip(1)
        .forEach(server -> doomed.addAll(servedBy(server, inCity, LARGEST_PAGE)));
    return timed(
        () ->
            doomed.stream().mapToLong(id -> run.writes.deleteAll(List.of(id))).sum() + " deleted");
  }

  private String timed(Supplier<String> work) {
    double start = run.seconds();
    CompletableFuture<String> done =
        CompletableFuture.supplyAsync(work)
            .thenApply(
                what -> String.format(Locale.ROOT, "%s in %.1f s", what, run.seconds() - start));
    run.watchUntil(done::isDone);
    run.watchFor(CALM_SECONDS);
    return done.join();
  }

  private String deleteByQuery(Object query) {
    String path = LiveListings.INDEX + "/_delete_by_query?conflicts=proceed";
    JsonNode reply = run.cluster.client().send(Request.post(path, Map.of("query", query))).json();
    return reply.path("deleted") + " deleted" + (reply.path("failures").isEmpty() ? "" : " ONLY");
  }

  private List<Long> servedBy(String server, Object query, long most) {
    var search = Map.of("query", query, "_source", false, "size", Math.min(most, LARGEST_PAGE));
    return run.cluster
        .client()
        .send(Request.post(LiveListings.searchOn(server), search))
        .orThrow()
        .json()
        .at("/hits/hits")
        .valueStream()
        .map(hit -> hit.path("_id").asLong())
        .toList();
  }

  private long perServer() {
    return setting.listings() / setting.servers().size();
  }

  private static Object term(String field, Object value) {
    return Map.of("term", Map.of(field, value));
  }

  private static Object all(Object... filters) {
    return Map.of("bool", Map.of("filter", List.of(filters)));
  }
}
