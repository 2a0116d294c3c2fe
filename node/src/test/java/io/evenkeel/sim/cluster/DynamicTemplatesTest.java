package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.index.Edition;
import java.time.Duration;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** New fields are mapped by an index's dynamic templates, and only for listings that it takes. */
class DynamicTemplatesTest {
  private static final String CODES =
      "{'dynamic_templates': [{'codes': {'match': '*_code', 'mapping': {'type': 'keyword'}}}]}";
  private static final String RATES =
      "{'dynamic_templates': [{'rates': {'match': '*_rate', 'mapping': {'type': 'double'}}}]}";

  @Test
  void anIndexHasTheRulesOfAllItsComponents() {
    play(
        run -> {
          run.ok("PUT", "/_component_template/codes", "{'template': {'mappings': " + CODES + "}}");
          run.ok("PUT", "/_component_template/rates", "{'template': {'mappings': " + RATES + "}}");
          run.ok(
              "PUT",
              "/_index_template/t",
              "{'index_patterns': 'new', 'composed_of': ['codes', 'rates']}");

          run.ok(Caller.LOCAL, "PUT /new/_doc/1 {'area_code': 'LS 1', 'day_rate': 90}");

          assertThat(typeOf(run, "day_rate")).isEqualTo("double");
          assertThat(typeOf(run, "area_code"))
              .as("the first component's rule")
              .isEqualTo("keyword");
        });
  }

  @Test
  void aLayerMayNameTheFieldsAndAnalyzersOfAnother() {
    play(
        run -> {
          run.ok(
              Caller.LOCAL,
              "PUT /_component_template/part {'template': {'mappings': {'properties': {'title': {'type': 'text', 'copy_to': 'all'}}, 'dynamic_templates': [{'texts': {'match': 'text_*', 'mapping': {'type': 'text', 'analyzer': 'mine'}}}]}}}");
          String whole = "{'index_patterns': 'new', 'composed_of': ['part']%s}";
          assertThat(run.send("PUT", "/_index_template/t", whole.formatted("")).status())
              .isEqualTo(400);
          run.ok(
              "PUT",
              "/_index_template/t",
              whole.formatted(
                  ", 'template': {'mappings': {'properties': {'all': {'type': 'text'}}}, 'settings': {'analysis': {'analyzer': {'mine': {'tokenizer': 'standard'}}}}}"));

          run.ok(Caller.LOCAL, "PUT /new/_doc/1?refresh {'title': 'Cook', 'text_a': 'Night'}");

          assertThat(run.get("/new/_search?q=all:cook")).contains("Night");
          assertThat(run.get("/new/_search?q=text_a:night")).doesNotContain("Night");
        });
  }

  @Test
  void nullsInTheBulkThatMapsAFieldGetItsNullValue() {
    play(
        run -> {
          run.ok(
              Caller.LOCAL,
              "PUT /new {'mappings': {'dynamic_templates': [{'tags': {'match': 'tag', 'mapping': {'type': 'keyword', 'null_value': 'none'}}}]}}");
          String item = "{'index': {}}\n{'tag': %s}\n";

          run.ok(
              Caller.LOCAL,
              "POST /new/_bulk?refresh "
                  + item.formatted("'night'")
                  + item.formatted("null").repeat(20));

          assertThat(run.ok("GET", "/new/_count?q=tag:none", "").path("count").asInt())
              .isEqualTo(20);
        });
  }

  @Test
  void aFieldThatComesDuringARedefinitionIsMappedByTheNewRules() {
    play(
        run -> {
          run.ok(Caller.LOCAL, "PUT /new/_doc/1 {'title': 'Cook'}");
          Supplier<Answer> redefinition =
              run.send(0, Caller.LOCAL, "POST /new/_redefine {'mappings': " + CODES + "}");
          assertThat(run.world.runUntil(() -> isRedefining(run), Duration.ofSeconds(5))).isTrue();

          run.ok(Caller.LOCAL, "PUT /new/_doc/2 {'area_code': 'LS 1'}");
          assertThat(mappings(run).has("dynamic_templates")).as("an early switch").isFalse();
          assertThat(redefinition.get().status()).isEqualTo(200);
          run.ok(Caller.LOCAL, "PUT /new/_doc/3 {'site_code': 'YO 2'}");

          assertThat(typeOf(run, "site_code")).isEqualTo("keyword");
          assertThat(typeOf(run, "area_code"))
              .as("the field that came meanwhile")
              .isEqualTo("keyword");
        });
  }

  private static boolean isRedefining(BackupScript run) {
    var map = run.cluster.map();
    return Edition.all(map).size() > map.indexes().size();
  }

  @Test
  void aListingWithABadValueInATemplatesObjectMapsNothing() {
    play(
        run -> {
          run.ok(
              "PUT",
              "/new",
              """
              {'mappings': {'dynamic_templates': [
                {'shifts': {'match': 'shifts', 'mapping': {'type': 'nested'}}},
                {'hours': {'path_match': 'shifts.hours', 'mapping': {'type': 'integer'}}}]}}""");

          Answer answer =
              run.send("PUT", "/new/_doc/1", "{'grade': 3, 'shifts': [{'hours': 'many'}]}");

          assertThat(answer.status()).isEqualTo(400);
          assertThat(answer.toString()).contains("shifts.hours");
          assertThat(mappings(run).path("properties")).as("the fields after a refusal").isEmpty();
        });
  }

  @Test
  void aRuleForObjectsThatMakesPointsTakesAPairOfNumbers() {
    play(
        run -> {
          run.ok(
              "PUT",
              "/new",
              """
              {'mappings': {'dynamic_templates': [{'points':
                {'match': 'at*', 'match_mapping_type': 'object', 'mapping': {'type': 'geo_point'}}}]}}""");

          run.ok(Caller.LOCAL, "PUT /new/_doc/1 {'at': [-1.5, 53.8], 'rates': [1.5, 2.5]}");

          assertThat(typeOf(run, "at")).isEqualTo("geo_point");
          assertThat(typeOf(run, "rates")).isEqualTo("float");
        });
  }

  private static String typeOf(BackupScript run, String field) {
    return mappings(run).at("/properties/" + field + "/type").asText();
  }

  private static JsonNode mappings(BackupScript run) {
    return run.ok(Caller.LOCAL, "GET /new/_mapping").at("/new/mappings");
  }
}
