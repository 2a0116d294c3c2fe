package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Facets in order of a metric that show few buckets, out of more than a server may make. */
class SmallFacetsTest {
  private static final int BANDS = 200;
  private static final String SEARCH = "/new/_search";
  private static final String FIRMS =
      """
      'firms': {'terms': {'field': 'firm', 'size': 3, 'order': {'most': 'desc'}},
        'aggs': {'most': {'max': {'field': 'pay'}}, 'bands': {'range': {'field': 'pay', 'ranges': [BANDS]}}}}""";

  @Test
  void aSmallFacetInOrderOfAMetricMayShowEmptyBuckets() {
    play(
        run -> {
          fill(run, "new", 1);
          String firms = FIRMS.replace("'size'", "'min_doc_count': 0, 'size'");
          String few = "'few': {'filter': {'term': {'pay': 7}}, 'aggs': {%s}}".formatted(firms);

          assertThat(firmsShown(run, SEARCH, firms + ", " + few))
              .containsExactly("f2999", "f2998", "f2997", "f7", "f0", "f1");
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'terms': {'field': 'grade'}",
        "'terms': {'field': 'grade', 'order': {'least': 'asc'}}",
        "'histogram': {'field': 'grade', 'interval': 1}",
        "'range': {'field': 'grade', 'ranges': [{'to': 1}, {'from': 1}, {'from': 2}]}"
      })
  void itMayBeWithinAnother(String outer) {
    play(
        run -> {
          fill(run, "new", 1);
          String grades =
              "'grades': {%s, 'aggs': {'least': {'min': {'field': 'pay'}}, %s}}"
                  .formatted(outer, FIRMS);

          assertThat(firmsShown(run, SEARCH, grades))
              .containsExactly("f2998", "f2996", "f2994", "f2999", "f2997", "f2995");
        });
  }

  @Test
  void itMayBeInAScroll() {
    play(
        run -> {
          fill(run, "new", 1);

          assertThat(firmsShown(run, SEARCH + "?scroll=1m", FIRMS))
              .containsExactly("f2999", "f2998", "f2997");
        });
  }

  @Test
  void aScrollHasItWhileWritesKeepChangingTheTopKeys() {
    play(
        run -> {
          fill(run, "new", 1);
          var over = new AtomicBoolean();
          var pay = new AtomicInteger(3_000);
          run.cluster.routers.forEach(
              router -> run.world.queue(router.address, Duration.ofMillis(20)));
          keepRaising(run, pay, over);
          run.pass(1);
          JsonNode answer = search(run, SEARCH + "?scroll=1m", FIRMS, BANDS);
          over.set(true);

          assertThat(answer.findValues("most")).hasSize(3);
          assertThat(answer.findValue("most").path("value").asInt()).isGreaterThan(3_000);
          assertThat(answer.findValues("bands"))
              .extracting(bands -> bands.path("buckets").size())
              .containsExactly(BANDS, BANDS, BANDS);
        });
  }

  /** Edits and new listings take turns. A scroll sees only the former. */
  private static void keepRaising(BackupScript run, AtomicInteger pay, AtomicBoolean over) {
    if (!over.get()) {
      int next = pay.incrementAndGet();
      int id = next % 2 == 0 ? next % 3_000 : next;
      String listing = "{'firm': 'f%d', 'pay': %d}".formatted(id, next);
      run.client.send(SnapshotRun.call("PUT", "/new/_doc/" + id, listing), _ -> {}, () -> {});
      run.world.after(Duration.ofMillis(4), () -> keepRaising(run, pay, over));
    }
  }

  @Test
  void itMayBeOfSeveralIndexes() {
    play(
        run -> {
          fill(run, "new", 1);
          fill(run, "old", -2);

          assertThat(firmsShown(run, "/new,old/_search", FIRMS.replace("max", "sum")))
              .containsExactly("f0", "f1", "f2");
        });
  }

  private static void fill(BackupScript run, String index, int payPerFirm) {
    run.ok("PUT", "/" + index, "{'mappings': {'properties': {'firm': {'type': 'keyword'}}}}");
    run.ok(
        "POST",
        "/" + index + "/_bulk?refresh",
        IntStream.range(0, 3_000)
            .mapToObj(
                n ->
                    "{'index': {'_id': '%d'}}\n{'firm': 'f%d', 'pay': %d, 'grade': %d}\n"
                        .formatted(n, n, n * payPerFirm, n % 2))
            .collect(joining()));
  }

  /** But for its further bands, the answer must be that with one, which meets no limit. */
  private static List<String> firmsShown(BackupScript run, String url, String facets) {
    JsonNode answer = search(run, url, facets, BANDS);
    for (JsonNode bands : answer.findValues("bands")) {
      var buckets = (ArrayNode) bands.get("buckets");
      assertThat(buckets.size()).isEqualTo(BANDS);
      JsonNode first = buckets.get(0);
      buckets.removeAll().add(first);
    }
    assertThat(answer.toString()).isEqualTo(search(run, url, facets, 1).toString());
    return answer.findValuesAsText("key").stream().filter(key -> key.startsWith("f")).toList();
  }

  private static JsonNode search(BackupScript run, String url, String facets, int bands) {
    String ranges =
        IntStream.range(0, bands).mapToObj(n -> "{'from': " + n + "}").collect(joining(","));
    return run.ok(
            "POST", url, "{'size': 1, 'aggs': {%s}}".formatted(facets.replace("BANDS", ranges)))
        .path("aggregations");
  }
}
