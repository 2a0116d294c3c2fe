package io.evenkeel.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An option does the same beside others as it does alone. */
class CombinedOptionsIT {
  private static final int LISTINGS = 6000;
  private static final String BY_PAY = "{'function_score':{'field_value_factor':{'field':'pay'}}}";
  private static final String NEAR = "{'knn':{'meaning':{'vector':[0],'k':60}}}";
  private static final String SIMILAR =
      "'query':{'more_like_this':{'fields':['title'],'like':{'_id':'1'},'min_term_freq':1,'include':true}}";

  private static final List<String> QUERIES =
      List.of(
          BY_PAY,
          NEAR,
          "{'hybrid':{'queries':[" + BY_PAY + "," + NEAR + "]}}",
          "{'constant_score':{'filter':{'match':{'title':'nurse'}}}}");
  private static final List<String> FACETS =
      List.of(
          "{'terms':{'field':'kind'}}",
          "{'terms':{'field':'kind'},'aggs':{'best':{'top_hits':{'size':2}}}}",
          "{'stats':{'field':'pay'}}",
          "{'global':{},'aggs':{'pay':{'max':{'field':'pay'}}}}",
          "{'terms':{'field':'kind','min_doc_count':0,'missing':'none'}}");

  /** An option that adds one field to each hit. */
  private record Detail(String option, String field) {}

  private static final List<Detail> DETAILS =
      List.of(
          new Detail("'version':true", "_version"),
          new Detail("'seq_no_primary_term':true", "_seq_no"),
          new Detail("'fields':['pay']", "fields/pay"),
          new Detail("'docvalue_fields':['pay']", "fields/pay"),
          new Detail("'_source':['city']", "_source"));

  private static TestCluster cluster;

  @BeforeAll
  static void load() {
    cluster = TestCluster.shared();
    send(
            "PUT",
            "/jobs",
            """
        {'mappings':{'properties':{'title':{'type':'text'},'kind':{'type':'keyword'},
         'city':{'type':'keyword'},'skills':{'type':'keyword'},'pay':{'type':'long'},
         'typed':{'type':'completion'},'meaning':{'type':'knn_vector','dimension':1}}}}""")
        .orThrow();
    var bulk = new StringBuilder();
    for (int n = 0; n < LISTINGS; n++) {
      int first = n / 100 * 7;
      bulk.append(
          """
          {'index':{'_id':'%1$d'}}
          {'title':'nurse','kind':'k%2$d','city':'c%3$d','skills':%4$s,'pay':%1$d,\
          'typed':{'input':'Nurse','weight':%1$d},'meaning':[%5$s]}
          """
              .formatted(
                  n,
                  n % 3,
                  n % 100,
                  IntStream.range(0, 20).mapToObj(k -> (first + k * 13) % 100).toList(),
                  n / 100.0));
    }
    assertThat(
            send("POST", "/jobs/_bulk?refresh", bulk.toString()).json().get("errors").asBoolean())
        .isFalse();
  }

  private static Response send(String method, String path, String body) {
    return cluster.send(method, path, body.replace('\'', '"'));
  }

  private static JsonNode search(List<String> options, String... more) {
    List<String> all = new ArrayList<>(options);
    all.addAll(List.of(more));
    all.removeIf(String::isEmpty);
    return send("POST", "/jobs/_search", "{" + String.join(",", all) + "}").orThrow().json();
  }

  private static String any(Random random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  static IntStream seeds() {
    return new Random(1).ints(150);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachPartOfAnAnswerDependsOnlyOnItsOwnOptions(int seed) {
    var random = new Random(seed);
    boolean rescores = random.nextBoolean();
    List<String> scoring =
        List.of(
            "'query':" + any(random, QUERIES),
            any(random, List.of("", "'min_score':0.3")),
            rescores
                ? "'rescore':{'window_size':50,'query':{'rescore_query':" + BY_PAY + "}}"
                : "");
    String filter = any(random, List.of("", "'post_filter':{'term':{'kind':'k1'}}"));
    String order =
        rescores ? "" : any(random, List.of("", "'sort':['pay']", "'collapse':{'field':'city'}"));
    String facet = "'aggs':{'facet':" + any(random, FACETS) + "}";
    String suggest = "'suggest':{'s':{'prefix':'nu','completion':{'field':'typed','size':1}}}";
    List<Detail> details = DETAILS.stream().filter(_ -> random.nextBoolean()).toList();
    int from = random.nextInt(5);
    List<String> all = new ArrayList<>(scoring);
    all.addAll(List.of(filter, order, facet, suggest, "'from':" + from));
    details.forEach(detail -> all.add(detail.option));

    JsonNode answer = search(all);

    assertThat(answer.get("aggregations"))
        .as("facets of %s", all)
        .isEqualTo(search(scoring, facet).get("aggregations"));
    JsonNode plain = search(scoring, filter, order, "'size':" + (from + 10)).get("hits");
    assertThat(answer.at("/hits/total")).as("total of %s", all).isEqualTo(plain.get("total"));
    for (String field : List.of("_id", "_score")) {
      assertThat(answer.get("hits").findValues(field))
          .as("%s of %s", field, all)
          .isNotEmpty()
          .isEqualTo(plain.findValues(field).stream().skip(from).toList());
    }
    for (JsonNode hit : List.of(answer.at("/hits/hits/0"), answer.at("/suggest/s/0/options/0"))) {
      for (Detail detail : details) {
        JsonNode alone =
            search(List.of(detail.option), "'query':{'ids':{'values':[" + hit.get("_id") + "]}}");
        assertThat(hit.requiredAt("/" + detail.field))
            .as("%s of %s", detail.field, all)
            .isNotNull()
            .isEqualTo(alone.at("/hits/hits/0/" + detail.field));
      }
    }
  }

  private static String bands(int count) {
    return "'bands':{'range':{'field':'pay','ranges':%s}}"
        .formatted(IntStream.range(0, count).mapToObj(n -> "{'from':" + n * 100 + "}").toList());
  }

  @Test
  void aSmallFacetIsNotRefusedForTheServersSpareBuckets() {
    JsonNode cities =
        search(
                List.of(
                    "'aggs':{'cities':{'terms':{'field':'city','size':5},'aggs':{'skills':{'terms':{'field':'skills','size':3},'aggs':{%s}}}}}"
                        .formatted(bands(20))))
            .at("/aggregations/cities");

    assertThat(cities.findValues("bands")).hasSize(15);
    int bound = cities.get("doc_count_error_upper_bound").asInt();
    assertThat(cities.get("buckets"))
        .allSatisfy(city -> assertThat(city.get("doc_count").asInt()).isBetween(60 - bound, 60));
  }

  @Test
  void aSmallFacetInOrderOfAMetricStaysExact() {
    String facet =
        "'aggs':{'best':{'terms':{'field':'pay','size':3,'order':{'most':'desc'}},'aggs':{%s,'most':{'max':{'field':'pay'}}}}}";
    JsonNode many = search(List.of(facet.formatted(bands(60)))).get("aggregations");
    JsonNode few = search(List.of(facet.formatted(bands(1)))).get("aggregations");

    assertThat(many.findValues("bands"))
        .hasSize(3)
        .allSatisfy(
            each -> assertThat(each.findValuesAsText("doc_count")).hasSize(60).containsOnly("1"));
    for (String field : List.of("most", "sum_other_doc_count", "doc_count_error_upper_bound")) {
      assertThat(many.findValues(field)).isEqualTo(few.findValues(field));
    }
  }

  @Test
  void anExampleIsReadFromAServerThatIsNotSearched() {
    int total = 0;
    for (int server = 0; server < 4; server++) {
      total +=
          send("POST", "/jobs/_count?preference=_only_nodes:server-" + server, "{" + SIMILAR + "}")
              .orThrow()
              .json()
              .get("count")
              .asInt();
    }
    assertThat(total).isEqualTo(LISTINGS);
  }

  @Test
  void aRewrittenQueryShowsTheWordsThatItChose() {
    JsonNode verdict = send("POST", "/jobs/_validate/query?rewrite", "{" + SIMILAR + "}").json();

    assertThat(verdict.findPath("explanation").asText()).contains("title:nurse");
  }

  @Test
  void aFunctionDoesNotFailForADeletedListingsObjects() {
    send(
            "PUT",
            "/sites",
            "{'mappings':{'properties':{'at':{'type':'nested','properties':{'pay':{'type':'long'}}}}}}")
        .orThrow();
    for (int n = 0; n < 20; n++) {
      send("PUT", "/sites/_doc/kept" + n, "{'at':{'pay':30}}").orThrow();
      send("PUT", "/sites/_doc/gone" + n, "{'at':{}}").orThrow();
      send("DELETE", "/sites/_doc/gone" + n, "").orThrow();
    }
    send("POST", "/sites/_refresh", "").orThrow();
    String paid = "{'function_score':{'min_score':10,'field_value_factor':{'field':'at.pay'}}}";

    assertThat(
            List.of(
                "{'query':{'nested':{'path':'at','query':%s}},'sort':{'at.pay':{'nested':{'path':'at'}}}}",
                "{'sort':{'at.pay':{'nested':{'path':'at','filter':%s}}}}"))
        .allSatisfy(
            body ->
                assertThat(
                        send("POST", "/sites/_search?size=30", body.formatted(paid))
                            .json()
                            .findValues("sort"))
                    .hasSize(20)
                    .allMatch(sort -> sort.get(0).asInt() == 30));
  }

  @Test
  void aContextInAFieldThatKeepsOnlyWordsIsRefusedByName() {
    send(
            "PUT",
            "/towns",
            "{'mappings':{'properties':{'town':{'type':'text'},'typed':{'type':'completion','contexts':[{'name':'in','type':'category','path':'town'}]}}}}")
        .orThrow();

    Response refusal =
        send(
            "POST",
            "/towns/_search",
            "{'suggest':{'s':{'prefix':'n','completion':{'field':'typed','contexts':{'in':'york'}}}}}");

    assertThat(refusal.status()).isEqualTo(400);
    assertThat(refusal.json().findPath("reason").asText()).contains("[town]", "keyword");
  }
}
