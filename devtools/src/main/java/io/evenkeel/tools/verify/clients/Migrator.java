package io.evenkeel.tools.verify.clients;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.verify.history.BlockKind;
import io.evenkeel.tools.verify.history.Event;
import io.evenkeel.tools.verify.history.Event.Awaited;
import io.evenkeel.tools.verify.history.Promise;
import io.evenkeel.tools.verify.history.WriteIntent;
import io.evenkeel.tools.verify.history.WriteIntent.Condition;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Works in a second index through an alias, and replaces that index over and over as the manual
 * says to: it stops writing, copies the index, switches the alias and deletes the old one. Readers
 * never stop. The index has some of the first one's anchors under the same ids, so that mixing the
 * two up would spoil a census. One thread may step while others read.
 */
final class Migrator {
  private static final int BLOCK_SIZE = 40;
  private static final int WRITES_IN_A_ROUND = 30;
  private static final int MOST_ANCHORS = 1_000;

  private final Session session;
  private final Routers routers;
  private final String alias;
  private final String block;
  private int copies;
  private long revision;

  Migrator(Session main) {
    Listings first = main.listings();
    alias = first.index() + "-" + first.run();
    session = main.in(new Listings(alias, first.run(), Math.min(MOST_ANCHORS, first.anchors())));
    routers = session.routers();
    block = BlockKind.ALIASED.block(first.run());
  }

  void load() {
    if (!create(0) || !addAlias(0)) {
      throw new CommandException("The cluster did not take a second index.");
    }
    new Population(session).load();
    writeAll();
  }

  void step(SplittableRandom random) {
    for (int i = 0; i < WRITES_IN_A_ROUND; i++) {
      String id = WriteIntent.id(block, random.nextInt(BLOCK_SIZE));
      WriteIntent change =
          random.nextInt(3) == 0
              ? WriteIntent.delete(id, ++revision, Condition.EXTERNAL)
              : WriteIntent.put(id, ++revision, Condition.EXTERNAL);
      if (!session.write(routers.any(), List.of(change)).getFirst().acknowledged()) {
        break;
      }
      Wait.sleep(Duration.ofMillis(random.nextInt(100)));
    }
    if (writeAll() && create(copies + 1) && copy() && switchAlias(random.nextBoolean())) {
      copies++;
      checkCount();
    }
  }

  void read(SplittableRandom random) {
    session.search(routers.any(), block, random.nextInt(WriteIntent.ANY_SHADE, WriteIntent.SHADES));
    session.count(routers.any(), block, WriteIntent.ANY_SHADE, random.nextBoolean());
    session.get(routers.any(), block);
  }

  /** Leaves the cluster without the second index. */
  void end() {
    Request all = Request.delete("/" + alias + "-*");
    insist("deleted", () -> session.admin(all).ok());
  }

  /**
   * A copy has no tombstones, so every id gets a version that outranks each write still in doubt.
   */
  private boolean writeAll() {
    return insist(
        "written",
        () -> {
          long next = ++revision;
          List<WriteIntent> all =
              IntStream.range(0, BLOCK_SIZE)
                  .mapToObj(
                      n -> WriteIntent.put(WriteIntent.id(block, n), next, Condition.EXTERNAL))
                  .toList();
          return session.write(routers.any(), all).stream().allMatch(Event.Write::acknowledged);
        });
  }

  private boolean create(int copy) {
    var population =
        new Population(session.in(new Listings(name(copy), session.listings().run(), 0)));
    return insist("created", () -> population.create().ok());
  }

  /** What an earlier try has copied is a conflict in the next. */
  private boolean copy() {
    String body =
        """
      {"source": {"index": "%s", "size": 500}, "conflicts": "proceed",
       "dest": {"index": "%s", "version_type": "external"}}"""
            .formatted(name(copies), name(copies + 1));
    return insist("copied", () -> session.admin(Request.post("/_reindex?refresh", body)).ok());
  }

  private boolean switchAlias(boolean deleteInTheSameStep) {
    String away =
        deleteInTheSameStep
            ? "\"remove_index\": {\"index\": \"%s\"}".formatted(name(copies))
            : "\"remove\": {\"index\": \"%s\", \"alias\": \"%s\", \"must_exist\": true}"
                .formatted(name(copies), alias);
    Request both =
        Request.post(
            "/_aliases",
            "{\"actions\": [{%s}, {\"add\": {\"index\": \"%s\", \"alias\": \"%s\"}}]}"
                .formatted(away, name(copies + 1), alias));
    Request delete = Request.delete("/" + name(copies));
    return session.insistOnRemoval("the second index being switched", both)
        && addAlias(copies + 1)
        && (deleteInTheSameStep
            || session.insistOnRemoval("the second index being deleted", delete));
  }

  /** Also waits until every server is known to have the change. */
  private boolean addAlias(int copy) {
    Request add = Request.put("/%s/_alias/%s".formatted(name(copy), alias), "");
    return insist("named", () -> session.admin(add).body().path("acknowledged").asBoolean());
  }

  private void checkCount() {
    JsonNode count =
        routers
            .send(
                Request.get(session.listings().path("/_count?allow_partial_search_results=false")))
            .body()
            .path("count");
    int expected = 2 * session.listings().anchors() + BLOCK_SIZE;
    if (count.isNumber()) {
      String what = "%s has %s listings of %d".formatted(name(copies), count, expected);
      session
          .recorder()
          .add(
              new Awaited(
                  session.recorder().now(), Promise.REINDEXED, count.asInt() == expected, what));
    }
  }

  private String name(int copy) {
    return alias + "-" + copy;
  }

  private boolean insist(String what, BooleanSupplier attempt) {
    return session.insist("the second index being " + what, attempt);
  }
}
