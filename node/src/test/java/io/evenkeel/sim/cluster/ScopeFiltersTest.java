package io.evenkeel.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Caller;
import io.evenkeel.http.Role;
import io.evenkeel.http.Scope;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A scope's filter means what it does in a delete by query, or else lets nothing through. */
class ScopeFiltersTest extends TwoEmployers {
  @Test
  void aFilterWithANullLetsNothingThrough() {
    Caller open = user("{'bool': {'filter': null}}", List.of(), "mixed");
    play(
        () -> {
          refused(open, "GET /mixed/_doc/b1");
          refused(open, "GET /mixed/_count");
          refused(open, "POST /mixed/_delete_by_query {'query': {'match_all': {}}}");
        });
  }

  @Test
  void sharedScoresShareNoWords() {
    var scope = new Scope("acme", List.of("mixed"), ACME.scope().filter(), List.of(), true);
    var site = new Caller("acme", Role.READ, scope);
    String suggest =
        "POST /mixed/_search?scroll=1m {'suggest': {'s': {'text': 'nursu', 'term': {'field': 'title'}}}}";
    play(
        () -> {
          run.pass(30); // Until the statistics have been counted.

          assertThat(ok(Caller.LOCAL, suggest).path("suggest").toString()).contains("nursa");
          assertThat(ok(site, suggest).path("suggest").toString()).doesNotContain("nursa");
        });
  }

  @Test
  void aWrappedFilterFollowsTheClock() {
    String live = json("{'range': {'expires': {'gte': 'now'}}}").toString();
    String wrapped = Base64.getEncoder().encodeToString(live.getBytes(UTF_8));
    Caller site = user("{'wrapper': {'query': '%s'}}".formatted(wrapped), List.of(), "copy");
    play(
        () -> {
          ok(Caller.LOCAL, "PUT /copy/_doc/expired {'expires': '1971-01-01'}");
          ok(Caller.LOCAL, "PUT /copy/_doc/live?refresh=true {'expires': '2200-01-01'}");

          assertThat(ok(site, "GET /copy/_search").findValuesAsText("_id")).containsExactly("live");
          assertThat(send(0, site, "GET /copy/_doc/expired").get().status()).isEqualTo(404);
        });
  }

  @Test
  void aHiddenPatternMaySpellAKeyWithItsFinalDot() {
    Caller user = user(null, List.of("Ref No.*", "Tel..home", "Tel.*.work"), "copy");
    play(
        () -> {
          ok(
              Caller.LOCAL,
              "PUT /copy/_doc/x {'Ref No.': 'secret', 'Tel.': {'home': 'secret', 'work': 'open'}}");

          assertThat(ok(user, "GET /copy/_doc/x").path("_source"))
              .isEqualTo(json("{'Tel.': {'work': 'open'}}"));
          assertThat(
                  send(0, user, "POST /copy/_update/x {'doc': {'Ref No': 'mine'}}").get().status())
              .isEqualTo(403);
        });
  }

  @Test
  void pagesShowOnlyWhatTheFilterAdmittedAtTheirStartAndStillDoes() {
    Caller site = user("{'range': {'live': {'gte': 'now', 'lte': 'now'}}}", List.of(), "copy");
    play(
        () -> {
          ok(
              Caller.LOCAL,
              "PUT /copy {'mappings': {'properties': {'live': {'type': 'date_range'}}}}");
          long soon = run.cluster.whole.time.millis() + 20_000;
          Map.of(
                  "a",
                  "{'gte': '1971-01-01'}",
                  "b",
                  "{'gte': %d}",
                  "c",
                  "{'lte': %d}",
                  "d",
                  "{'gte': '1971-01-01'}",
                  "e",
                  "{'gte': '1971-01-01'}")
              .entrySet()
              .stream()
              .sorted(Map.Entry.comparingByKey())
              .forEach(
                  each ->
                      ok(
                          Caller.LOCAL,
                          "PUT /copy/_doc/%s?refresh=true {'live': %s}"
                              .formatted(each.getKey(), each.getValue().formatted(soon))));
          JsonNode page = ok(site, "GET /copy/_search?scroll=5m&size=1&sort=_id");
          String pit =
              ok(site, "POST /copy/_search/point_in_time?keep_alive=5m").path("pit_id").asText();
          run.pass(40);

          var ids = new ArrayList<String>();
          while (!page.at("/hits/hits").isEmpty()) {
            ids.addAll(page.findValuesAsText("_id"));
            page =
                ok(
                    site,
                    "POST /_search/scroll {'scroll_id': %s}".formatted(page.path("_scroll_id")));
          }
          assertThat(ids).containsExactly("a", "d", "e");
          String byFrom =
              "POST /_search {'pit': {'id': '%s'}, 'sort': '_id', 'from': 2, 'size': 2}"
                  .formatted(pit);
          assertThat(send(0, site, byFrom).get().status()).isEqualTo(409);
        });
  }

  @Test
  void aListingThatIsPostedAgainStaysInAScroll() {
    Caller site = user("{'range': {'published': {'lte': 'now'}}}", List.of(), "copy");
    play(
        () -> {
          ok(Caller.LOCAL, "PUT /copy/_doc/a {'published': '1971-01-01'}");
          ok(Caller.LOCAL, "PUT /copy/_doc/b?refresh=true {'published': '1971-01-01'}");
          JsonNode first = ok(site, "GET /copy/_search?scroll=5m&size=1&sort=_id");
          run.pass(10);
          long justNow = run.cluster.whole.time.millis() - 5_000;
          ok(Caller.LOCAL, "PUT /copy/_doc/b?refresh=true {'published': %d}".formatted(justNow));
          ok(site, "GET /copy/_doc/b");

          JsonNode second =
              ok(
                  site,
                  "POST /_search/scroll {'scroll_id': %s}".formatted(first.path("_scroll_id")));

          assertThat(second.findValuesAsText("_id")).as("the second page").containsExactly("b");
        });
  }

  @Test
  void soDoesOneThatIsRenewedBeforeItExpires() {
    Caller site = user("{'range': {'expires': {'gt': 'now'}}}", List.of(), "copy");
    play(
        () -> {
          String put = "PUT /copy/_doc/%s?refresh=true {'expires': %s}";
          long now = run.cluster.whole.time.millis();
          ok(Caller.LOCAL, put.formatted("a", "'2999-01-01'"));
          ok(Caller.LOCAL, put.formatted("renewed", now + 20_000));
          ok(Caller.LOCAL, put.formatted("expiring", now + 20_000));
          ok(Caller.LOCAL, put.formatted("revived", now - 20_000));
          String pit =
              ok(site, "POST /copy/_search/point_in_time?keep_alive=5m").path("pit_id").asText();
          ok(Caller.LOCAL, put.formatted("renewed", "'2999-01-01'"));
          ok(Caller.LOCAL, put.formatted("revived", "'2999-01-01'"));
          run.pass(40);

          JsonNode page =
              ok(
                  site,
                  "POST /_search {'pit': {'id': '%s'}, 'sort': '_id', 'aggs': {'n': {'value_count': {'field': 'expires'}}}}"
                      .formatted(pit));

          assertThat(page.findValuesAsText("_id")).containsExactly("a", "renewed");
          assertThat(page.at("/aggregations/n/value").asInt()).isEqualTo(2);
        });
  }
}
