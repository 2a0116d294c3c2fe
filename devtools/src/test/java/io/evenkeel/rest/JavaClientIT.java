package io.evenkeel.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.evenkeel.testing.TestCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.opensearch.client.json.JsonData;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.FieldValue;
import org.opensearch.client.opensearch._types.HealthStatus;
import org.opensearch.client.opensearch._types.OpenSearchException;
import org.opensearch.client.opensearch._types.Refresh;
import org.opensearch.client.opensearch._types.Result;
import org.opensearch.client.opensearch._types.SortOrder;
import org.opensearch.client.opensearch._types.query_dsl.Query;
import org.opensearch.client.opensearch.core.BulkRequest;
import org.opensearch.client.opensearch.core.bulk.BulkResponseItem;
import org.opensearch.client.opensearch.core.search.Hit;

/** The official Java client, which refuses a response that lacks any field it requires. */
class JavaClientIT {
  private static final String INDEX = "jobs";
  private static final Query NURSES =
      Query.of(q -> q.match(m -> m.field("title").query(FieldValue.of("nurse"))));

  record Job(String title, String city, int salary) {}

  private OfficialClient connection;
  private OpenSearchClient client;

  @BeforeEach
  void load() throws IOException {
    connection = OfficialClient.of(TestCluster.shared().url());
    client = connection.api();
    client
        .indices()
        .create(
            c ->
                c.index(INDEX)
                    .settings(s -> s.numberOfShards(3))
                    .mappings(
                        m ->
                            m.properties("title", p -> p.text(t -> t))
                                .properties("city", p -> p.keyword(k -> k))
                                .properties("salary", p -> p.integer(i -> i))));
    var bulk = new BulkRequest.Builder().index(INDEX).refresh(Refresh.True);
    for (int i = 0; i < 60; i++) {
      var job =
          new Job(
              i % 3 == 0 ? "Night nurse" : "Truck driver",
              i % 2 == 0 ? "Austin" : "Boise",
              1000 * i);
      String id = "job/" + i;
      bulk.operations(o -> o.index(x -> x.id(id).document(job)));
    }
    assertThat(client.bulk(bulk.build()).items())
        .hasSize(60)
        .allMatch(item -> item.status() == 201);
  }

  @AfterEach
  void disconnect() throws IOException {
    connection.close();
  }

  @Test
  void inspectsTheClusterAndTheIndex() throws IOException {
    assertThat(client.ping().value()).isTrue();
    assertThat(client.info().version().distribution()).isEqualTo("opensearch");
    assertThat(
            client.cluster().health(h -> h.waitForStatus(HealthStatus.Green)).numberOfDataNodes())
        .isEqualTo(4);
    assertThat(client.indices().exists(e -> e.index("other")).value()).isFalse();
    assertThat(client.cat().indices().valueBody().getFirst().docsCount()).isEqualTo("60");

    client.indices().putMapping(p -> p.index(INDEX).properties("posted", f -> f.date(d -> d)));
    assertThat(client.indices().get(g -> g.index(INDEX)).get(INDEX).mappings().properties())
        .containsOnlyKeys("title", "city", "salary", "posted");
    assertThat(
            client
                .indices()
                .analyze(a -> a.index(INDEX).field("title").text("Night Nurse"))
                .tokens())
        .extracting(token -> token.token())
        .containsExactly("night", "nurse");

    assertThat(client.indices().delete(d -> d.index(INDEX)).acknowledged()).isTrue();
    var failure =
        catchThrowableOfType(OpenSearchException.class, () -> client.count(c -> c.index(INDEX)));
    assertThat(failure.error().type()).isEqualTo("index_not_found_exception");
  }

  @Test
  void searchesWithTotalsFacetsAndPages() throws IOException {
    var first =
        client.search(
            s ->
                s.index(INDEX)
                    .query(NURSES)
                    .size(2)
                    .sort(o -> o.field(f -> f.field("salary").order(SortOrder.Desc)))
                    .aggregations("cities", a -> a.terms(t -> t.field("city")))
                    .aggregations(
                        "pay",
                        a -> a.range(r -> r.field("salary").ranges(x -> x.to(JsonData.of(10_000)))))
                    .highlight(h -> h.fields("title", f -> f)),
            Job.class);

    assertThat(first.hits().total().value()).isEqualTo(20);
    assertThat(first.shards().total()).isEqualTo(4);
    assertThat(first.hits().hits())
        .extracting(Hit::source)
        .containsExactly(
            new Job("Night nurse", "Boise", 57_000), new Job("Night nurse", "Austin", 54_000));
    assertThat(first.hits().hits().getFirst().highlight())
        .containsEntry("title", List.of("Night <em>nurse</em>"));
    assertThat(first.aggregations().get("cities").sterms().buckets().array())
        .extracting(bucket -> bucket.key() + bucket.docCount())
        .containsExactly("Austin10", "Boise10");
    assertThat(first.aggregations().get("pay").range().buckets().array().getFirst().docCount())
        .isEqualTo(4);

    var next =
        client.search(
            s ->
                s.index(INDEX)
                    .query(NURSES)
                    .size(1)
                    .sort(o -> o.field(f -> f.field("salary").order(SortOrder.Desc)))
                    .searchAfter(first.hits().hits().getLast().sort()),
            Job.class);
    assertThat(next.hits().hits()).extracting(Hit::id).containsExactly("job/51");

    var both =
        client.msearch(
            m ->
                m.searches(s -> s.header(h -> h.index(INDEX)).body(b -> b.query(NURSES)))
                    .searches(s -> s.header(h -> h.index("other")).body(b -> b)),
            Job.class);
    assertThat(both.responses().getFirst().result().hits().hits()).hasSize(10);
    assertThat(both.responses().getLast().failure().status()).isEqualTo(404);
  }

  @Test
  void editsAndDeletesListings() throws IOException {
    var stored = client.get(g -> g.index(INDEX).id("job/1"), Job.class);
    var cook = new Job("Cook", "Reno", 1);
    assertThat(
            client
                .index(
                    i ->
                        i.index(INDEX)
                            .id("job/1")
                            .document(cook)
                            .ifSeqNo(stored.seqNo())
                            .ifPrimaryTerm(stored.primaryTerm()))
                .version())
        .isEqualTo(2);
    assertThatThrownBy(
            () ->
                client.delete(
                    d ->
                        d.index(INDEX)
                            .id("job/1")
                            .ifSeqNo(stored.seqNo())
                            .ifPrimaryTerm(stored.primaryTerm())))
        .hasMessageContaining("version_conflict_engine_exception");

    assertThat(
            client
                .<Job, Map<String, Integer>>update(
                    u -> u.index(INDEX).id("job/1").doc(Map.of("salary", 2)), Job.class)
                .result())
        .isEqualTo(Result.Updated);
    var docs = client.mget(m -> m.index(INDEX).ids("job/1", "absent"), Job.class).docs();
    assertThat(docs.getFirst().result().source()).isEqualTo(new Job("Cook", "Reno", 2));
    assertThat(docs.getLast().result().found()).isFalse();

    var mixed =
        client.bulk(
            b ->
                b.index(INDEX)
                    .refresh(Refresh.WaitFor)
                    .operations(o -> o.create(c -> c.id("job/2").document(cook)))
                    .operations(o -> o.delete(d -> d.id("job/2"))));
    assertThat(mixed.errors()).isTrue();
    assertThat(mixed.items()).extracting(BulkResponseItem::status).containsExactly(409, 200);

    assertThat(
            client
                .deleteByQuery(
                    d -> d.index(INDEX).query(NURSES).scrollSize(7).refresh(Refresh.True))
                .deleted())
        .isEqualTo(20);
    assertThat(client.count(c -> c.index(INDEX)).count()).isEqualTo(39);
  }
}
