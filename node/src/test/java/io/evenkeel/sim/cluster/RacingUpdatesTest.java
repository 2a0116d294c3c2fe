package io.evenkeel.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.http.SimHttp.Call;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.runtime.Message;
import io.evenkeel.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that race for one listing through three routers take their turns, and none is refused. */
class RacingUpdatesTest {
  private static final String PUT = "PUT /ads/_doc/1 {'owner': 'acme', 'n': #, 'code': 'c#'}";
  private static final String SET = "POST /ads/_update/1?retry_on_conflict=3 {'doc': {'n': #}}";
  private static final String NOOP = "POST /ads/_update/1 {'doc': {'owner': 'acme'}}";
  private static final String CLICK = "POST /ads/_update/1 {'script': 'ctx._source.n += 1'}";
  private static final String SCRIPT = "POST /ads/_update/1 {'script': 'ctx._source.n = #'}";
  private static final String BULK =
      "POST /ads/_bulk {'index': {'_id': '1'}}\n{'owner': 'acme', 'n': #}\n{'index': {'_id': '2'}}\n{'n': 0}\n";

  private static final int BURSTS = 12;
  private static final int BURST = 8;

  /** Requests that came this far apart are never simultaneous. */
  private static final long APART_NANOS = Duration.ofMillis(20).toNanos();

  private record Sent(long nanos, Supplier<Answer> answer) {}

  private BackupScript run;

  @ParameterizedTest
  @ValueSource(strings = {SET, SCRIPT})
  void updatesOfOneFieldAreAppliedInTheOrderOfArrival(String update) {
    play(() -> assertAppliedInOrder(race(Caller.LOCAL, () -> update)));
  }

  @Test
  void soAreAScopedUsersPuts() {
    play(
        () ->
            assertAppliedInOrder(
                race(
                    TwoEmployers.user("{'term': {'owner': 'acme'}}", List.of(), "ads"),
                    () -> PUT)));
  }

  @ParameterizedTest
  @ValueSource(strings = {SET, NOOP, CLICK, SCRIPT})
  void neitherAFeedNorTheUpdatesBesideItAreRefused(String update) {
    play(
        () -> {
          for (String feed : List.of(PUT, BULK)) {
            var random = new Random(1);
            assertAcknowledged(race(Caller.LOCAL, () -> random.nextBoolean() ? feed : update));
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {SET, NOOP})
  void andNotBesideAFeedWithExternalVersions(String update) {
    String feed = PUT.replace("/1", "/1?version_type=external&version=#000");
    play(
        () -> {
          var random = new Random(1);
          List<Sent> sent = race(Caller.LOCAL, () -> random.nextBoolean() ? feed : update);

          assertThat(sent).extracting(each -> each.answer.get().status()).isSubsetOf(200, 409);
        });
  }

  @Test
  void andNotAmongEqualUpdatesThatShareCommits() {
    play(
        () -> {
          var sent = new ArrayList<Sent>();
          for (int n = 1; n <= 400; n++) {
            String request = n % 25 == 0 ? PUT.replace("#", String.valueOf(n)) : NOOP;
            sent.add(new Sent(run.world.nowNanos(), run.send(n % 3, Caller.LOCAL, request)));
            run.world.runFor(Duration.ofMillis(4));
          }

          assertAcknowledged(sent);
        });
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "false, 1"})
  void moreUpdatesThanAnIdCanTakeDoNotSlowAFeed(boolean equal, int feedsRouter) {
    play(
        () -> {
          var updates = new ArrayList<Supplier<Answer>>();
          for (int n = 0; n < 1000; n++) {
            updates.add(
                run.send(0, Caller.LOCAL, equal ? NOOP : SET.replace("#", String.valueOf(n))));
            run.world.runFor(Duration.ofMillis(2));
          }
          long start = run.world.nowNanos();

          assertThat(
                  run.send(feedsRouter, Caller.LOCAL, BULK.replace("#", "-1"))
                      .get()
                      .json()
                      .findValuesAsText("status"))
              .containsExactly("200", "200");
          assertThat(Duration.ofNanos(run.world.nowNanos() - start))
              .as("simulated time")
              .isLessThan(Duration.ofMillis(300));
          assertThat(updates.get(900).get().status()).isEqualTo(equal ? 200 : 429);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {PUT, SET})
  void anUpdateThatNeverComesHoldsUpItsLineOnlyForATurn(String later) {
    play(
        () -> {
          run.world.filter((_, _, message) -> bringsTheFirst(message));
          Supplier<Answer> stuck = run.send(1, Caller.LOCAL, SET.replace("#", "1"));
          run.world.runFor(Duration.ofMillis(50));
          long start = run.world.nowNanos();
          run.ok(Caller.LOCAL, later.replace("#", "2"));

          assertThat(Duration.ofNanos(run.world.nowNanos() - start))
              .as("simulated time")
              .isBetween(Duration.ofMillis(900), Duration.ofMillis(1500));
          run.world.filter((_, _, _) -> false);
          assertThat(stuck.get().status()).isEqualTo(429);
          assertThat(run.ok(Caller.LOCAL, "GET /ads/_source/1").path("n").asInt()).isEqualTo(2);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"POST /ads/_update/1 {'doc': {'n': 7}}", NOOP, CLICK})
  void anUpdateThatIsUnderWayStepsBackForItsRoutersEarlierWrite(String update) {
    play(
        () -> {
          var answers = new ArrayList<Answer>();
          var put = new Call("PUT", "/ads/_doc/1", "{\"owner\": \"acme\", \"n\": 6}");
          Runnable slow = run.cluster.routers.getFirst().http.hold(put, answers::add);
          run.world.runFor(Duration.ofMillis(30));
          run.world.filter((_, _, message) -> bringsAnUpdate(message));
          Supplier<Answer> later = run.send(0, Caller.LOCAL, update);
          run.world.runFor(Duration.ofMillis(500));
          slow.run();
          run.world.filter((_, _, _) -> false);

          assertThat(later.get().status()).isEqualTo(200);
          run.pass(1);
          assertThat(answers).extracting(Answer::status).containsExactly(200);
          assertThat(run.ok(Caller.LOCAL, "GET /ads/_source/1").path("n").asInt())
              .isEqualTo(update.equals(NOOP) ? 6 : 7);
        });
  }

  /** The bulk is held up by its other id. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowBulkKeepsThePlaceOfAnIdThatItsRouterKnowsToBeUpdated(boolean onlyFromARefusal) {
    play(
        () -> {
          if (onlyFromARefusal) {
            assertThat(slowBulkBesideAClick()).containsExactly("200", "429");
          } else {
            run.ok(Caller.LOCAL, CLICK);
          }

          assertThat(slowBulkBesideAClick()).containsExactly("200", "200");
          assertThat(run.ok(Caller.LOCAL, "GET /ads/_source/1").path("n").asInt()).isEqualTo(51);
        });
  }

  @Test
  void aBulkThatWaitsForOneIdHoldsUpItsOthersOnlyForATurn() {
    String update = "{'update': {'_id': '%d'}}\n{'doc': {'code': 'new'}}\n";
    play(
        () -> {
          run.world.filter(
              (_, _, message) ->
                  message instanceof WriteAttempt attempt
                      && attempt.parts().stream()
                          .flatMap(part -> part.ops().stream())
                          .anyMatch(op -> op.id().equals("2")));
          run.send(0, Caller.LOCAL, bulkOf(update, 2));
          run.world.runFor(Duration.ofMillis(100));
          long start = run.world.nowNanos();
          run.ok(Caller.LOCAL, CLICK);

          assertThat(Duration.ofNanos(run.world.nowNanos() - start))
              .as("simulated time")
              .isLessThan(Duration.ofMillis(1500));
        });
  }

  private List<String> slowBulkBesideAClick() {
    run.world.filter((_, _, message) -> bringsAnUpdate(message));
    run.send(0, Caller.LOCAL, "POST /ads/_update/2 {'script': 'ctx._source.n += 1'}");
    run.world.runFor(Duration.ofMillis(500));
    run.world.filter((_, _, _) -> false);
    Supplier<Answer> bulk =
        run.send(
            0,
            Caller.LOCAL,
            "POST /ads/_bulk {'update': {'_id': '2'}}\n{'doc': {'n': 0}}\n{'index': {'_id': '1'}}\n{'n': 50}\n");
    run.world.runFor(Duration.ofMillis(50));
    assertThat(run.send(1, Caller.LOCAL, CLICK).get().status()).isEqualTo(200);
    return bulk.get().json().findValuesAsText("status");
  }

  private static boolean bringsAnUpdate(Message message) {
    return message instanceof WriteAttempt attempt
        && attempt.parts().stream()
            .flatMap(part -> part.ops().stream())
            .anyMatch(op -> op.fields() != null);
  }

  @ParameterizedTest
  @CsvSource({"0, 20", "1, 20", "0, 60"})
  void aBulksUpdatesAreNotStarvedByAFeed(int feedsRouter, int ids) {
    String feed = bulkOf("{'index': {'_id': '%d'}}\n{'owner': 'acme', 'n': 1}\n", ids);
    String noops = bulkOf("{'update': {'_id': '%d'}}\n{'doc': {'owner': 'acme'}}\n", ids);
    play(
        () -> {
          run.ok(Caller.LOCAL, feed);
          var feeds = new ArrayList<Sent>();
          Supplier<Answer> updates = null;
          for (int n = 0; n < 200; n++) {
            feeds.add(new Sent(run.world.nowNanos(), run.send(feedsRouter, Caller.LOCAL, feed)));
            run.world.runFor(Duration.ofMillis(3));
            updates = n == 10 ? run.send(0, Caller.LOCAL, noops) : updates;
            run.world.runFor(Duration.ofMillis(3));
          }

          assertThat(requireNonNull(updates).get().json().findValuesAsText("status"))
              .containsOnly("200");
          assertAcknowledged(feeds);
        });
  }

  @Test
  void norAreItsCountersOnceTheirIdsAreKnownToBeContested() {
    String feed = bulkOf("{'index': {'_id': '%d'}}\n{'n': 1}\n", 2);
    String clicks = bulkOf("{'update': {'_id': '%d'}}\n{'script': 'ctx._source.n += 1'}\n", 2);
    play(
        () -> {
          for (int router = 0; router < 3; router++) {
            var _ = run.send(router, Caller.LOCAL, CLICK).get();
            var _ = run.send(router, Caller.LOCAL, CLICK.replace("/1", "/2")).get();
          }
          var random = new Random(1);

          assertAcknowledged(race(Caller.LOCAL, () -> random.nextBoolean() ? feed : clicks));
        });
  }

  private static String bulkOf(String item, int ids) {
    return IntStream.rangeClosed(1, ids)
        .mapToObj(item::formatted)
        .collect(joining("", "POST /ads/_bulk ", ""));
  }

  @Test
  void aBulksUpdatesAreNotStarvedByCounters() {
    play(
        () -> {
          String update =
              "{'update': {'_id': '%d', 'retry_on_conflict': 4}}\n{'doc': {'code': 'new'}}\n";
          Supplier<Answer> bulk = null;
          for (int n = 0; n < 300; n++) {
            run.send(n % 3, Caller.LOCAL, CLICK.replace("/1", "/" + (1 + n % 2)));
            run.world.runFor(Duration.ofMillis(2));
            if (n == 10) {
              bulk =
                  run.send(
                      0,
                      Caller.LOCAL,
                      "POST /ads/_bulk " + update.formatted(1) + update.formatted(2));
            }
          }

          assertThat(requireNonNull(bulk).get().json().findValuesAsText("status"))
              .containsExactly("200", "200");
        });
  }

  @Test
  void anUpdateThatWaitsForTheCoordinatorsHoldsUpNoLine() {
    play(
        () -> {
          IntStream.range(0, 3).forEach(run.cluster.coordinators::kill);
          run.send(0, Caller.LOCAL, "POST /ads/_update/1 {'doc': {'unmapped': 1}}");
          run.world.runFor(Duration.ofMillis(100));
          long start = run.world.nowNanos();
          run.ok(Caller.LOCAL, PUT.replace("#", "2"));

          assertThat(Duration.ofNanos(run.world.nowNanos() - start))
              .as("simulated time")
              .isLessThan(Duration.ofMillis(300));
        });
  }

  @Test
  @KnownBug(value = "line-doubles-the-wait-for-a-503", failsAt = "simulated time")
  void withNoLeaderAnUpdateInLineIsRefusedAsSoonAsALoneOne() {
    play(
        () -> {
          run.cluster.servers.forEach(ServerProcess::kill);
          run.send(0, Caller.LOCAL, SET.replace("#", "1"));
          run.world.runFor(Duration.ofMillis(150));
          long start = run.world.nowNanos();

          assertThat(run.send(0, Caller.LOCAL, SET.replace("#", "2")).get().status())
              .isEqualTo(503);
          assertThat(Duration.ofNanos(run.world.nowNanos() - start))
              .as("simulated time")
              .isLessThan(Duration.ofSeconds(6));
        });
  }

  @Test
  @KnownBug(value = "racing-updates-are-refused", failsAt = "the items' statuses")
  void bulksThatUpdateOneFieldOfTheSameListingsAreNotRefused() {
    String update = "{'update': {'_id': '%d', 'retry_on_conflict': 50}}\n{'doc': {'n': #}}\n";
    String bulk = "POST /ads/_bulk " + update.formatted(1) + update.formatted(2);
    play(
        () ->
            assertThat(race(Caller.LOCAL, () -> bulk))
                .flatExtracting(each -> each.answer.get().json().findValuesAsText("status"))
                .as("the items' statuses")
                .containsOnly("200"));
  }

  private static boolean bringsTheFirst(Message message) {
    return message instanceof WriteAttempt attempt
        && attempt.parts().stream()
            .flatMap(part -> part.ops().stream())
            .anyMatch(op -> new String(requireNonNull(op.source()), UTF_8).contains("\"n\":1"));
  }

  /** Sends bursts of requests, each with its number for a #, and waits for the replies to each. */
  private List<Sent> race(Caller caller, Supplier<String> requests) {
    var random = new Random(0);
    var sent = new ArrayList<Sent>();
    for (int n = 1; n <= BURSTS * BURST; n++) {
      String request = requests.get().replace("#", String.valueOf(n));
      sent.add(new Sent(run.world.nowNanos(), run.send(random.nextInt(3), caller, request)));
      run.world.runFor(Duration.ofNanos(random.nextInt(12_000_000)));
      if (n % BURST == 0) {
        assertThat(sent).allSatisfy(each -> assertThat(each.answer.get()).isNotNull());
      }
    }
    return sent;
  }

  private static void assertAcknowledged(List<Sent> sent) {
    assertThat(sent)
        .extracting(each -> each.answer.get())
        .allSatisfy(
            answer -> {
              assertThat(answer.status()).as("%s", answer).isEqualTo(200);
              assertThat(answer.json().path("errors").asBoolean()).as("%s", answer).isFalse();
            });
  }

  private void assertAppliedInOrder(List<Sent> sent) {
    assertAcknowledged(sent);
    List<Long> versions =
        sent.stream().map(each -> each.answer.get().json().path("_version").asLong()).toList();
    assertThat(versions).doesNotHaveDuplicates();
    for (int later = 0; later < sent.size(); later++) {
      for (int at = 0; sent.get(later).nanos - sent.get(at).nanos > APART_NANOS; at++) {
        assertThat(versions.get(at)).isLessThan(versions.get(later));
      }
    }
    JsonNode stored = run.ok(Caller.LOCAL, "GET /ads/_doc/1");
    assertThat(stored.at("/_source/n").asInt())
        .isEqualTo(versions.indexOf(stored.path("_version").asLong()) + 1);
  }

  private void play(Runnable events) {
    new BackupScript(
            _ -> new SimCluster.Shape(3, 3, 1, 3, 3, 3),
            started -> {
              run = started;
              run.ok(
                  Caller.LOCAL,
                  "PUT /ads {'mappings': {'properties': {'n': {'type': 'long'}, 'owner': {'type': 'keyword'}, 'code': {'type': 'keyword'}}}}");
              for (int router = 0; router < 3; router++) {
                assertThat(run.send(router, Caller.LOCAL, BULK.replace("#", "0")).get().status())
                    .isEqualTo(200);
              }
              events.run();
            })
        .run();
  }
}
