package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

/** Supported requests, as Spring Data and the Java clients spell them. */
class ClientsSpellingsTest {
  @Test
  void aCreateMaySayByItsVersionThatTheIdMustBeFree() {
    play(
        run -> {
          String create = "/new/_doc/1?op_type=create&version=-4";

          assertThat(run.send("PUT", create, "{}").status()).isEqualTo(201);
          assertThat(run.send("PUT", create, "{}").status()).isEqualTo(409);
          assertThat(run.send("PUT", "/new/_doc/1?version=-4", "{}").status()).isEqualTo(400);
          String bulk = "{'create': {'_id': '2', 'version': -4, 'pipeline': '_none'}}\n{}\n";
          assertThat(run.ok("POST", "/new/_bulk", bulk.repeat(2)).findValuesAsText("status"))
              .containsExactly("201", "409");
        });
  }

  @Test
  void anUpdatesOptionsMayBeInItsUrlOrActionLine() {
    play(
        run -> {
          String change = "{'doc': {'pay': 1, 'town': 'Hull'}, 'scripted_upsert': false}";

          assertThat(run.send("POST", "/new/_update/1?doc_as_upsert=true", change).status())
              .isEqualTo(201);
          assertThat(run.send("POST", "/new/_update/2?doc_as_upsert=false", change).status())
              .isEqualTo(404);
          String bulk = "{'update': {'_id': '1', '_source': {'includes': ['pay']}}}\n{'doc': {}}\n";
          assertThat(run.ok("POST", "/new/_bulk", bulk).at("/items/0/update/get/_source"))
              .hasToString("{\"pay\":1}");
          assertThat(run.send("POST", "/new/_bulk", bulk.replace("update", "index")).status())
              .isEqualTo(400);
        });
  }

  @Test
  void anUpdatesConditionMayBeInItsBody() {
    play(
        run -> {
          JsonNode saved = run.send("PUT", "/new/_doc/1", "{'pay': 0}").json();
          String change =
              "{'doc': {'pay': %%d}, 'if_seq_no': %s, 'if_primary_term': %s}"
                  .formatted(saved.get("_seq_no"), saved.get("_primary_term"));

          String unset = "{'doc': {}, 'if_seq_no': null, 'if_primary_term': null}";
          assertThat(run.send("POST", "/new/_update/1", unset).status()).isEqualTo(400);
          for (String clash :
              new String[] {"retry_on_conflict=1", "if_seq_no=9&if_primary_term=9"}) {
            assertThat(run.send("POST", "/new/_update/1?" + clash, change.formatted(1)).status())
                .isEqualTo(400);
          }
          assertThat(run.send("POST", "/new/_update/1", change.formatted(1)).status())
              .isEqualTo(200);
          assertThat(run.send("POST", "/new/_update/1", change.formatted(2)).status())
              .isEqualTo(409);
        });
  }

  @Test
  void onlyAnUpdateByQueryMayIgnoreRouting() {
    play(
        run -> {
          run.send("PUT", "/new/_doc/1?refresh", "{}");

          assertThat(
                  run.ok("POST", "/new/_update_by_query?routing=null", "").path("updated").asInt())
              .isOne();
          assertThat(run.send("POST", "/new/_delete_by_query?q=*&routing=a", "").status())
              .isEqualTo(400);
        });
  }

  @Test
  void aTemplatesSettingsMayBeFlat() {
    play(
        run -> {
          run.ok(
              "PUT",
              "/_template/t",
              "{'index_patterns': 't-*', 'settings': {'max_result_window': 5}}");

          assertThat(run.ok("GET", "/_template/t?flat_settings=true", "").at("/t/settings"))
              .hasToString("{\"index.max_result_window\":\"5\"}");
          assertThat(run.ok("GET", "/_template/t", "").at("/t/settings/index")).hasSize(1);
        });
  }
}
