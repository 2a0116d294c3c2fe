package io.evenkeel.sim.cluster;

import static io.evenkeel.http.Caller.LOCAL;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.http.SimHttp.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a request's outcome, it is judged against later ones, and earlier ones against it. */
class OrderOfArrivalTest extends TwoEmployers {
  private static final String PUT = "PUT /ads/_doc/";
  private static final String UPDATE = "POST /ads/_update/";
  private static final String BULK = "POST /ads/_bulk ";

  /** The listing that the scoped user replaces, as it sees it. */
  private String seen = "";

  @Test
  void noEarlierWriteFollowsAnOutcomeThatChangedNothing() {
    playWithAds(
        () -> {
          String skip = "{'script': 'ctx.op = `none`', 'scripted_upsert': true, 'upsert': {}}";
          assertRefused(PUT + "new {}", UPDATE + "new {'doc': {'n': 1}}");
          assertRefused(PUT + "other {}", UPDATE + "other " + skip);
          assertRefused(PUT + "1 {}", UPDATE + "1?if_seq_no=99&if_primary_term=1 {'doc': {}}");
          assertRefused(PUT + "1 {}", UPDATE + "1 {'doc': {'n': 'many'}}");
          assertRefused("DELETE /ads/_doc/1", "PUT /ads/_create/1 {}");
        });
  }

  @Test
  void norDoesALaterWriteDecideAnEarlierOutcome() {
    playWithAds(
        () -> {
          assertRefused(UPDATE + "1 {'doc': {'n': 1}}", add("1", "n", "1"));
          assertRefused(UPDATE + "1 {'doc': {'n': 5}}", "DELETE /ads/_doc/1");
          String upsert = " {'doc': {'n': 1}, 'upsert': {'title': 'nurse', 'n': 1}}";
          assertRefused(UPDATE + "2" + upsert, merge("2", "'n': 1"));
          assertRefused(UPDATE + "3" + upsert, merge("3", "'small': 1"), merge("3", "'n': 2"));
        });
  }

  @Test
  void anUpdatePassesOnlyThoseThatItCommutesWith() {
    playWithAds(
        () -> {
          assertThat(heldUp(merge("1", "'n': 1"), merge("1", "'small': 1")).status())
              .isEqualTo(200);
          assertThat(heldUp(add("1", "n", "1"), add("1", "n", "2")).status()).isEqualTo(200);
          String count = UPDATE + "2 {'script': 'ctx._source.n++', 'upsert': {'n': 1}}";
          assertThat(heldUp(count, count).status()).isEqualTo(200);
          assertThat(source("1").toString()).isEqualTo("{\"n\":4,\"small\":1,\"title\":\"a\"}");
          assertThat(source("2").path("n").asInt()).isEqualTo(2);

          assertThat(heldUp(merge("3", "'n': 1"), merge("3", "'small': 1")).status())
              .isEqualTo(200);

          assertRefused(UPDATE + "4 {'doc': {'n': 1}}", merge("4", "'small': 1"));
          assertRefused(merge("1", "'n': 7"), merge("1", "'n': 8"));
          assertRefused(add("1", "title", "1"), add("1", "title", "2"));
          JsonNode read = ok(LOCAL, "GET /ads/_doc/1");
          assertRefused(
              merge("1", "'n': 9"),
              UPDATE
                  + "1?if_seq_no=%s&if_primary_term=%s {'doc': {'small': 9}}"
                      .formatted(read.get("_seq_no"), read.get("_primary_term")));
        });
  }

  @Test
  void heldUpIncrementsMakeNoListingMatchALaterDeleteByQuery() {
    playWithAds(
        () -> {
          Answer late =
              heldUp(
                  BULK + item("ctx._source.n++").repeat(2),
                  "POST /ads/_delete_by_query {'query': {'range': {'n': {'gte': 2}}}}");

          assertThat(statuses(late)).containsExactly(200, 429);
          assertThat(source("1").path("n").asInt()).isOne();
        });
  }

  @Test
  void norDoesAnUpdateSlipPastOneWithALaterUpdatesFields() {
    playWithAds(
        () ->
            assertRefused(
                merge("1", "'n': 1"),
                "POST /ads/_delete_by_query?q=n:1%20AND%20small:0",
                merge("1", "'small': 1")));
  }

  @Test
  void aNoopNeedsNoRoomForAnotherVersion() {
    playWithAds(
        () -> {
          ok(LOCAL, PUT + "2?version_type=external&version=" + Long.MAX_VALUE + " {'n': 1}");

          assertThat(ok(LOCAL, merge("2", "'n': 1")).path("result").asText()).isEqualTo("noop");
        });
  }

  @Test
  void aScopedUsersUpdateIsPassedUnlessItsFilterReadsTheField() {
    play(
        () -> {
          String update = "POST /mixed/_update/a1";
          Runnable scoped =
              () -> {
                String add = update + "?_source=true {'script': 'ctx._source.pay.shown += 2'}";
                assertThat(send(1, ACME, add).get().status()).isEqualTo(200);
              };

          assertThat(heldUp(update + " {'script': 'ctx._source.pay.shown++'}", scoped).status())
              .isEqualTo(200);
          assertThat(heldUp(update + " {'doc': {'city': 'new'}}", scoped).status()).isEqualTo(200);
          assertThat(heldUp(update + " {'doc': {'employer': 'birch'}}", scoped).status())
              .isEqualTo(429);
        });
  }

  @Test
  void aBulksAdditionsFailOrSucceedAsOneAfterAnother() {
    playWithAds(
        () -> {
          String items = item("ctx._source.small += 200") + item("ctx._source.small -= 100");

          assertThat(statuses(send(0, LOCAL, BULK + items).get())).containsExactly(400, 200);
          assertThat(source("1").path("small").asInt()).isEqualTo(-100);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"'notes': 'new'", "'employer': 'birch'"})
  void aScopedUsersReplacementErasesNoEarlierUpdate(String field) {
    play(
        () -> {
          Answer earlier =
              heldUp(
                  "POST /mixed/_update/a1 {'doc': {%s}}".formatted(field),
                  () -> assertThat(send(1, ACME, replacement()).get().status()).isEqualTo(200));

          assertThat(earlier.status()).isEqualTo(429);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCounterStarvesNeitherThatNorANoop(int countersRouter) {
    play(
        () -> {
          var clicks = new ArrayList<Integer>();
          for (int client = 0; client < 2; client++) {
            keepClicking(countersRouter, clicks);
          }

          for (int n = 0; n < 6; n++) {
            run.world.runFor(Duration.ofMillis(200));
            ok(ACME, replacement());
            JsonNode noop = ok(LOCAL, "POST /mixed/_update/a1 {'doc': {'employer': 'acme'}}");
            assertThat(noop.path("result").asText()).isEqualTo("noop");
          }

          assertThat(clicks).filteredOn(status -> status == 200).hasSizeGreaterThan(6);
        });
  }

  @Test
  void aTaskSparesWhatItsClientWritesOnceItIsAnswered() {
    playWithAds(
        () -> {
          for (int n = 0; n < 30; n++) {
            ok(LOCAL, "POST /ads/_delete_by_query?wait_for_completion=false&q=*");
            assertThat(send(n % 2, LOCAL, PUT + "1 {'n': 1}").get().status()).isIn(200, 201);
            run.pass(1);

            assertThat(source("1").path("n").asInt()).isOne();
          }
        });
  }

  /** A client that counts a click after each reply. */
  private void keepClicking(int router, List<Integer> statuses) {
    var click = new Call("POST", "/mixed/_update/a1", "{\"script\": \"ctx._source.bid++\"}");
    run.cluster
        .routers
        .get(router)
        .http
        .send(
            click,
            () -> false,
            answer -> {
              statuses.add(answer.status());
              if (statuses.size() < 2_000) {
                keepClicking(router, statuses);
              }
            });
  }

  private String replacement() {
    return "PUT /mixed/_doc/a1 " + seen;
  }

  @Override
  void play(Runnable events) {
    super.play(
        () -> {
          seen = ok(ACME, "GET /mixed/_source/a1").toString();
          events.run();
        });
  }

  private void playWithAds(Runnable events) {
    play(
        () -> {
          ok(
              LOCAL,
              "PUT /ads {'mappings': {'properties': {'n': {'type': 'long'}, 'small': {'type': 'byte'}, 'title': {'type': 'text'}}}}");
          ok(LOCAL, PUT + "1 {'n': 0, 'small': 0, 'title': 'a'}");
          run.pass(1);
          events.run();
        });
  }

  private void assertRefused(String earlier, String... later) {
    assertThat(heldUp(earlier, later).status()).as(earlier).isEqualTo(429);
  }

  /** The answer to a request that lies in one router while others go through the second. */
  private Answer heldUp(String earlier, String... later) {
    return heldUp(
        earlier,
        () ->
            List.of(later)
                .forEach(each -> assertThat(send(1, LOCAL, each).get().status()).isLessThan(429)));
  }

  private Answer heldUp(String earlier, Runnable meanwhile) {
    RouterProcess router = run.cluster.routers.getFirst();
    router.node.pause();
    Supplier<Answer> answer = send(0, LOCAL, earlier);
    run.world.runFor(Duration.ofMillis(50));
    meanwhile.run();
    router.node.resume();
    return answer.get();
  }

  private static String merge(String id, String fields) {
    return UPDATE + id + " {'doc': {%s}, 'doc_as_upsert': true}".formatted(fields);
  }

  private static String add(String id, String field, String amount) {
    return UPDATE + id + " {'script': 'ctx._source.%s += %s'}".formatted(field, amount);
  }

  private static String item(String script) {
    return "{'update': {'_id': '1'}}\n{'script': '%s'}\n".formatted(script);
  }

  private static List<Integer> statuses(Answer bulk) {
    return bulk.json()
        .get("items")
        .valueStream()
        .map(each -> each.at("/update/status").asInt())
        .toList();
  }

  private JsonNode source(String id) {
    return ok(LOCAL, "GET /ads/_source/" + id);
  }
}
