package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The mappings and endpoints that a move from OpenSearch meets first. The answers are its own. */
class MovingInTest {
  private static final String INDEX =
      """
      {'settings': {'mapping.total_fields.limit': 10000}, 'mappings': {
        '_source': {'excludes': ['long']},
        'dynamic_templates': [
          {'places': {'match': '*_at', 'mapping': {'type': 'geo_point'}}},
          {'lists': {'match': 'n_*', 'match_mapping_type': 'object', 'mapping': {'type': 'nested'}}},
          {'tags': {'path_match': 'o.*', 'path_unmatch': 'o.x', 'mapping': {'type': 'keyword'}}},
          {'languages': {'match': 'english', 'mapping': {'analyzer': '{name}'}}}],
        'properties': {'t': {'type': 'search_as_you_type'}, 'ip': {'type': 'ip'},
          'pay': {'type': 'integer_range'}, 'days': {'type': 'date_range'},
          'long': {'type': 'text', 'norms': false}}}}""";

  private BackupScript run;

  @Test
  void theNewTypesMatchAsInOpenSearchBeforeAndAfterARedefinition() {
    play(
        () -> {
          checkMatches();
          run.ok(
              "POST",
              "/m/_redefine",
              "{'mappings': {'properties': {'long': {'type': 'text', 'analyzer': 'simple'}}}}");
          checkMatches();
          List.of(
                  "{'ip': '1.2'}",
                  "{'pay': 5}",
                  "{'pay': {'gte': 5, 'lte': 1}}",
                  "{'x_at': 'no !'}")
              .forEach(
                  listing ->
                      assertThat(run.send("PUT", "/m/_doc/9", listing).status())
                          .as(listing)
                          .isEqualTo(400));
        });
  }

  private void checkMatches() {
    finds("{'term': {'ip': '192.0.2.0/24'}}", "1");
    finds("{'terms': {'ip': ['::ffff:192.0.2.1', '2001:db8::/32']}}", "1", "2");
    finds("{'range': {'ip': {'gt': '192.0.2.1'}}}", "2");
    finds("{'term': {'pay': 5}}");
    finds("{'range': {'pay': {'gt': 4, 'lt': 50}}}", "1");
    finds("{'range': {'pay': {'gte': 1, 'lte': 60, 'relation': 'contains'}}}");
    finds("{'range': {'pay': {'lte': 39, 'relation': 'within'}}}", "2");
    finds("{'term': {'days': '2026-01-31'}}", "1");
    finds("{'exists': {'field': 'days'}}", "1");
    finds("{'match_bool_prefix': {'t._2gram': 'line co'}}", "2");
    finds("{'term': {'t._3gram': 'night nurse lead'}}", "1");
    finds("{'term': {'o.a': 'A b'}}", "1");
    finds("{'term': {'o.x': 'c'}}", "1");
    finds("{'match': {'english': 'nurse'}}", "1");
    finds("{'geo_distance': {'distance': '1km', 'home_at': [2, 1]}}", "1");
    finds("{'nested': {'path': 'n_a', 'query': {'term': {'n_a.k': 7}}}}", "1");
  }

  @Test
  void anExcludedFieldIsSearchedAndKeptButNotShown() {
    play(
        () -> {
          JsonNode hits = run.ok("GET", "/m/_search?q=long:x", "").at("/hits/hits");
          assertThat(hits.findValues("long")).isEmpty();
          assertThat(hits.at("/0/_score")).as("without norms").isEqualTo(hits.at("/1/_score"));
          assertThat(hits).hasSize(2);
          assertThat(
                  run.ok("POST", "/m/_update/2?_source=true", "{'doc': {'t': 'cook'}}")
                      .findValues("long"))
              .isEmpty();
          assertThat(run.ok("GET", "/m/_source/2?_source=long", "")).isEmpty();
          assertThat(run.ok("GET", "/m/_export", "").findValues("long")).hasSize(2);
        });
  }

  @Test
  void toolsFindFieldsIndexesAndFigures() {
    play(
        () -> {
          run.ok(
              "PUT",
              "/m2",
              "{'aliases': {'ma': {}}, 'mappings': {'properties': {'ip': {'type': 'keyword'}}}}");
          JsonNode fields = run.ok("GET", "/m*/_field_caps?fields=ip,n_a.k", "").path("fields");
          assertThat(fields.fieldNames()).toIterable().containsExactly("ip", "n_a", "n_a.k");
          assertThat(fields.at("/ip/keyword/indices/0").asText()).isEqualTo("m2");
          assertThat(run.ok("GET", "/_resolve/index/m*", "").findValuesAsText("name"))
              .containsExactly("m", "m2", "ma");
          assertThat(run.ok("GET", "/m*/_stats", "").at("/_all/primaries/docs/count").asInt())
              .isEqualTo(2);
          int nodes = run.cluster.servers.size() + 1;
          assertThat(run.ok("GET", "/_nodes", "").path("nodes")).hasSize(nodes);
          assertThat(run.ok("GET", "/_nodes/stats/jvm", "").findValues("heap_max_in_bytes"))
              .hasSize(nodes);
        });
  }

  private void finds(String query, String... ids) {
    assertThat(run.ok("POST", "/m/_search", "{'query': " + query + "}").findValuesAsText("_id"))
        .as(query)
        .containsExactlyInAnyOrder(ids);
  }

  private void play(Runnable events) {
    BackupScript.play(
        started -> {
          run = started;
          run.ok("PUT", "/m", INDEX);
          String first =
              """
              {'t': 'night nurse lead', 'ip': '192.0.2.1', 'pay': {'gte': 30, 'lte': 40}, 'long': 'x y z w',
               'days': {'gte': '2026-01-01', 'lte': '2026-01-31'}, 'o': {'a': 'A b', 'x': 'C d'},
               'english': 'nurses', 'home_at': {'lat': 1, 'lon': 2}, 'n_a': [{'k': 7}]}""";
          String second =
              "{'t': 'line cook', 'ip': '2001:db8::5', 'pay': [{'gt': 0, 'lt': 5}, {'gte': 50}], 'long': 'x'}";
          assertThat(run.send("PUT", "/m/_doc/1", first).status()).isEqualTo(201);
          assertThat(run.send("PUT", "/m/_doc/2?refresh=true", second).status()).isEqualTo(201);
          events.run();
        });
  }
}
