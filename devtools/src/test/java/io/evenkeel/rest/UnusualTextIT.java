package io.evenkeel.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Response;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In these requests, a tilde stands for the first half of an emoji. */
class UnusualTextIT {
  private TestCluster cluster;

  @BeforeEach
  void start() {
    cluster = TestCluster.shared();
  }

  @ParameterizedTest
  @ValueSource(strings = {"standard", "english", "jobs", "whitespace"})
  void textThatIsCutInsideAnEmojiKeepsItsWords(String analyzer) {
    ok(
        "PUT",
        "/jobs",
        "{'mappings':{'properties':{'t':{'type':'text','analyzer':'%s'}}}}".formatted(analyzer));
    ok("PUT", "/jobs/_doc/cut", "{'t':'night nurse for A&E ~'}");
    ok("PUT", "/jobs/_doc/whole?refresh", "{'t':'welder ?'}");

    assertThat(found("{'match':{'t':'nurse'}}")).containsExactly("cut");
    assertThat(found("{'match':{'t':'nurse & cook ~'}}")).containsExactly("cut");
    assertThat(found("{'query_string':{'query':'t:nurse^2 t:a~'}}")).containsExactly("cut");
    String marked = "{'query':{'match':{'t':'nurse'}},'highlight':{'fields':{'t':{}}}}";
    assertThat(ok("POST", "/jobs/_search", marked).toString()).contains("<em>nurse</em>");
    assertThat(
            ok("POST", "/jobs/_analyze", "{'field':'t','text':'night ~'}")
                .at("/tokens/0/token")
                .asText())
        .isEqualTo("night");
  }

  @Test
  void halfAPairInADefinitionIsNotTakenForAQuestionMark() {
    ok(
        "PUT",
        "/jobs",
        "{'mappings':{'properties':{'k':{'type':'keyword','null_value':'Acme ~'}}}}");
    ok("PUT", "/jobs/_doc/none?refresh", "{'k':null}");

    assertThat(found("{'term':{'k':'Acme ?'}}")).isEmpty();
    assertThat(found("{'term':{'k':'Acme ~'}}")).containsExactly("none");
  }

  @Test
  void keywordThatIsCutIsNotTakenForAQuestionMark() {
    ok("PUT", "/jobs", "{'mappings':{'properties':{'k':{'type':'keyword'}}}}");
    ok("PUT", "/jobs/_doc/cut", "{'k':'Acme ~'}");
    ok("PUT", "/jobs/_doc/asks?refresh", "{'k':'Acme ?'}");

    for (String type : List.of("term", "match", "prefix", "wildcard")) {
      assertThat(found("{'%s':{'k':'Acme ~'}}".formatted(type))).as(type).containsExactly("cut");
    }
    String facet = "{'aggs':{'a':{'terms':{'field':'k','include':['Acme ~']}}}}";
    assertThat(ok("POST", "/jobs/_search", facet).at("/aggregations/a/buckets/0/key").asText())
        .isEqualTo("Acme " + Character.toString(0xFFFD));
    assertThat(send("PUT", "/jobs/_doc/name", "{'k~':1}").status()).isEqualTo(400);
  }

  @Test
  void scrollAndDeleteByQueryTakeTheKeywordThatIsCut() {
    ok("PUT", "/jobs", "{'mappings':{'properties':{'k':{'type':'keyword'}}}}");
    ok("PUT", "/jobs/_doc/cut1", "{'k':'Acme ~'}");
    ok("PUT", "/jobs/_doc/cut2", "{'k':'Acme ~'}");
    ok("PUT", "/jobs/_doc/asks?refresh", "{'k':'Acme ?'}");
    String search = "{'query':{'term':{'k':'Acme ~'}}}";

    JsonNode first = ok("POST", "/jobs/_search?scroll=1m&size=1&sort=_id", search);
    String next = "{'scroll':'1m','scroll_id':'" + first.get("_scroll_id").asText() + "'}";
    assertThat(first.findValuesAsText("_id")).containsExactly("cut1");
    assertThat(ok("POST", "/_search/scroll", next).findValuesAsText("_id")).containsExactly("cut2");

    ok("POST", "/jobs/_delete_by_query?refresh", search);
    assertThat(found("{'match_all':{}}")).containsExactly("asks");
  }

  @Test
  void idThatIsCutNamesNoListing() {
    ok("PUT", "/jobs/_doc/a%3F", "{}");
    ok("PUT", "/jobs/_doc/a%EF%BF%BD?refresh", "{}");

    assertThat(found("{'ids':{'values':['a~','a?']}}")).containsExactly("a?");
    assertThat(found("{'ids':{'values':['a~']}}")).isEmpty();
    assertThat(found("{'match':{'_id':'a~'}}")).isEmpty();
    assertThat(ok("POST", "/jobs/_mget", "{'ids':['a~','a?']}").findValuesAsText("found"))
        .containsExactly("false", "true");
  }

  @Test
  void analyzeRefusesWhatWouldNeverEndOrFillTheHeap() {
    String slow = "{'tokenizer':{'type':'pattern','pattern':'(.*a){20}b'},'text':'";
    Response stopped = send("POST", "/_analyze", slow + "a".repeat(60) + "'}");
    assertThat(stopped.status()).isEqualTo(400);
    assertThat(stopped.text()).contains("20,000,000 steps");

    String grow =
        "{'type':'pattern_replace','pattern':'.+','replacement':'%s'},".formatted("$0".repeat(100));
    Response refused =
        send("POST", "/_analyze", "{'filter':[%s'trim'],'text':'nurse'}".formatted(grow.repeat(5)));
    assertThat(refused.status()).isEqualTo(400);
    assertThat(refused.text()).contains("1 MiB");
  }

  @Test
  void aListingThatEveryPatternMarksAllOverIsShownWithoutFragments() {
    ok("PUT", "/jobs/_doc/long?refresh", "{'t':'%s'}".formatted("a ".repeat(30_000)));
    String clauses = String.join(",", Collections.nCopies(100, "{'prefix':{'t':'a'}}"));
    String search =
        "{'_source':false,'query':{'bool':{'should':[%s]}},'highlight':{'fields':{'t':{}}}}"
            .formatted(clauses);

    JsonNode hit = ok("POST", "/jobs/_search", search).at("/hits/hits/0");

    assertThat(hit.path("_id").asText()).isEqualTo("long");
    assertThat(hit.has("highlight")).isFalse();
  }

  private List<String> found(String query) {
    return ok("POST", "/jobs/_search", "{'query':" + query + "}").findValuesAsText("_id");
  }

  private JsonNode ok(String method, String path, String body) {
    return send(method, path, body).orThrow().json();
  }

  private Response send(String method, String path, String body) {
    return cluster.send(method, path, body.replace('\'', '"').replace("~", "\\ud83d"));
  }
}
