package io.evenkeel.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.Caller;
import io.evenkeel.http.Role;
import io.evenkeel.http.Scope;
import java.util.Base64;
import java.util.List;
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
}
