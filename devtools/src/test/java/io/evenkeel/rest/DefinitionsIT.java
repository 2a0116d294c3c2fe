package io.evenkeel.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Response;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes of aliases and mappings, and what searches find after them. */
class DefinitionsIT {
  private TestCluster cluster;

  @BeforeEach
  void start() {
    cluster = TestCluster.shared();
  }

  @Test
  void removalSparesAnAliasThatTheSameRequestAdds() {
    ok("PUT", "/old", "{'aliases':{'jobs':{}}}");
    ok("PUT", "/new", "");

    ok(
        "POST",
        "/_aliases",
        "{'actions':[{'add':{'index':'new','alias':'jobs'}},{'remove':{'index':'*','alias':'jobs'}}]}");

    assertThat(ok("GET", "/_alias/jobs", "").fieldNames()).toIterable().containsExactly("new");
  }

  @Test
  void queryOnTheIndexsNameTakesAnAlias() {
    ok("PUT", "/jobs", "{'aliases':{'keep':{}}}");
    ok("PUT", "/jobs/_doc/1?refresh", "{}");

    assertThat(count("{'term':{'_index':'keep'}}")).isOne();
    assertThat(count("{'prefix':{'_index':'ke'}}")).isOne();
    assertThat(count("{'term':{'_index':'other'}}")).isZero();
  }

  @Test
  void fieldCalledAnalyzerIsIndexedAgainWhenItsAnalyzerChanges() {
    String own = "{'settings':{'analysis.analyzer.own':{'tokenizer':'standard','filter':";
    ok(
        "PUT",
        "/jobs",
        own + "[]}},'mappings':{'properties':{'analyzer':{'type':'text','analyzer':'own'}}}}");
    ok("PUT", "/jobs/_doc/1?refresh", "{'analyzer':'Cobas'}");

    ok("POST", "/jobs/_redefine", own + "['lowercase']}}}");

    assertThat(count("{'match':{'analyzer':'Cobas'}}")).isOne();
  }

  @Test
  void redefinitionEndsThoughAFieldIsAddedMeanwhile() {
    ok("PUT", "/jobs", "{'mappings':{'dynamic':false}}");
    ok("PUT", "/jobs/_doc/1?refresh", "{'city':'Austin'}");
    JsonNode begun = ok("POST", "/jobs/_redefine?wait_for_completion=false", "");
    String task = "/_tasks/" + begun.get("task").asText();

    ok("PUT", "/jobs/_mapping", "{'properties':{'city':{'type':'keyword'}}}");

    JsonNode ended = ok("GET", task + "?wait_for_completion&timeout=50s", "");
    assertThat(ended.at("/response/result").asText()).isEqualTo("switched");
    assertThat(count("{'match_all':{}}")).isOne();
  }

  @Test
  void optionThatIsLeftOutOfAFieldIsTakenAsItsDefault() {
    String title = "{'properties':{'title':{'type':'text','analyzer':'english'";
    ok(
        "PUT",
        "/jobs",
        "{'mappings':"
            + title
            + ",'search_analyzer':'standard'},'k':{'type':'keyword','ignore_above':5}}}}");
    ok("PUT", "/jobs/_doc/1?refresh", "{'title':'running'}");

    ok("PUT", "/jobs/_mapping", title + ",'index':true}}}");
    Response refused = send("PUT", "/jobs/_mapping", "{'properties':{'k':{'type':'keyword'}}}");

    assertThat(count("{'match':{'title':'running'}}")).isOne();
    assertThat(refused.status()).isEqualTo(400);
    assertThat(refused.reason()).contains("[ignore_above]", "[_redefine]");
  }

  private int count(String query) {
    return ok("POST", "/jobs/_search?allow_partial_search_results=false", "{'query':" + query + "}")
        .at("/hits/total/value")
        .asInt();
  }

  private JsonNode ok(String method, String path, String body) {
    return send(method, path, body).orThrow().json();
  }

  private Response send(String method, String path, String body) {
    return cluster.send(method, path, body.replace('\'', '"'));
  }
}
