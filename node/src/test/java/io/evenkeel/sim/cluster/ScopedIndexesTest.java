package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.http.SimHttp.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The routes, indexes and aliases that a scoped user can reach. */
class ScopedIndexesTest extends TwoEmployers {
  private static final String MOVE_SITE =
      "POST /_aliases {'actions': [{'remove': {'index': '*', 'alias': 'site'}},"
          + " {'add': {'index': '%s', 'alias': 'site'}}]}";

  @Test
  void otherIndexesAreRefusedWhetherOrNotTheyExist() {
    play(
        () -> {
          for (String name : List.of("jobs", "none", "others")) {
            List.of(
                    "GET /@/_search",
                    "GET /mixed,@/_count",
                    "GET /@/_search?ignore_unavailable=true",
                    "GET /_resolve/index/@",
                    "GET /_alias/@",
                    "POST /_reindex {'source': {'index': 'alone', 'query': {'match_none': {}}}, 'dest': {'index': '@'}}",
                    "GET /@/_doc/1",
                    "GET /@",
                    "GET /@/_export",
                    "PUT /@/_doc/1 {}",
                    "DELETE /@/_doc/1",
                    "POST /@/_delete_by_query {'query': {'match_all': {}}}",
                    "POST /_reindex {'source': {'index': '@'}, 'dest': {'index': 'alone'}}",
                    "POST /_reindex {'source': {'index': 'alone'}, 'dest': {'index': '@'}}")
                .forEach(request -> refused(ACME, request.replace("@", name)));
          }
          Caller partner = user(null, List.of(), "own-*");
          ok(partner, "PUT /own-1/_doc/1 {'new': 1}");
          assertThat(ok(partner, "GET /_mapping").fieldNames())
              .toIterable()
              .containsExactly("own-1");
          assertThat(ok(Caller.LOCAL, "GET /_mapping")).hasSize(4);
          assertThat(ok(partner, "GET /own-1/_export").path("listings")).hasSize(1);
          refused(ACME, "PUT /copy/_doc/1 {'employer': 'acme'}");
        });
  }

  @Test
  void everyRouteIsClosedButForThese() {
    play(
        () -> {
          Set<String> open = new TreeSet<>();
          for (Endpoint each : run.cluster.routers.getFirst().http.endpoints()) {
            String path = each.pattern().replace("{index}", "mixed").replaceAll("\\{\\w+}", "x");
            Answer answer = send(0, ACME, each.method() + " " + path).get();
            String reason = answer.json().at("/error/reason").asText();
            if (!reason.contains("has a scope") && !reason.contains("needs admin")) {
              open.add(each.name());
            }
          }
          assertThat(String.join(" ", open))
              .isEqualTo(
                  "alias_exists analyze bulk cancel_task clear_scroll count create create_pit delete"
                      + " delete_all_pits delete_by_query delete_pit exists explain export field_caps get get_alias get_index get_mapping"
                      + " get_settings get_source get_task index index_exists info list_tasks mget"
                      + " msearch refresh reindex resolve_index scroll search update update_by_query");
        });
  }

  @Test
  void anAliasIsABoundaryForAUserWhoHasOnlyThat() {
    Caller birch = user(null, List.of(), "others");
    play(
        () -> {
          ok(birch, "GET /others/_doc/b1");
          assertThat(send(0, birch, "GET /others/_doc/a1").get().status()).isEqualTo(404);
          refused(birch, "DELETE /others/_doc/a1");
          refused(birch, "GET /mixed/_doc/b1");
          assertThat(ok(birch, "GET /*/_count").path("count").asInt()).isEqualTo(12);
          ok(
              Caller.LOCAL,
              "PUT /mixed/_alias/cheap {'filter': {'bool': {'must_not': {'term': {'tier': 'gold'}}}}}");
          refused(user(null, HIDDEN, "cheap"), "GET /cheap/_count");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET /site/_doc/b1", "GET /site/_export?cursor=@", "GET /site/_search"})
  void aRouterWithAnOldMapKeepsToAnAliasesFirstFilter(String read) {
    Caller site = user(null, List.of(), "site");
    play(
        () -> {
          ok(Caller.LOCAL, "PUT /mixed/_alias/site {}");
          String cursor = ok(site, "GET /site/_export?size=1").path("next").asText();
          var stale = run.cluster.routers.getFirst().address;
          run.world.isolate(stale);
          String narrow = "PUT /mixed/_alias/site {'filter': {'term': {'employer': 'acme'}}}";
          assertThat(send(1, Caller.LOCAL, narrow).get().status()).isEqualTo(200);
          Supplier<Answer> answer = send(0, site, read.replace("@", cursor));
          run.world.runFor(Duration.ofMillis(5));
          run.world.heal();
          assertThat(answer.get().toString()).doesNotContain("birch");
        });
  }

  @Test
  void aUserMakesNoIndexInPlaceOfItsAlias() {
    Caller birch = user(null, List.of(), "others", "birch-*");
    play(
        () -> {
          ok(Caller.LOCAL, "DELETE /mixed/_alias/others");
          ok(birch, "PUT /birch-1/_doc/1 {}");

          refused(birch, "PUT /others/_doc/1 {}");
          refused(
              birch,
              "POST /_reindex {'source': {'index': 'birch-1'}, 'dest': {'index': 'others'}}");
          ok(Caller.LOCAL, "PUT /mixed/_alias/others {}");
        });
  }

  @Test
  void anAliasThatMovesEndsAScrollAndSaysWhy() {
    Caller site = user(null, List.of(), "site");
    play(
        () -> {
          ok(Caller.LOCAL, "PUT /mixed/_alias/site {}");
          String scroll =
              ok(site, "GET /site/_search?scroll=1m&size=1").path("_scroll_id").asText();
          String cursor = ok(site, "GET /site/_export?size=1").path("next").asText();
          ok(Caller.LOCAL, MOVE_SITE.formatted("alone"));

          for (String request :
              List.of(
                  "POST /_search/scroll {'scroll_id': '%s'}".formatted(scroll),
                  "GET /site/_export?cursor=" + cursor)) {
            Answer answer = send(0, site, request).get();
            assertThat(answer.status()).isEqualTo(404);
            assertThat(answer.toString()).contains("alias has moved");
          }
        });
  }

  @Test
  void aReadThatMeetsMovesOfItsAliasFindsItsListing() {
    Caller site = user(null, List.of(), "site");
    List<String> reads =
        List.of(
            "GET /site/_doc/a1", "POST /site/_mget {'ids': ['a1']}", "GET /site/_search?q=_id:a1");
    play(
        () -> {
          ok(Caller.LOCAL, "PUT /mixed/_alias/site {}");
          run.world.queue(run.cluster.routers.getFirst().address, Duration.ofMillis(40));
          var answers = new ArrayList<Supplier<Answer>>();
          for (int i = 0; i < 400; i++) {
            if (i % 5 == 0) {
              var _ = send(1, Caller.LOCAL, MOVE_SITE.formatted(i % 2 == 0 ? "alone" : "mixed"));
            }
            reads.forEach(read -> answers.add(send(0, site, read)));
            run.world.runFor(Duration.ofMillis(2));
          }
          for (Supplier<Answer> each : answers) {
            assertThat(each.get().toString()).contains("acme");
          }
        });
  }
}
